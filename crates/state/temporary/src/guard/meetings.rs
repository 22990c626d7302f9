//! Lets ranks that began on different nodes, and now share one, each have a directory of one name or not have it.
//!
//! One directory serves them all. It is made for the first and removed for the last, and the keeper answers the
//! others' calls in the kernel's place. Marks in the store say which origins have it, where its record does not.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, JournalRecord};

use super::Guard;
use crate::counted::PathHash;
use crate::journal::identity;
use crate::origin::site_of;
use crate::users::Users;

impl Guard {
    fn users(&self, name: &Path, status: &Metadata) -> Option<Users> {
        self.journal.users(name, status, self.plan.timeline)
    }

    /// Notes whether the rank's origin has this directory.
    pub(super) fn mark(&self, name: &Path, has_it: bool) -> io::Result<()> {
        self.journal.make_store(name)?;
        let users = self.users(name, &name.symlink_metadata()?).ok_or(io::ErrorKind::NotFound)?;
        users.set(self.origin_number(name), has_it)
    }

    /// The record of a file that would not be here without a stranger.
    fn strangers_record(&self, name: &Path, status: &Metadata) -> Option<JournalRecord<'static>> {
        let record = self.journal.author(name, status).filter(|it| self.is_strangers(it, name))?;
        let root = self.plan.directories.root_of(name)?;
        let is_native = || self.origin.as_ref().and_then(|it| it.site(root)) == site_of(root);
        (record.deed != Deed::Changed || !is_native()).then_some(record)
    }

    /// Whether the name is here only for a stranger's sake, as far as this node knows.
    fn is_foreign(&self, name: &Path, status: &Metadata) -> bool {
        let users = status.is_dir().then(|| self.users(name, status)).flatten();
        match users.and_then(|users| users.get(self.origin_number(name))) {
            Some(has_it) => !has_it,
            _ => {
                self.strangers_record(name, status).is_some()
                    && !self.carried.contains(&PathHash::of(name))
                    && !self.left_behind.was_staged(name)
            }
        }
    }

    pub(super) fn is_foreign_directory(&self, name: &Path) -> bool {
        self.origin.is_some()
            && self.status(name).is_some_and(|it| it.is_dir() && self.is_foreign(name, &it))
    }

    /// A stranger's record goes when its file does, so a name that is not foreign must still be there.
    pub(super) fn is_visible(&self, name: &Path) -> bool {
        if !self.is_temporary(name) {
            return true;
        }
        let mut judged = None;
        while let Ok(status) = name.symlink_metadata() {
            if judged.replace(identity(&status)) == Some(identity(&status)) {
                return true;
            } else if self.is_foreign(name, &status) {
                break;
            }
        }
        false
    }

    /// Whether the listing that was just checked has this name.
    pub fn shows(&self, name: &OsStr) -> bool {
        name == "." || name == ".." || self.is_visible(&self.listed.join(name))
    }

    pub(super) fn has_foreign_names(&self, directory: &Path) -> bool {
        let is_foreign =
            |path: PathBuf| self.status(&path).is_some_and(|it| self.is_foreign(&path, &it));
        directory.read_dir().into_iter().flatten().flatten().any(|entry| is_foreign(entry.path()))
    }

    /// A rank that makes a name has the directories on its way, though it may have found a stranger's.
    pub(super) fn mark_way(&self, name: &Path) {
        let way = name.ancestors().skip(1).filter(|it| self.is_foreign_directory(it));
        way.for_each(|directory| _ = self.mark(directory, true));
    }

    pub(super) fn strangers_have(&self, name: &Path, status: &Metadata) -> bool {
        let stranger = self.strangers_record(name, status).map(|record| record.origin);
        self.users(name, status).is_some_and(|it| it.has_others(self.origin_number(name), stranger))
            || self.has_foreign_names(name)
    }

    /// Removes it for the rank's origin, and for good if no other has it.
    pub(super) fn remove_directory(&self, name: &Path) -> io::Result<()> {
        let status = name.symlink_metadata()?;
        if !self.strangers_have(name, &status) {
            fs::remove_dir(name)?;
            self.users(name, &status).into_iter().for_each(Users::discard);
            Ok(())
        } else if name.read_dir()?.flatten().any(|entry| self.is_visible(&entry.path())) {
            Err(rustix::io::Errno::NOTEMPTY.into())
        } else {
            self.mark(name, false)
        }
    }
}
