//! The table of a job's hosts: which ranks are told that they share a machine.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::{HostId, MemberId, NodeId, Seat};

/// The kernel's limit for a host name.
const NAME_BYTES_MAX: usize = 64;

/// The machine that a rank takes itself to be on. It is fixed as the rank starts, wherever the rank then moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Host {
    /// Its first member. No other host of the job has the same.
    pub first: MemberId,
    /// Where its ranks began.
    pub node: NodeId,
    /// It is one of those into which `--ranks-per-host` has cut the node.
    pub is_small: bool,
    /// An earlier host began on a node of the same name in another domain.
    pub has_namesake: bool,
}

/// For the seats of jobs that were logged without hosts.
impl Default for Host {
    fn default() -> Self {
        Self::whole(MemberId(0), NodeId(HostId(0)))
    }
}

impl Host {
    pub(crate) fn whole(first: MemberId, node: NodeId) -> Self {
        Self { first, node, is_small: false, has_namesake: false }
    }

    /// Gives hosts to the ranks that `start` together, in a job that has the `seated` ones.
    ///
    /// Ranks that start on one node have one host, whenever they start. With `ranks_per_host` they get new
    /// hosts of that size instead, in the order of their ranks. Seats that were logged without hosts get none.
    pub fn assign(seated: &[Seat], start: &mut [Seat], ranks_per_host: Option<NonZeroU32>) {
        if start.iter().all(Seat::predates_hosts) {
            return;
        }
        if let Some(size) = ranks_per_host {
            let mut filling = BTreeMap::new();
            for seat in start {
                let new = Host { is_small: true, ..Host::whole(seat.member, seat.node) };
                let (host, ranks) = filling.entry(seat.node).or_insert((new, 0));
                if *ranks == size.get() {
                    (*host, *ranks) = (new, 0);
                }
                *ranks += 1;
                seat.host = *host;
            }
        } else {
            let mut hosts: BTreeMap<_, _> =
                seated.iter().map(|it| (it.host.node, it.host)).collect();
            let mut names: BTreeSet<_> = hosts.keys().map(|node| node.0.name_hash()).collect();
            for seat in start {
                seat.host = *hosts.entry(seat.node).or_insert_with(|| Host {
                    has_namesake: !names.insert(seat.node.0.name_hash()),
                    ..Host::whole(seat.member, seat.node)
                });
            }
        }
    }

    /// Its name, unless that is simply `node_name`, the name of the node where it began.
    pub fn own_name(self, node_name: &str) -> Option<String> {
        let (label, domain) = node_name.split_at(node_name.find('.').unwrap_or(node_name.len()));
        let number = format!("-h{}", self.first.0);
        // Programs compare first labels, so the number goes there, and is never cut off.
        let label = &label[..label.floor_char_boundary(NAME_BYTES_MAX - 1 - number.len())];
        let fits = label.len() + number.len() + domain.len() < NAME_BYTES_MAX;
        let domain = if fits { domain } else { "" };
        (self.is_small || self.has_namesake).then(|| format!("{label}{number}{domain}"))
    }

    /// The node's name that [`Self::own_name`] would have made `name` from.
    pub fn node_name(name: &str) -> Option<String> {
        let (label, domain) = name.split_at(name.find('.').unwrap_or(name.len()));
        let (label, number) = label.rsplit_once("-h")?;
        number.parse::<u32>().ok().map(|_| format!("{label}{domain}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DomainId, ProgramId, WorldId};

    /// Starts a rank on each of `nodes`, and gives the names of their hosts.
    fn start(seated: &mut Vec<Seat>, nodes: &[(u8, &str)], size: u32) -> Vec<String> {
        let seat = |(&(domain, name), member)| {
            let node = NodeId::new(DomainId(domain), name);
            Seat::new(MemberId(member), node, WorldId(0), ProgramId(0))
        };
        let mut seats = Vec::from_iter(nodes.iter().zip(seated.len() as u32..).map(seat));
        Host::assign(seated, &mut seats, NonZeroU32::new(size));
        seated.extend(&seats);
        let name = |(seat, &(_, node)): (&Seat, _)| seat.host.own_name(node).unwrap_or(node.into());
        seats.iter().zip(nodes).map(name).collect()
    }

    #[test]
    fn a_joiner_shares_the_host_that_began_on_its_node_wherever_that_is_now() {
        let mut seats = Vec::new();
        assert_eq!(start(&mut seats, &[(0, "a"), (0, "b"), (0, "a")], 0), ["a", "b", "a"]);
        seats[1].node = NodeId::new(DomainId::HOME, "c");
        start(&mut seats, &[(0, "b"), (0, "c")], 0);
        assert_eq!(Vec::from_iter(seats.iter().map(|it| it.host.first.0)), [0, 1, 0, 1, 4]);
    }

    #[test]
    fn small_hosts_take_a_nodes_ranks_in_order_and_never_grow() {
        let (mut seats, [a, b]) = (Vec::new(), [(0, "a"), (0, "b.site")]);
        let names = start(&mut seats, &[a, b, a, b, a], 2);
        assert_eq!(names, ["a-h0", "b-h1.site", "a-h0", "b-h1.site", "a-h4"]);
        assert_eq!(start(&mut seats, &[a], 2), ["a-h5"]);
        assert_eq!(Host::node_name(&names[1]).as_deref(), Some("b.site"));
        assert_eq!(Host::node_name("a-host"), None);
    }

    #[test]
    fn nodes_of_one_name_in_two_domains_give_hosts_of_two_names() {
        let mut seats = Vec::new();
        assert_eq!(start(&mut seats, &[(0, "a"), (1, "a")], 0), ["a", "a-h1"]);
        assert_eq!(start(&mut seats, &[(2, "a"), (1, "a"), (0, "a")], 0), ["a-h2", "a-h1", "a"]);
    }

    #[test]
    fn a_long_name_keeps_its_number() {
        let long = format!("{}.site", "x".repeat(63));
        let name = start(&mut Vec::new(), &[(0, &long)], 1).remove(0);
        assert!(name.len() < NAME_BYTES_MAX && name.ends_with("x-h0"), "{name}");
    }
}
