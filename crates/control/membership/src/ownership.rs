//! Whose nodes are whose: which a job holds, and which it may use.

use std::collections::BTreeSet;

use causeway_wire::{DomainId, JobId, NodeId};
use serde::{Deserialize, Serialize};

use crate::Job;

/// What the jobs have on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUse {
    pub held_by: Vec<JobId>,
    /// The jobs that were started on it by name.
    pub allocated_to: Vec<JobId>,
    pub drain: Option<Drain>,
}

/// Who has said that a node is to take no ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drain {
    ByOperator,
    ByItself,
}

impl Job {
    /// The nodes that have its ranks, its console or a snapshot that it needs, and so must not be
    /// switched off.
    pub fn held_nodes(&self) -> BTreeSet<NodeId> {
        self.hosts()
            .iter()
            .copied()
            .chain(self.console_node().filter(|_| !self.is_closed()))
            .collect()
    }

    /// A test for the nodes that it may use without a new offer: those that it holds, and at home
    /// its allocation, or all nodes if it has none.
    pub fn may_use(&self) -> impl Fn(NodeId) -> bool {
        let (held, allocation) = (self.held_nodes(), &self.spec().allocation);
        move |node| {
            let has_all_home = allocation.is_empty() && node.domain() == DomainId::HOME;
            has_all_home || allocation.contains(&node) || held.contains(&node)
        }
    }
}
