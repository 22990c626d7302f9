//! What an interval's records say, and what they are called.

use std::collections::HashMap;
use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use causeway_watch::{Found, KEPT_PREFIX};
use serde::{Deserialize, Serialize};

/// Overwritten bytes are saved in these units. A smaller one would cost a network's file system more
/// in names than it saves in bytes, and a larger one would make each rewritten header dear.
pub const BLOCK_BYTES: u64 = 1 << 20;

/// A file, as every host knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    pub volume: u64,
    pub inode: u64,
}

/// Device numbers and mounts differ between hosts. So the store's own file system is number zero, and
/// any other goes by the path at which it is mounted.
pub struct Volumes(HashMap<u64, u64>);

impl Volumes {
    pub fn new(device_of_store: u64) -> Self {
        Self(HashMap::from([(device_of_store, 0)]))
    }

    pub fn identify(&mut self, file: &Found, name: &Path) -> FileId {
        let volume = *self.0.entry(file.device()).or_insert_with(|| {
            let is_on_it =
                |path: &&Path| Found::at(path.into()).is_ok_and(|it| it.device() == file.device());
            let directories = name.ancestors().skip(1).skip_while(|path| !path.exists());
            hash(directories.take_while(is_on_it).last().unwrap_or(name)) as u64
        });
        FileId { volume, inode: file.stat.stx_ino }
    }
}

fn hash(path: &Path) -> u128 {
    let hash = blake3::hash(path.as_os_str().as_bytes());
    u128::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

/// The name of something in an interval's directory. They sort in the order in which a merge moves them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Key {
    /// One block's old bytes.
    Block(FileId, u64),
    /// All the bytes of a file that was emptied. The blocks of the same interval are older.
    Whole(FileId),
    /// A [`Shape`].
    Shape(FileId),
    /// Another name for a file that may lose its own.
    Kept(FileId),
    /// A file's [`Attributes`](crate::attributes::Attributes).
    Attributes(FileId),
    /// Those of a directory, which go with its name.
    DirectoryAttributes(u128),
    /// A [`Was`], by the hash of its path.
    Name(u128),
    /// One writer's [`Ledger`](crate::ledger::Ledger).
    Ledger(u64),
}

impl Key {
    pub fn of_name(path: &Path) -> Self {
        Self::Name(hash(path))
    }

    pub fn of_directory_attributes(path: &Path) -> Self {
        Self::DirectoryAttributes(hash(path))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (kind, numbers) = text.split_once('-')?;
        let numbers = numbers.split('-').map(|number| u128::from_str_radix(number, 16).ok());
        let id = |volume, inode| FileId { volume: volume as u64, inode: inode as u64 };
        Some(match (kind, &numbers.collect::<Option<Vec<_>>>()?[..]) {
            ("block", &[volume, inode, index]) => Self::Block(id(volume, inode), index as u64),
            ("whole", &[volume, inode]) => Self::Whole(id(volume, inode)),
            ("shape", &[volume, inode]) => Self::Shape(id(volume, inode)),
            ("kept", &[volume, inode]) => Self::Kept(id(volume, inode)),
            ("attributes", &[volume, inode]) => Self::Attributes(id(volume, inode)),
            ("attributes", &[hash]) => Self::DirectoryAttributes(hash),
            ("name", &[hash]) => Self::Name(hash),
            ("ledger", &[writer]) => Self::Ledger(writer as u64),
            _ => return None,
        })
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.volume, self.inode)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(file, index) => write!(f, "block-{file}-{index:x}"),
            Self::Whole(file) => write!(f, "whole-{file}"),
            Self::Shape(file) => write!(f, "shape-{file}"),
            Self::Kept(file) => write!(f, "{KEPT_PREFIX}{file}"),
            Self::Attributes(file) => write!(f, "attributes-{file}"),
            Self::DirectoryAttributes(hash) => write!(f, "attributes-{hash:x}"),
            Self::Name(hash) => write!(f, "name-{hash:x}"),
            Self::Ledger(writer) => write!(f, "ledger-{writer:x}"),
        }
    }
}

/// What a name stood for when its interval began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Was {
    Absent,
    /// Anything but a directory. The interval has kept it.
    File(FileId),
    Directory {
        mode: u32,
        id: FileId,
    },
}

/// All but the bytes of a regular file, when its interval began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub size: u64,
    pub mode: u32,
    /// Since 1970.
    pub modified: Duration,
    /// It was changed through a name whose own changes are not recorded, and which may therefore go.
    pub has_exempt_name: bool,
}

impl Shape {
    pub fn of(file: &Found) -> Self {
        let (stat, time) = (&file.stat, file.stat.stx_mtime);
        let modified = Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec);
        let mode = u32::from(stat.stx_mode) & 0o7777;
        Self { size: stat.stx_size, mode, modified, has_exempt_name: false }
    }
}
