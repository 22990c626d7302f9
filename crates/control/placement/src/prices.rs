//! What nodes outside home and wide-area bytes cost, for choosing between placements that are equally fast.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{DomainId, NodeId};
use rustc_hash::FxHashMap;

/// What has no price is free.
#[derive(Clone, Debug, Default)]
pub struct Prices {
    /// For a node-hour, and for a GB that the domain sends.
    domains: BTreeMap<DomainId, (f64, f64)>,
    /// The nodes that have a price of their own.
    nodes: FxHashMap<NodeId, f64>,
}

impl Prices {
    pub fn insert(
        &mut self,
        domain: DomainId,
        per_node_hour: f64,
        per_gb_sent: f64,
        nodes: impl IntoIterator<Item = (NodeId, f64)>,
    ) {
        self.domains.insert(domain, (per_node_hour, per_gb_sent));
        self.nodes.extend(nodes);
    }

    fn of_domain(&self, domain: DomainId) -> (f64, f64) {
        self.domains.get(&domain).copied().unwrap_or_default()
    }

    /// Home's nodes are paid for whether or not the job uses them.
    pub(crate) fn of_node(&self, node: NodeId) -> f64 {
        match node.domain() {
            DomainId::HOME => 0.0,
            cloud => self.nodes.get(&node).copied().unwrap_or(self.of_domain(cloud).0),
        }
    }

    pub(crate) fn of_gb(&self, domain: DomainId) -> f64 {
        self.of_domain(domain).1
    }

    /// Each of the nodes' domains is taken to send an equal part of the bytes.
    pub fn per_hour(&self, nodes: &BTreeSet<NodeId>, wide_area_bytes_per_hour: f64) -> f64 {
        let domains = BTreeSet::from_iter(nodes.iter().map(|node| node.domain()));
        let per_gb =
            domains.iter().map(|&it| self.of_gb(it)).sum::<f64>() / domains.len().max(1) as f64;
        let machines = nodes.iter().fold(0.0, |sum, &node| sum + self.of_node(node));
        machines + per_gb * wide_area_bytes_per_hour / 1e9
    }
}
