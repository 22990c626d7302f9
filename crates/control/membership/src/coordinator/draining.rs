//! Nodes that take no ranks: those that an operator has drained, those that have drained themselves,
//! and those that a command is stopping.
//!
//! A node's own word counts for as long as it is listed. The log remembers it only so that nobody
//! takes a silent node for undrained.

use std::collections::BTreeSet;

use causeway_wire::NodeId;

use super::drain_names::NamedDrain;
use super::{ClusterView, Coordinator};
use crate::messages::{Reply, ToAggregator};
use crate::{Drain, Job, Record, Switch};

/// The most drained nodes. With names of at most 63 bytes, they take about 1 MB of the log.
pub(super) const DRAINED_MAX: usize = 1 << 14;

impl ClusterView {
    /// Why a node takes no ranks, if it takes none. A drain or a stop counts from when it is proposed,
    /// so no record after it in the log gives the node a rank.
    pub(super) fn drain_of(&self, node: NodeId) -> Option<Drain> {
        let is_proposed = self.proposed_drains.as_ref().is_some_and(|nodes| nodes.contains(&node));
        if is_proposed || self.registry.drained().contains_key(&node) {
            return Some(Drain::ByOperator);
        }
        let (power, listing) = (self.registry.power(), self.domains.node(node, self.clock.now()));
        let has_outlived_stop =
            listing.is_some_and(|listing| power.stopped.get(&node) == Some(&listing.incarnation));
        if has_outlived_stop || power.is_under(Switch::Stop, node) {
            return Some(Drain::ByStop);
        }
        let own = listing.is_some_and(|listing| listing.is_drained).then_some(Drain::ByItself);
        self.aliased_drains(node).next().map(|mark| mark.drain).or(own)
    }

    /// The marks that a live node has under other names. A name that a live agent has means only that.
    fn aliased_drains(&self, node: NodeId) -> impl Iterator<Item = &NamedDrain> {
        let listing = |node| self.domains.node(node, self.clock.now());
        let drain_names = listing(node).into_iter().flat_map(|agent| self.drain_names.like(agent));
        drain_names.filter(move |mark| listing(mark.node).is_none())
    }

    /// Whether a node had drained itself when it was last heard.
    pub(super) fn has_drained_itself(&self, node: NodeId) -> bool {
        let listing = self.domains.node(node, self.clock.now());
        listing.map_or_else(|| self.registry.self_drained().contains(&node), |at| at.is_drained)
    }

    /// Whether a node that the job holds has drained itself, and no drain in progress has it.
    pub(super) fn is_warned(&self, job: &Job) -> bool {
        let warned = &self.warned_hosts(job) - &job.draining_nodes();
        !warned.is_empty() && !job.needs_images_of(&warned)
    }
}

impl Coordinator {
    pub(super) fn drain(&mut self, nodes: &[(NodeId, String)]) -> Option<Reply> {
        for (node, _) in nodes {
            // The node may be healthy, so a job that would end with it must be cancelled first.
            let mut jobs =
                self.cluster.registry.live().values().filter(|job| job.hosts().contains(node));
            let outlives =
                |job: &Job| job.spec().settings.elastic || job.newest_snapshot().is_some();
            if jobs.all(|job| outlives(job) || job.ending().is_some()) {
                self.cluster.domains.forsake(*node, self.cluster.clock.now());
            }
        }
        let (drained, unconfirmed) =
            (self.cluster.registry.drained(), &self.cluster.registry.power().unconfirmed);
        let is_new = |id| !drained.contains_key(id) || unconfirmed.contains_key(id);
        let new = Vec::from_iter(nodes.iter().filter(|(id, _)| is_new(id)).cloned());
        if drained.len() + new.len() > DRAINED_MAX {
            return Some(Reply::Error(format!(
                "at most {DRAINED_MAX} nodes can be drained at once"
            )));
        }
        let proposed = new.iter().map(|&(node, _)| node).collect();
        self.log_drains(new.is_empty(), proposed, Record::Drain(new)).then_some(Reply::Logged)
    }

    pub(super) fn undrain(&mut self, nodes: &[NodeId]) -> Option<Reply> {
        let (power, uses) = (self.cluster.registry.power(), self.cluster.registry.node_uses());
        let named = BTreeSet::from_iter(nodes.iter().copied());
        let aliases =
            Vec::from_iter(nodes.iter().flat_map(|&node| self.cluster.aliased_drains(node)));
        let is_meant = |id| named.contains(&id) || aliases.iter().any(|mark| mark.node == id);
        if let Some((_, name)) = power.nodes_under(Switch::Stop).find(|&(id, _)| is_meant(id)) {
            return Some(Reply::Error(format!(
                "a command is stopping {name}; try again when it has ended, or {} s after it was killed",
                self.cluster.settings.console_timeout.as_secs()
            )));
        }
        // Nothing tells whether a like name is this machine's or another's.
        if let Some(NamedDrain { name, .. }) =
            aliases.iter().find(|mark| !named.contains(&mark.node))
        {
            return Some(Reply::Error(format!(
                "{name} is drained and does not answer, and may be the same machine; \
                 undrain {name} too, or try again when it answers"
            )));
        }
        let is_marked = |node| {
            self.cluster.registry.drained().contains_key(node)
                || power.stopped.contains_key(node)
                || power.strays.contains_key(node)
                || uses.get(node).is_some_and(|used| !used.released_by.is_empty())
        };
        let is_done = !named.iter().any(is_marked);
        let own =
            nodes.iter().copied().filter(|&node| self.cluster.has_drained_itself(node)).collect();
        self.log_drains(is_done, BTreeSet::new(), Record::Undrain(Vec::from_iter(named)))
            .then_some(Reply::Nodes(own))
    }

    /// One such record is on its way at a time, so each is decided on the last. True once it is done.
    pub(super) fn log_drains(
        &mut self,
        is_done: bool,
        new: BTreeSet<NodeId>,
        record: Record,
    ) -> bool {
        if self.cluster.proposed_drains.is_some() {
            return false;
        } else if !is_done {
            self.cluster.proposed_drains = Some(new);
            self.cluster.drain_names.anticipate(&record);
            self.outbox.propose(record);
        }
        is_done
    }

    /// Brings the log up to the listings. When it is full, it forgets the nodes that are silent.
    pub(super) fn log_self_drains(&mut self) {
        let (now, logged) = (self.cluster.clock.now(), self.cluster.registry.self_drained());
        let listed = BTreeSet::from_iter(self.cluster.domains.self_drained(now));
        let is_over = |node: &NodeId| {
            logged.len() > DRAINED_MAX || self.cluster.domains.node(*node, now).is_some()
        };
        let begun = Vec::from_iter(listed.difference(logged).copied());
        let ended = Vec::from_iter(logged.difference(&listed).copied().filter(is_over));
        let is_done = begun.is_empty() && ended.is_empty();
        self.log_drains(is_done, BTreeSet::new(), Record::SelfDrains(begun, ended));
    }

    /// Tells the nodes that have drained themselves when the log knows that, and no job holds them.
    pub(super) fn announce_vacated(&mut self) {
        let now = self.cluster.clock.now();
        // A record that was proposed before the drain was heard of might yet give the node a rank.
        if self.outbox.may_change_jobs() || self.cluster.domains.self_drained(now).next().is_none()
        {
            return;
        }
        let (held, logged) = (
            self.cluster.registry.held_nodes(Job::possible_keepers),
            self.cluster.registry.self_drained(),
        );
        let is_free = |node| logged.contains(&node) && !held.contains(&node);
        for (aggregator, nodes) in self.cluster.domains.take_vacated(is_free) {
            self.outbox.tell_aggregator(aggregator, ToAggregator::Vacated(nodes));
        }
    }
}
