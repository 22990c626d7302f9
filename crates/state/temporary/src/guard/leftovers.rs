//! Removes a file that a rank has left on this node, once it has removed that where it is now.

use std::fs;
use std::path::Path;

use causeway_checkpoint::temporary::Deed;

use super::Guard;
use crate::Testimony;
use crate::counted::PathHash;

impl Guard {
    /// For a name that the testimony tells of.
    pub(super) fn sweep(&self, name: &Path, testimony: &Testimony) {
        let status = self.status(name).filter(|status| !status.is_dir());
        let record = status.and_then(|status| self.journal.author(name, &status));
        let writer = record.filter(|it| it.deed != Deed::Placed && it.member != self.plan.member);
        let theirs = writer.and_then(|it| testimony.with_member(it.member, PathHash::of(name)));
        if theirs == Some(None) && fs::remove_file(name).is_ok() {
            self.journal.erase(name);
        }
    }

    /// The same for each name in a directory that the testimony lists.
    pub(super) fn sweep_in(&self, directory: &Path, testimony: &Testimony) {
        let entries = directory.read_dir().into_iter().flatten().flatten();
        entries.for_each(|entry| self.sweep(&entry.path(), testimony));
    }
}
