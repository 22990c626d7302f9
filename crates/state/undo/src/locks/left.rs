//! The claims that earlier timelines have left, and whether their locks are still there.

use std::collections::HashMap;
use std::fmt;
use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use causeway_wire::Timeline;
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::{FlockType, fcntl_getlk};

use super::{Claim, FileLock, LOCKS_PREFIX, write_claim};
use crate::disk::{self, Entry, tolerate};
use crate::link_record;
use crate::past::Past;
use crate::record::Was;
use crate::store::Store;

pub(super) struct LeftLock {
    pub lock: FileLock,
    host: String,
    record: PathBuf,
}

impl fmt::Display for LeftLock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, host) = (self.lock.name.display(), &self.host);
        write!(f, "the lock on {name}, which the job had on {host} before the rollback")
    }
}

/// Those of the timelines before this one.
pub(super) fn read(store: &Store, timeline: Timeline) -> io::Result<Vec<LeftLock>> {
    let mut left = Vec::new();
    for name in store.names()? {
        let number = name.to_str().and_then(|it| it.strip_prefix(LOCKS_PREFIX)?.parse().ok());
        if number.is_none_or(|number| Timeline(number) >= timeline) {
            continue;
        }
        for entry in store.directory.join(name).read_dir()? {
            let record = entry?.path();
            match link_record::read(&record) {
                Ok((Claim { inode, kind, host }, name)) => {
                    left.push(LeftLock { lock: FileLock { name, inode, kind }, host, record })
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
    /// Withdraws the claim if its lock has gone, so that nobody takes a later one for it.
    pub fn is_held(&self) -> io::Result<bool> {
        if disk::look(&self.record)?.is_none() {
            return Ok(false);
        }
        let is_held = is_locked(&self.lock);
        if is_held { Ok(true) } else { self.withdraw().map(|()| false) }
    }

    pub fn withdraw(&self) -> io::Result<()> {
        tolerate(io::ErrorKind::NotFound, std::fs::remove_file(&self.record))
    }
}

/// Whether that file is under its name, with a lock that may be this one. What cannot be opened, or locked
/// at all, is in nobody's way.
fn is_locked(&FileLock { ref name, inode, kind }: &FileLock) -> bool {
    let Ok(Some((entry, found))) = Entry::taken(name) else { return false };
    let is_lockable = matches!(found.kind(), FileType::RegularFile | FileType::Directory);
    let is_refused = |writes| {
        let file = File::options().read(true).write(writes).open(&entry.path)?;
        if kind.is_record {
            let rival = if kind.is_exclusive { FlockType::ReadLock } else { FlockType::WriteLock };
            return Ok(fcntl_getlk(&file, &rival.into())?.is_some());
        }
        match if kind.is_exclusive { file.try_lock_shared() } else { file.try_lock() } {
            Ok(()) => Ok(false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) => Err(error),
        }
    };
    // NFS gives an exclusive lock only to a writer.
    let as_writer = |error: io::Error| match Errno::from_io_error(&error) {
        Some(Errno::BADF) => is_refused(true),
        _ => Err(error),
    };
    found.stat.stx_ino == inode
        && is_lockable
        && is_refused(false).or_else(as_writer).unwrap_or(false)
}

/// Claims each lock under the names too that a rollback is about to give back to its file.
pub fn follow_names(store: &Store, timeline: Timeline, past: &Past) -> io::Result<()> {
    let mut names = HashMap::<u64, Vec<&Path>>::new();
    for (name, was) in past.names.iter().filter(|(_, was)| **was != Was::Absent) {
        names.entry(was.inode().unwrap_or_default()).or_default().push(name);
    }
    for LeftLock { lock, host, record } in read(store, timeline)? {
        for &name in names.get(&lock.inode).into_iter().flatten().filter(|it| **it != lock.name) {
            let renamed = FileLock { name: name.into(), ..lock };
            write_claim(disk::parent(&record), &renamed, host.clone())?;
        }
    }
    Ok(())
}

/// The exclusive locks that are left, in words. A shared one hinders only a writer, who may never come.
pub fn in_the_way(store: &Store, timeline: Timeline) -> io::Result<Vec<String>> {
    let mut held = Vec::new();
    for left in read(store, timeline)? {
        if left.is_held()? && left.lock.kind.is_exclusive {
            held.push(left.to_string());
        }
    }
    Ok(held)
}
