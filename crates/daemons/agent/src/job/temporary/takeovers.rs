//! After a rollback, a rank's files count as written only once it is released and its keeper has taken them over.
//! A rank on another node may run sooner, and its questions must wait for that.

use std::cell::RefCell;
use std::collections::BTreeSet;

use causeway_membership::CopyId;

use super::Temporary;
use crate::job::processes::Process;

/// Each copy's member, and the attempt that made it.
pub type Takeovers = RefCell<BTreeSet<(u32, u32)>>;

impl Temporary {
    pub fn note_takeover(&self, member: u32, made_by: u32) {
        self.takeovers.borrow_mut().insert((member, made_by));
        self.scope.touch();
    }

    pub async fn await_takeovers(&self) {
        let is_pending = |(copy, process): (&CopyId, &Process)| {
            process.tag().stopped_for.is_some_and(|taken_in| taken_in < copy.made_by)
                && !process.has_ended()
                && !self.takeovers.borrow().contains(&(copy.member.0, copy.made_by.0))
        };
        let is_over = || self.scope.is_disowned() || !self.processes.table().iter().any(is_pending);
        self.scope.until(|| is_over().then_some(())).await
    }
}
