//! Which silent nodes are given up early.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::NodeId;

use super::Coordinator;
use super::decide::deaths;
use super::rollbacks::Loss;
use crate::Job;
use crate::timing::node_silence;

impl Coordinator {
    /// A node gets the whole node time-out, unless every job on it can spare all its silent hosts together.
    pub(super) fn reprieve_needed_nodes(&mut self) {
        let timeout = self.settings.node_timeout;
        let rest = timeout.saturating_sub(node_silence(timeout));
        let mut reprieves = BTreeMap::new();
        for job in self.registry.live().values() {
            let silent: BTreeSet<_> =
                self.domains.silent().filter(|node| job.hosts().contains(node)).collect();
            if !silent.is_empty() && !self.can_spare(job, &silent) {
                reprieves.extend(silent.into_iter().map(|node| (node, rest)));
            }
        }
        self.domains.set_reprieves(reprieves);
    }

    /// Home's copy may be far older than the newest snapshot. It will do only once ranks have died, as
    /// in a cloud that shuts down: their nodes' return would then not save the job.
    fn can_spare(&self, job: &Job, nodes: &BTreeSet<NodeId>) -> bool {
        let loss = Loss { lost: nodes.clone(), ..Loss::default() };
        let Some(Ok(plan)) = self.plan_rollback(job, loss) else { return false };
        job.safe_snapshot().is_some_and(|newest| newest.id == plan.snapshot)
            || deaths(job, &self.ballot(job, &job.domains())).is_some()
    }
}
