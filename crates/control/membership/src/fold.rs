//! The union of a domain's reports on one version of a job, kept up to date by counting.

use std::collections::{BTreeMap, BTreeSet};

use crate::planted::{Bug, planted};
use crate::{Finding, Report};

#[derive(Debug)]
pub(crate) struct Fold {
    version: u64,
    /// The hosts that have not reported on this version.
    unheard: usize,
    counts: BTreeMap<Finding, u32>,
    sent: BTreeSet<Finding>,
}

impl Fold {
    pub fn new(version: u64, hosts: usize) -> Self {
        // The leader assumes this much of a version that it has heard nothing about.
        let sent = BTreeSet::from([Finding::Unheard]);
        Self { version, unheard: hosts, counts: BTreeMap::new(), sent }
    }

    /// Counts a host's report, unless it is about another version.
    pub fn add(&mut self, report: &Report) {
        if report.version == self.version {
            self.unheard -= 1;
            for finding in &report.findings {
                *self.counts.entry(finding.clone()).or_default() += 1;
            }
        }
    }

    /// Undoes [`Self::add`].
    pub fn remove(&mut self, report: &Report) {
        if report.version == self.version {
            self.unheard += 1;
            for finding in &report.findings {
                match self.counts.get_mut(finding) {
                    Some(count) if *count > 1 => *count -= 1,
                    _ => drop(self.counts.remove(finding)),
                }
            }
        }
    }

    /// The domain's report, if the leader does not have it yet. Until every host is heard it holds
    /// only what is urgent, so the number of reports does not grow with the number of hosts.
    pub fn news(&mut self) -> Option<Report> {
        let (mut refused, mut skipped, mut unrestorable, mut spoilt) = (false, false, false, None);
        let (mut spawning, mut refused_drain) = (false, None);
        let wanted = self.counts.keys().filter(|finding| match finding {
            Finding::Refusal(_) => !std::mem::replace(&mut refused, true),
            Finding::RefusalOf(drain, _) => refused_drain.replace(*drain) != Some(*drain),
            Finding::Unrestorable { .. } => !std::mem::replace(&mut unrestorable, true),
            Finding::Spoilt(snapshot, _) => spoilt.replace(*snapshot) != Some(*snapshot),
            Finding::Spawn(..) => !std::mem::replace(&mut spawning, true),
            Finding::Finished(_) | Finding::Captured(_) => false,
            _ if self.unheard > 0 => finding.is_urgent(),
            Finding::SkippedInit(_) => !std::mem::replace(&mut skipped, true),
            _ => true,
        });
        let unheard =
            (self.unheard > usize::from(planted(Bug::FoldOneShort))).then_some(Finding::Unheard);
        let findings: BTreeSet<_> = wanted.cloned().chain(unheard).collect();
        (findings != self.sent).then(|| {
            self.sent = findings.clone();
            Report { version: self.version, findings }
        })
    }
}
