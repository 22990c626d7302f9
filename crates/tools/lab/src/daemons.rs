//! Turning a lab's hosts into a cluster.

use causeway_mesh::{DomainPlan, Registrar, Relay};

use crate::{Host, HostKind, Lab, REGISTRAR_PORT, RELAY_PORT};

/// The lines of a failed daemon's log that its error shows.
const LOG_LINES: usize = 10;

impl Lab {
    /// Writes the cluster file and the credentials.
    pub fn write_cluster(&self) -> anyhow::Result<()> {
        let plan = self.plan();
        let of_kind = |kind| plan.hosts.iter().filter(move |host| host.kind == kind);
        let relay = |host: &Host| Relay {
            name: host.name.clone(),
            address: format!("{}:{RELAY_PORT}", host.address),
            public: (host.public_address)
                .filter(|_| plan.admits_calls(host.domain))
                .map(|address| format!("{address}:{RELAY_PORT}")),
        };
        let domains = plan.options.domains.iter().enumerate().map(|(at, domain)| DomainPlan {
            name: domain.name.clone(),
            relays: of_kind(HostKind::Relay).filter(|host| host.domain == at).map(relay).collect(),
        });
        let registrars = of_kind(HostKind::Registrar).map(|host| Registrar {
            name: host.name.clone(),
            address: format!("{}:{REGISTRAR_PORT}", host.address),
        });
        causeway_mesh::init(&self.directory().cluster(), domains.collect(), registrars.collect())?;
        Ok(())
    }

    /// Starts every daemon, those that others call first.
    pub fn start_daemons(&self) -> anyhow::Result<()> {
        for kind in [HostKind::Relay, HostKind::Registrar, HostKind::Node] {
            for host in self.plan().hosts.iter().filter(|host| host.kind == kind) {
                self.start(&host.name, false)?;
            }
        }
        Ok(())
    }

    /// Fails, with the end of its log, if a daemon has ended by itself.
    pub fn check_daemons(&self) -> anyhow::Result<()> {
        for host in &self.plan().hosts {
            if let Some(failure) = self.host(&host.name)?.daemon_failure {
                let log = self.directory().log_tail(&host.name, LOG_LINES);
                anyhow::bail!("the daemon of {} ended ({failure}):\n{log}", host.name);
            }
        }
        Ok(())
    }
}
