//! The answers about temporary names that other nodes have leased to this one.

use std::collections::{HashMap, HashSet};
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
    /// The names that were lately asked about. Most are used once, and get no lease.
    asked: HashSet<OsString>,
}

impl Leases {
    /// Comes before each question, and gives what [`keep`](Self::keep) needs if the answer is worth a lease.
    pub fn want(&mut self, epoch: Epoch, path: &OsStr) -> Option<u64> {
        if self.epoch != epoch {
            (self.epoch, self.round) = (epoch, self.round + 1);
            self.reports.clear();
        }
        if self.asked.len() >= NAMES_MAX {
            self.asked.clear();
        }
        (!self.asked.insert(path.into()) && self.reports.len() < NAMES_MAX).then_some(self.round)
    }

    pub fn get(&self, node: NodeId, path: &OsStr) -> Option<Report> {
        self.reports.get(path)?.get(&node).cloned()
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
        assert_eq!(leases.want(Epoch(0), path), None);
        let early = leases.want(Epoch(0), path).unwrap();
        leases.revoke(path);
        leases.keep(early, node, path, &report);
        assert!(leases.get(node, path).is_none());

        let round = leases.want(Epoch(0), path).unwrap();
        leases.keep(round, node, path, &report);
        assert!(leases.get(node, path).is_some());
        leases.want(Epoch(1), path);
        assert!(leases.get(node, path).is_none());
    }
}
