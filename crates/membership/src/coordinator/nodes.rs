//! Which nodes can take a job's ranks now, and what the jobs have on each.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{DomainId, NodeId};

use super::Coordinator;
use crate::{Job, NodeInfo, NodeUse};

impl Coordinator {
    /// The nodes of a domain that can take the job's ranks or images now, without a new offer. Its
    /// hosts come first.
    pub(super) fn usable(
        &self,
        job: &Job,
        domain: DomainId,
    ) -> impl Iterator<Item = &NodeInfo> + use<'_> {
        let released = job.attempt().into_iter().flat_map(|attempt| &attempt.resize.release);
        let (released, may_use) = (BTreeSet::from_iter(released), job.may_use());
        let mut nodes = self.open_nodes(domain);
        nodes.retain(|node| may_use(node.id) && !released.contains(&node.id));
        nodes.sort_by_key(|node| !job.hosts().contains(&node.id));
        nodes.into_iter()
    }

    /// The nodes of a domain that can be offered to a job.
    pub(super) fn open_nodes(&self, domain: DomainId) -> Vec<&NodeInfo> {
        self.domains.nodes(domain, self.vigil.now())
    }

    /// Live or not. A node that is missing is free.
    pub(super) fn node_uses(&self) -> BTreeMap<NodeId, NodeUse> {
        let mut uses: BTreeMap<_, NodeUse> = BTreeMap::new();
        for (&id, job) in self.registry.live() {
            for node in job.held_nodes() {
                uses.entry(node).or_default().held_by.push(id);
            }
            for &node in &job.spec().allocation {
                uses.entry(node).or_default().allocated_to.push(id);
            }
        }
        uses
    }
}
