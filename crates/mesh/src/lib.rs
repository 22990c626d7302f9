//! Authenticated datagrams and byte streams between any two hosts of a cluster.
//!
//! Hosts of one domain connect to each other on first use. All else goes through relays. Datagrams
//! may be lost when a relay dies; streams keep their state at their two ends, and so outlive it.
//!
//! A packet starts in `host`, where `routes` picks a `hop`. A `carrier` takes it from the hop's
//! outbox to the next host, whose `inbound` checks its source and delivers or forwards it.

mod carrier;
mod connect;
mod crowd;
mod dial;
mod gather;
mod hop;
mod host;
mod inbound;
mod loopback;
mod meeting;
mod mesh;
mod messages;
pub mod metrics;
mod packet;
mod roster;
mod routes;
mod statistics;
mod stream;
#[cfg(test)]
mod trespass;

pub use causeway_cluster::{
    CLUSTER_FILE, Cluster, Domain, DomainPlan, Registrar, Relay, add_domain, init, revoke,
};
pub use loopback::Loopback;
pub use mesh::{Counters, Full, Mesh, Neighbour, Reach, Receiver};
pub use messages::{MessageReader, MessageWriter, messages};
pub use packet::DATAGRAM_BYTES_MAX;
pub use statistics::{Carrier, LinkStatistics, RelayReport};
pub use stream::{Listener, Stream};
