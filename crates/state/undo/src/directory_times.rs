//! A directory's time of modification. Below the job's directories it is an [input](crate::inputs), until the job's own
//! first change of a name there. A rollback gives such a one the time that the job was told.
//!
//! A time that the job has not asked for goes back only if the entries are then as they were. Otherwise a cache that
//! goes by it, such as Python's of its modules, would miss what another process has added.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use causeway_watch::Found;
use serde::{Deserialize, Serialize};

use crate::disk::{self, Entry};
use crate::identity::hash;
use crate::interval::Interval;
use crate::ledger::stamp_of;
use crate::link_record;
use crate::past::Past;
use crate::record::{Key, NameId, Shape, Was};
use crate::store::is_store;

/// All ranks may list a directory at once, so a larger one gets no sum.
const ENTRIES_MAX: usize = 4096;

const SHELLS: [&str; 3] = ["sh", "dash", "bash"];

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
    let entries = sum_of_entries(name, name, &BTreeMap::new()).unwrap_or(None);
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

/// Whether a thread's `stat` of a directory counts. Every shell asks about its working directory as it starts, and at
/// `cd` about those above, only to learn its name. A keeper does so for its rank's `getcwd`.
pub fn asks_for_time(thread: u32, directory: &Path) -> bool {
    let link = |name| std::fs::read_link(format!("/proc/{thread}/{name}"));
    let Ok(program) = link("exe") else { return true };
    let is_keeper = std::fs::read_link("/proc/self/exe").is_ok_and(|own| own == program);
    let is_shell = SHELLS.iter().any(|shell| program.ends_with(shell));
    !(is_keeper || is_shell && link("cwd").is_ok_and(|working| working.starts_with(directory)))
}

/// What the job was told of one directory before it changed a name there.
pub struct ToldTime {
    pub directory: PathBuf,
    times: HashSet<u64>,
    /// The one that a rollback can leave.
    left: u64,
}

impl ToldTime {
    /// A feed moves the time of the directory that holds it too.
    pub fn all(past: &Past, feeds: &[PathBuf]) -> io::Result<Vec<Self>> {
        let changed = past.names.keys().flat_map(|name| [name, disk::parent(name)]);
        let (changed, mut all) = (HashSet::<&Path>::from_iter(changed), Vec::new());
        for (directory, mut told) in past.told_times.clone() {
            let covers =
                |feed: &PathBuf| directory.starts_with(feed) || disk::parent(feed) == directory;
            let is_new = matches!(past.names.get(&directory), Some(Was::Absent | Was::File(_)));
            if feeds.iter().any(covers) || is_new {
                continue;
            }
            let found = Found::named(directory.clone()).ok();
            let mut left = found.as_ref().map(stamp_of);
            let record = past.directory_times.get(&Key::DirectoryTime(NameId::of(&directory)));
            if let Some(record) = record.filter(|_| changed.contains(&*directory)) {
                let saved =
                    link_record::read::<DirectoryTime>(record)?.0.modified.as_nanos() as u64;
                // The job may also have set the time back, or put an older directory there.
                let saved_at = i128::from(stamp_of(&Found::named(record.clone())?));
                told.retain(|&time, &mut changed| {
                    time == saved || time < saved && changed < saved_at
                });
                // Only its owner can set the time.
                if found.is_none_or(|it| it.is_own()) || rustix::process::geteuid().is_root() {
                    left = Some(saved);
                }
            }
            let times = HashSet::from_iter(told.into_keys());
            all.extend(left.filter(|_| !times.is_empty()).map(|left| Self {
                directory,
                times,
                left,
            }));
        }
        Ok(all)
    }

    pub fn has_changed(&self) -> bool {
        self.times.iter().any(|&time| time != self.left)
    }

    pub fn was_seen_to_change(&self) -> bool {
        self.times.len() > 1
    }

    /// Comes after a rollback, and begins its replay's `interval` with that answer. If this hides another process's
    /// change, the job's own came before that, and the replay moves the time again.
    pub fn restore(&self, interval: &Interval) -> io::Result<()> {
        let (name, time) =
            (&self.directory, SystemTime::UNIX_EPOCH + Duration::from_nanos(self.left));
        if let Some((entry, found)) = Entry::taken(name)?
            && stamp_of(&found) != self.left
        {
            File::open(disk::path_of(&disk::pin(&entry.path)?))?.set_modified(time)?;
        }
        interval.offer(Key::ToldTime(NameId::of(name), self.left), 0i128, name).map(drop)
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
