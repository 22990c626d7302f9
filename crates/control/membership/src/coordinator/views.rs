//! What the leader tells people about the cluster.

use std::collections::BTreeSet;

use causeway_wire::{Change, DomainId};

use super::decide::{AttemptTimers, blocks, clip};
use super::snapshots::is_needed_by_resize;
use super::{ClusterView, Coordinator};
use crate::{
    Attempt, DomainView, EndedJob, Finding, Job, JobView, Life, Overview, Phase, RollbackStep,
};

const SET_BACK: &str =
    "The registrars' disks were lost or set back: see \"Registrars\" in docs/how-to/errors.md";

impl ClusterView {
    pub(super) fn domain_views(&self) -> Vec<DomainView> {
        let (now, uses) = (self.clock.now(), self.node_uses());
        let view = |(&id, name): (&DomainId, &String)| DomainView {
            id,
            name: name.clone(),
            relays: self.domains.live_aggregators(id, now).collect(),
            nodes: self.domains.nodes(id, now).into_iter().cloned().collect(),
            uses: uses.range(crate::job::span(id)).map(|(&id, at)| (id, at.clone())).collect(),
            silent: self.silent_nodes(id),
            lists_all_nodes: self.domains.lists_all_nodes(id, now),
            objection: self.objection(id).or_else(|| self.nodes_objection(id)),
        };
        self.settings.domain_names.iter().map(view).collect()
    }

    pub(super) fn objection(&self, domain: DomainId) -> Option<String> {
        let rejection = self.domains.objection(domain, self.clock.now())?;
        let name = self.settings.domain_name(domain);
        Some(format!(
            "the relays of {name} do not believe the leading registrar, since {rejection}. {SET_BACK}"
        ))
    }

    fn nodes_objection(&self, domain: DomainId) -> Option<String> {
        let (node, rejection) = self.domains.objector(domain, self.clock.now())?;
        let name = self.settings.domain_name(domain);
        Some(format!(
            "agents of {name}, such as {node}, do not believe the leading registrar, since {rejection}. {SET_BACK}"
        ))
    }

    /// What a job's rollback, its attempt, or else its ending, waits for in each domain.
    pub(super) fn waits(&self, job: &Job, timers: Option<&AttemptTimers>) -> Vec<String> {
        self.waits_of(job, job.attempt(), timers)
    }

    /// As [`Self::waits`], for any of the drains that overlap.
    pub(super) fn waits_of(
        &self,
        job: &Job,
        attempt: Option<&Attempt>,
        timers: Option<&AttemptTimers>,
    ) -> Vec<String> {
        let ballot = self.ballot(job, &job.domains());
        let (mut holdouts, step): (BTreeSet<_>, _) = match attempt {
            _ if let Some(cause) = job.stranded_by() => return vec![cause.into()],
            _ if let Some(rollback) = job.rollback() => match rollback.step {
                RollbackStep::Stopping => (
                    ballot.holdouts(|at| *at == Finding::Residue).collect(),
                    "old ranks have not exited",
                ),
                RollbackStep::Undoing => {
                    return vec!["the console is taking the job's files back".into()];
                }
                RollbackStep::Restoring => (
                    ballot.holdouts(|at| *at == Finding::Unrestored).collect(),
                    "ranks are still being restored",
                ),
            },
            Some(Attempt { phase: Phase::Staging, .. }) if job.stands_still() => (
                ballot.holdouts(|at| matches!(at, Finding::Unsaved(_))).collect(),
                "ranks are still being stopped for a snapshot",
            ),
            Some(attempt) => {
                (ballot.holdouts(|at| blocks(attempt, at)).collect(), awaited(attempt))
            }
            None if job.life() == Life::Running => return Vec::new(),
            None => {
                (ballot.holdouts(|at| *at == Finding::Occupied).collect(), "ranks have not exited")
            }
        };
        let unheard: Vec<_> = ballot.holdouts(|_| false).collect();
        let unread = timers.map(|timers| timers.unread.clone()).unwrap_or_default();
        holdouts.extend(&unread);
        if holdouts.is_empty() && job.rollback().is_none() {
            return Vec::from_iter(
                attempt.and_then(|it| awaited_of_no_domain(job, it)).map(String::from),
            );
        }
        let objection = |domain| {
            ballot.findings().find_map(|(at, finding)| match finding {
                Finding::Objection(reason) if at == domain => Some(clip(reason)),
                _ => None,
            })
        };
        let sentence = |domain| {
            let name = self.settings.domain_name(domain);
            let hosts = job.hosts().range(crate::job::span(domain));
            let mut quiet =
                hosts.filter(|&&node| self.domains.node(node, self.clock.now()).is_none());
            match quiet.next() {
                _ if !self.domains.is_live(domain, self.clock.now()) => {
                    format!("{name} is cut off")
                }
                Some(&node) => format!("in {name}, {} does not answer", job.node_name(node)),
                None if unread.contains(&domain) => {
                    format!(
                        "in {name}, a rank waits for the job's output to be read; is a pager or terminal paused?"
                    )
                }
                None if unheard.contains(&domain) => format!("in {name}, a node has not reported"),
                None => format!("in {name}, {}", objection(domain).unwrap_or_else(|| step.into())),
            }
        };
        holdouts.into_iter().map(sentence).collect()
    }
}

impl Coordinator {
    pub(super) fn overview(&self) -> Overview {
        let jobs = self.cluster.registry.live().values().map(|job| {
            let timers = self.attempt_timers(job);
            let attempt_age =
                timers.map(|timers| self.cluster.clock.now().saturating_sub(timers.since));
            JobView { job: job.clone(), attempt_age, waits: self.cluster.waits(job, timers) }
        });
        let superseded = self.cluster.registry.superseded();
        let ended = self.cluster.registry.ended().map(|job| EndedJob {
            id: job.id(),
            name: job.spec().name.clone(),
            exit_code: job.exit_code(),
            failure: job.failure(),
            kept: job.keeping_advice().filter(|_| !superseded.contains(&job.id())),
            shelved: !job.shelved().is_empty(),
            has_rentals: self.cluster.registry.has_rentals(job.id()),
            awaits_restart: self.cluster.awaits_restart(job),
        });
        let (uses, offers) = (self.cluster.registry.node_uses(), self.cluster.registry.offers());
        let strays = self.cluster.registry.power().strays.iter().filter(|(node, _)| {
            uses.get(node).is_none_or(|used| used.is_free())
                && offers.values().all(|offer| !offer.rented.contains(node))
        });
        Overview {
            strays: strays.map(|(_, name)| name.clone()).collect(),
            leader: self.own,
            registrars: self.registrars.clone(),
            domains: self.cluster.domain_views(),
            jobs: jobs.collect(),
            ended: ended.collect(),
            delegations: self.cluster.delegations().collect(),
            overflow: self.cluster.overflow(),
        }
    }

    /// How many nodes of each domain can take ranks.
    pub fn node_counts(&self) -> Vec<(DomainId, usize)> {
        let count = |&id| (id, self.cluster.domains.nodes(id, self.cluster.clock.now()).len());
        self.cluster.settings.domain_names.keys().map(count).collect()
    }

    pub(super) fn attempt_timers(&self, job: &Job) -> Option<&AttemptTimers> {
        self.timers.get(&job.id())?.attempts.get(&job.attempt()?.id)
    }
}

/// What holds up an attempt that every domain is ready for.
fn awaited_of_no_domain(job: &Job, attempt: &Attempt) -> Option<&'static str> {
    match attempt.phase {
        Phase::Adopting(epoch) if epoch > job.members.drained() => {
            Some("leavers have not accounted for their messages")
        }
        _ => is_needed_by_resize(job, attempt, &BTreeSet::new())
            .then_some("the resize needs a snapshot that is not yet safe"),
    }
}

fn awaited(attempt: &Attempt) -> &'static str {
    match (attempt.phase, &attempt.resize.change) {
        (Phase::Staging, Change::Move(_)) => "ranks and targets are still being checked",
        (Phase::Staging, _) if attempt.spawn.is_some() => "new ranks have not called MPI_Init",
        (Phase::Staging, _) => "new ranks have not reached their first MPI_Barrier",
        (Phase::Preparing(_), Change::Move(_)) => "ranks are still being copied",
        (Phase::Preparing(None), _) => {
            "ranks have not gathered in an MPI_Barrier on MPI_COMM_WORLD"
        }
        (Phase::Preparing(Some(_)), _) => {
            "ranks have not gathered in the MPI_Barrier where the new ones wait"
        }
        (Phase::Adopting(_), Change::Leave(_)) => {
            "ranks have not adopted the epoch, or leavers have not exited"
        }
        (Phase::Adopting(_), _) => "ranks have not adopted the epoch",
    }
}
