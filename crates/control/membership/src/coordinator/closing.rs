//! The leader's part in [closing](crate::closing) a job.

use std::collections::BTreeSet;

use causeway_wire::DomainId;

use super::ClusterView;
use super::ballot::Ballot;
use crate::job::span;
use crate::{Ending, Event, Finding, Job};

impl ClusterView {
    /// A domain that has done all its part may be switched off. Nodes must still hear of a shelf.
    pub(super) fn voters(&self, job: &Job) -> BTreeSet<DomainId> {
        let mut domains = job.domains();
        if job.ending().is_some() && job.shelved().is_empty() {
            domains.retain(|&domain| {
                !self.domains.is_cut_off(domain, &self.clock)
                    || job
                        .hosts()
                        .range(span(domain))
                        .any(|node| !job.nodes.finished.contains(node))
            });
        }
        domains
    }
}

/// Logs the nodes that have dropped some of a dead rank's work.
pub(super) fn incomplete(job: &Job, ballot: &Ballot) -> Option<Event> {
    let reported = ballot.findings().filter_map(|(domain, finding)| match *finding {
        Finding::Incomplete(node) if node.domain() == domain => Some(node),
        _ => None,
    });
    let is_new = |node: &_| job.hosts().contains(node) && !job.closing.incomplete.contains(node);
    let nodes = BTreeSet::from_iter(reported.filter(is_new));
    (!nodes.is_empty()).then(|| Event::Incomplete(nodes.into_iter().collect()))
}

/// No survivor makes up for a leaver, whose last writes may be missing. Its death alone does not fail the job
/// before its dismissal, since stored logs hold such deaths in jobs that succeeded.
pub(super) fn killed_leaver(job: &Job) -> Option<Event> {
    let is_open = job.fault.is_none() && !job.is_doomed();
    let death = job.deaths().find(|it| is_open && it.forgiven && it.rank.is_none())?;
    Some(Event::Fail(job.describe(death)))
}

/// Lets resting ranks return from `MPI_Finalize`.
pub(super) fn finalized(job: &Job, ballot: &Ballot) -> Option<Event> {
    ballot.findings().find_map(|(_, finding)| match *finding {
        Finding::Resting(world) if !job.closing.finalized.contains(&world) => {
            ballot.is_clear(|it| *it == Finding::Active(world)).then_some(Event::Finalized(world))
        }
        _ => None,
    })
}

/// The event that ends a job whose ranks have all finished. A death is forgiven because the others go on without that
/// rank, so some must have.
pub(super) fn finish(job: &Job, ballot: &Ballot) -> Event {
    let is_unheeded = job.epochs.is_in_failure_epoch()
        && ballot.findings().all(|(_, finding)| *finding != Finding::WentOn);
    match job.deaths().next_back().filter(|_| is_unheeded && job.failure().is_none()) {
        Some(death) => Event::Fail(format!(
            "{}, when all others were in MPI_Finalize and could not take its work over",
            job.describe(death)
        )),
        None => Event::End(Ending::Finished),
    }
}
