//! The stored record of a lock, and how others learn that its writer has gone.
//!
//! A lock does not tell another host whose it is. So each writer also locks a file that nobody else does, which
//! is freed when its node's other locks are.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::base::link_record;
use crate::base::locks::{FileLock, LockKind};

/// Begins the name of a lock owner's own file, which lies among the lock records.
pub const OWNER_PREFIX: &str = "claimant-";

#[derive(Clone, Serialize, Deserialize)]
pub struct Signature {
    pub host: String,
    pub number: u64,
}

impl Signature {
    pub fn own_file(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{OWNER_PREFIX}{:016x}", self.number))
    }

    pub fn keeps_locks(&self, directory: &Path) -> io::Result<bool> {
        match File::open(self.own_file(directory)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            file => Ok(matches!(file?.try_lock_shared(), Err(TryLockError::WouldBlock))),
        }
    }

    /// Returns the record's path.
    pub fn write_record(&self, directory: &Path, lock: &FileLock) -> io::Result<PathBuf> {
        let record = directory.join(format!("{:016x}", rand::random::<u64>()));
        let FileLock { name, inode, kind, was_taken, is_cover } = lock.clone();
        let contents = LockRecord { inode, kind, was_taken, is_cover, by: self.clone() };
        link_record::write(&record, &contents, &name).map(|()| record)
    }
}

#[derive(Serialize, Deserialize)]
pub struct LockRecord {
    pub inode: u64,
    pub kind: LockKind,
    pub was_taken: bool,
    pub is_cover: bool,
    pub by: Signature,
}
