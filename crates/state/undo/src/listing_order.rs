//! The order in which the job has listed a directory. On tmpfs, XFS and Btrfs that follows the order in which its names
//! were made, so a rollback must bring them back one by one.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::identity::hash;
use crate::interval::Interval;
use crate::record::{Key, NameId};

const TMPFS: i64 = 0x0102_1994;

/// The hashes of its names.
#[derive(Serialize, Deserialize)]
pub struct ListingOrder(Vec<u32>);

fn short_hash(name: &OsStr) -> u32 {
    hash(name.as_encoded_bytes()) as u32
}

/// For a call that is about to list the directory at `path`, which has this `name`.
pub fn note(interval: &Interval, path: &Path, name: &Path) -> io::Result<()> {
    let key = Key::Order(NameId::of(name));
    if interval.has(key)? {
        return Ok(());
    }
    // The directory may have gone, and the call then lists nothing either.
    let entries = path.read_dir().into_iter().flatten().map_while(Result::ok);
    interval
        .offer(key, ListingOrder(entries.map(|it| short_hash(&it.file_name())).collect()), name)
        .map(drop)
}

impl ListingOrder {
    pub fn sort<T>(&self, entries: &mut [T], name: impl Fn(&T) -> &Path) {
        let places = HashMap::<_, _>::from_iter(self.0.iter().zip(0..));
        entries.sort_by_cached_key(|it| places.get(&short_hash(name(it).file_name()?)));
    }
}

/// Whether a directory lists a later name first. Only tmpfs does, and not under all kernels, so that is tried out.
pub fn has_newest_first(directory: &Path) -> bool {
    let try_out = || {
        let sample = tempfile::tempdir_in("/dev/shm").ok()?;
        ["old", "new"]
            .iter()
            .try_for_each(|it| std::fs::create_dir(sample.path().join(it)))
            .ok()?;
        Some(sample.path().read_dir().ok()?.next()?.ok()?.file_name() == "new")
    };
    rustix::fs::statfs(directory).is_ok_and(|it| it.f_type == TMPFS) && try_out().unwrap_or(true)
}
