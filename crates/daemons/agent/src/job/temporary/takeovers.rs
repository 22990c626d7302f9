//! After a rollback, a rank's files count as written only once it is released and its keeper has taken them over.
//! A rank on another node may run sooner, and its questions must wait for that.

use std::cell::RefCell;
use std::collections::BTreeSet;

use causeway_membership::CopyId;

use crate::job::LocalJob;
use crate::job::process::Process;

/// Each copy's member, and the attempt that made it.
pub type Takeovers = RefCell<BTreeSet<(u32, u32)>>;

impl LocalJob {
    pub fn note_takeover(&self, member: u32, made_by: u32) {
        self.temporary.takeovers.borrow_mut().insert((member, made_by));
        self.touch();
    }

    pub async fn await_takeovers(&self) {
        let is_pending = |(copy, process): (&CopyId, &Process)| {
            process.tag().stopped_for.is_some_and(|taken_in| taken_in < copy.made_by)
                && !process.has_ended()
                && !self.temporary.takeovers.borrow().contains(&(copy.member.0, copy.made_by.0))
        };
        let is_over = || self.is_disowned() || !self.processes.borrow().iter().any(is_pending);
        self.until(|| is_over().then_some(())).await
    }
}
