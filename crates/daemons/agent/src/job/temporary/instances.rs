//! Gives the ranks that a rollback puts on this node instances of the temporary directories in which their names clash.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use causeway_membership::CopyId;
use causeway_temporary::{Footprint, Instances, Ledger, Root};
use causeway_wire::MemberId;
use tokio::task::spawn_blocking;

use super::Temporary;
use crate::job::setup::Setting;

/// Those of the ranks that are being restored here.
pub type Footprints = RefCell<BTreeMap<MemberId, Footprint>>;

impl Temporary {
    /// What the ranks here that began with these roots have.
    pub fn instances_for(&self, roots: &[Root]) -> Instances {
        let processes = self.processes.table();
        let living = processes.values().filter(|process| !process.has_ended());
        Instances::for_origin(roots, living.map(|process| &process.tag().instances))
    }

    /// For a rank that has stopped.
    pub async fn footprint(&self, setting: &Setting, copy: CopyId) -> io::Result<Footprint> {
        let journal = self.journal(setting, &self.processes.instances(copy));
        let Some(pid) = self.processes.rank_pid(copy) else { return Ok(Footprint::default()) };
        let take = move || Ledger::of(pid).map(|ledger| Footprint::take(&journal, ledger));
        spawn_blocking(take).await?.unwrap_or_else(|| Ok(Footprint::default()))
    }

    /// Waits until this has been called for all of the rollback's ranks on this node.
    pub async fn assign_instances(
        self: &Rc<Self>,
        member: MemberId,
        footprint: Footprint,
    ) -> anyhow::Result<Instances> {
        let footprints = &self.footprints;
        footprints.borrow_mut().insert(member, footprint.clone());
        self.scope.touch();
        let (job, node) = (self.scope.replica().await, self.scope.node.follower.node());
        let here = job.map().seats().iter().filter(|seat| seat.node == node);
        let mut members: Vec<_> = here.map(|seat| seat.member).collect();
        members
            .sort_by_key(|member| job.rollback().is_some_and(|it| it.displaced.contains(member)));
        let all = || members.iter().map(|it| footprints.borrow().get(it).cloned()).collect();
        let is_complete = || footprints.borrow().len() >= members.len();
        let all: Vec<_> = self.scope.until(|| is_complete().then(all)?).await;
        let own = self.journal(self.setup.setting().await?, &Instances::default()).sites();
        Ok(Instances::assign(&footprint, &all, (node, &own), job.timeline().0))
    }
}
