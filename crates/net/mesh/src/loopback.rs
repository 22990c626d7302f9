//! A cluster inside one process, on real loopback sockets, for tests.

use std::net::{Ipv4Addr, TcpListener};

use causeway_wire::Role;
use tempfile::TempDir;

use crate::{Cluster, DomainPlan, Mesh, Registrar, Relay};

/// A cluster file and credentials in a temporary directory. Nothing runs until it is asked for.
/// Hosts are named as in the lab: `home-relay-0`, `home-registrar-0`.
pub struct Loopback {
    pub cluster: Cluster,
    _directory: TempDir,
}

impl Loopback {
    /// The first domain is home.
    pub fn new(domains: &[&str], relays_each: usize, registrars: usize) -> Loopback {
        // A random address in 127/8 keeps clusters apart, also while one's ports are closed.
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        let mut held = Vec::new();
        let mut address = || {
            let listener = TcpListener::bind((ip, 0)).expect("a loopback port is free");
            let address = listener.local_addr().expect("it is bound").to_string();
            held.push(listener);
            address
        };
        let mut plans = Vec::new();
        for domain in domains {
            let relays = (0..relays_each).map(|index| {
                let address = address();
                Relay {
                    name: format!("{domain}-relay-{index}"),
                    public: Some(address.clone()),
                    address,
                }
            });
            plans.push(DomainPlan { name: domain.to_string(), relays: relays.collect() });
        }
        let registrars = (0..registrars)
            .map(|index| Registrar {
                name: format!("{}-registrar-{index}", domains[0]),
                address: address(),
            })
            .collect();
        let directory = TempDir::new().expect("a temporary directory can be made");
        let cluster = crate::init(directory.path(), plans, registrars).expect("the plan is valid");
        Loopback { cluster, _directory: directory }
    }

    /// Starts one host. [`Mesh::crash`] is its crash, and joining again is its restart.
    pub async fn join(&self, role: Role, domain: &str, name: &str) -> Mesh {
        let domain = self.cluster.domain_named(domain).expect("the domain exists").id;
        Mesh::join(&self.cluster, role, domain, name).await.expect("a loopback host starts")
    }

    /// Starts every relay, in the cluster file's order. They run until closed.
    pub async fn start_relays(&self) -> Vec<Mesh> {
        let mut relays = Vec::new();
        for domain in &self.cluster.domains {
            for relay in &domain.relays {
                relays.push(self.join(Role::Relay, &domain.name, &relay.name).await);
            }
        }
        relays
    }
}
