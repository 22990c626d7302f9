//! The order in which the job has listed a directory. On tmpfs, XFS and Btrfs that follows the order in which its names
//! were made, so a rollback brings them back one by one. If others have stayed, it [stores](WholeListing) the old order.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::path::Path;

use causeway_watch::{Found, Stores, WholeListing, is_dead_end, order_place};
use serde::{Deserialize, Serialize};

use crate::identity::hash;
use crate::interval::Interval;
use crate::passage::Passage;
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
    let ordered = Stores(vec![interval.store().directory]).list_in_order(path).ok().flatten();
    // The directory may have gone, and the call then lists nothing either.
    let entries = ordered.or_else(|| WholeListing::read(path).ok()).into_iter().flat_map(|it| it.0);
    interval
        .offer(key, ListingOrder(entries.map(|it| short_hash(&it.name)).collect()), name)
        .map(drop)
}

impl ListingOrder {
    fn places(&self) -> impl Fn(&OsStr) -> Option<usize> {
        let mut places = HashMap::new();
        for (place, &hash) in self.0.iter().enumerate() {
            // Two names with one hash stay where the disk has them.
            places.entry(hash).and_modify(|it| *it = None).or_insert(Some(place));
        }
        move |name| *places.get(&short_hash(name))?
    }

    pub fn sort<T>(&self, entries: &mut [T], name: impl Fn(&T) -> &Path) {
        let place = self.places();
        entries.sort_by_cached_key(|it| place(name(it).file_name()?));
    }

    /// Comes once the directory's names are back.
    pub fn impose(&self, directory: &Found, passage: &Passage) -> io::Result<()> {
        let now = match WholeListing::read(&directory.path) {
            Err(error) if is_dead_end(&error) => return Ok(()),
            now => now?,
        };
        let (place, record) = (self.places(), order_place(&passage.store().directory, directory));
        let due = now.sorted(|it| place(&it.name));
        if due == now && !record.exists() {
            Ok(())
        } else {
            passage.write(&record, &now.order(&due))
        }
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
