//! Finds the nodes that an operator names, whether or not they are running.

use std::collections::BTreeMap;

use anyhow::anyhow;
use causeway_membership::DomainView;
use causeway_placement::{PlacementError, Pool};
use causeway_wire::NodeId;

use super::Fleets;
use crate::resize::{NodeList, pool_of_names};

/// Every node that is live, silent, drained or in the cluster file.
pub fn directory(domains: &[DomainView], fleets: &Fleets) -> Pool {
    let live = domains.iter().flat_map(|domain| &domain.nodes).map(|node| (&node.id, &node.name));
    let silent = domains.iter().flat_map(|domain| &domain.silent);
    let listed = fleets.iter().flat_map(|fleet| &fleet.names);
    pool_of_names(domains, BTreeMap::from_iter(live.chain(silent).chain(listed)))
}

pub fn find(directory: &Pool, name: &str) -> anyhow::Result<(NodeId, String)> {
    match directory.node_named(name) {
        Ok(node) => Ok((node.id, node.name.clone())),
        Err(_) if directory.domain(name).is_ok() => {
            Err(anyhow!("{name} is a domain; name its nodes"))
        }
        Err(PlacementError::UnknownPlace { .. }) => {
            Err(anyhow!("no node is named {name:?}; `causeway status --json` lists them"))
        }
        Err(error) => Err(error.into()),
    }
}

pub fn find_all(
    domains: &[DomainView],
    fleets: &Fleets,
    names: &[String],
) -> anyhow::Result<NodeList> {
    let directory = directory(domains, fleets);
    let nodes = names.iter().map(|name| find(&directory, name));
    Ok(NodeList::new(nodes.collect::<anyhow::Result<Vec<_>>>()?))
}
