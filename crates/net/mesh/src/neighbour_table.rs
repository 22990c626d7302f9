//! Linux's table of the hosts on a machine's subnets. While it is full, packets to any further host are dropped.

use causeway_forward::Relation;
use serde::{Deserialize, Serialize};

use crate::host::Host;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NeighbourTable {
    /// The hosts of its domain that are connected to this one.
    pub hosts: usize,
    /// For the address family that they use. A container cannot see it.
    pub entries_max: Option<usize>,
}

impl NeighbourTable {
    pub(crate) fn of(host: &Host) -> NeighbourTable {
        let hops = host.hops(|hop| hop.relation != Relation::Wide && hop.peer.get().is_some());
        let is_ipv6 = hops.iter().filter_map(|hop| hop.peer.get()).any(|it| it.address.is_ipv6());
        let family = if is_ipv6 { "ipv6" } else { "ipv4" };
        let limit =
            std::fs::read_to_string(format!("/proc/sys/net/{family}/neigh/default/gc_thresh3"));
        NeighbourTable {
            hosts: hops.len(),
            entries_max: limit.ok().and_then(|it| it.trim().parse().ok()),
        }
    }

    /// Whether a domain of so many hosts takes over half of it. The rest is for other machines, and for nodes that join.
    pub fn is_small_for(self, hosts: usize) -> bool {
        self.entries_max.is_some_and(|entries| entries < 2 * hosts)
    }
}
