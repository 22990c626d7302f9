//! A directory's time of modification, which goes back only if its entries are then as they were.
//!
//! Otherwise a cache that goes by that time, such as Python's of its modules, would miss what another process has added.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use causeway_watch::Found;
use serde::{Deserialize, Serialize};

use crate::base::disk::{self, Entry, is_store};
use crate::base::identity::hash;
use crate::base::record::{Key, NameId, Shape, Was};
use crate::base::store::interval::Interval;

/// All ranks may list a directory at once, so the time of a larger one is not kept.
const ENTRIES_MAX: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct DirectoryTime {
    modified: Duration,
    /// The sum of their hashes.
    entries: Option<u128>,
}

/// Comes before the job changes a directory or a name in it.
pub fn note(interval: &Interval, name: &Path) -> io::Result<()> {
    let key = Key::DirectoryTime(NameId::of(name));
    if interval.has(key)? {
        return Ok(());
    }
    // The time comes last, so that it is not older than any of the entries.
    let entries = sum_of_entries(name, name, &BTreeMap::new())?;
    let modified = Shape::of(&Found::named(name.into())?).modified;
    interval.offer(key, DirectoryTime { modified, entries }, name).map(drop)
}

impl DirectoryTime {
    /// The `restored` names count with their old inodes.
    pub fn restore(&self, name: &Path, restored: &BTreeMap<PathBuf, Was>) -> io::Result<()> {
        let Some(entry) = Entry::at(name)?.filter(|_| self.entries.is_some()) else {
            return Ok(());
        };
        let directory = disk::pin(&entry.path)?;
        let path = disk::path_of(&directory);
        if sum_of_entries(&path, name, restored)? != self.entries {
            return Ok(());
        }
        File::open(path)?.set_modified(SystemTime::UNIX_EPOCH + self.modified)
    }
}

fn sum_of_entries(
    path: &Path,
    name: &Path,
    restored: &BTreeMap<PathBuf, Was>,
) -> io::Result<Option<u128>> {
    let (mut entries, mut sum) = (path.read_dir()?, 0u128);
    for entry in entries.by_ref().take(ENTRIES_MAX) {
        let (inode, last) = entry.map(|entry| (entry.ino(), entry.file_name()))?;
        let inode = restored.get(&name.join(&last)).and_then(|was| was.inode()).unwrap_or(inode);
        if !is_store(&last) {
            sum = sum.wrapping_add(hash(&[last.as_encoded_bytes(), &inode.to_le_bytes()].concat()));
        }
    }
    Ok(entries.next().is_none().then_some(sum))
}
