//! The lock records that earlier timelines have left, and whether their locks are still there.

use std::fmt;
use std::io;
use std::path::PathBuf;

use causeway_wire::Timeline;

use crate::base::disk::{self, Entry, tolerate};
use crate::base::link_record;
use crate::base::locks::FileLock;
use crate::base::locks::lock_record::{LockRecord, OWNER_PREFIX, Signature};
use crate::base::locks::probe::has_lock;
use crate::base::store::{LOCKS_PREFIX, Store};

pub struct LeftLock {
    pub lock: FileLock,
    pub by: Signature,
    pub record: PathBuf,
}

impl fmt::Display for LeftLock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, host) = (self.lock.name.display(), &self.by.host);
        let had = if self.lock.was_taken { "may have got" } else { "had" };
        write!(f, "the lock on {name}, which the job {had} on {host} before the rollback")
    }
}

/// Reads the lock records of the timelines before this one.
pub fn read(store: &Store, timeline: Timeline) -> io::Result<Vec<LeftLock>> {
    let mut left = Vec::new();
    for name in store.names()? {
        let number = name.to_str().and_then(|it| it.strip_prefix(LOCKS_PREFIX)?.parse().ok());
        if number.is_none_or(|number| Timeline(number) >= timeline) {
            continue;
        }
        for entry in store.directory.join(name).read_dir()? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(OWNER_PREFIX.as_bytes()) {
                continue;
            }
            let record = entry.path();
            match link_record::read(&record) {
                Ok((LockRecord { inode, kind, was_taken, is_cover, by }, name)) => {
                    let lock = FileLock { name, inode, kind, was_taken, is_cover };
                    left.push(LeftLock { lock, by, record })
                }
                // It has been withdrawn, or was never finished, and its lock not taken.
                Err(error) if is_no_record(&error) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(left)
}

fn is_no_record(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound || error.raw_os_error().is_none()
}

impl LeftLock {
    /// Withdraws the lock record if its lock has gone, so that nobody takes a later one for it.
    pub fn is_held(&self) -> io::Result<bool> {
        if disk::look(&self.record)?.is_none() {
            return Ok(false);
        }
        let outlasts_owner = self.is_needed() && !self.lock.is_cover;
        let is_held = (outlasts_owner || self.is_owner_there()?) && self.is_locked();
        if is_held { Ok(true) } else { self.withdraw().map(|()| false) }
    }

    pub fn withdraw(&self) -> io::Result<()> {
        tolerate(io::ErrorKind::NotFound, std::fs::remove_file(&self.record))
    }

    /// The job had the file to itself, and so must its replay, whoever has the lock now.
    pub fn is_needed(&self) -> bool {
        self.lock.kind.is_exclusive && !self.lock.was_taken
    }

    pub fn is_owner_there(&self) -> io::Result<bool> {
        self.by.keeps_locks(disk::parent(&self.record))
    }

    /// Whether that file is under its name, with a lock that may be this one.
    fn is_locked(&self) -> bool {
        let Ok(Some((_entry, file))) = Entry::taken(&self.lock.name) else { return false };
        file.stat.stx_ino == self.lock.inode && has_lock(&file, &self.lock.kind)
    }
}
