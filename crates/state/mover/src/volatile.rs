//! The images that count before they are on the disk, and how they get there. None outlives the agent.
//!
//! They are in memory. A node that is short of that has them in files with no label, which it does not sync.

use std::collections::HashMap;
use std::io::{self, BufReader, Read};
use std::sync::{Arc, Mutex};

use causeway_program_store::Content;
use tempfile::NamedTempFile;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::archive::{Archive, Label};
use crate::chunk::PLAIN_BYTES_MAX;
use crate::draft::Draft;
use crate::reclaimable::Pool;
use crate::storage::Storage;
use crate::transfer::joined;
use crate::{ImageKey, Mover, RoomError};

/// These wait for the disk, so they take no turn from the workers that the next snapshot needs.
static WRITERS: Semaphore = Semaphore::const_new(8);

/// An image is written and synced in such pieces, so that the node's other writes never wait behind many.
const PIECE_BYTES: u64 = 4 << 20;

pub struct Volatile {
    /// A shard in memory has only the size of what is `stored`.
    pub label: Label,
    pub storage: Storage,
}

#[derive(Default)]
pub struct Volatiles {
    images: Mutex<HashMap<ImageKey, Arc<Volatile>>>,
    pub pool: Arc<Pool>,
}

impl Volatile {
    /// The files are not checked. Their pages have hardly left memory, and each chunk has a checksum.
    pub fn is_whole(&self) -> bool {
        !matches!(&self.storage, Storage::Memory(region) if !region.is_whole())
    }
}

impl Volatiles {
    pub fn get(&self, image: ImageKey) -> Option<Arc<Volatile>> {
        self.images.lock().unwrap().get(&image).cloned()
    }

    pub fn has(&self, image: ImageKey, volatile: &Arc<Volatile>) -> bool {
        self.get(image).is_some_and(|it| Arc::ptr_eq(&it, volatile))
    }

    /// Gives the one that it replaces.
    pub fn insert(&self, image: ImageKey, storage: Storage, label: Label) -> Option<Arc<Volatile>> {
        self.images.lock().unwrap().insert(image, Arc::new(Volatile { label, storage }))
    }

    pub fn remove(&self, image: ImageKey) -> Option<Arc<Volatile>> {
        self.images.lock().unwrap().remove(&image)
    }

    /// The contents of the files that they map.
    pub fn mapped(&self) -> Vec<Content> {
        let images = self.images.lock().unwrap();
        let entries = images.values().flat_map(|it| &it.label.manifest.mapped);
        entries.filter_map(|entry| entry.content).collect()
    }
}

impl Archive {
    /// For an image or shard of about this size.
    pub fn storage(&self, bytes: u64, is_volatile: bool) -> io::Result<Storage> {
        let pool = &self.volatiles.pool;
        let in_memory = || Some(Storage::Memory(pool.reserve(bytes)?.into()));
        let on_disk = || self.incoming(bytes).map(Storage::File);
        if !is_volatile {
            on_disk()
        } else if pool.is_losing_pages() {
            on_disk().or_else(|error| in_memory().ok_or(error))
        } else {
            in_memory().map_or_else(on_disk, Ok)
        }
    }
}

impl Mover {
    /// Whether images have lately gone to the disk for want of memory, or the kernel has taken some back.
    pub fn is_short_of_memory(&self) -> bool {
        self.0.archive.volatiles.pool.is_short()
    }

    /// Whether the image is here only until the agent ends.
    pub fn is_volatile(&self, image: ImageKey) -> bool {
        self.0.archive.volatiles.get(image).is_some() && !self.0.archive.has_label(image)
    }

    /// Makes an image or shard that is here outlive a loss of power.
    pub async fn write_image(&self, image: ImageKey) -> Result<(), RoomError> {
        let archive = &self.0.archive;
        // A rollback may make a shard whole meanwhile.
        while let Some(volatile) = archive.volatiles.get(image) {
            let files = self.write_volatile(&volatile).await?;
            if archive.volatiles.has(image, &volatile) {
                drop(volatile);
                self.name_image(image, files).await.map_err(cannot_write)?;
            }
        }
        match archive.has_label(image) {
            true => self.sync_names().await.map_err(cannot_write),
            false => Err(cannot_write(io::Error::other("it has gone from memory"))),
        }
    }

    async fn write_volatile(
        &self,
        volatile: &Arc<Volatile>,
    ) -> Result<[NamedTempFile; 2], RoomError> {
        let _turn = WRITERS.acquire().await;
        let (shared, mut label) = (self.0.clone(), volatile.label.clone());
        let file = match &volatile.storage {
            Storage::File(file) => {
                let (shared, path) = (shared.clone(), file.path().to_owned());
                joined(spawn_blocking(move || shared.archive.second_name(&path)))
                    .await
                    .map_err(cannot_write)?
            }
            Storage::Memory(_) => {
                let (file, stored) = self.copy_to_disk(volatile).await?;
                if label.shard.is_none() && stored != label.image {
                    return Err(cannot_write(io::Error::other("it has changed in memory")));
                }
                label.stored = stored;
                file
            }
        };
        joined(spawn_blocking(move || shared.archive.sync(file, &label)))
            .await
            .map_err(cannot_write)
    }

    async fn copy_to_disk(
        &self,
        volatile: &Volatile,
    ) -> Result<(NamedTempFile, Content), RoomError> {
        let (shared, bytes) = (self.0.clone(), volatile.label.stored.size);
        let file = joined(spawn_blocking(move || shared.archive.incoming(bytes))).await;
        let file = file.map_err(|error| RoomError::Disk(crate::Refusal::new(error)))?;
        let copy = async {
            let (mut draft, reader) = (Draft::new(Storage::File(file)), volatile.storage.reader()?);
            for start in (0..bytes).step_by(PIECE_BYTES as usize) {
                let piece = reader.at(start).take(PIECE_BYTES);
                let write = move || {
                    (start > 0).then(|| draft.sync()).transpose()?;
                    io::copy(&mut BufReader::with_capacity(PLAIN_BYTES_MAX, piece), &mut draft)?;
                    io::Result::Ok(draft)
                };
                draft = joined(spawn_blocking(write)).await?;
            }
            joined(spawn_blocking(|| draft.finish())).await
        };
        let (storage, stored) = copy.await.map_err(cannot_write)?;
        Ok((storage.into_file(), stored))
    }
}

fn cannot_write(error: io::Error) -> RoomError {
    crate::Refusal::new(error).into()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use causeway_wire::{AttemptId, JobId, MemberId};

    use super::*;
    use crate::archive::tests::label_of;

    const IMAGE: ImageKey = ImageKey { job: JobId(1), attempt: AttemptId(2), member: MemberId(3) };

    fn keep(mover: &Mover, storage: Storage) -> Content {
        let mut draft = Draft::new(storage);
        draft.write_all(&vec![7; PIECE_BYTES as usize + 5]).unwrap();
        let (storage, content) = draft.finish().unwrap();
        mover.0.archive.volatiles.insert(IMAGE, storage, label_of(content));
        content
    }

    #[tokio::test]
    async fn an_image_outlives_its_agent_only_once_it_has_been_written() {
        for (is_in_memory, is_written) in
            [(true, true), (true, false), (false, true), (false, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let mover = Mover::for_images(directory.path());
            let content = keep(&mover, mover.0.archive.storage(0, is_in_memory).unwrap());
            assert!(mover.is_volatile(IMAGE) && mover.list_images().await.unwrap().is_empty());
            if is_written {
                mover.write_image(IMAGE).await.unwrap();
            }
            assert_eq!(mover.is_volatile(IMAGE), !is_written);
            let next = Mover::for_images(directory.path());
            assert_eq!(next.recover_images().await, Vec::from_iter(is_written.then_some(IMAGE)));
            assert_eq!(next.image_bytes(IMAGE).ok(), is_written.then_some(content.size));
        }
    }

    #[tokio::test]
    async fn an_image_that_has_lost_pages_is_not_written_and_the_next_goes_to_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let mover = Mover::for_images(directory.path());
        let storage = mover.0.archive.storage(0, true).unwrap();
        let Storage::Memory(region) = &storage else { panic!("there is memory") };
        let region = region.clone();
        keep(&mover, storage);
        region.reclaim(10);
        assert!(matches!(mover.write_image(IMAGE).await, Err(RoomError::Other(_))));
        assert!(mover.is_short_of_memory() && mover.list_images().await.unwrap().is_empty());
        assert!(matches!(mover.0.archive.storage(0, true), Ok(Storage::File(_))));
    }
}
