//! The order in which the job has listed a directory. On tmpfs, XFS and Btrfs that follows the order in which its names
//! were made, so a rollback brings them back one by one. If others have stayed, it [stores](WholeListing) the old order.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::path::Path;

use causeway_watch::{Stores, WholeListing};
use serde::{Deserialize, Serialize};

use crate::base::identity::hash;
use crate::base::record::{Key, NameId};
use crate::base::store::interval::Interval;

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
    pub fn positions(&self) -> impl Fn(&OsStr) -> Option<usize> {
        let mut positions = HashMap::new();
        for (place, &hash) in self.0.iter().enumerate() {
            // Two names with one hash stay where the disk has them.
            positions.entry(hash).and_modify(|it| *it = None).or_insert(Some(place));
        }
        move |name| *positions.get(&short_hash(name))?
    }

    pub fn sort<T>(&self, entries: &mut [T], name: impl Fn(&T) -> &Path) {
        let place = self.positions();
        entries.sort_by_cached_key(|it| place(name(it).file_name()?));
    }
}
