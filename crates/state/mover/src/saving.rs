//! A rank's image for a snapshot: taking it, passing it between nodes, and restoring from it.
//!
//! | The node that fetches | Its supplier |
//! |---|---|
//! | | The image's label, or why it has none |
//! | The positions of the mapped files that it lacks | |
//! | | Each of those and then the image, as transfers |
//!
//! Every holder has the rank's mapped files in its store, since the originals may go with their node.

use std::fs::File;
use std::io;

use causeway_checkpoint::Survey;
use causeway_program_store::{Content, Store};
use causeway_wire::codec;
use tempfile::NamedTempFile;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use crate::archive::Label;
use crate::capture::Capture;
use crate::manifest::{Entry, Manifest};
use crate::{Mover, Passage, Refusal, Source, Target, memory, protocol, source, transfer};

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
        self.0.archive.keep(id, file, &Label { manifest, note, image }).map_err(cannot_copy)
    }

    /// Answers a node that fetches an image, or tells it why this one will not.
    pub async fn supply_image(
        &self,
        image: Result<Passage, String>,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let open = |image| self.0.archive.open(image).map_err(|error| error.to_string());
        let opened = image.and_then(open);
        protocol::write(stream, &opened.as_ref().map(|(label, _)| label)).await?;
        let Ok((label, file)) = opened else { return Ok(()) };
        for position in protocol::read::<Vec<usize>>(stream).await? {
            let entry = label.manifest.mapped.get(position);
            let place = entry.and_then(|at| self.0.store.place(at.path.as_ref(), at.content?));
            transfer::send_whole(File::open(place.ok_or(io::ErrorKind::InvalidData)?)?, stream)
                .await?;
        }
        transfer::send_whole(file, stream).await.map(drop)
    }

    pub async fn fetch_image(
        &self,
        image: Passage,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<(), Refusal> {
        let label = protocol::read::<Result<Label, String>>(stream).await?.map_err(Refusal::new)?;
        let size = label.image.size;
        let file = self.blocking(move |shared| shared.archive.incoming(size)).await;
        let file = file.map_err(Refusal::new)?;
        {
            let _alone = self.0.archive.stocking.lock().await;
            let entries = label.manifest.mapped.iter().enumerate();
            let (positions, missing): (Vec<_>, Vec<_>) =
                entries.filter(|(_, entry)| !is_stocked(entry, &self.0.store)).unzip();
            protocol::write(stream, &positions).await?;
            for entry in missing {
                self.fetch(entry.clone(), stream).await?;
            }
        }
        let file = transfer::receive(stream, Default::default(), file, size).await?;
        let (file, content) =
            self.blocking(|_| Content::of(&file.reopen()?).map(|content| (file, content))).await?;
        if content != label.image {
            return Err(Refusal::new("its copy is damaged"));
        }
        Ok(self.0.archive.keep(image, file, &label)?)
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

fn is_stocked(entry: &Entry, store: &Store) -> bool {
    entry.content.is_none_or(|content| {
        store.place(entry.path.as_ref(), content).is_some_and(|place| store.holds(&place, content))
    })
}

fn cannot_copy(error: io::Error) -> Refusal {
    Refusal::new(format_args!("its image cannot be kept: {error}"))
}
