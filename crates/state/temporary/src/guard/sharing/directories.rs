//! Keeps a directory one thing for ranks that began on one node, though each of their nodes may have a copy.
//!
//! It exists while any copy does. So it is made, copied and removed only under a claim, and removed on all their nodes.
//! The keeper makes these calls itself, since it would not learn when the kernel had.

use std::collections::HashSet;
use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::Deed;
use causeway_watch::{Amendment, Naming, ProcessStatus};
use rustix::fs::{Access, Mode};
use rustix::io::Errno;

use crate::agent::{Inquiry, Request};
use crate::counted::PathHash;
use crate::journal::identity;
use crate::testimony::Sighting;
use crate::{Guard, Objection, Removal, Testimony};

impl Guard {
    /// What the nodes of the rank's kin have at this name, or in it.
    fn ask_kin(&self, name: &Path, lists: bool) -> Testimony {
        let Some(origin) = self.origin.clone() else { return Testimony::default() };
        let topic = self.topic(name, lists);
        // One that was not made on this node may have been left on the origin.
        let status = self.status(name).filter(|_| self.is_here(name));
        let record = status.and_then(|status| self.journal.author(name, &status));
        self.ask(Inquiry {
            needs_origin: record.is_some_and(|it| it.deed == Deed::Placed),
            may_lease: !lists && name.parent().is_some_and(Path::is_dir),
            ..Inquiry::new(origin, topic)
        })
    }

    /// What the rank's kin have made, of the names that the testimony tells of.
    pub(in crate::guard) fn made_by_kin<'a>(
        &'a self,
        testimony: &'a Testimony,
    ) -> impl Iterator<Item = &'a Sighting> {
        let binding =
            self.origin.iter().flat_map(|origin| testimony.binding(origin, self.plan.member));
        binding.filter(|sighting| !sighting.is_staged())
    }

    fn is_elsewhere(&self, name: &Path, testimony: &Testimony) -> bool {
        self.made_by_kin(testimony).any(|it| it.name == PathHash::of(name))
    }

    fn is_here(&self, name: &Path) -> bool {
        name.symlink_metadata().is_ok() && !self.is_foreign_directory(name)
    }

    /// Gives this node a directory that another was seen to have, unless that has been removed since.
    pub(super) fn copy_directory(
        &mut self,
        name: &Path,
        mode: u32,
        sighting: &Sighting,
    ) -> io::Result<()> {
        let mut claim = None;
        if !sighting.is_staged() {
            let testimony;
            (claim, testimony) =
                self.claim(name, true, |this| this.ask_kin(name, false), |_, _| false);
            if !self.is_elsewhere(name, &testimony) {
                return Ok(());
            }
        }
        let _held = (claim, self.journal.take_turn(name));
        match DirBuilder::new().mode(mode).create(name) {
            Ok(()) => name.metadata().map(|it| self.note(name, Deed::Placed, identity(&it))),
            Err(_) if name.is_dir() => self.mark(name, true),
            failure => failure,
        }
    }

    pub(in crate::guard) fn before_mkdir(&mut self, thread: u32, name: &Path) {
        if self.amendment.is_some() {
            return;
        }
        let is_taken = |this: &Self, testimony: &Testimony| {
            this.is_here(name) || this.is_elsewhere(name, testimony)
        };
        // A stranger's directory that goes between two looks would seem to be nobody else's.
        let is_taken_in_turn = |this: &Self, testimony: &Testimony| {
            let _turn = this.journal.take_turn(name);
            is_taken(this, testimony)
        };
        // Those that wait for a lock must not keep its holder from claiming it.
        let (claim, testimony) = if is_taken_in_turn(self, &Testimony::default()) {
            Default::default()
        } else {
            self.claim(name, true, |this| this.ask_kin(name, false), is_taken_in_turn)
        };
        let _turn = self.journal.take_turn(name);
        let outcome = if claim.is_none() || is_taken(self, &testimony) {
            // A stranger must not remove what the rank is told that it has.
            let _ = (self.is_here(name) && name.is_dir()).then(|| self.mark(name, true));
            Err(Errno::EXIST.into())
        } else if name.is_dir() {
            self.mark(name, true)
        } else {
            self.before_making(thread, name);
            mkdir_as(thread, name)
        };
        self.finish_calls(|other| other == thread);
        if let Some(claim) = claim.as_ref().filter(|_| outcome.is_ok()) {
            self.after_winning(claim);
        }
        self.amendment = Some(Amendment::Outcome(outcome));
    }

    pub(in crate::guard) fn before_rmdir(&mut self, thread: u32, name: &Path) {
        if !self.status(name).is_some_and(|status| status.is_dir()) {
            return;
        }
        let (_claim, testimony) =
            self.claim(name, true, |this| this.ask_kin(name, false), |_, _| false);
        let has_copies = testimony.may_have(PathHash::of(name));
        let testimony = if has_copies { self.ask_kin(name, true) } else { Testimony::default() };
        self.sweep_in(name, &testimony);
        let way: Vec<_> = name.ancestors().map(PathHash::of).collect();
        let is_filled = self.made_by_kin(&testimony).any(|it| !way.contains(&it.name))
            || name
                .read_dir()
                .into_iter()
                .flatten()
                .flatten()
                .any(|it| self.is_visible(&it.path()));
        if let Err(error) =
            may_change_parent(name).and(if is_filled { Err(Errno::NOTEMPTY) } else { Ok(()) })
        {
            return self.amendment = Some(Amendment::Outcome(Err(error.into())));
        }
        if has_copies {
            self.remove_elsewhere(name, true, &testimony);
        }
        let _turn = self.journal.take_turn(name);
        self.before_removal(thread, name);
        // A removal that no rollback can undo must first be told, and so is left to the kernel.
        if self.objection.is_none()
            || self.status(name).is_some_and(|it| self.strangers_have(name, &it))
        {
            self.amendment = Some(Amendment::Outcome(self.remove_directory(name)));
            self.finish_calls(|other| other == thread);
        }
    }

    /// The copies of a directory that is renamed would keep its old name taken.
    pub(super) fn before_renaming_directory(
        &mut self,
        old: &Path,
        new: &Path,
    ) -> Result<(), Objection> {
        let testimony = self.ask_kin(old, false);
        if !testimony.may_have(PathHash::of(old)) {
            return Ok(());
        } else if self.has_parts_elsewhere(old) {
            return Err(Objection::Stop(format!(
                "it renamed {old:?}, part of which lies on another node since a move; \
                 put that in the job's directory"
            )));
        }
        let (new, roots) = (self.resolve(new, false), &self.plan.directories);
        let may_succeed = roots.root_of(old) == roots.root_of(&new)
            && self.is_free(&new)
            && new.parent().is_some_and(|parent| parent.is_dir() && !parent.starts_with(old));
        if may_succeed {
            self.remove_elsewhere(old, true, &testimony);
        }
        Ok(())
    }

    /// Whether the rank's kin have more below the directory than copies of the directories that are here.
    fn has_parts_elsewhere(&self, directory: &Path) -> bool {
        let testimony = self.ask_kin(directory, true);
        self.sweep_in(directory, &testimony);
        let entries = directory.read_dir().into_iter().flatten().flatten().map(|it| it.path());
        let mut inner: Vec<_> = entries.collect();
        inner.retain(|it| self.status(it).is_some_and(|it| it.is_dir()) && self.is_visible(it));
        let here = directory.ancestors().chain(inner.iter().map(PathBuf::as_path));
        let here: HashSet<_> = here.map(PathHash::of).collect();
        self.made_by_kin(&testimony).any(|it| !here.contains(&it.name))
            || inner
                .iter()
                .any(|it| testimony.may_have(PathHash::of(it)) && self.has_parts_elsewhere(it))
    }

    /// Says whether any node of the rank's kin had the name.
    pub(super) fn remove_elsewhere(
        &self,
        name: &Path,
        is_directory: bool,
        testimony: &Testimony,
    ) -> bool {
        let Some(origin) = self.origin.clone() else { return false };
        let (member, timeline, site) = (self.plan.member, self.plan.timeline, self.site(name));
        let (path, is_on_origin) = (name.into(), testimony.has_on(origin.node, PathHash::of(name)));
        let removal = Removal { origin, member, timeline, path, is_directory, is_on_origin, site };
        self.plan.agent.ask(&Request::Remove(removal.into()))
    }
}

/// In a job's user namespace a keeper has rights that its rank lacks, and `access` leaves those out.
fn may_change_parent(name: &Path) -> rustix::io::Result<()> {
    rustix::fs::access(name.parent().unwrap_or(name), Access::WRITE_OK | Access::EXEC_OK)
}

/// No other thread of a keeper makes files, so it can borrow the caller's umask.
fn mkdir_as(thread: u32, name: &Path) -> io::Result<()> {
    may_change_parent(name)?;
    let status = ProcessStatus::read(thread)?;
    let mask = status.field("Umask").and_then(|mask| u32::from_str_radix(mask, 8).ok());
    let mode = Naming::mode_asked_by(thread).ok_or(Errno::INTR)?;
    let own = rustix::process::umask(Mode::from_raw_mode(mask.ok_or(Errno::SRCH)?));
    let made = DirBuilder::new().mode(mode).create(name);
    rustix::process::umask(own);
    made
}
