//! Writes the journal's record before each call that makes, changes or removes a name, and completes it afterwards.

use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, JournalRecord, UNKNOWN};
use causeway_watch::{Found, Intent, Naming, is_unwritable};

use super::{Guard, Objection, sharing};
use crate::Origin;
use crate::agent::Request;
use crate::counted::PathHash;
use crate::journal::identity;
use crate::left_behind::Need;

pub struct Unfinished {
    name: PathBuf,
    /// The text of its record before the call.
    earlier: Option<Vec<u8>>,
}

impl Guard {
    pub(super) fn is_free(&self, name: &Path) -> bool {
        let is_absent = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
        self.is_temporary(name) && name.symlink_metadata().is_err_and(is_absent)
    }

    pub(super) fn status(&self, name: &Path) -> Option<Metadata> {
        let status = self.is_temporary(name).then(|| name.symlink_metadata().ok()).flatten();
        status.filter(|it| it.is_file() || it.is_dir() || it.is_symlink())
    }

    pub(super) fn making(&self) -> Deed {
        if self.is_arriving { Deed::Placed } else { Deed::Made }
    }

    pub(super) fn before_making(&mut self, thread: u32, name: &Path) {
        if self.is_free(name) {
            self.mark_way(name);
            self.left_behind.settle(name);
            self.await_outcome(thread, name);
            self.note(name, self.making(), UNKNOWN);
            if let Some(claim) = self.claim_of(thread).filter(|_| !self.may_make_file) {
                self.after_winning(claim);
            }
        }
    }

    /// Whether a call is sure to fail, because the name is that of another user's temporary file.
    pub(super) fn is_refused(&self, intent: &Intent, name: &Path) -> bool {
        let is_refused: fn(&Found) -> bool = match intent {
            Intent::Look | Intent::List | Intent::Make | Intent::LinkAs(_) => return false,
            Intent::Change | Intent::MakeOrChange | Intent::Overwrite => {
                |file| is_unwritable(&file.path)
            }
            _ => |file| file.path.parent().is_some_and(|directory| file.is_fixed_in(directory)),
        };
        let file = self.is_temporary(name).then(|| Found::named(name.into()).ok()).flatten();
        file.is_some_and(|file| !file.is_own() && is_refused(&file))
    }

    /// Marks an offered file at its first use, and a link that leads the call to another.
    pub(super) fn before_use(&mut self, call: &Naming, name: &Path) {
        if self.unused.is_empty() {
            return;
        }
        let link = call.follows.then(|| self.resolve(&call.path, false));
        for name in link.as_deref().into_iter().chain([name]) {
            // A look must work on a full disk. Without a mark, a rollback leaves the file as it finds it.
            if self.unused.contains(&PathHash::of(name)) && self.journal.mark_used(name).is_ok() {
                self.unused.remove(&PathHash::of(name));
            }
        }
    }

    /// Another rank's image may hold the file, and the change's own record goes with the name's next file.
    fn mark_change(&mut self, name: &Path) {
        let status = self.is_temporary(name).then(|| name.symlink_metadata().ok()).flatten();
        if status.is_some_and(|status| self.journal.author(name, &status).is_none())
            && let Err(error) = self.journal.mark_used(name)
        {
            self.fail_to_record(name, &error);
        }
    }

    fn fail_to_record(&mut self, name: &Path, error: &io::Error) {
        let cause = format!("its change to {name:?} could not be recorded: {error}");
        self.objection.get_or_insert(Objection::Irreversible(cause));
    }

    pub(super) fn before_removal(&mut self, thread: u32, name: &Path) {
        let is_input = self.inputs.as_ref().is_some_and(|it| it.contains(&PathHash::of(name)));
        self.before_change(name);
        if let Some(status) = self.status(name) {
            // The original of an input goes too, if the rank comes back to it.
            if is_input {
                self.note(name, Deed::Changed, identity(&status));
            }
            self.await_outcome(thread, name);
            if self.origin.is_some() && !self.is_arriving {
                self.plan.agent.ask::<()>(&Request::Vacate(name.into()));
            }
        }
    }

    pub(super) fn before_change(&mut self, name: &Path) {
        self.mark_change(name);
        let Some(status) = self.status(name).filter(|_| !self.is_arriving) else { return };
        self.left_behind.settle(name);
        let record = self.journal.author(name, &status);
        if record.is_some_and(|it| !status.is_dir() && self.is_strangers(&it, name))
            || self.journal.is_shared(name, &status)
        {
            return self.objection = Some(sharing::met(name));
        }
        let is_replica = record.is_some_and(|it| it.deed == Deed::Replicated);
        if is_replica && self.replica_of.is_some() {
            return;
        }
        let is_own = |record: &JournalRecord| record.member == self.plan.member;
        let is_held = is_replica || self.holds(name);
        if !is_held && !record.is_some_and(|it| is_own(&it) || it.since >= self.since) {
            let cause = format!("it changed {name:?}, a temporary file that no snapshot holds");
            self.objection.get_or_insert(Objection::Irreversible(cause));
        }
        let deed = match record {
            None => Deed::Changed,
            // Removing a directory in a rollback would need all that it holds to go too.
            Some(record) if record.deed == Deed::Changed || status.is_dir() => return,
            Some(record)
                if record.deed == Deed::Made
                    && (!is_own(&record) || record.since == self.since) =>
            {
                return;
            }
            Some(_) => Deed::Made,
        };
        self.note(name, deed, identity(&status));
    }

    /// Records go by path, so a directory takes all that it holds from one path to another.
    pub(super) fn before_rename(
        &mut self,
        thread: u32,
        old: &Path,
        new: &Path,
    ) -> Result<(), Objection> {
        let is_ours = self.is_temporary(old) || self.is_temporary(new);
        let Some(Ok(status)) = (is_ours && !new.starts_with(old)).then(|| old.symlink_metadata())
        else {
            return Ok(());
        };
        if status.is_dir()
            && self.origin.is_some()
            && self.is_temporary(old)
            && self.strangers_have(old, &status)
        {
            return Err(sharing::met(old));
        }
        self.before_removal(thread, old);
        if self.is_temporary(new) {
            self.before_change(new);
            self.left_behind.settle(new);
            self.await_outcome(thread, new);
            let deed = self.replica_of.map_or(self.making(), |_| Deed::Replicated);
            self.note(new, deed, identity(&status));
        }
        if status.is_dir() {
            self.check_census(old, Need::Listing)?;
            for entry in old.read_dir().into_iter().flatten().flatten() {
                self.before_rename(thread, &entry.path(), &new.join(entry.file_name()))?;
            }
        }
        Ok(())
    }

    pub(super) fn note(&mut self, name: &Path, deed: Deed, identity: (u64, u64)) {
        let member =
            self.replica_of.filter(|_| deed == Deed::Replicated).unwrap_or(self.plan.member);
        let (timeline, since, may_race) = (self.plan.timeline, self.since, self.may_make_file);
        let (origin, path) = (self.origin_number(name), name.as_os_str().as_bytes());
        // The node may die before the call runs, and a rollback must then still know the file that has the name.
        let present = name.symlink_metadata().ok().as_ref().map(crate::journal::identity);
        let displaced = present.filter(|&it| ![it, UNKNOWN].contains(&identity)).unwrap_or(UNKNOWN);
        let record =
            JournalRecord { deed, member, origin, timeline, since, identity, displaced, path };
        // Another keeper may have found the name free too.
        let is_raced = |other: JournalRecord| {
            may_race
                && other.identity == UNKNOWN
                && self.is_strangers(&other, name)
                && self.journal.is_fresh(name)
        };
        match self.journal.write_unless(record, is_raced) {
            Ok(true) => {}
            Ok(false) => self.objection = Some(sharing::met(name)),
            Err(error) => self.fail_to_record(name, &error),
        }
        self.end_lease(name);
    }

    pub(super) fn end_lease(&self, name: &Path) {
        if let Some(&Origin { node, .. }) = self.origin.as_ref() {
            let revoke = || self.plan.agent.ask(&Request::Revoke(node, name.into()));
            self.journal.end_lease(name, node, revoke);
        }
    }

    fn await_outcome(&mut self, thread: u32, name: &Path) {
        // A command's last record may still go by its own age, which would not hold if it were written again.
        let known = name.symlink_metadata().ok().and_then(|status| {
            let record = self.journal.author(name, &status).filter(|it| it.identity == UNKNOWN)?;
            let (identity, path) = (identity(&status), name.as_os_str().as_bytes());
            Some(JournalRecord { identity, path, ..record }.text())
        });
        let earlier = known.or_else(|| self.journal.read(name));
        let unfinished = Unfinished { name: name.into(), earlier };
        self.unfinished.entry(thread).or_default().push(unfinished);
    }

    /// Brings the records of calls that have returned up to date. A keeper is not told when that is.
    pub(super) fn finish_calls(&mut self, has_returned: impl Fn(u32) -> bool) {
        let returned = self.unfinished.extract_if(|&thread, _| has_returned(thread));
        for Unfinished { name, earlier } in returned.flat_map(|(_, names)| names) {
            let text = self.journal.read(&name);
            let Some(record) = text.as_deref().and_then(JournalRecord::parse) else { continue };
            let status = name.symlink_metadata().ok();
            let mended = match status.as_ref().filter(|it| self.journal.describes(&record, it)) {
                Some(status) => {
                    Some(JournalRecord { identity: identity(status), displaced: UNKNOWN, ..record })
                }
                None if record.deed == Deed::Changed => continue,
                // The call has removed the file, or has failed.
                None => earlier
                    .as_deref()
                    .and_then(JournalRecord::parse)
                    .filter(|earlier| status.is_some() || earlier.deed == Deed::Changed),
            };
            match mended {
                // If this fails, a new file is still known by its time of birth.
                Some(mended) if mended != record => _ = self.journal.write(mended),
                Some(_) => {}
                None => self.journal.erase(&name),
            }
        }
    }
}
