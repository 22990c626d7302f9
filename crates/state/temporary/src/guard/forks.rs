//! Checks a file of which ranks on several nodes each count as the writer, since their copies were equal.
//!
//! Most are inputs that all have staged, or that Fortran has opened for writing. So they take no turns.
//! A rank is stopped if it opens its copy after another has been changed.

use std::io;
use std::path::Path;

use causeway_watch::{CallKind, Intent, Naming};

use super::sharing::{parted, reads};
use super::turns::are_empty;
use super::twins::is_written_here;
use super::{Guard, Objection};
use crate::agent::Inquiry;
use crate::counted::{PathHash, version};
use crate::left_behind::Need;
use crate::testimony::Found;
use crate::{Testimony, Topic};

impl Guard {
    /// For a file that has come with an image. What the shared disk has had since is none of its past.
    pub(super) fn inherit_ancestors(&self, name: &Path, testimony: &Testimony) -> io::Result<()> {
        let listed = Vec::from_iter(testimony.reports.iter().flat_map(|(_, it)| &it.ancestors));
        let brought = self.brought.get(&PathHash::of(name)).map(|&(_, version)| version);
        let Some(own) = brought.or_else(|| version_at(name)).filter(|_| !listed.is_empty()) else {
            return Ok(());
        };
        let older = &listed[..listed.iter().position(|&&it| it == own).unwrap_or(0)];
        older.iter().chain([&&own]).try_for_each(|&&it| self.journal.add_ancestor(name, it))
    }

    /// For a file that `writer` has written here. If that has left since, the inquiry judges the call.
    pub(super) fn check_fork(
        &self,
        call: &Naming,
        (name, need): (&Path, Need),
        writer: u32,
    ) -> Result<(), Objection> {
        if call.kind == CallKind::Status || call.intent == Intent::Remove {
            return Ok(());
        }
        let ancestors = self.journal.ancestors(name);
        let is_forked = !ancestors.is_empty() && !self.is_twinned(name);
        let Some(origin) = self.origin.as_ref().filter(|_| is_forked) else { return Ok(()) };
        let topic = Topic { ancestor: Some(ancestors[0]), ..self.topic(name, false) };
        let inquiry = Inquiry::new(origin.clone(), topic);
        let (own, testimony) = (version_at(name), self.ask_after(None, inquiry));
        let mut changed = self.twins(name, &testimony);
        if let Some(version) =
            own.filter(|&version| changed.iter().any(|it| it.1 == Found::File { version }))
        {
            let _ = self.journal.add_ancestor(name, version);
        }
        changed.retain(|it| {
            !ancestors.iter().chain(&own).any(|&version| it.1 == Found::File { version })
        });
        let is_right = !reads(call, need)
            || are_empty(name, &testimony)
            || !is_written_here(name, Some(writer), &testimony)
            || self.reconcile(name, &changed, &testimony);
        if is_right {
            self.check_leavers(call, (name, need), &testimony)
        } else {
            Err(parted(name))
        }
    }
}

/// The version of a file that no rank has written here, if the call makes its caller the writer.
pub(super) fn version_taken(call: &Naming, name: &Path, writer: Option<u32>) -> Option<u64> {
    let takes = matches!(call.intent, Intent::Change | Intent::MakeOrChange);
    (takes && call.kind == CallKind::Open && writer.is_none()).then(|| version_at(name))?
}

fn version_at(name: &Path) -> Option<u64> {
    name.symlink_metadata().ok().filter(|it| it.is_file()).as_ref().map(version)
}
