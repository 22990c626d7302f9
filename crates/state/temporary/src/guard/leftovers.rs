//! Removes what a rank has left on this node, once it has removed that where it is now.

use std::fs;
use std::path::Path;

use causeway_checkpoint::temporary::Deed;

use super::Guard;
use crate::Testimony;
use crate::counted::{Kind, PathHash};

impl Guard {
    /// For a name that the testimony tells of. Says whether it has gone.
    pub(super) fn sweep(&self, name: &Path, testimony: &Testimony) -> bool {
        let (hash, origin) = (PathHash::of(name), self.origin.as_ref());
        let Some(owner) = self.owner_of(name) else { return false };
        // Any rank may be in a directory that another has made, or that a census would make again.
        let is_needed = || {
            origin
                .is_some_and(|it| testimony.binding(it, self.plan.member).any(|it| it.name == hash))
                || self.left_behind.kind_of(name).is_some_and(Kind::is_directory)
        };
        testimony.with_member(owner, hash) == Some(None)
            && !(name.is_dir() && is_needed())
            && self.remove_owned(name, owner)
    }

    /// The same for each name in a directory that the testimony lists.
    pub(super) fn sweep_in(&self, directory: &Path, testimony: &Testimony) {
        let entries = directory.read_dir().into_iter().flatten().flatten();
        entries.for_each(|entry| _ = self.sweep(&entry.path(), testimony));
    }

    /// The one of the rank's kin that has written this file, or has this directory as its own.
    pub(super) fn owner_of(&self, name: &Path) -> Option<u32> {
        let status = self.status(name)?;
        let record = self.journal.author(name, &status)?;
        let is_kin = self.origin.as_ref()?.kin.contains(&record.member);
        let is_owned = status.is_dir() || record.deed != Deed::Placed;
        Some(record.member).filter(|&member| is_kin && is_owned && member != self.plan.member)
    }

    fn remove_owned(&self, name: &Path, owner: u32) -> bool {
        let removed = match name.symlink_metadata().is_ok_and(|status| status.is_dir()) {
            true => {
                let inside = name.read_dir().into_iter().flatten().flatten().map(|it| it.path());
                let owned = inside.filter(|path| self.owner_of(path) == Some(owner));
                owned.for_each(|path| _ = self.remove_owned(&path, owner));
                self.remove_directory(name)
            }
            false => fs::remove_file(name),
        };
        if name.symlink_metadata().is_err() {
            self.journal.erase(name);
        }
        removed.is_ok()
    }
}
