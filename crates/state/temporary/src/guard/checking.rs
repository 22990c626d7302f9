//! Checks each name that a rank of a parted host uses, against the table of claims and the rank's first node.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use causeway_access::{Access, Grant};
use causeway_watch::{Intent, Naming};

use super::uses::{self, Use};
use super::{Guard, Objection, is_refused, takes_name};
use crate::counted::PathHash;
use crate::left_behind::Need;
use crate::report::{digest, likeness};
use crate::{Origin, Topic};

impl Guard {
    pub(super) fn check(
        &mut self,
        origin: &Origin,
        call: &Naming,
        name: &Path,
        other: Option<&Path>,
    ) -> Result<(), Objection> {
        let mut checked = Vec::new();
        // A check may put a directory in place, and the call may then do something else.
        loop {
            let mut uses = uses::of(call, name, other);
            if matches!(
                call.intent,
                Intent::Write | Intent::Lock { .. } | Intent::Change | Intent::Overwrite
            ) {
                uses.extend(uses::of_other_names(&uses[0], &self.linked));
            }
            if uses == checked {
                return Ok(());
            }
            checked.clone_from(&uses);
            if is_refused(call, name) {
                uses.iter_mut().for_each(|it| it.access = Access::Look);
            }
            let (needy, others): (Vec<_>, Vec<_>) =
                uses.into_iter().partition(|it| it.need.is_some());
            needy.iter().try_for_each(|one| self.check_use(origin, call, one))?;
            let wish = |it: &Use| self.claimer.wish(origin, &it.name, it.access);
            let wishes: Vec<_> = others.iter().filter_map(wish).collect();
            if !wishes.is_empty() {
                self.claimer.apply(origin, wishes, None, |_| true)?;
            }
        }
    }

    fn check_use(&mut self, origin: &Origin, call: &Naming, one: &Use) -> Result<(), Objection> {
        let (name, need) = (one.name.as_path(), one.need.unwrap_or(Need::Way));
        let Some(root) = self.plan.directories.checked_root_of(name).map(Path::to_owned) else {
            return Ok(());
        };
        if need == Need::Content && name != root && name.is_symlink() {
            self.check_link(origin, (&root, name))?;
            if one.access == Access::Look {
                return Ok(());
            }
        }
        let wish = self.claimer.wish(origin, name, one.access);
        let is_own =
            need != Need::Listing && (name == root || self.claimer.has_written(origin, name));
        let first_site = origin.site(&root);
        let is_away = self.has_left(origin, &root);
        let has_left = is_away && !is_own;
        if is_away {
            self.check_namesake(origin, (&root, name), need)?;
        }
        if is_away && is_own && !name.is_dir() && !call.is_for_directory {
            // What it overwrites does not matter. A name in steady use costs no round trip for that.
            if need == Need::Way && self.seals.has(name) && !self.open_copies.has(name) {
                let topic = Topic { path: name.into(), overwrites: true, ..Topic::default() };
                let (_, report) = self.claimer.apply(origin, Vec::new(), Some(topic), |_| true)?;
                self.seals.note_replaced(
                    name,
                    report.and_then(|it| it.seal),
                    self.writer.moment().1,
                );
            }
            self.hold_against_original(origin, (&root, name), true, None);
        }
        let opens = call.kind.opens() && need == Need::Content;
        let moment = (need != Need::Way).then(|| self.writer.moment());
        let (lists, overwrites) = (need == Need::Listing, need == Need::Way);
        let removes =
            (takes_name(call) && one.access == Access::Write).then(|| likeness(name)).flatten();
        let topic = Topic { path: name.into(), lists, digest: None, moment, overwrites, removes };
        // A job script does not take a directory away from under its job.
        let is_asked =
            lists || !name.is_dir() || (overwrites || removes.is_some()) && name.is_symlink();
        let question = Some(topic.clone()).filter(|_| has_left && is_asked);
        let (grant, report) = match wish.is_some() || question.is_some() {
            true => {
                let is_pending = |name: &Path| self.writer.is_pending(name);
                self.claimer.apply(origin, Vec::from_iter(wish), question, is_pending)?
            }
            false => Default::default(),
        };
        self.make_directories(&grant)?;
        if !has_left {
            return Ok(());
        }
        // A directory that has only been locked or described may still lack names that stayed.
        let written = grant.written.iter().map(Path::new);
        written.filter(|path| !path.is_dir()).for_each(|path| self.staged.settle(path));
        self.staged.check_census((&root, name), need, &mut self.writer)?;
        let report = report.filter(|report| report.site == first_site);
        if let Some(report) = &report {
            report.unrecorded.iter().for_each(|error| self.writer.fail_to_note(name, error));
            let written: HashSet<_> =
                grant.written.iter().map(|it| PathHash::of(it.as_ref())).collect();
            self.staged.check_report((&root, name), need, (report, &written), &mut self.writer)?;
        }
        if need == Need::Content && one.access != Access::Look && self.staged.needs_proof(name) {
            let topic = Topic { digest: digest(name).ok(), ..topic };
            let (_, report) = self.claimer.apply(origin, Vec::new(), Some(topic), |_| true)?;
            self.staged.take_proof(name, report.as_ref())?;
            self.seals.note_equal(name, report.and_then(|it| Some(it.sighting(name)?.seal)));
        }
        let is_written = grant.written.iter().any(|it| it == name);
        if !is_written {
            let changes_file = call.intent == Intent::Overwrite
                || need == Need::Content && call.intent != Intent::Remove;
            if one.access == Access::Write && changes_file {
                let known = uses::known_links(name, &self.linked);
                self.staged.check_links(name, known, report.as_ref())?;
            }
        }
        let reported = report.as_ref().and_then(|it| Some(it.sighting(name)?.seal));
        if need == Need::Listing {
            let own = grant.written.iter().map(Path::new);
            for path in own.filter(|it| it.parent() == Some(name) && it.is_file()) {
                self.hold_against_original(origin, (&root, path), true, None);
            }
        } else if one.access == Access::Write && (need != Need::Content || !name.exists()) {
            if let Some(report) = report.as_ref().filter(|it| !is_written && it.seal.is_some()) {
                self.take_over(call, name, report).map_err(|error| {
                    Objection::Stop(format!(
                        "it was about to overwrite {name:?}, which cannot be made here as it is on its first node: {error}"
                    ))
                })?;
            }
            self.seals.note_replaced(name, report.and_then(|it| it.seal), self.writer.moment().1);
        } else if (opens || is_written) && name.is_file() {
            let reported = reported.filter(|_| !is_written);
            self.hold_against_original(origin, (&root, name), reported.is_none(), reported);
            self.open_copies.note_opener(name, call.thread);
        }
        if one.access == Access::Write && !name.is_dir() {
            self.staged.settle(name);
        }
        Ok(())
    }

    /// Gives this node the directories that the host's ranks have made elsewhere.
    fn make_directories(&mut self, grant: &Grant) -> Result<(), Objection> {
        for (path, permissions) in &grant.directories {
            let path = Path::new(path);
            // What leads to it may have been staged, and not have been wanted yet.
            if let Some(root) = self.plan.directories.root_of(path).filter(|_| !path.is_dir()) {
                self.staged.check_census((root, path), Need::Way, &mut self.writer)?;
                let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
                made.and_then(|()| fs::set_permissions(path, Permissions::from_mode(*permissions)))
                    .map_err(|error| {
                        Objection::Stop(format!(
                            "it used the directory {path:?}, which cannot be made on its node: {error}"
                        ))
                    })?;
                self.writer.note_placed(path);
            }
        }
        Ok(())
    }
}
