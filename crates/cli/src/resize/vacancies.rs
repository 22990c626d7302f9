//! The nodes that a command calls free to switch off.

use causeway_membership::{DomainView, NodeUse};
use causeway_wire::{JobId, NodeId};
use serde::{Serialize, Serializer};

/// Nodes and their names, as people count: `n2` comes before `n10`. As JSON it is the names.
#[derive(Clone, Debug, Default)]
pub struct Vacancies(Vec<(NodeId, String)>);

impl Vacancies {
    pub fn new(nodes: impl IntoIterator<Item = (NodeId, String)>) -> Self {
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_by(|(_, a), (_, b)| (a.len(), a).cmp(&(b.len(), b)));
        Self(nodes)
    }

    pub fn names(&self) -> Vec<&str> {
        self.0.iter().map(|(_, name)| name.as_str()).collect()
    }

    /// Keeps the nodes that will be free once `job` has left them. Another job's allocation never is.
    pub fn keep_free_after(&mut self, domains: &[DomainView], job: JobId) {
        self.keep(domains, |node| {
            node.held_by.iter().chain(&node.allocated_to).all(|&at| at == job)
        });
    }

    /// Keeps the nodes that no job holds.
    pub fn keep_free(&mut self, domains: &[DomainView]) {
        self.keep(domains, |node| node.held_by.is_empty());
    }

    fn keep(&mut self, domains: &[DomainView], is_free: impl Fn(&NodeUse) -> bool) {
        self.0.retain(|(node, _)| {
            let domain = domains.iter().find(|domain| domain.id == node.domain());
            domain.is_some_and(|domain| domain.uses.get(node).is_none_or(&is_free))
        });
    }
}

impl Serialize for Vacancies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.names().serialize(serializer)
    }
}
