//! What a listing and `stat` show of temporary files that lie on other nodes.

use std::ffi::OsString;
use std::fs::Metadata;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Set in such a file's inode number, which a file of this node might otherwise have too.
const REMOTE_INODE: u64 = 1 << 62;

/// A descriptor's position has this upper half while a listing is among its remote entries. The lower half is the
/// next one's [key](RemoteEntry::key).
const AMONG_REMOTE: u64 = 0x7ffc_5357;

/// A name that a listing must show, though the directory lacks it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteEntry {
    pub name: OsString,
    pub(crate) inode: u64,
    pub(crate) mode: u32,
}

/// One of the user's files, as its own node finds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoteStatus {
    pub(crate) inode: u64,
    pub(crate) mode: u32,
    pub(crate) links: u64,
    /// Nothing, if it is the user's own, whose number may differ between nodes.
    pub(crate) group: Option<u32>,
    pub(crate) size: u64,
    pub(crate) blocks: u64,
    /// Of the last access, modification and change, in seconds and nanoseconds.
    pub(crate) times: [(i64, i64); 3],
}

impl RemoteEntry {
    pub fn new(name: OsString, status: &Metadata) -> Self {
        Self { name, inode: status.ino() | REMOTE_INODE, mode: status.mode() }
    }

    /// Gives the entries an order that holds while others come and go. One more than a key is a position too.
    pub(crate) fn key(&self) -> u32 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.name) as u32 >> 1
    }
}

impl RemoteStatus {
    pub fn of(status: &Metadata) -> Self {
        Self {
            inode: status.ino() | REMOTE_INODE,
            mode: status.mode(),
            links: status.nlink(),
            group: Some(status.gid()).filter(|&it| it != rustix::process::getegid().as_raw()),
            size: status.size(),
            blocks: status.blocks(),
            times: [
                (status.atime(), status.atime_nsec()),
                (status.mtime(), status.mtime_nsec()),
                (status.ctime(), status.ctime_nsec()),
            ],
        }
    }

    pub fn with_inode(self, inode: u64) -> Self {
        Self { inode, ..self }
    }

    pub fn modified(&self) -> SystemTime {
        let (seconds, nanoseconds) = self.times[1];
        UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32)
    }

    pub fn is_link(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFLNK
    }
}

pub(crate) fn position_at(key: u32) -> u64 {
    AMONG_REMOTE << 32 | u64::from(key)
}

/// The kernel takes such a position for the listing's end.
pub fn is_among_remote(position: u64) -> bool {
    position >> 32 == AMONG_REMOTE
}
