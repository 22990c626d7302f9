//! An NFS client keeps a removed file under a hidden name while that is open. A client that is lost never removes it.

use std::collections::{HashMap, HashSet};
use std::fs::DirEntry;
use std::os::unix::fs::DirEntryExt;

use crate::base::disk::is_hidden;
use crate::validating::past::Past;

/// The inode numbers of the files that the job has left with no name.
pub struct Remains(HashSet<u64>);

impl Remains {
    pub fn of(past: &Past) -> Self {
        let histories = || past.account.names.values();
        let given = histories().flat_map(|it| it.arrivals()).map(|file| file.inode);
        let mut names = HashMap::<_, i64>::new();
        for inode in given.chain(past.names.values().filter_map(|was| was.inode())) {
            *names.entry(inode).or_default() += 1;
        }
        for file in histories().flat_map(|it| it.departures()) {
            *names.entry(file.inode).or_default() -= 1;
        }
        let removed = names.into_iter().filter(|it| it.1 <= 0).map(|it| it.0);
        let written = past.files.iter().filter(|it| it.1.is_nameless()).map(|it| it.0.inode);
        Self(removed.chain(written).collect())
    }

    pub fn has(&self, entry: &DirEntry) -> bool {
        is_hidden(&entry.path()) && self.0.contains(&entry.ino())
    }
}
