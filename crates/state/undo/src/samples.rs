//! Tells a file that has only grown, or got a new time, from one whose bytes have changed.

use std::collections::HashMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use causeway_watch::Found;
use serde::{Deserialize, Serialize};

use crate::identity::shorten;
use crate::inputs::{HASHED_BYTES_MAX, Stamp};
use crate::interval::Interval;

/// How much of one node's large files is hashed at a snapshot. Any change to the rest may have touched old bytes.
pub const LARGE_BYTES_MAX: u64 = 64 << 20;

/// How much more is hashed of the files that a feed is adding to.
pub const FED_BYTES_MAX: u64 = 4 << 30;

/// The format's name and the count of records.
const NETCDF_HEAD_BYTES: u64 = 12;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sample {
    pub stamp: Stamp,
    hash: Option<u128>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    None,
    Growth,
    Other,
}

impl Sample {
    /// A large file is hashed only if it fits the `allowance`, which it then uses up in part.
    pub fn of(interval: &Interval, path: &Path, stamp: Stamp, allowance: &mut u64) -> Self {
        let cost = if stamp.size > HASHED_BYTES_MAX { stamp.size } else { 0 };
        let Some(left) = allowance.checked_sub(cost) else { return Self { stamp, hash: None } };
        *allowance = left;
        Self { stamp, hash: hash_once(interval, path, stamp) }
    }

    pub fn is_hashed(&self) -> bool {
        self.hash.is_some()
    }

    /// Nothing, if it is another file.
    pub fn change_to(&self, file: &Found) -> Option<Change> {
        let (then, now) = (self.stamp, Stamp::of(file));
        let has_old_bytes =
            || self.hash.is_some() && self.hash == hash_below(&file.path, then.size);
        (now.inode == then.inode).then(|| match now.size > then.size {
            true if has_old_bytes() => Change::Growth,
            false if now == then || has_old_bytes() => Change::None,
            _ => Change::Other,
        })
    }
}

/// The hashes for one snapshot, which has this interval's directory.
#[derive(Default)]
struct Hashes {
    interval: PathBuf,
    by_version: HashMap<(PathBuf, Stamp), Arc<OnceLock<Option<u128>>>>,
}

/// All nodes report their files at once. The first to name a version reads it, and the others wait for that.
fn hash_once(interval: &Interval, path: &Path, stamp: Stamp) -> Option<u128> {
    static LATEST: LazyLock<Mutex<Hashes>> = LazyLock::new(Mutex::default);

    let mut latest = LATEST.lock().unwrap();
    if latest.interval != interval.directory {
        *latest = Hashes { interval: interval.directory.clone(), ..Hashes::default() };
    }
    let hash = latest.by_version.entry((path.into(), stamp)).or_default().clone();
    drop(latest);
    *hash.get_or_init(|| hash_below(path, stamp.size))
}

fn hash_below(path: &Path, size: u64) -> Option<u128> {
    let (mut file, mut head) = (File::open(path).ok()?.take(size), Vec::new());
    file.by_ref().take(NETCDF_HEAD_BYTES).read_to_end(&mut head).ok()?;
    // An append to a classic NetCDF file also raises the count of records in its header.
    match &mut head[..] {
        [b'C', b'D', b'F', 1 | 2, rest @ ..] if rest.len() >= 4 => rest[..4].fill(0),
        [b'C', b'D', b'F', 5, rest @ ..] if rest.len() >= 8 => rest[..8].fill(0),
        _ => {}
    }
    let hash = blake3::Hasher::new().update(&head).update_reader(&mut file).ok()?.finalize();
    (file.limit() == 0).then(|| shorten(hash))
}
