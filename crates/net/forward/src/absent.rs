//! The hosts of a relay's domain that a hop has sent packets for, and that are not connected to it.

use std::collections::BTreeSet;

use anyhow::ensure;
use causeway_wire::HostId;

/// More than a domain has nodes. Hosts that have gone for good fill it in the end.
const HOSTS_MAX: usize = 4096;

#[derive(Default)]
pub struct Absent(BTreeSet<HostId>);

impl Absent {
    #[inline]
    pub fn contains(&self, host: HostId) -> bool {
        self.0.contains(&host)
    }

    /// Adds a host, and gives the one that was forgotten to make room.
    pub fn add(&mut self, host: HostId) -> Option<HostId> {
        let forgotten = (self.0.len() == HOSTS_MAX).then(|| self.0.pop_first()).flatten();
        self.0.insert(host);
        forgotten
    }

    pub fn remove(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    /// Follows the other end's set.
    pub fn learn(&mut self, host: HostId, is_connected: bool) -> anyhow::Result<()> {
        if is_connected {
            self.remove(host);
        } else {
            ensure!(self.add(host).is_none(), "it named too many hosts as absent");
        }
        Ok(())
    }
}
