//! Puts on the disk all that a snapshot rests on. No replay writes that again.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, is_local};

use crate::base::disk::{self, explain, in_parallel};
use crate::base::record::Key;
use crate::base::store::interval::{Interval, is_synced, note_synced};
use crate::base::store::keeping::Annexes;

/// In an interval, it says that the job's changes were not recorded up to its end.
const LAPSED: &str = "lapsed";
const WALKED_NAMES_MAX: usize = 2048;

/// For when recording stops.
pub fn note_lapse(interval: &Interval) -> io::Result<()> {
    File::create(interval.directory.join(LAPSED)).map(drop)
}

/// For the snapshot that began this interval. `roots` are the job's directories, if this store has to see to them.
pub fn sync_before(interval: &Interval, roots: &[PathBuf]) -> io::Result<()> {
    if is_synced(interval) {
        return Ok(());
    }
    let store = interval.store();
    let (mut names, mut is_all_recorded) = (BTreeSet::new(), false);
    for earlier in store.intervals()?.0.iter().rev().filter(|it| it.snapshot < interval.snapshot) {
        // A writer may be giving the records up.
        let (changed, has_notes) = (changed_in(earlier), earlier.has_notes());
        names.extend(if has_notes { changed? } else { changed.unwrap_or_default() });
        let is_recorded = has_notes && !earlier.directory.join(LAPSED).exists();
        if !is_recorded || is_synced(earlier) {
            is_all_recorded = is_recorded;
            break;
        }
    }
    let mut whole_disks = HashSet::new();
    for root in roots.iter().flat_map(|root| Found::at(root.clone())) {
        // A network's disk has only this host's writes to send.
        let is_listed = is_local(&root.path) && (is_all_recorded || walk(&root.path, &mut names));
        if !is_listed
            && let Ok(opened) = File::open(&root.path)
            && whole_disks.insert(root.device())
        {
            rustix::fs::syncfs(opened).map_err(|it| explain("sync", &root.path)(it.into()))?;
        }
    }
    let sync = |path: &PathBuf| match Found::at(disk::parent(path).into()) {
        Ok(parent) if whole_disks.contains(&parent.device()) => Ok(()),
        _ => disk::sync(path),
    };
    in_parallel(&Vec::from_iter(names), sync)?;
    // The ranks run, and may have renamed or removed a file meanwhile.
    in_parallel(&Annexes::of(&store)?.links(interval), sync)?;
    disk::sync(&store.head_path())?;
    note_synced(interval)
}

/// With the directories of its names.
fn changed_in(interval: &Interval) -> io::Result<Vec<PathBuf>> {
    let mut keys = interval.keys()?;
    keys.retain(|key| matches!(key, Key::Name(_) | Key::Shape(_)));
    let names = in_parallel(&keys, |&key| interval.read(key).map(|((), name)| name))?;
    Ok(names.iter().flat_map(|name| [name.clone(), disk::parent(name).into()]).collect())
}

/// Adds the names in a tree that the user can have changed. Says false if it is too large. Only then is its whole
/// disk synced, which waits for all other users' writes.
fn walk(root: &Path, names: &mut BTreeSet<PathBuf>) -> bool {
    let user = rustix::process::geteuid().as_raw();
    let may_change = |path: &PathBuf| {
        path.symlink_metadata().is_ok_and(|it| it.uid() == user || it.mode() & 0o022 != 0)
    };
    disk::tree(root, WALKED_NAMES_MAX)
        .map(|found| names.extend(found.into_iter().filter(may_change)))
        .is_some()
}
