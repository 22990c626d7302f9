//! Deals with a name that is free on the rank's node, and has a file on its first node that no census accounts for.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use causeway_watch::{Intent, Naming};

use super::staged::stayed;
use super::{Guard, Objection};
use crate::counted::PathHash;
use crate::left_behind::Need;
use crate::report::way;
use crate::{Origin, Report, Request, Topic};

impl Guard {
    /// For a call that replaces a file which has stayed on the first node. Overwriting would keep its permissions.
    pub(super) fn take_over(
        &mut self,
        call: &Naming,
        name: &Path,
        report: &Report,
    ) -> io::Result<()> {
        if name.symlink_metadata().is_ok() {
            return Ok(());
        }
        self.writer.journal.marks().note_untaken(name)?;
        let kept = report.permissions.as_ref().filter(|_| call.intent == Intent::Overwrite);
        let Some(kept) = kept.filter(|it| it.mode & 0o200 != 0) else {
            return Ok(());
        };
        let file = File::options().write(true).create_new(true).mode(0o600).open(name)?;
        self.writer.note_placed(name);
        for (list, value) in &kept.attributes {
            let message = [name.as_os_str().as_bytes(), list, value].join(&0);
            let request = Request::AccessList(message, self.plan.instances.clone());
            if let [error @ (1..), ..] = self.plan.agent.ask::<Vec<u8>>(&request)[..] {
                fs::remove_file(name)?;
                return Err(io::Error::from_raw_os_error(error.into()));
            }
        }
        file.set_permissions(Permissions::from_mode(kept.mode))
    }

    /// Stops a call that would miss a file which a failed call was to replace, or whose directory has another path there.
    pub(super) fn check_namesake(
        &mut self,
        origin: &Origin,
        (root, name): (&Path, &Path),
        need: Need,
    ) -> Result<(), Objection> {
        if need != Need::Way && self.writer.journal.marks().is_untaken(name) {
            return Err(stayed(name, need));
        }
        for theirs in origin.other_spellings(root, &self.plan.directories) {
            let there =
                |path: &Path| theirs.iter().chain(path.iter().skip(root.iter().count())).collect();
            let is_missed = |step: &&Path| {
                step.symlink_metadata().is_err() && (*step != name || need != Need::Way)
            };
            let missed = way(root, name).into_iter().find(is_missed);
            let Some(path) = missed.or((need == Need::Listing).then_some(name)) else { break };
            let (path, lists): (PathBuf, _) = (there(path), missed.is_none());
            let topic = Topic { path: path.clone().into(), lists, ..Topic::default() };
            let (_, report) = self.claimer.apply(origin, Vec::new(), Some(topic), |_| true)?;
            let known =
                Vec::from_iter(path.ancestors().skip(usize::from(!lists)).map(PathHash::of));
            if report.iter().flat_map(|it| &it.sightings).any(|it| !known.contains(&it.name)) {
                return Err(stayed(name, need));
            }
        }
        Ok(())
    }
}
