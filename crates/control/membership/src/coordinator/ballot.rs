//! Every domain's reports on the current version of one job.

use std::collections::BTreeMap;

use causeway_wire::DomainId;

use crate::{Finding, Report};

/// A domain has one report for each relay that has sent one. They differ only in age.
#[derive(Debug)]
pub(super) struct Ballot<'a>(pub BTreeMap<DomainId, Vec<&'a Report>>);

impl<'a> Ballot<'a> {
    /// Every finding, with the domain that made it.
    pub fn findings(&self) -> impl Iterator<Item = (DomainId, &'a Finding)> {
        self.0.iter().flat_map(|(&domain, reports)| {
            reports
                .iter()
                .flat_map(|&report| &report.findings)
                .map(move |finding| (domain, finding))
        })
    }

    /// The domains in which some node may still have a finding that `blocks`.
    pub fn holdouts(&self, blocks: impl Fn(&Finding) -> bool) -> impl Iterator<Item = DomainId> {
        let is_clear = move |report: &&Report| {
            !report.findings.iter().any(|finding| *finding == Finding::Unheard || blocks(finding))
        };
        self.0.iter().filter(move |(_, reports)| !reports.iter().any(&is_clear)).map(|(&at, _)| at)
    }

    /// Whether every node of every domain has reported, and none has such a finding.
    pub fn is_clear(&self, blocks: impl Fn(&Finding) -> bool) -> bool {
        self.holdouts(blocks).next().is_none()
    }
}
