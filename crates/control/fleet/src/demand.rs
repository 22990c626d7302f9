//! The machines that are off, and those of them that a job needs in order to begin.

use std::collections::BTreeSet;

use causeway_membership::DomainView;
use causeway_placement::{Availability, NamedTarget, Node, Share};
use causeway_wire::DomainId;

use crate::{Fleet, Fleets, NodeList, pool};

/// The pools, by domain and tier, that have failed to give a machine. Later pools make up for them.
#[derive(Default)]
pub struct Spent(BTreeSet<(DomainId, usize)>);

impl Spent {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, node: &Node) -> bool {
        self.0.contains(&(node.id.domain(), node.tier))
    }

    /// Adds the pools of the `missing` nodes. Tells whether one of their domains has another pool to try.
    pub fn fall_back(&mut self, fleets: &Fleets, missing: &NodeList) -> bool {
        let failed = Vec::from_iter(fleets.iter().filter(|fleet| !fleet.among(missing).is_empty()));
        self.0.extend(failed.iter().map(|fleet| (fleet.domain, fleet.tier)));
        let mut others = failed.iter().flat_map(|fleet| fleets.of(fleet.domain));
        others.any(|fleet| fleet.start.is_some() && !self.0.contains(&(fleet.domain, fleet.tier)))
    }
}

/// The nodes that a start command could add. One that a job holds is only silent, and one that is
/// drained is not wanted.
pub fn stopped_nodes(domains: &[DomainView], fleets: &Fleets) -> Vec<Node> {
    let mut nodes = Vec::new();
    let is_known = |fleet: &&Fleet| domains.iter().any(|domain| domain.id == fleet.domain);
    for fleet in fleets.iter().filter(|it| it.start.is_some() || it.is_imagined).filter(is_known) {
        let names = fleet.select(domains, |at| !at.is_live && !at.is_held && !at.is_drained);
        nodes.extend(names.to_vec().into_iter().map(|(id, name)| Node {
            id,
            name,
            cores: fleet.cores,
            memory_bytes: fleet.memory_bytes,
            availability: Availability::Stopped,
            tier: fleet.tier,
        }));
    }
    nodes
}

/// The machines to start for a new job's `places`: those that are named, and in each domain enough for a core a rank
/// beside the nodes that no job holds. A share's count is of ranks. Nothing is started where the relays are away.
pub fn lacking(
    domains: &[DomainView],
    fleets: &Fleets,
    places: &[Share],
    spent: &Spent,
) -> NodeList {
    let reachable = Vec::from_iter(domains.iter().filter(|it| it.is_reachable()).cloned());
    let off = stopped_nodes(&reachable, fleets).into_iter().filter(|node| !spent.has(node));
    let pool = pool(domains, None).with(off);
    let (mut nodes, mut ranks) = (Vec::new(), std::collections::BTreeMap::<_, u32>::new());
    for share in places {
        match pool.place(&share.domain) {
            Ok(NamedTarget::Node(node)) => nodes.push(node),
            Ok(NamedTarget::Domain(domain)) => {
                *ranks.entry(domain).or_default() += share.count.unwrap_or(0)
            }
            Err(_) => {}
        }
    }
    let uses = domains.iter().flat_map(|domain| &domain.uses);
    let held =
        BTreeSet::from_iter(uses.filter(|(_, it)| !it.held_by.is_empty()).map(|(&id, _)| id));
    // The pool has each domain's running nodes first.
    for node in pool.nodes().iter().filter(|node| !held.contains(&node.id)) {
        let Some(ranks @ 1..) = ranks.get_mut(&node.id.domain()) else { continue };
        if !matches!(node.availability, Availability::Drained | Availability::Foreign) {
            *ranks = ranks.saturating_sub(node.cores);
            nodes.push(node);
        }
    }
    nodes.retain(|node| node.availability == Availability::Stopped);
    NodeList::new(nodes.into_iter().map(|node| (node.id, node.name.clone())))
}
