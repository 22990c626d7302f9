//! Which nodes can take a job's ranks now, and what the jobs have on each.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{Change, DomainId, NODE_RANKS_MAX, NodeId};

use super::ClusterView;
use crate::job::span;
use crate::{Job, NodeInfo, NodeUse, Switch, usable_nodes};

impl ClusterView {
    /// The nodes of a domain that can take the job's ranks or images now, without a new offer. Its
    /// hosts come first.
    pub(super) fn usable(
        &self,
        job: &Job,
        domain: DomainId,
    ) -> impl Iterator<Item = &NodeInfo> + use<'_> {
        let released = job.open_attempts().flat_map(|attempt| &attempt.resize.release);
        let released = BTreeSet::from_iter(released);
        let mut nodes = self.open_nodes(domain);
        nodes.retain(|node| !released.contains(&node.id));
        let usable =
            usable_nodes(Some(job), nodes.iter().map(|node| node.id), &self.registry.node_uses());
        nodes.retain(|node| usable.contains(&node.id));
        nodes.sort_by_key(|node| !job.hosts().contains(&node.id));
        nodes.into_iter()
    }

    /// The nodes of a domain that can be offered to a job.
    pub(super) fn open_nodes(&self, domain: DomainId) -> Vec<&NodeInfo> {
        let mut nodes = self.domains.nodes(domain, self.clock.now());
        nodes.retain(|node| self.drain_of(node.id).is_none());
        nodes
    }

    /// What the jobs and commands have on each node, live or not. A node that is missing is free.
    pub(super) fn node_uses(&self) -> BTreeMap<NodeId, NodeUse> {
        let (mut uses, power) = (self.registry.node_uses(), self.registry.power());
        let stopping = power.nodes_under(Switch::Stop).map(|(node, _)| node);
        let logged = self.registry.drained().keys().chain(power.stopped.keys()).copied();
        // A live node may have a mark under another name.
        let domains = self.settings.domain_names.keys().filter(|_| !self.drain_names.is_empty());
        let now = self.clock.now();
        let live = domains.flat_map(|&domain| self.domains.nodes(domain, now)).map(|node| node.id);
        for node in logged.chain(stopping).chain(live).chain(self.domains.self_drained(now)) {
            if let Some(drain) = self.drain_of(node) {
                let used = uses.entry(node).or_default();
                (used.drain, used.is_stop_unconfirmed) =
                    (Some(drain), power.unconfirmed.contains_key(&node));
            }
        }
        self.spares().for_each(|(node, job)| uses.entry(node).or_default().held_by.push(job));
        uses
    }

    /// The nodes of a domain that do not answer, but lately did, or are held or drained.
    pub(super) fn silent_nodes(&self, domain: DomainId) -> BTreeMap<NodeId, String> {
        let drained = self.registry.drained().range(span(domain)).map(|(&id, name)| (id, &**name));
        let held = self.registry.live().values().flat_map(|job| {
            job.hosts().range(span(domain)).map(|&node| (node, job.node_name(node)))
        });
        let known = BTreeMap::from_iter(self.domains.names(domain).chain(drained).chain(held));
        let silent =
            known.into_iter().filter(|&(id, _)| self.domains.node(id, self.clock.now()).is_none());
        silent.map(|(id, name)| (id, name.to_owned())).collect()
    }

    /// Why the nodes that a change gives ranks cannot take them.
    pub(super) fn refuse_change(&self, job: &Job, change: &Change) -> Option<String> {
        let targets = match change {
            Change::Move(moves) => Vec::from_iter(moves.iter().map(|&(_, node)| node)),
            Change::Join(seats) => Vec::from_iter(seats.iter().map(|seat| seat.node)),
            Change::Leave(_) | Change::Failure(_) | Change::Rollback { .. } => return None,
        };
        // A mover's old copy keeps its place until the move is decided.
        let nodes = job.map().seats().iter().map(|seat| seat.node).chain(targets.iter().copied());
        self.refuse_targets(targets.iter().copied(), nodes)
    }

    /// Why `targets` cannot take ranks, which would leave the job's on `nodes`, one entry a rank.
    pub(super) fn refuse_targets(
        &self,
        targets: impl IntoIterator<Item = NodeId>,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Option<String> {
        let name = |node| self.domains.node(node, self.clock.now()).map_or("a node", |at| &at.name);
        let mut loads: BTreeMap<NodeId, usize> = BTreeMap::new();
        nodes.into_iter().for_each(|node| *loads.entry(node).or_default() += 1);
        targets.into_iter().find_map(|node| match loads.get(&node) {
            _ if self.drain_of(node).is_some() => Some(format!("{} is drained", name(node))),
            Some(&load) if load > NODE_RANKS_MAX => Some(format!(
                "{} would have {load} of the job's ranks, and a node takes at most {NODE_RANKS_MAX}",
                name(node)
            )),
            _ => None,
        })
    }
}
