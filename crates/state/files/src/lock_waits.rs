//! Who waits for a record lock while it holds others.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use causeway_undo::{LockLine, overlap};
use causeway_watch::{Call, Found};
use serde::{Deserialize, Serialize};

/// A lock on some bytes of a file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Region {
    pub file: LockedFile,
    pub is_exclusive: bool,
    pub bytes: RangeInclusive<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LockedFile {
    pub inode: u64,
    /// What tells it from those of other file systems. Only the console knows that.
    pub number: Option<u64>,
}

/// An owner of record locks that waits for another.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LockWaiter {
    pub(crate) wanted: Region,
    pub(crate) held: Vec<Region>,
}

impl Region {
    pub fn parse(file: LockedFile, line: &str) -> Option<Self> {
        let LockLine { is_exclusive, bytes, .. } = LockLine::parse(line)?;
        Some(Self { file, is_exclusive, bytes })
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.file.inode == other.file.inode
            && self.file.number.zip(other.file.number).is_none_or(|(one, other)| one == other)
            && (self.is_exclusive || other.is_exclusive)
            && overlap(&self.bytes, &other.bytes)
    }
}

impl LockWaiter {
    pub(crate) fn waits_for(&self, other: &Self) -> bool {
        other.held.iter().any(|held| held.conflicts_with(&self.wanted))
    }

    /// The waiters among these processes and their commands that reach their files directly.
    pub fn among(mut processes: Vec<u32>) -> Vec<Self> {
        let mut waiters = Vec::new();
        while let Some(process) = processes.pop() {
            processes.extend(causeway_checkpoint::carrier::children(process));
            let wanted = numbers_in(process, "task").filter_map(awaited_region);
            waiters.extend(wanted.map(|wanted| Self { wanted, held: held_regions(process) }));
        }
        waiters.retain(|waiter| !waiter.held.is_empty());
        waiters
    }
}

/// What has ended meanwhile has none.
fn numbers_in(process: u32, directory: &str) -> impl Iterator<Item = u32> + use<> {
    let entries = std::fs::read_dir(format!("/proc/{process}/{directory}")).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn direct_file(file: &Found) -> LockedFile {
    LockedFile { inode: file.stat.stx_ino, number: None }
}

fn awaited_region(thread: u32) -> Option<Region> {
    let Call::Lock { file, records, is_exclusive, .. } = Call::lock_awaited_by(thread)? else {
        return None;
    };
    Some(Region { file: direct_file(&file), is_exclusive, bytes: records? })
}

/// The kernel lists no locks for a file on a mount.
fn held_regions(process: u32) -> Vec<Region> {
    let mut held = Vec::new();
    for descriptor in numbers_in(process, "fd") {
        let path = |directory| PathBuf::from(format!("/proc/{process}/{directory}/{descriptor}"));
        let facts = std::fs::read_to_string(path("fdinfo")).unwrap_or_default();
        let locks = facts.lines().filter(|it| it.starts_with("lock:") && it.contains("POSIX"));
        let region = |line| Region::parse(direct_file(&Found::at(path("fd")).ok()?), line);
        held.extend(locks.filter_map(region));
    }
    held
}
