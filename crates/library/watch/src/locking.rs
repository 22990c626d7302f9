//! The locks that a call asks for, and those that this process and its descendants hold.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::call::Found;
use crate::thread::{Thread, Unread};

/// The commands of `fcntl` that set a lock.
pub(crate) const LOCK_COMMANDS: [i32; 4] =
    [libc::F_SETLK, libc::F_OFD_SETLK, libc::F_SETLKW, libc::F_OFD_SETLKW];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockKind {
    /// It is set by `fcntl`, and not by `flock`.
    pub is_record: bool,
    pub is_exclusive: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Locking {
    pub kind: LockKind,
    /// Otherwise the call fails if another has the lock.
    pub waits: bool,
}

impl Locking {
    /// Nothing, if the call gives a lock up.
    pub(crate) fn of_flock(operation: i32) -> Option<Self> {
        let mode = operation & !libc::LOCK_NB;
        let kind = LockKind { is_record: false, is_exclusive: mode == libc::LOCK_EX };
        (kind.is_exclusive || mode == libc::LOCK_SH)
            .then_some(Self { kind, waits: mode == operation })
    }

    /// Likewise. A `struct flock` begins with its type.
    pub(crate) fn of_fcntl(
        thread: Thread,
        command: i32,
        address: u64,
    ) -> Result<Option<Self>, Unread> {
        let mode = i32::from(thread.words(address, 1)?[0] as i16);
        let kind = LockKind { is_record: true, is_exclusive: mode == libc::F_WRLCK };
        let waits = matches!(command, libc::F_SETLKW | libc::F_OFD_SETLKW);
        Ok((kind.is_exclusive || mode == libc::F_RDLCK).then_some(Self { kind, waits }))
    }
}

/// What has ended meanwhile has no entries.
fn entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

fn text(file: &Path) -> String {
    std::fs::read_to_string(file).unwrap_or_default()
}

/// Reads a line such as `lock: 1: FLOCK ADVISORY WRITE 7 fe:01:9 0 EOF`.
fn parse(line: &str) -> Option<LockKind> {
    let mut words = line.strip_prefix("lock:")?.split_whitespace();
    let (class, mode) = (words.nth(1)?, words.nth(1)?);
    let is_record = matches!(class, "POSIX" | "OFDLCK");
    (is_record || class == "FLOCK").then_some(LockKind { is_record, is_exclusive: mode == "WRITE" })
}

/// It takes a look at each descriptor, since a lock goes wherever its opening is passed.
pub fn held_locks() -> Vec<(Found, LockKind)> {
    let (mut processes, mut held) = (vec![PathBuf::from("/proc/self")], Vec::new());
    while let Some(process) = processes.pop() {
        for details in entries(process.join("fdinfo")) {
            let descriptor = process.join("fd").join(details.file_name().unwrap_or_default());
            let with_file = |kind| Some((Found::at(descriptor.clone()).ok()?, kind));
            held.extend(text(&details).lines().filter_map(parse).filter_map(with_file));
        }
        for thread in entries(process.join("task")) {
            let children = text(&thread.join("children"));
            processes.extend(children.split_whitespace().map(|pid| Path::new("/proc").join(pid)));
        }
    }
    held
}
