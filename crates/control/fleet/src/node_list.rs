//! Nodes that a command names, starts, stops or calls free to switch off.

use std::collections::BTreeMap;

use causeway_membership::{DomainView, NodeUse};
use causeway_wire::{JobId, NodeId};
use serde::{Serialize, Serializer};

/// Lists in a sentence are cut here. JSON has them whole.
const NAMES_SHOWN_MAX: usize = 8;

/// Nodes and their names. As JSON it is the names.
#[derive(Clone, Debug, Default)]
pub struct NodeList(BTreeMap<NodeId, String>);

impl NodeList {
    pub fn new(nodes: impl IntoIterator<Item = (NodeId, String)>) -> Self {
        Self(nodes.into_iter().collect())
    }

    /// Every node that answers.
    pub fn live(domains: &[DomainView]) -> Self {
        Self::new(
            domains.iter().flat_map(|domain| &domain.nodes).map(|at| (at.id, at.name.clone())),
        )
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn to_vec(&self) -> Vec<(NodeId, String)> {
        self.0.clone().into_iter().collect()
    }

    /// As people count: `n2` comes before `n10`.
    pub fn names(&self) -> Vec<&str> {
        let mut names = Vec::from_iter(self.0.values().map(String::as_str));
        names.sort_by_key(|&name| (name.len(), name));
        names
    }

    /// Such as `2 nodes (east-0,east-1)`.
    pub fn describe(&self) -> String {
        let mut names = self.names();
        if names.len() > NAMES_SHOWN_MAX {
            names.splice(NAMES_SHOWN_MAX.., ["..."]);
        }
        let plural = if self.len() == 1 { "" } else { "s" };
        format!("{} node{plural} ({})", self.len(), names.join(","))
    }

    pub fn append(&mut self, mut more: Self) {
        self.0.append(&mut more.0);
    }

    pub fn remove(&mut self, others: &Self) {
        self.0.retain(|&node, _| !others.contains(node));
    }

    pub fn only(&self, is_wanted: impl Fn(NodeId) -> bool) -> Self {
        Self::new(
            self.0
                .iter()
                .filter(|(node, _)| is_wanted(**node))
                .map(|(&node, name)| (node, name.clone())),
        )
    }

    /// Keeps the nodes that will be free once `job` has left them. Another job's allocation never is.
    pub fn keep_free_after(&mut self, domains: &[DomainView], job: JobId) {
        self.keep(domains, |node| {
            node.held_by.iter().chain(&node.keeps).chain(&node.allocated_to).all(|&at| at == job)
        });
    }

    /// Keeps the nodes that no job holds.
    pub fn keep_free(&mut self, domains: &[DomainView]) {
        self.keep(domains, NodeUse::is_free);
    }

    fn keep(&mut self, domains: &[DomainView], is_free: impl Fn(&NodeUse) -> bool) {
        self.0.retain(|node, _| {
            let domain = domains.iter().find(|domain| domain.id == node.domain());
            domain.is_some_and(|domain| domain.uses.get(node).is_none_or(&is_free))
        });
    }
}

impl Serialize for NodeList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.names().serialize(serializer)
    }
}
