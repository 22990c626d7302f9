//! Authenticated datagrams and byte streams between any two hosts of a cluster.
//!
//! Hosts of one domain connect to each other on first use. All else goes through relays. Datagrams
//! may be lost when a relay dies; streams keep their state at their two ends, and so outlive it.

mod cluster;
mod credentials;
mod init;
mod loopback;
mod mesh;
mod messages;

pub use cluster::{Cluster, Domain, Registrar, Relay};
pub use init::{CLUSTER_FILE, DomainPlan, add_domain, init, revoke};
pub use loopback::Loopback;
pub use mesh::*;
pub use messages::{MessageReader, MessageWriter, messages};
