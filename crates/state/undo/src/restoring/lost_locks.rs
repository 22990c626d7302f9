//! What a rollback does about the locks that lost nodes may still hold.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use causeway_wire::Timeline;

use crate::base::disk;
use crate::base::locks::FileLock;
use crate::base::locks::left::{LeftLock, read};
use crate::base::record::Was;
use crate::base::store::Store;
use crate::validating::past::Past;

/// Records each lock under the names too that a rollback is about to give back to its file.
pub fn follow_names(store: &Store, timeline: Timeline, past: &Past) -> io::Result<()> {
    let mut names = HashMap::<u64, Vec<&Path>>::new();
    for (name, was) in past.names.iter().filter(|(_, was)| **was != Was::Absent) {
        names.entry(was.inode().unwrap_or_default()).or_default().push(name);
    }
    for LeftLock { lock, by, record } in read(store, timeline)? {
        for &name in names.get(&lock.inode).into_iter().flatten().filter(|it| **it != lock.name) {
            by.write_record(
                disk::parent(&record),
                &FileLock { name: name.into(), ..lock.clone() },
            )?;
        }
    }
    Ok(())
}

/// The locks that the replay must wait for, in words, each with what to do. A shared one hinders only a writer, who
/// may never come.
pub fn in_the_way(store: &Store, timeline: Timeline) -> io::Result<Vec<String>> {
    let mut held = Vec::new();
    for left in read(store, timeline)? {
        if left.is_held()? && left.is_needed() {
            held.push(match left.is_owner_there()? {
                true => format!("{left}; resume that node, or switch it off"),
                false => format!("{left}; another process seems to have it now"),
            });
        }
    }
    Ok(held)
}
