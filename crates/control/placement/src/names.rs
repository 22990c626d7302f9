//! Finds the domain or node that a user means by a name.

use causeway_wire::DomainId;
use causeway_wire::host_name::is_same_host;

use crate::{Node, PlacementError, Pool};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NamedTarget<'a> {
    Domain(DomainId),
    Node(&'a Node),
}

impl Pool {
    /// A domain, or else a node.
    pub fn place(&self, name: &str) -> Result<NamedTarget<'_>, PlacementError> {
        self.domain(name)
            .map(NamedTarget::Domain)
            .or_else(|_| self.node_named(name).map(NamedTarget::Node))
    }

    /// The nodes that a host name may mean, of which case and a DNS suffix may differ.
    pub fn nodes_like(&self, host: &str) -> impl Iterator<Item = &Node> {
        self.namesakes(host).filter(move |node| is_same_host(&node.name, host))
    }

    /// The node `NAME` or `DOMAIN/NAME`. An exact match wins only over nodes of its own domain, since
    /// an agent chooses its name.
    pub fn node_named(&self, name: &str) -> Result<&Node, PlacementError> {
        let (domain, host) = match name.split_once('/') {
            Some((domain, host)) => (Some(self.domain(domain)?), host),
            None => (None, name),
        };
        let mut nodes: Vec<_> = (self.nodes_like(host))
            .filter(|node| domain.is_none_or(|domain| node.id.domain() == domain))
            .collect();
        if let Some(exact) = nodes.iter().find(|node| node.name == host).map(|node| node.id) {
            nodes.retain(|node| node.id == exact || node.id.domain() != exact.domain());
        }
        let in_full =
            |node: &&Node| format!("{}/{}", self.domain_name(node.id.domain()), node.name);
        match nodes[..] {
            [node] => Ok(node),
            [] => {
                Err(PlacementError::UnknownPlace { name: name.into(), known: self.domain_list() })
            }
            _ => Err(PlacementError::Ambiguous {
                name: name.into(),
                matches: Vec::from_iter(nodes.iter().map(in_full)).join(", "),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::node;
    use crate::{PlacementError, Pool};

    use super::*;

    #[test]
    fn a_name_may_differ_in_case_or_suffix_unless_that_leaves_a_doubt() {
        let nodes = [(0, "n1"), (0, "n2.hpc.example"), (0, "n3"), (1, "n3"), (1, "10.0.0.7")];
        let nodes = [&nodes[..], &[(0, "n4"), (1, "n4.hpc.example")]].concat().into_iter();
        let pool = Pool::new(
            [(DomainId(0), "home".into()), (DomainId(1), "east".into())],
            nodes.map(|(domain, name)| node(DomainId(domain), name, 1)),
        );
        let found = |name| pool.node_named(name).map(|node| node.name.as_str());
        for name in ["n1", "N1", "n1.hpc.example", "N1.HPC.example.", "home/n1"] {
            assert_eq!(found(name), Ok("n1"), "{name}");
        }
        assert_eq!(found("n2"), Ok("n2.hpc.example"));
        for name in ["n2.other.example", "n", "n10", "east/n1", "10.0.0.8", ""] {
            assert!(matches!(found(name), Err(PlacementError::UnknownPlace { .. })), "{name}");
        }
        assert!(found("n3").unwrap_err().to_string().contains("home/n3, east/n3"));
        for name in ["n4", "n4.hpc.example"] {
            assert!(matches!(found(name), Err(PlacementError::Ambiguous { .. })), "{name}");
        }
        assert_eq!(pool.node_named("east/n3").unwrap().id.domain(), DomainId(1));
    }
}
