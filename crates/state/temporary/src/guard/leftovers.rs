//! Removes a file or directory that a rank has left on this node, once it has removed that where it is now.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, JournalRecord};

use super::Guard;
use crate::agent::Inquiry;
use crate::census::path_of;
use crate::counted::PathHash;
use crate::left_behind::Need;
use crate::{Removal, Testimony};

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

    /// The directories that the rank's kin had here before it came, but for its `own`. A `rmdir` reaches the origin, and
    /// no other node that they have all left.
    pub(super) fn directories_of_kin(&self, own: &HashSet<&Path>) -> Vec<PathBuf> {
        let (Some(origin), mut found) = (&self.origin, Vec::new()) else { return Vec::new() };
        self.journal.each(|record| {
            let path = path_of(record.path);
            if self.is_by_kin(&record)
                && !own.contains(path)
                && self.status(path).is_some_and(|it| it.is_dir())
                && self.site(path).is_some_and(|site| !origin.has_site(site))
            {
                found.push(path.to_owned());
            }
        });
        found.sort();
        found
    }

    fn is_by_kin(&self, record: &JournalRecord) -> bool {
        record.member != self.plan.member
            && self.origin.as_ref().is_some_and(|it| it.kin.contains(&record.member))
    }

    /// Asks about each of those directories once, when a call first depends on it.
    pub(super) fn sweep_directories(&mut self, name: &Path, need: Need) {
        let matters = |it: &mut PathBuf| {
            name.starts_with(&it) || need == Need::Listing && it.parent() == Some(name)
        };
        for directory in Vec::from_iter(self.unswept.extract_if(.., matters)) {
            self.sweep_directory(&directory);
        }
    }

    fn sweep_directory(&mut self, name: &Path) {
        let record = |this: &Self| this.journal.author(name, &this.status(name)?);
        let left = record(self).filter(|it| self.is_by_kin(it));
        let Some((left, origin)) = left.zip(self.origin.clone()) else { return };
        let inquiry = Inquiry {
            writer: Some(left.member),
            // A copy may be that of a staged directory.
            needs_origin: left.deed == Deed::Placed,
            ..Inquiry::new(origin.clone(), self.topic(name, false))
        };
        let ask = |this: &Self| this.ask_after(None, inquiry.clone());
        let (_claim, testimony) = self.claim(name, true, ask, |_, _| false);
        let hash = PathHash::of(name);
        let lacks = |member: &u32| testimony.with_member(*member, hash) == Some(None);
        let has_gone = lacks(&left.member)
            && match left.deed {
                Deed::Made => true,
                Deed::Placed => {
                    testimony.is_whole_on(origin.node)
                        && !testimony.may_have(hash)
                        && testimony.seats.keys().filter(|&&it| it != self.plan.member).all(lacks)
                }
                _ => false,
            };
        if has_gone && record(self) == Some(left) {
            let seated = origin.kin.iter().copied().filter(|it| !lacks(it)).collect();
            let (member, timeline, path) = (self.plan.member, self.plan.timeline, name.into());
            let removal = Removal {
                origin,
                member,
                timeline,
                path,
                is_directory: true,
                is_on_origin: false,
                site: None,
            };
            self.journal.remove_for(&removal, &seated);
        }
    }
}
