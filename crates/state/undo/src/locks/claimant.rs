//! Who writes claims, and how others learn that it has gone.
//!
//! A lock does not tell another host whose it is. So each claimant also locks a file that nobody else does, which
//! is freed when its node's other locks are.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use causeway_wire::Timeline;
use serde::{Deserialize, Serialize};

use super::{Claim, FileLock, LOCKS_PREFIX};
use crate::disk::tolerate;
use crate::link_record;
use crate::store::Store;

/// Begins the name of a claimant's own file, which lies among the claims.
pub(super) const CLAIMANT_PREFIX: &str = "claimant-";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Signature {
    pub host: String,
    number: u64,
}

impl Signature {
    fn own_file(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{CLAIMANT_PREFIX}{:016x}", self.number))
    }

    pub fn keeps_locks(&self, directory: &Path) -> io::Result<bool> {
        match File::open(self.own_file(directory)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            file => Ok(matches!(file?.try_lock_shared(), Err(TryLockError::WouldBlock))),
        }
    }

    /// Returns the record's path.
    pub fn claim(&self, directory: &Path, lock: &FileLock) -> io::Result<PathBuf> {
        let record = directory.join(format!("{:016x}", rand::random::<u64>()));
        let FileLock { name, inode, kind, was_taken, is_cover } = lock.clone();
        let claim = Claim { inode, kind, was_taken, is_cover, by: self.clone() };
        link_record::write(&record, &claim, &name).map(|()| record)
    }
}

pub(super) struct Claimant {
    signature: Signature,
    directory: PathBuf,
    _locked: File,
}

impl Claimant {
    pub fn new(store: &Store, timeline: Timeline) -> io::Result<Self> {
        let directory = store.directory.join(format!("{LOCKS_PREFIX}{}", timeline.0));
        tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&directory))?;
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let signature = Signature { host, number: rand::random() };
        let file = File::create_new(signature.own_file(&directory))?;
        // A file system that has no locks keeps none for a lost node.
        let _ = file.try_lock();
        Ok(Self { signature, directory, _locked: file })
    }

    pub fn claim(&self, lock: &FileLock) -> io::Result<PathBuf> {
        self.signature.claim(&self.directory, lock)
    }
}

impl Drop for Claimant {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.signature.own_file(&self.directory));
    }
}
