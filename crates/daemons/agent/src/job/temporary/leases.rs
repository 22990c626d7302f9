//! The answers about temporary names that other nodes have leased to this one.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};

use causeway_temporary::Report;
use causeway_wire::{Epoch, NodeId};

/// Each also costs its grantors an empty file.
const NAMES_MAX: usize = 1024;

#[derive(Default)]
pub struct Leases {
    /// A node that leaves the job and comes back may have lost its marks, so no lease outlasts an epoch.
    epoch: Epoch,
    /// Counts revocations, since one may overtake the answer that it is about.
    round: u64,
    reports: HashMap<OsString, HashMap<NodeId, Report>>,
}

impl Leases {
    pub fn get(&mut self, epoch: Epoch, node: NodeId, path: &OsStr) -> Option<Report> {
        if self.epoch != epoch {
            *self = Self { epoch, round: self.round + 1, reports: HashMap::new() };
        }
        self.reports.get(path)?.get(&node).cloned()
    }

    /// What [`keep`](Self::keep) needs for a question that is asked now. Nothing, if there is no room.
    pub fn round(&self) -> Option<u64> {
        (self.reports.len() < NAMES_MAX).then_some(self.round)
    }

    pub fn keep(&mut self, round: u64, node: NodeId, path: &OsStr, report: &Report) {
        if round == self.round {
            self.reports.entry(path.into()).or_default().insert(node, report.clone());
        }
    }

    /// Nodes that share a directory share their marks too, so this holds for all.
    pub fn revoke(&mut self, path: &OsStr) {
        self.round += 1;
        self.reports.remove(path);
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::DomainId;

    use super::*;

    #[test]
    fn a_lease_ends_with_a_revocation_even_if_that_came_first_and_with_its_epoch() {
        let (node, path) = (NodeId::new(DomainId(1), "east-0"), OsStr::new("/tmp/STOP"));
        let (mut leases, report) = (Leases::default(), Report::default());
        let early = leases.round().unwrap();
        leases.revoke(path);
        leases.keep(early, node, path, &report);
        assert!(leases.get(Epoch(0), node, path).is_none());

        leases.keep(leases.round().unwrap(), node, path, &report);
        assert!(leases.get(Epoch(0), node, path).is_some());
        assert!(leases.get(Epoch(1), node, path).is_none());
    }
}
