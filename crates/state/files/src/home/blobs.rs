//! The contents that home offers to the read caches.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use bytes::Bytes;
use causeway_wire::codec;
use rustix::fs::SeekFrom;

use super::{keys, nfs};
use crate::protocol::{BLOCK_BYTES, BlobId, BlockKey, Stat};

pub struct Blobs {
    secret: [u8; 32],
    offered: Mutex<HashMap<BlobId, Weak<Blob>>>,
    pinned: Mutex<Vec<Arc<Blob>>>,
}

/// One version of a file, offered for as long as somebody holds this.
pub struct Blob {
    pub id: BlobId,
    file: Arc<File>,
    stat: Stat,
    hides_key: OnceLock<bool>,
}

impl Blob {
    fn new(id: BlobId, file: Arc<File>, stat: Stat) -> Self {
        Self { id, file, stat, hides_key: OnceLock::new() }
    }

    /// Makes up for a search that was put off when the file was opened.
    fn hides_key(&self, block: u64) -> bool {
        let was_put_off = || keys::is_slow_to_search(&self.file).unwrap_or(true);
        // A moving rank checks the first page of each file that it has mapped.
        if block == 0 && self.hides_key.get().is_none() && was_put_off() {
            return keys::packs_key_before(&self.file, BLOCK_BYTES).unwrap_or(true);
        }
        *self.hides_key.get_or_init(|| was_put_off() && keys::is_key(&self.file))
    }
}

impl Blobs {
    pub fn new() -> Self {
        Self { secret: rand::random(), offered: Mutex::default(), pinned: Mutex::default() }
    }

    /// Offers a file's present contents, unless they could still change without its times changing.
    pub fn offer(&self, file: &Arc<File>, stat: Stat) -> Option<Arc<Blob>> {
        let id = BlobId(blake3::keyed_hash(&self.secret, &codec::encode(&stat.version())).into());
        if !stat.has_settled() || stat.size == 0 || Paging::of(file) == Paging::Never {
            return None;
        }
        // A write sets the times first, and may go on for long. This waits for the lock that it holds.
        let _ = rustix::fs::seek(file, SeekFrom::Data(stat.size - 1));
        if let Some(known) = self.find(id) {
            return Some(known);
        }
        let file =
            if nfs::holds(file) { nfs::reopen_afresh(file).ok()?.into() } else { file.clone() };
        Some(self.insert(Blob::new(id, file, stat)))
    }

    fn find(&self, id: BlobId) -> Option<Arc<Blob>> {
        self.offered.lock().unwrap().get(&id)?.upgrade()
    }

    /// Offers a file under a given id, for good.
    pub fn pin(&self, id: BlobId, file: File) -> io::Result<()> {
        let stat = Stat::from(&file.metadata()?);
        let blob = self.insert(Blob::new(id, Arc::new(file), stat));
        self.pinned.lock().unwrap().push(blob);
        Ok(())
    }

    fn insert(&self, blob: Blob) -> Arc<Blob> {
        let mut offered = self.offered.lock().unwrap();
        if let Some(known) = offered.get(&blob.id).and_then(Weak::upgrade) {
            return known;
        }
        if offered.len() == offered.capacity() {
            offered.retain(|_, blob| blob.strong_count() > 0);
        }
        let blob = Arc::new(blob);
        offered.insert(blob.id, Arc::downgrade(&blob));
        blob
    }

    /// A block, if the file still has the contents that were offered.
    pub fn read(&self, key: BlockKey) -> Option<Bytes> {
        let blob = self.find(key.blob).filter(|blob| !blob.hides_key(key.index))?;
        tracing::debug!("block {} of inode {} leaves home", key.index, blob.stat.inode);
        let offset = key.index.checked_mul(BLOCK_BYTES)?;
        let mut block = vec![0; blob.stat.size.checked_sub(offset)?.min(BLOCK_BYTES) as usize];
        expose_stores(&blob.file, offset).ok()?;
        blob.file.read_exact_at(&mut block, offset).ok()?;
        let now = Stat::from(&blob.file.metadata().ok()?);
        // Deleting a file, as a linker does before it writes a new one, changes only its change time.
        let deleted =
            now.links == 0 && (now.size, now.modified) == (blob.stat.size, blob.stat.modified);
        (deleted || now.version() == blob.stat.version()).then(|| block.into())
    }
}

/// How a file system can be made to write a mapping's pages back.
#[derive(PartialEq)]
enum Paging {
    ByRange,
    /// An overlay has no pages of its own, and passes only `fsync` on to the file that has them.
    ByFile,
    /// The pages are the file. A store never has to fault, so no version can vouch for its contents.
    Never,
}

impl Paging {
    fn of(file: &File) -> Self {
        const RAMFS_MAGIC: i64 = 0x8584_58f6;
        match rustix::fs::fstatfs(file).map(|system| system.f_type) {
            Ok(libc::TMPFS_MAGIC | libc::HUGETLBFS_MAGIC | RAMFS_MAGIC) => Self::Never,
            Ok(libc::OVERLAYFS_SUPER_MAGIC) => Self::ByFile,
            _ => Self::ByRange,
        }
    }
}

/// Of the stores to a shared mapping, only the first to a clean page changes the file's times. Starting to
/// write the block's pages back makes them clean, so that the next store makes a new version.
#[allow(unsafe_code)]
fn expose_stores(file: &File, offset: u64) -> io::Result<()> {
    if Paging::of(file) == Paging::ByFile {
        return file.sync_data();
    }
    let how = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
    // SAFETY: the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, BLOCK_BYTES as i64, how) };
    Ok(())
}
