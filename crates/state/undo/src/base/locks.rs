//! The file locks that a job's processes may hold, so that a rollback knows those that a lost node keeps.
//!
//! Nothing can take a lock from a paused process, and a file server keeps a dead client's for a while. A copy
//! under the file's name would cut off whoever else has it open. So the replay waits, or is told why not.
//! See `journal/locks-of-lost-nodes.md`.

pub mod held;
pub mod left;
pub mod lock_record;
pub mod probe;
pub mod ranges;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::base::locks::ranges::overlap;

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockKind {
    /// The bytes of a lock by `fcntl`. One by `flock` has none.
    pub records: Option<RangeInclusive<u64>>,
    pub is_exclusive: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct FileLock {
    pub name: PathBuf,
    pub inode: u64,
    pub kind: LockKind,
    /// Another had it exclusively when it was asked for, so whoever has it now is most likely not the asker.
    pub was_taken: bool,
    /// It stands for locks on some of these bytes, so a lock among them may always have been another's.
    pub is_cover: bool,
}

impl FileLock {
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let overlaps = match (&self.kind.records, &other.kind.records) {
            (Some(one), Some(other)) => overlap(one, other),
            (one, other) => one == other,
        };
        self.inode == other.inode && overlaps && (self.kind.is_exclusive || other.kind.is_exclusive)
    }
}
