//! The nodes that a job uses, and when it lets them go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{DomainId, NodeId, RankMap};

use super::UNKNOWN_NODE;
use crate::planted::{Bug, planted};
use crate::{Incarnation, Job, Life, NodeEntry, RollbackStep, Snapshot};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct JobNodes {
    /// The agents that may start the job's first ranks.
    pub founders: Arc<BTreeMap<NodeId, Incarnation>>,
    pub names: Arc<BTreeMap<NodeId, String>>,
    /// The nodes that hold, or may hold, a process or an image that matters. They all report.
    pub hosts: Arc<BTreeSet<NodeId>>,
    pub offered: Arc<BTreeSet<NodeId>>,
    /// The nodes that have done all their part in the current epoch, and may go.
    pub finished: Arc<BTreeSet<NodeId>>,
    /// See [`Job::has_had_notice`].
    pub noticed: Arc<BTreeSet<NodeId>>,
}

impl JobNodes {
    pub fn new(first: &RankMap, nodes: &[NodeEntry]) -> Self {
        Self {
            founders: Arc::new(nodes.iter().map(|node| (node.id, node.incarnation)).collect()),
            names: Arc::new(nodes.iter().map(|node| (node.id, node.name.clone())).collect()),
            hosts: Arc::new(first.seats().iter().map(|seat| seat.node).collect()),
            ..Self::default()
        }
    }

    /// Makes nodes hosts of the job.
    pub fn enrol(&mut self, nodes: &[NodeEntry]) {
        for node in nodes {
            Arc::make_mut(&mut self.names).insert(node.id, node.name.clone());
            Arc::make_mut(&mut self.hosts).insert(node.id);
        }
    }

    pub fn has_had_notice(&self, node: NodeId) -> bool {
        self.noticed.contains(&node) && !self.hosts.contains(&node)
    }

    pub fn learn_names(&mut self, nodes: &[NodeEntry]) {
        for node in nodes {
            if !self.names.contains_key(&node.id) {
                Arc::make_mut(&mut self.names).insert(node.id, node.name.clone());
            }
        }
    }

    /// Keeps the names of hosts, of offered nodes, and of the nodes on which remembered deaths took place.
    pub fn forget_unused_names(&mut self, with_deaths: &BTreeSet<NodeId>) {
        let is_used = |node: &NodeId| {
            self.hosts.contains(node) || self.offered.contains(node) || with_deaths.contains(node)
        };
        if !self.names.keys().all(is_used) {
            Arc::make_mut(&mut self.names).retain(|node, _| is_used(node));
        }
    }

    pub fn add_hosts(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        Arc::make_mut(&mut self.hosts).extend(nodes);
    }

    pub fn change_offer(&mut self, added: &[NodeId], released: &[NodeId]) {
        let offered = Arc::make_mut(&mut self.offered);
        offered.extend(added);
        released.iter().for_each(|node| _ = offered.remove(node));
    }

    /// Lets all other nodes go, and ends their offers.
    fn keep_hosts(&mut self, needed: BTreeSet<NodeId>) {
        self.hosts = Arc::new(needed);
        if !self.offered.is_subset(&self.hosts) {
            self.offered = Arc::new(&*self.offered & &*self.hosts);
        }
    }

    fn give_up(&mut self, nodes: &BTreeSet<NodeId>) {
        Arc::make_mut(&mut self.hosts).retain(|node| !nodes.contains(node));
        Arc::make_mut(&mut self.offered).retain(|node| !nodes.contains(node));
    }

    pub fn release_all(&mut self) {
        (self.hosts, self.offered, self.finished) = Default::default();
    }
}

impl Job {
    /// Lets go of nodes with no seat and no image. An attempt's sources and targets stay for as long as it does,
    /// and the nodes of worlds that a rollback takes back until they have killed those.
    pub(crate) fn prune_hosts(&mut self) {
        let is_stopping = self.rollback().is_some_and(|it| it.step == RollbackStep::Stopping);
        if (self.attempt().is_none() || self.is_draining()) && !is_stopping {
            self.nodes.keep_hosts(self.needed_hosts());
        }
    }

    /// Whether a death has left a host with nothing of the job's.
    pub(crate) fn has_idle_hosts(&self) -> bool {
        self.attempt().is_none()
            && self.epochs.is_in_failure_epoch()
            && self.needed_hosts().len() < self.nodes.hosts.len()
    }

    fn needed_hosts(&self) -> BTreeSet<NodeId> {
        let seats = self.map().seats().iter().chain(self.leavers().map(|leaver| &leaver.seat));
        let mut used: Vec<_> = seats.map(|seat| seat.node).collect();
        used.dedup();
        used.extend(self.snapshots().iter().flat_map(Snapshot::holders));
        used.extend(self.logged_keepers());
        used.extend(self.draining_nodes());
        used.into_iter().filter(|node| self.nodes.hosts.contains(node)).collect()
    }

    pub(crate) fn drop_hosts(&mut self, nodes: &BTreeSet<NodeId>) {
        self.strike_holders(nodes);
        self.nodes.give_up(nodes);
    }

    /// The name of any node that the job uses, is offered, or lost a rank on.
    pub fn node_name(&self, node: NodeId) -> &str {
        self.nodes.names.get(&node).map_or(UNKNOWN_NODE, String::as_str)
    }

    /// The nodes that hold, or may hold, one of the job's processes or an image that it needs.
    pub fn hosts(&self) -> &BTreeSet<NodeId> {
        &self.nodes.hosts
    }

    /// The nodes that a resize has offered and none has released. An unused offer ends with its resize.
    pub fn offered(&self) -> &BTreeSet<NodeId> {
        &self.nodes.offered
    }

    /// The domains that must vote: those that the job uses or has been offered.
    pub fn domains(&self) -> BTreeSet<DomainId> {
        let mut domains: BTreeSet<_> = domains_of(&self.nodes.hosts).collect();
        if self.life == Life::Running && !planted(Bug::OffersDoNotVote) {
            domains.extend(domains_of(&self.nodes.offered));
            let offer = self.open_attempts().flat_map(|attempt| &attempt.resize.offer);
            domains.extend(offer.map(|node| node.domain()));
        }
        domains
    }
}

/// The domains of `nodes`, in one look-up for each: node ids sort by domain.
fn domains_of(nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = DomainId> {
    std::iter::successors(nodes.first(), |node| {
        let beyond =
            (std::ops::Bound::Excluded(*span(node.domain()).end()), std::ops::Bound::Unbounded);
        nodes.range(beyond).next()
    })
    .map(|node| node.domain())
}

/// Every id that a node of `domain` can have.
pub(crate) fn span(domain: DomainId) -> std::ops::RangeInclusive<NodeId> {
    let first = u64::from(domain.0) << 56;
    NodeId(causeway_wire::HostId(first))..=NodeId(causeway_wire::HostId(first | u64::MAX >> 8))
}
