//! Small shards that arrive together share one file and one sync, which cost far more than their bytes.
//!
//! Each has a hard link to that file in place of its image, and no label of its own. So it is named, shelved and removed
//! like any other, and the file goes with the last. The file is a mark, an index, and each shard's label and bytes.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::{Arc, Mutex};

use causeway_wire::codec;
use rustix::fs::{MemfdFlags, memfd_create};
use tempfile::TempPath;
use tokio::sync::oneshot;

use crate::archive::{Archive, Label};
use crate::{Mover, Passage, Refusal};

pub const SHARD_BYTES_MAX: u64 = 256 << 10;

/// Whoever opens one shard reads the whole index.
const SHARDS_MAX: usize = 64;
const MARK: [u8; 8] = *b"shards-1";

/// The sizes of each shard's label and bytes.
type Index = Vec<(Passage, u32, u32)>;

struct Shard {
    image: Passage,
    label: Vec<u8>,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Bundler {
    waiting: Mutex<Vec<(Shard, oneshot::Sender<Synced>)>>,
    writing: tokio::sync::Mutex<()>,
}

type Synced = Result<Arc<TempPath>, Refusal>;

impl Mover {
    /// As [`Self::keep_synced`].
    pub(crate) async fn keep_bundled(
        &self,
        image: Passage,
        bytes: Vec<u8>,
        label: Label,
    ) -> Result<(), Refusal> {
        let (sender, synced) = oneshot::channel();
        let shard = Shard { image, label: codec::encode(&label), bytes };
        self.0.bundler.waiting.lock().unwrap().push((shard, sender));
        // The others in the bundle must not depend on this caller, which may be dropped.
        tokio::spawn(self.clone().write_waiting());
        let bundle = synced.await.map_err(Refusal::new)??;
        self.0.archive.keep_link(image, &bundle)?;
        drop(bundle);
        Ok(self.sync_names().await?)
    }

    async fn write_waiting(self) {
        let _alone = self.0.bundler.writing.lock().await;
        let (shards, senders): (Vec<_>, Vec<_>) = {
            let mut waiting = self.0.bundler.waiting.lock().unwrap();
            let count = waiting.len().min(SHARDS_MAX);
            waiting.drain(..count).unzip()
        };
        if !shards.is_empty() {
            let written = self.blocking(move |shared| write(&shared.archive, &shards)).await;
            let synced = written.map(Arc::new).map_err(Refusal::new);
            senders.into_iter().for_each(|sender| _ = sender.send(synced.clone()));
        }
    }
}

fn write(archive: &Archive, shards: &[Shard]) -> io::Result<TempPath> {
    let index: Index =
        shards.iter().map(|it| (it.image, it.label.len() as u32, it.bytes.len() as u32)).collect();
    let mut content = [&MARK[..], &codec::frame(&index)].concat();
    shards.iter().flat_map(|it| [&it.label, &it.bytes]).for_each(|part| content.extend(part));
    let mut file = archive.incoming(content.len() as u64)?;
    file.write_all(&content)?;
    file.as_file().sync_all().map(|()| file.into_temp_path())
}

/// One shard of a bundle, as a file of its own.
pub fn open(mut bundle: File, image: Passage) -> io::Result<(Label, File)> {
    let (mut mark, mut skipped) = ([0; MARK.len()], 0);
    bundle.read_exact(&mut mark)?;
    let index: Index = if mark == MARK { codec::read(&mut bundle)? } else { Index::new() };
    for (listed, label_bytes, bytes) in index {
        if listed == image {
            let (mut label, mut shard) = (Vec::new(), in_memory()?);
            bundle.seek_relative(skipped)?;
            (&bundle).take(label_bytes.into()).read_to_end(&mut label)?;
            io::copy(&mut bundle.take(bytes.into()), &mut shard)?;
            shard.rewind()?;
            return Ok((codec::decode(&label)?, shard));
        }
        skipped += i64::from(label_bytes) + i64::from(bytes);
    }
    Err(io::ErrorKind::NotFound.into())
}

pub fn in_memory() -> io::Result<File> {
    Ok(memfd_create(c"shards", MemfdFlags::CLOEXEC)?.into())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use causeway_wire::{AttemptId, JobId, MemberId};

    use super::*;
    use crate::archive::tests::label_of;
    use crate::checksum::Hashing;

    #[tokio::test]
    async fn each_shard_of_a_bundle_is_kept_lost_and_shelved_by_itself() {
        let directory = tempfile::tempdir().unwrap();
        let (mover, mut tasks) = (Mover::for_images(directory.path()), tokio::task::JoinSet::new());
        let image = |at| Passage { job: JobId(1), attempt: AttemptId(2), member: MemberId(at) };
        let bytes_of = |at: u32| vec![at as u8; 100 * at as usize + 1];
        for at in 0..70 {
            let mut hashing = Hashing::new(Vec::new());
            hashing.write_all(&bytes_of(at)).unwrap();
            let (mover, (bytes, content)) = (mover.clone(), hashing.finish());
            tasks.spawn(
                async move { mover.keep_bundled(image(at), bytes, label_of(content)).await },
            );
        }
        tasks.join_all().await.into_iter().for_each(Result::unwrap);

        let last = directory.path().join("images/1-2-69.image");
        let (status, last) = (last.metadata().unwrap(), File::options().write(true).open(last));
        assert!(status.nlink() > 1);
        last.unwrap().write_all_at(b"!", status.len() - 1).unwrap();
        mover.discard_image(image(0));
        let mut whole = mover.recover_images().await;
        whole.sort_by_key(|it| it.member);
        assert_eq!(whole, Vec::from_iter((1..69).map(image)));

        let shelf = directory.path().join("shelf");
        mover.link_images(whole.iter().copied(), &shelf).unwrap();
        whole.iter().for_each(|&it| mover.discard_image(it));
        assert_eq!(directory.path().join("images").read_dir().unwrap().count(), 0);
        for at in 1..69 {
            let (mut file, mut bytes) =
                (Archive::new(shelf.clone()).open(image(at)).unwrap().1, vec![]);
            file.read_to_end(&mut bytes).unwrap();
            assert_eq!(bytes, bytes_of(at));
        }
    }
}
