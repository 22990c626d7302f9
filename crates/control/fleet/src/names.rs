//! Finds the nodes that an operator names, whether or not they are running, and a machine's agents.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{anyhow, bail};
use causeway_membership::DomainView;
use causeway_placement::{Node, PlacementError, Pool};
use causeway_wire::{JobId, NodeId};

use super::{Fleet, Fleets};
use crate::{NodeList, pool_of_names};

/// Every node that is live, silent, drained or in the cluster file.
pub struct NodeDirectory {
    pool: Pool,
    /// The names in the cluster file that no agent is known to have. Its own may differ by a suffix.
    unseen: BTreeSet<NodeId>,
    /// Each name in the cluster file is a machine of its own.
    listed: BTreeSet<NodeId>,
}

fn known(domain: &DomainView) -> impl Iterator<Item = (&NodeId, &String)> {
    domain.nodes.iter().map(|node| (&node.id, &node.name)).chain(&domain.silent)
}

impl NodeDirectory {
    pub fn new(domains: &[DomainView], fleets: &Fleets) -> Self {
        let listed = || fleets.iter().flat_map(|fleet| &fleet.names);
        let mut unseen = NodeList::new(listed().map(|(&id, name)| (id, name.clone())));
        unseen.keep_free(domains);
        let mut unseen = BTreeSet::from_iter(unseen.ids());
        domains
            .iter()
            .flat_map(|domain| &domain.nodes)
            .for_each(|node| _ = unseen.remove(&node.id));
        let names = BTreeMap::from_iter(domains.iter().flat_map(known).chain(listed()));
        let listed = listed().map(|(&id, _)| id).collect();
        Self { pool: pool_of_names(domains, names), unseen, listed }
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    pub fn find(&self, name: &str) -> anyhow::Result<(NodeId, String)> {
        let node = self.pool.node_named(name).map_err(|error| match error {
            _ if self.pool.domain(name).is_ok() => anyhow!("{name} is a domain; name its nodes"),
            PlacementError::UnknownPlace { .. } => {
                anyhow!("no node is named {name:?}; `causeway status --json` lists them")
            }
            error => error.into(),
        })?;
        let agents = self
            .aliases(node)
            .filter(|at| self.unseen.contains(&node.id) && !self.unseen.contains(&at.id));
        match Vec::from_iter(agents)[..] {
            [] => Ok((node.id, node.name.clone())),
            [agent] => Ok((agent.id, agent.name.clone())),
            [first, second, ..] => bail!("{name} may be {} or {}", first.name, second.name),
        }
    }

    pub fn find_all(&self, names: &[String]) -> anyhow::Result<NodeList> {
        let nodes = names.iter().map(|name| self.find(name));
        Ok(NodeList::new(nodes.collect::<anyhow::Result<Vec<_>>>()?))
    }

    /// The nodes, and the names that the cluster file has for their machines.
    pub fn with_listed_names(&self, nodes: &NodeList) -> Vec<NodeId> {
        let aliases =
            nodes.ids().filter_map(|id| self.pool.node(id)).flat_map(|at| self.aliases(at));
        nodes.ids().chain(aliases.map(|at| at.id).filter(|id| self.unseen.contains(id))).collect()
    }

    fn aliases(&self, node: &Node) -> impl Iterator<Item = &Node> {
        let (id, like) = (node.id, Vec::from_iter(self.pool.nodes_like(&node.name)));
        let are_both_listed = move |other| [id, other].iter().all(|at| self.listed.contains(at));
        like.into_iter().filter(move |at| {
            at.id != id && at.id.domain() == id.domain() && !are_both_listed(at.id)
        })
    }
}

/// A machine that the cluster file lists.
#[derive(Clone, Default)]
pub struct Machine {
    /// Its name there, and every other that its agent is known by.
    pub names: NodeList,
    pub is_live: bool,
    pub is_held: bool,
    /// The shelved jobs whose images it has.
    pub keeps: BTreeSet<JobId>,
    pub is_drained: bool,
}

impl Fleet {
    /// Each machine, by its name in the cluster file.
    pub fn machines(&self, domains: &[DomainView]) -> BTreeMap<NodeId, Machine> {
        let machine = |(&id, name): (_, &String)| {
            (id, Machine { names: NodeList::new([(id, name.clone())]), ..Machine::default() })
        };
        let mut machines = BTreeMap::from_iter(self.names.iter().map(machine));
        let listed = pool_of_names(domains, &self.names);
        for domain in domains.iter().filter(|domain| domain.id == self.domain) {
            for (&id, name) in known(domain) {
                let (is_listed, used) = (self.names.contains_key(&id), domain.uses.get(&id));
                for like in listed.nodes_like(name).filter(|like| !is_listed || like.id == id) {
                    let machine = machines.entry(like.id).or_default();
                    machine.names.append(NodeList::new([(id, name.clone())]));
                    machine.is_live |= !domain.silent.contains_key(&id);
                    machine.is_held |= used.is_some_and(|used| !used.held_by.is_empty());
                    machine.keeps.extend(used.iter().flat_map(|used| &used.keeps));
                    machine.is_drained |= used.is_some_and(|used| used.drain.is_some());
                }
            }
        }
        machines
    }

    /// Those of `nodes` that are its machines, under whatever name.
    pub fn among(&self, nodes: &NodeList) -> NodeList {
        let listed = pool_of_names(&[], &self.names);
        let is_listed = |(id, name): &(NodeId, String)| {
            id.domain() == self.domain && listed.nodes_like(name).next().is_some()
        };
        NodeList::new(nodes.to_vec().into_iter().filter(is_listed))
    }

    /// The machines that `is_wanted` accepts, by their names in the cluster file.
    pub fn select(&self, domains: &[DomainView], is_wanted: impl Fn(&Machine) -> bool) -> NodeList {
        let machines = self.machines(domains).into_iter().filter(|(_, at)| is_wanted(at));
        NodeList::new(machines.map(|(id, _)| (id, self.names[&id].clone())))
    }
}

impl Fleets {
    /// The ids that the cluster file, and so each rental, has for these nodes' machines.
    pub fn listed_ids(&self, nodes: &NodeList) -> BTreeSet<NodeId> {
        let mut ids = BTreeSet::new();
        for fleet in self.iter() {
            let listed = pool_of_names(&[], &fleet.names);
            for (id, name) in fleet.among(nodes).to_vec() {
                let like = listed.nodes_like(&name).map(|like| like.id);
                ids.extend(like.filter(|&like| like == id || !fleet.names.contains_key(&id)));
            }
        }
        ids
    }
}

impl Machine {
    pub fn is_among(&self, nodes: &NodeList) -> bool {
        self.names.ids().any(|node| nodes.contains(node))
    }
}
