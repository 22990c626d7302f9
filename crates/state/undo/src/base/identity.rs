//! How every host knows a file.

use std::collections::HashMap;
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use causeway_access::FileId;
use causeway_watch::{Found, handle_of, is_local};
use rustix::fs::{AtFlags, StatxFlags, StatxTimestamp};
use serde::{Deserialize, Serialize};

use crate::base::disk;

const CACHED: AtFlags = AtFlags::EMPTY_PATH.union(AtFlags::STATX_DONT_SYNC);

/// Tells apart the files that have had one name, even if they have had one inode number too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Birth {
    pub inode: u64,
    /// The hash of its handle. A file server and its clients have handles of different kinds.
    pub handle: Option<(HandleKind, u64)>,
}

/// The handles of other file systems, such as FUSE, may change while a file lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HandleKind {
    Local,
    Nfs,
}

impl HandleKind {
    fn of(file: &OwnedFd) -> Option<Self> {
        let is_nfs = rustix::fs::fstatfs(file).ok()?.f_type == rustix::fs::NFS_SUPER_MAGIC;
        is_nfs.then_some(Self::Nfs).or_else(|| is_local(disk::path_of(file)).then_some(Self::Local))
    }
}

impl Birth {
    fn with_handle(file: &OwnedFd, inode: u64, kind: Option<HandleKind>) -> Self {
        let handle =
            kind.and_then(|kind| Some((kind, hash(&handle_of(file.as_fd()).ok()?) as u64)));
        Self { inode, handle }
    }

    /// The birth of a regular file or a directory.
    pub fn of(found: &Found) -> io::Result<Self> {
        let file = disk::pin_target(&found.path)?;
        let is_it =
            rustix::fs::statx(&file, c"", CACHED, StatxFlags::INO)?.stx_ino == found.stat.stx_ino;
        Ok(Self::with_handle(&file, found.stat.stx_ino, HandleKind::of(&file).filter(|_| is_it)))
    }

    /// Handles tell two apart only if they are of one kind.
    pub fn may_be(&self, other: &Self) -> bool {
        self.inode == other.inode && (self.kind() != other.kind() || self.handle == other.handle)
    }

    /// Whether this may be the file, as far as its disk can tell.
    pub fn is_of(&self, found: &Found) -> bool {
        self.inode == found.stat.stx_ino
            && (self.handle.is_none() || Self::of(found).is_ok_and(|it| self.may_be(&it)))
    }

    pub fn kind(&self) -> Option<HandleKind> {
        self.handle.map(|(kind, _)| kind)
    }
}

pub fn hash(bytes: &[u8]) -> u128 {
    shorten(blake3::hash(bytes))
}

/// It stands for this host until its next boot.
pub fn own_kernel() -> u64 {
    hash(&std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()) as u64
}

pub fn shorten(hash: blake3::Hash) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

/// Device numbers and mounts differ between hosts. So the store's own file system is number zero, and
/// any other goes by the path at which it is mounted.
pub struct Volumes {
    numbers: HashMap<u64, u64>,
    kinds: HashMap<(u32, u32), Option<HandleKind>>,
}

impl Volumes {
    pub fn new(device_of_store: u64) -> Self {
        Self { numbers: HashMap::from([(device_of_store, 0)]), kinds: HashMap::new() }
    }

    pub fn identify(&mut self, file: &Found, name: &Path) -> FileId {
        let volume = *self.numbers.entry(file.device()).or_insert_with(|| {
            let top = ancestors_on(file.device(), name).last().unwrap_or(name);
            hash(top.as_os_str().as_bytes()) as u64
        });
        FileId { volume, inode: file.stat.stx_ino }
    }

    /// The birth of the file that has this name, if any has.
    pub fn birth(&mut self, name: &Path) -> io::Result<Option<Birth>> {
        let file = match disk::pin(name) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
            opened => opened?,
        };
        let stat = rustix::fs::statx(&file, c"", CACHED, StatxFlags::INO)?;
        let kind = self.kinds.entry((stat.stx_dev_major, stat.stx_dev_minor));
        let kind = *kind.or_insert_with(|| HandleKind::of(&file));
        Ok(Some(Birth::with_handle(&file, stat.stx_ino, kind)))
    }
}

/// The directories above a name, nearest first, as far as they exist and are on this device.
pub fn ancestors_on(device: u64, name: &Path) -> impl Iterator<Item = &Path> {
    let is_on_it = move |path: &&Path| Found::at(path.into()).is_ok_and(|it| it.device() == device);
    name.ancestors().skip(1).skip_while(|path| !path.exists()).take_while(is_on_it)
}

pub fn nanoseconds(time: StatxTimestamp) -> i128 {
    i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec)
}
