//! The file locks that a job's processes may hold, so that a rollback knows those that a lost node keeps.
//!
//! Nothing can take a lock from a paused process, and a file server keeps a dead client's for a while. A copy
//! under the file's name would cut off whoever else has it open. So the replay waits, or is told why not.
//! See `journal/locks-of-lost-nodes.md`.

mod claims;
mod held;
mod left;

use std::io;
use std::path::{Path, PathBuf};

use causeway_wire::Timeline;
use serde::{Deserialize, Serialize};

pub use self::claims::{Claims, Snag};
pub use self::left::{follow_names, in_the_way};
use crate::link_record;
use crate::store::Store;

/// A timeline's claims are in a directory of the first store, which has this and its number for a name.
pub const LOCKS_PREFIX: &str = "locks-";

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct LockKind {
    is_record: bool,
    is_exclusive: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct FileLock {
    name: PathBuf,
    inode: u64,
    kind: LockKind,
}

#[derive(Serialize, Deserialize)]
struct Claim {
    inode: u64,
    kind: LockKind,
    host: String,
}

fn directory(store: &Store, timeline: Timeline) -> PathBuf {
    store.directory.join(format!("{LOCKS_PREFIX}{}", timeline.0))
}

/// Returns the record's path.
fn write_claim(directory: &Path, lock: &FileLock, host: String) -> io::Result<PathBuf> {
    let record = directory.join(format!("{:016x}", rand::random::<u64>()));
    let claim = Claim { inode: lock.inode, kind: lock.kind, host };
    link_record::write(&record, &claim, &lock.name).map(|()| record)
}
