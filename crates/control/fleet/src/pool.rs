//! The registrars' view of the nodes, as placement takes it.

use std::collections::BTreeSet;

use causeway_membership::{DomainView, Job, usable_nodes};
use causeway_placement::{Availability, Node, Pool};
use causeway_wire::NodeId;

/// The live nodes, and what each is to `job`, or to one that has yet to start.
pub fn pool(domains: &[DomainView], job: Option<&Job>) -> Pool {
    let usable = |domain: &DomainView| {
        usable_nodes(job, domain.nodes.iter().map(|node| node.id), &domain.uses)
    };
    let usable = BTreeSet::from_iter(domains.iter().flat_map(usable));
    let availability = |domain: &DomainView, node| match domain.uses.get(&node) {
        Some(used) if used.drain.is_some() => Availability::Drained,
        _ if usable.contains(&node) => Availability::Own,
        _ if job.is_some_and(|job| job.spec().allocation.contains(&node)) => Availability::Spare,
        Some(used) if !used.allocated_to.is_empty() => Availability::Foreign,
        _ => Availability::Spare,
    };
    let nodes = domains.iter().flat_map(|domain| {
        domain.nodes.iter().map(move |node| Node {
            id: node.id,
            name: node.name.clone(),
            cores: node.cores,
            memory_bytes: node.memory_bytes,
            availability: availability(domain, node.id),
            tier: 0,
        })
    });
    pool_of(domains, nodes)
}

/// A pool that is good only for looking names up.
pub fn pool_of_names<'a>(
    domains: &[DomainView],
    names: impl IntoIterator<Item = (&'a NodeId, &'a String)>,
) -> Pool {
    let node = |(&id, name): (_, &String)| Node {
        id,
        name: name.clone(),
        cores: 0,
        memory_bytes: 0,
        availability: Availability::Stopped,
        tier: 0,
    };
    pool_of(domains, names.into_iter().map(node))
}

fn pool_of(domains: &[DomainView], nodes: impl Iterator<Item = Node>) -> Pool {
    Pool::new(domains.iter().map(|domain| (domain.id, domain.name.clone())), nodes)
}
