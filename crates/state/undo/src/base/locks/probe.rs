//! Asks a file's server what locks it has given out. What cannot be opened, or locked at all, has none.

use std::fs::{File, TryLockError};
use std::io;

use causeway_watch::Found;
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, fcntl_getlk};

use crate::base::locks::LockKind;
use crate::base::locks::ranges::BYTE_MAX;

/// Whether anybody has a lock that may be this one. Looking for a shared `flock` keeps other readers out for an instant.
pub fn has_lock(file: &Found, kind: &LockKind) -> bool {
    let refuses = |is_exclusive| refuses(file, &LockKind { is_exclusive, ..kind.clone() });
    matches!(file.kind(), FileType::RegularFile | FileType::Directory)
        && match kind {
            LockKind { is_exclusive: true, .. } => refuses(false),
            _ => !refuses(false) && refuses(true),
        }
}

pub fn has_exclusive_flock(file: &Found) -> bool {
    has_lock(file, &LockKind { records: None, is_exclusive: true })
}

fn refuses(file: &Found, kind: &LockKind) -> bool {
    let ask = |writes| -> io::Result<bool> {
        let file = File::options().read(true).write(writes).open(&file.path)?;
        if let Some(bytes) = &kind.records {
            let mode = if kind.is_exclusive { FlockType::WriteLock } else { FlockType::ReadLock };
            let (start, last) = (*bytes.start(), *bytes.end());
            let length = if last < BYTE_MAX { last.saturating_sub(start) + 1 } else { 0 };
            return Ok(fcntl_getlk(&file, &Flock { start, length, ..mode.into() })?.is_some());
        }
        match if kind.is_exclusive { file.try_lock() } else { file.try_lock_shared() } {
            // Closing is not enough while another thread starts a command, or looks at the descriptor.
            Ok(()) => file.unlock().map(|()| false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) => Err(error),
        }
    };
    // NFS gives an exclusive lock only to a writer.
    let as_writer = |error: io::Error| match Errno::from_io_error(&error) {
        Some(Errno::BADF) => ask(true),
        _ => Err(error),
    };
    ask(false).or_else(as_writer).unwrap_or(false)
}
