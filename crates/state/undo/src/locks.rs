//! The file locks that a job's processes may hold, so that a rollback knows those that a lost node keeps.
//!
//! Nothing can take a lock from a paused process, and a file server keeps a dead client's for a while. A copy
//! under the file's name would cut off whoever else has it open. So the replay waits, or is told why not.
//! See `journal/locks-of-lost-nodes.md`.

mod bridge;
mod claimant;
mod claims;
mod held;
mod left;
mod probe;
mod ranges;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

pub use self::bridge::{Bridge, note_unlinking};
pub use self::claims::{Claims, Snag};
pub use self::held::has_own_flock;
pub use self::left::{follow_names, in_the_way};
pub use self::probe::has_exclusive_flock;
pub use self::ranges::{BYTE_MAX, LockLine, overlap};

/// A timeline's claims are in a directory of the first store, which has this and its number for a name.
pub const LOCKS_PREFIX: &str = "locks-";

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct LockKind {
    /// The bytes of a lock by `fcntl`. One by `flock` has none.
    records: Option<RangeInclusive<u64>>,
    is_exclusive: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct FileLock {
    name: PathBuf,
    inode: u64,
    kind: LockKind,
    /// Another had it exclusively when it was asked for, so whoever has it now is most likely not the asker.
    was_taken: bool,
    /// It stands for locks on some of these bytes, so a lock among them may always have been another's.
    is_cover: bool,
}

impl FileLock {
    fn conflicts_with(&self, other: &Self) -> bool {
        let overlaps = match (&self.kind.records, &other.kind.records) {
            (Some(one), Some(other)) => overlap(one, other),
            (one, other) => one == other,
        };
        self.inode == other.inode && overlaps && (self.kind.is_exclusive || other.kind.is_exclusive)
    }
}

#[derive(Serialize, Deserialize)]
struct Claim {
    inode: u64,
    kind: LockKind,
    was_taken: bool,
    is_cover: bool,
    by: claimant::Signature,
}
