//! The cluster's nodes, and how a number of ranks is spread over some of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use causeway_wire::host_name::short_name;
use causeway_wire::{DomainId, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::condition::{Condition, NodeReading};
use crate::{NamedTarget, PlacementError, Prices};

/// A node that is live, or could be started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub name: String,
    pub cores: u32,
    pub memory_bytes: u64,
    pub availability: Availability,
    /// Of a domain's stopped nodes, those of the lowest tier are started first.
    pub tier: usize,
}

/// What a node is to the job that is being placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Availability {
    /// The job may use it without an offer.
    Own,
    /// It is offered when its domain is.
    Spare,
    /// The same, but it would have to be started first.
    Stopped,
    /// It is in another job's allocation, so it is offered only by its own name.
    Foreign,
    /// It takes no ranks.
    Drained,
}

impl Node {
    /// How much of its memory the job's ranks may fill.
    pub(crate) fn room_bytes(&self) -> f64 {
        self.memory_bytes as f64 * 0.9
    }

    fn order(&self) -> impl Ord {
        (
            self.id.domain(),
            self.availability == Availability::Stopped,
            self.tier,
            self.name.len(),
            &self.name,
        )
    }

    pub fn undrained(&self) -> Result<&Self, PlacementError> {
        match self.availability {
            Availability::Drained => Err(PlacementError::Drained(self.name.clone())),
            _ => Ok(self),
        }
    }
}

/// A cluster's domains and live nodes.
#[derive(Clone, Debug)]
pub struct Pool {
    domains: Vec<(DomainId, String)>,
    /// By domain, then running before stopped, then by tier, then by name as people count: `n2` comes before `n10`.
    nodes: Vec<Node>,
    positions: FxHashMap<NodeId, usize>,
    /// The positions of the nodes that have each [`short_name`].
    namesakes: FxHashMap<String, Vec<usize>>,
    conditions: FxHashMap<NodeId, Condition>,
    pub(crate) prices: Prices,
}

/// How many of a job's ranks each node holds.
pub(crate) type Loads = FxHashMap<NodeId, u32>;

pub(crate) fn loads(nodes: impl IntoIterator<Item = NodeId>) -> Loads {
    let mut loads = Loads::default();
    nodes.into_iter().for_each(|node| *loads.entry(node).or_default() += 1);
    loads
}

impl Pool {
    pub fn new(
        domains: impl IntoIterator<Item = (DomainId, String)>,
        nodes: impl IntoIterator<Item = Node>,
    ) -> Self {
        let mut nodes: Vec<Node> = nodes.into_iter().collect();
        nodes.sort_by(|a, b| a.order().cmp(&b.order()));
        let positions = nodes.iter().enumerate().map(|(at, node)| (node.id, at)).collect();
        let mut namesakes: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (at, node) in nodes.iter().enumerate() {
            namesakes.entry(short_name(&node.name)).or_default().push(at);
        }
        let (domains, conditions) = (domains.into_iter().collect(), FxHashMap::default());
        Self { domains, nodes, positions, namesakes, conditions, prices: Prices::default() }
    }

    pub fn with_prices(self, prices: Prices) -> Self {
        Self { prices, ..self }
    }

    /// The same, as its nodes have described themselves. One that has not counts as typical and idle.
    pub fn with_readings(self, readings: &BTreeMap<NodeId, NodeReading>) -> Self {
        Self { conditions: Condition::of(readings).collect(), ..self }
    }

    pub(crate) fn cores(&self, node: NodeId) -> u32 {
        self.node(node).map_or(1, |node| node.cores.max(1))
    }

    pub(crate) fn condition(&self, node: NodeId) -> Condition {
        self.conditions.get(&node).copied().unwrap_or_default()
    }

    /// What a job that has a thread for each core gets of a node, in idle cores of typical speed.
    pub(crate) fn power(&self, node: NodeId) -> f64 {
        let (cores, condition) = (self.cores(node), self.condition(node));
        f64::from(cores) * condition.speed / condition.stretch(cores, cores)
    }

    /// The most ranks for each core on any node, and at least 1. `nodes` has an entry for each rank.
    pub(crate) fn crowding(&self, nodes: impl IntoIterator<Item = NodeId>) -> f64 {
        let crowding = |(node, ranks)| f64::from(ranks) / f64::from(self.cores(node));
        loads(nodes).into_iter().map(crowding).fold(1.0, f64::max)
    }

    /// The nodes whose names begin as `name` does, up to the first dot and in any case.
    pub(crate) fn namesakes(&self, name: &str) -> impl Iterator<Item = &Node> {
        self.namesakes.get(&short_name(name)).into_iter().flatten().map(|&at| &self.nodes[at])
    }

    /// The same, with more nodes.
    pub fn with(self, more: impl IntoIterator<Item = Node>) -> Self {
        Self::new(self.domains, self.nodes.into_iter().chain(more)).with_prices(self.prices)
    }

    /// The same, with only those nodes that `keeps` accepts.
    pub fn only(mut self, keeps: impl Fn(&Node) -> bool) -> Self {
        self.nodes.retain(keeps);
        Self {
            conditions: self.conditions,
            prices: self.prices,
            ..Self::new(self.domains, self.nodes)
        }
    }

    /// Of those of `nodes` that are live and not drained.
    pub fn set_availability(&mut self, nodes: &[NodeId], availability: Availability) {
        for at in nodes.iter().filter_map(|node| self.positions.get(node)) {
            if !matches!(
                self.nodes[*at].availability,
                Availability::Drained | Availability::Stopped
            ) {
                self.nodes[*at].availability = availability;
            }
        }
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.positions.get(&id).map(|&at| &self.nodes[at])
    }

    pub fn domain(&self, name: &str) -> Result<DomainId, PlacementError> {
        let found = self.domains.iter().find(|(_, known)| known == name);
        found.map(|(id, _)| *id).ok_or_else(|| PlacementError::UnknownDomain {
            name: name.into(),
            known: self.domain_list(),
        })
    }

    pub(crate) fn domain_list(&self) -> String {
        Vec::from_iter(self.domains.iter().map(|(_, name)| name.as_str())).join(", ")
    }

    pub fn domain_name(&self, domain: DomainId) -> String {
        let found = self.domains.iter().find(|(id, _)| *id == domain);
        found.map_or_else(|| domain.to_string(), |(_, name)| name.clone())
    }

    /// A domain's nodes, of which there is at least one.
    pub(crate) fn nodes_of(&self, domain: DomainId) -> Result<Vec<&Node>, PlacementError> {
        let nodes: Vec<_> = self.nodes.iter().filter(|node| node.id.domain() == domain).collect();
        if nodes.is_empty() {
            return Err(PlacementError::NoNodes(self.domain_name(domain)));
        }
        Ok(nodes)
    }

    /// The nodes that take the ranks which a command sends to a domain or node. There is at least one.
    ///
    /// Naming a cloud or a node offers it. Naming home does not widen the job's share of home.
    pub fn targets(&self, name: &str) -> Result<Vec<&Node>, PlacementError> {
        let domain = match self.place(name)? {
            NamedTarget::Node(node) => return Ok(vec![node.undrained()?]),
            NamedTarget::Domain(domain) => domain,
        };
        let mut nodes = self.nodes_of(domain)?;
        nodes.retain(|node| match node.availability {
            Availability::Own => true,
            Availability::Spare => domain != DomainId::HOME,
            Availability::Stopped | Availability::Foreign | Availability::Drained => false,
        });
        if nodes.is_empty() {
            return Err(PlacementError::NoOwnNodes(name.into()));
        }
        Ok(nodes)
    }
}

/// Gives `count` ranks to `nodes` so that ranks a core end as even as they can, and adds them to
/// `loads`. Consecutive ranks share a node. `nodes` is not empty.
pub(crate) fn fill(nodes: &[&Node], loads: &mut Loads, count: usize) -> Vec<NodeId> {
    // Ranks a core before one more, in fixed point: every node gets a rank before any gets two.
    let crowding = |at: usize, load: u32| {
        Reverse(((u64::from(load) << 20) / u64::from(nodes[at].cores.max(1)), at, load))
    };
    let mut emptiest: BinaryHeap<_> = (0..nodes.len())
        .map(|at| crowding(at, loads.get(&nodes[at].id).copied().unwrap_or(0)))
        .collect();
    let mut chosen = Vec::with_capacity(count);
    for _ in 0..count {
        let Reverse((_, at, load)) = emptiest.pop().expect("there is a node to fill");
        emptiest.push(crowding(at, load + 1));
        loads.insert(nodes[at].id, load + 1);
        chosen.push(at);
    }
    chosen.sort_unstable();
    chosen.into_iter().map(|at| nodes[at].id).collect()
}
