//! A rank's image for a snapshot: taking it, and restoring from it.

use std::fs::File;
use std::io;

use causeway_checkpoint::Survey;
use causeway_program_store::{Content, Store};
use causeway_wire::codec;
use tempfile::NamedTempFile;
use tokio::io::AsyncReadExt;

use crate::archive::Label;
use crate::capture::Capture;
use crate::manifest::{Entry, Manifest};
use crate::{Mover, Passage, Refusal, Source, Target, memory, source};

/// Memory and a file for one rank's image.
pub struct Room(Capture<NamedTempFile>);

/// The image of a rank that may run again, before it is packed.
pub struct Captured {
    image: Capture<NamedTempFile>,
    manifest: Manifest,
    /// In the manifest's order. They stay readable if the rank moves away meanwhile.
    mapped: Vec<File>,
    pub survey: Survey,
    /// The source's [`Source::note`].
    pub note: Vec<u8>,
}

impl Mover {
    /// The images that earlier lives of this agent kept.
    pub async fn recover_images(&self) -> Vec<Passage> {
        self.blocking(|shared| shared.archive.recover()).await
    }

    pub fn discard_image(&self, image: Passage) {
        let file = self.0.archive.remove(image);
        tokio::task::spawn_blocking(|| drop(file));
    }

    /// Checks a running rank and makes room for its image, as one of `ranks` on this node.
    pub async fn make_room(&self, source: &impl Source, ranks: usize) -> Result<Room, Refusal> {
        let survey = self.survey(source).await?;
        self.blocking(move |shared| {
            // The store remembers the hashes, which the capture would otherwise wait for.
            Manifest::describe(&survey, &shared.store)?;
            let file = shared.archive.incoming(survey.bytes).map_err(Refusal::new)?;
            // Half of the spare memory is left for ranks that grow.
            let memory_bytes_max = memory::available_bytes() / 2 / ranks as u64;
            Capture::new(survey.bytes, memory_bytes_max, file).map(Room).map_err(cannot_copy)
        })
        .await
    }

    /// Stops a rank and copies it to memory. It then waits to be [released](crate::release), as it may
    /// after a failure.
    pub async fn capture(
        &self,
        source: &impl Source,
        Room(mut image): Room,
    ) -> Result<Captured, Refusal> {
        let survey = self.survey(source).await?;
        let describe = self.blocking(move |shared| {
            let manifest = Manifest::describe(&survey, &shared.store)?;
            let mapped = survey.mapped.iter().map(|file| File::open(&file.local_path));
            Ok((manifest, mapped.collect::<io::Result<_>>().map_err(Refusal::new)?, survey))
        });
        let copy = async {
            let (_socket, mut input) = source::stop(source).await?;
            let read = self.blocking(move |_| {
                image.read(&mut input)?;
                source::accept(input).map(|()| image)
            });
            let (image, note) = tokio::join!(read, source.note());
            Ok::<_, Refusal>((image.map_err(cannot_copy)?, note))
        };
        let ((manifest, mapped, survey), (image, note)) = tokio::try_join!(describe, copy)?;
        Ok(Captured { image, manifest, mapped, survey, note })
    }

    pub async fn keep_image(&self, id: Passage, captured: Captured) -> Result<(), Refusal> {
        let Captured { image, manifest, mapped, note, .. } = captured;
        let packed = self.blocking(|_| {
            let file = image.finish()?;
            Content::of(&file.reopen()?).map(|content| (file, content))
        });
        let (file, image) = packed.await.map_err(cannot_copy)?;
        let _alone = self.0.archive.stocking.lock().await;
        let stocked = self.blocking(|shared| {
            for (entry, mut original) in manifest.mapped.iter().zip(mapped) {
                if let Some(content) = entry.content.filter(|_| !is_stocked(entry, &shared.store)) {
                    let mut copy = shared.store.incoming()?;
                    io::copy(&mut original, &mut copy)?;
                    shared.store.keep(copy, entry.path.as_ref(), content)?;
                }
            }
            Ok(manifest)
        });
        let manifest = stocked.await.map_err(cannot_copy)?;
        let label = Label { manifest, note, image, shard: None, stored: image };
        self.0.archive.keep(id, file, &label).map_err(cannot_copy)
    }

    /// Starts a new copy from an image that is here. It waits to be released with the image's attempt.
    pub async fn restore_image(&self, target: &impl Target, image: Passage) -> Result<(), Refusal> {
        let (Label { manifest, note, .. }, file) = self.0.archive.open(image)?;
        let checked = self.check(target, image, manifest).await?;
        checked.reserve(image.member, self.blocking(|_| memory::available_bytes()).await)?;
        let (stop, note) = (codec::frame(&()), codec::frame(&note));
        let mut stream = (&stop[..]).chain(tokio::fs::File::from_std(file)).chain(&note[..]);
        self.restore(target, image, checked, &mut stream).await.map(drop)
    }
}

pub fn is_stocked(entry: &Entry, store: &Store) -> bool {
    entry.content.is_none_or(|content| {
        store.place(entry.path.as_ref(), content).is_some_and(|place| store.holds(&place, content))
    })
}

fn cannot_copy(error: io::Error) -> Refusal {
    Refusal::new(format_args!("its image cannot be kept: {error}"))
}
