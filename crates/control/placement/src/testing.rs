//! Small clusters and jobs for the tests.

use std::fmt::Debug;
use std::str::FromStr;

use causeway_wire::{DomainId, NodeId, RankMap};

use crate::{Availability, Node, Pool, Ranks};

const DOMAINS: [&str; 3] = ["home", "east", "west"];

/// Home, east and west with these numbers of nodes.
pub fn pool(nodes: &[u32], cores: u32) -> Pool {
    let domains = || (0..).map(DomainId).zip(DOMAINS.map(String::from));
    let nodes = domains().zip(nodes).flat_map(|((domain, name), &count)| {
        (0..count).map(move |at| node(domain, &format!("{name}-{at}"), cores))
    });
    Pool::new(domains(), nodes)
}

/// As a job sees it that has all of home and nothing else.
pub fn node(domain: DomainId, name: &str, cores: u32) -> Node {
    let availability =
        if domain == DomainId::HOME { Availability::Own } else { Availability::Spare };
    Node {
        tier: 0,
        id: NodeId::new(domain, name),
        name: name.into(),
        cores,
        memory_bytes: 1 << 34,
        availability,
    }
}

/// `pool`, with other standings for some nodes.
pub fn with_availabilities(pool: &Pool, availabilities: &[(&str, Availability)]) -> Pool {
    let nodes = pool.nodes().iter().map(|node| {
        let changed = availabilities.iter().find(|(name, _)| *name == node.name);
        Node {
            availability: changed.map_or(node.availability, |&(_, availability)| availability),
            ..node.clone()
        }
    });
    Pool::new((0..).map(DomainId).zip(DOMAINS.map(String::from)), nodes)
}

pub fn words<T: FromStr<Err: Debug>>(text: &str) -> Vec<T> {
    text.split_whitespace().map(|word| word.parse().unwrap()).collect()
}

pub fn start(pool: &Pool, on: &str, size: u32) -> RankMap {
    RankMap::first(pool.first_seats(&words(on), &[size]).unwrap()).unwrap()
}

/// Each used node with its ranks.
pub fn layout(pool: &Pool, map: &RankMap) -> String {
    let line = |node: &Node| {
        let here = (0..).zip(map.seats()).filter(|(_, seat)| seat.node == node.id);
        let ranks: Ranks = here.map(|(rank, _)| rank).collect();
        (!ranks.0.is_empty()).then(|| format!("{} {ranks}", node.name))
    };
    pool.nodes().iter().filter_map(line).collect::<Vec<_>>().join(", ")
}
