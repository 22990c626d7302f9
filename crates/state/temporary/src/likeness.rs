//! Compares a file on one node with its namesake on another, for ranks that each fill one cache.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use causeway_checkpoint::temporary::{Deed, has_no_writer};
use serde::{Deserialize, Serialize};

use crate::holders::{Hold, open_plainly};
use crate::{Journal, Origin};

/// The digest and the mode.
pub type Likeness = ([u8; 32], u32);

/// Asks the node of a file's writer whether it has this likeness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    pub origin: Origin,
    pub writer: u32,
    pub path: OsString,
    pub likeness: Likeness,
    /// If so it gets this time, which is that of the file that would have replaced it.
    pub modified: Option<SystemTime>,
}

/// Nothing, unless it is a regular file that can change only through a new use of this name.
pub fn open_settled(path: &Path) -> Option<(File, Likeness)> {
    path.symlink_metadata().ok().filter(|status| status.is_file())?;
    let file = open_plainly(path)?;
    let is_closed = || match causeway_watch::is_local(path) {
        true => has_no_writer(file.as_fd()),
        false => Hold::by_descriptors(path) != Some(Hold::Exclusive),
    };
    let status = file.metadata().ok().filter(|it| it.nlink() == 1 && is_closed())?;
    let digest = blake3::Hasher::new().update_reader(&file).ok()?.finalize().into();
    Some((file, (digest, status.mode())))
}

impl Journal {
    /// Gives the time of a file that is alike. It tells only of what the asker's kin have written.
    pub fn compare(&self, comparison: &Comparison) -> Option<SystemTime> {
        let path = Path::new(&comparison.path);
        let (file, likeness) = open_settled(&self.reach(self.root_of(path).and(Some(path))?))?;
        let record = self.author(path, &file.metadata().ok()?)?;
        if likeness != comparison.likeness
            || record.member != comparison.writer
            || !matches!(record.deed, Deed::Made | Deed::Changed)
        {
            return None;
        }
        comparison.modified.map_or(Ok(()), |time| file.set_modified(time)).ok()?;
        file.metadata().ok()?.modified().ok()
    }
}
