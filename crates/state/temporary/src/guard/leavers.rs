//! Keeps a rank from reading its copy of a shared disk's file, if another has appended to its own and left the job.
//!
//! A leaver's node cannot be asked. So the disk notes who has changed a copy, until all are found equal or one is replaced.

use std::path::Path;

use causeway_watch::{AccessMode, CallKind, Intent, Naming};

use super::turns::are_empty;
use super::{Guard, Objection};
use crate::Testimony;
use crate::left_behind::Need;
use crate::notices::Notice;

impl Guard {
    /// For a call on a twinned name.
    pub(super) fn check_leavers(
        &self,
        call: &Naming,
        (name, need): (&Path, Need),
        testimony: &Testimony,
    ) -> Result<(), Objection> {
        let Some(site) = self.origin.as_ref().and_then(|it| it.shared_site(name)) else {
            return Ok(());
        };
        let (member, mut changers) = (self.plan.member, self.journal.changers(name));
        changers.extend(testimony.reports.iter().flat_map(|(_, it)| &it.changers));
        let replaces = need == Need::Way || call.kind == CallKind::Truncation;
        // Not every writer changes a copy: a lock file stays empty, an input is replaced by equal bytes,
        // and Fortran opens its inputs for reading and writing.
        let (opens, only_writes) =
            (call.kind == CallKind::Open && !replaces, call.access == Some(AccessMode::WriteOnly));
        let changes =
            opens && only_writes && call.intent != Intent::Make && !are_empty(name, testimony);
        let reads = opens && !only_writes;
        if reads && changers.iter().any(|it| *it != member && !testimony.seats.contains_key(it)) {
            return Err(Objection::Stop(format!(
                "it used {name:?}, which a rank changed on another node before it left the job; \
                 put that in the job's directory"
            )));
        }
        // A twin is read only if all are equal.
        let are_equal =
            || self.is_current(name, &self.twins(name, testimony)) || self.is_twinned(name);
        let settles = (replaces || reads && are_equal()) && !changers.is_empty();
        if self.site(name) != Some(site) {
            let notice = Notice { settles, changes, ..Notice::of(member, site) };
            let _ = (settles || changes).then(|| self.ask_origin(name, Some(notice)));
        } else if settles {
            self.journal.settle(name);
        }
        Ok(())
    }
}
