//! Nodes that take no ranks: those that an operator has drained, and those that have drained themselves.
//!
//! An operator's word is in the log. A node's own comes with its listing, so it ends with the node.

use std::collections::BTreeSet;

use causeway_wire::NodeId;

use super::{Coordinator, Order};
use crate::messages::{Reply, ToAggregator};
use crate::{Drain, Job, Record};

/// With names of at most 63 bytes, they take about 1 MB of the log.
const DRAINED_MAX: usize = 1 << 14;

impl Coordinator {
    /// Why a node takes no ranks, if it takes none. A drain counts from when it is proposed, so no
    /// record after it in the log gives the node a rank.
    pub(super) fn drain_of(&self, node: NodeId) -> Option<Drain> {
        let is_proposed = self.proposed_drains.as_ref().is_some_and(|nodes| nodes.contains(&node));
        if is_proposed || self.registry.drained().contains_key(&node) {
            return Some(Drain::ByOperator);
        }
        let listing = self.domains.node(node, self.vigil.now());
        listing.is_some_and(|listing| listing.is_drained).then_some(Drain::ByItself)
    }

    pub(super) fn drain(&mut self, nodes: &[(NodeId, String)]) -> Option<Reply> {
        let drained = self.registry.drained();
        let new = Vec::from_iter(nodes.iter().filter(|(id, _)| !drained.contains_key(id)).cloned());
        if drained.len() + new.len() > DRAINED_MAX {
            return Some(Reply::Error(format!(
                "at most {DRAINED_MAX} nodes can be drained at once"
            )));
        }
        let proposed = new.iter().map(|&(node, _)| node).collect();
        self.log_drains(new.is_empty(), proposed, Record::Drain(new))
    }

    pub(super) fn undrain(&mut self, nodes: &[NodeId]) -> Option<Reply> {
        let is_done = nodes.iter().all(|node| !self.registry.drained().contains_key(node));
        self.log_drains(is_done, BTreeSet::new(), Record::Undrain(nodes.to_vec()))
    }

    /// One such record is on its way at a time, so each is decided on the last.
    fn log_drains(
        &mut self,
        is_done: bool,
        new: BTreeSet<NodeId>,
        record: Record,
    ) -> Option<Reply> {
        if self.proposed_drains.is_some() {
            return None;
        } else if !is_done {
            self.proposed_drains = Some(new);
            self.orders.push(Order::Propose(record));
        }
        is_done.then_some(Reply::Logged)
    }

    /// Whether a node that the job holds has drained itself.
    pub(super) fn is_warned(&self, job: &Job) -> bool {
        self.domains.self_drained(self.vigil.now()).any(|node| job.hosts().contains(&node))
    }

    /// Tells the nodes that have drained themselves when no job holds them.
    pub(super) fn announce_vacated(&mut self) {
        let now = self.vigil.now();
        // A record that was proposed before the drain was heard of might yet give the node a rank.
        let is_settled = self.appending.is_empty() && !self.is_creating;
        if !is_settled || self.domains.self_drained(now).next().is_none() {
            return;
        }
        let held =
            BTreeSet::from_iter(self.registry.live().values().flat_map(|job| job.held_nodes()));
        for (aggregator, nodes) in self.domains.take_vacated(|node| !held.contains(&node)) {
            self.orders.push(Order::ToAggregator(aggregator, ToAggregator::Vacated(nodes)));
        }
    }
}
