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
        let Some((writer, origin)) = writer.zip(self.origin.as_ref()) else { return };
        if testimony.with_member(writer.member, PathHash::of(name)) == Some(None) {
            let _ = self.journal.post_absent(writer.member, origin, name);
            let _ = fs::remove_file(name).map(|()| self.journal.erase(name));
        }
    }

    /// The same for each name in a directory that the testimony lists.
    pub(super) fn sweep_in(&self, directory: &Path, testimony: &Testimony) {
        let entries = directory.read_dir().into_iter().flatten().flatten();
        entries.for_each(|entry| self.sweep(&entry.path(), testimony));
    }
}
