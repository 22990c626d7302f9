//! A cloud whose machines are started and stopped for standing offers, and what must hold of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{ImageId, Job, Life};
use causeway_wire::{DomainId, JobId, NodeId, Role};
use rand::Rng;

use crate::Scenario;
use crate::hosts::Controller;
use crate::scenario::host;
use crate::trial::Trial;
use crate::world::{Context, World};

pub const CLOUD: DomainId = DomainId(1);

/// A machine boots in half of this, or never.
pub const BOOT_TIME_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Cloud {
    /// The scenario's spares in that domain. All are off at first.
    pub machines: BTreeSet<NodeId>,
    /// How many nodes each job is offered.
    pub limit: u32,
    /// The machines that are paid for, by which job, and when each is up.
    rented: BTreeMap<NodeId, (JobId, Duration)>,
    pub off: BTreeSet<NodeId>,
    pub trials: BTreeMap<JobId, Trial>,
    metered: Duration,
    /// When the cloud takes each of these back, unless its agent has heard before that it is free.
    pub notices: BTreeMap<NodeId, Duration>,
}

impl Cloud {
    pub fn is_stopped(&self, node: NodeId) -> bool {
        self.machines.contains(&node) && !self.rented.contains_key(&node)
    }

    pub fn rented_for(&self, job: JobId) -> usize {
        self.rented.values().filter(|&&(payer, _)| payer == job).count()
    }

    pub fn new(scenario: &Scenario) -> Self {
        let Some(limit) = scenario.nodes_on_offer else { return Self::default() };
        let spares = scenario.nodes_and_spares().1.into_iter();
        Self {
            machines: spares.filter(|at| at.domain() == CLOUD).collect(),
            limit,
            ..Self::default()
        }
    }
}

impl Context {
    pub fn switch_on(&mut self, node: NodeId, job: JobId) {
        self.trace(|| format!("{node:?} is started for {job}"));
        self.checks.summary.starts += 1;
        let boot = BOOT_TIME_MAX.mul_f64(self.agenda.random.random_range(0.05..0.5));
        let fails = !self.is_calm && self.agenda.chance(0.15);
        let up = if fails { Duration::MAX } else { self.agenda.now + boot };
        self.cloud.rented.entry(node).or_insert((job, up));
        let count = self.cloud.rented_for(job);
        if count > self.cloud.limit as usize {
            self.checks
                .fail(format!("{job} has rented {count} machines, which is more than its offer"));
        }
    }

    pub fn switch_off(&mut self, node: NodeId) {
        self.trace(|| format!("{node:?} is stopped"));
        self.cloud.rented.remove(&node);
        self.check_dispensable(node);
    }

    /// The machine goes at once, as after `drain --self`.
    pub fn hear_vacated(&mut self, node: NodeId) {
        let now = self.agenda.now;
        if let Some(end) = self.cloud.notices.get_mut(&node).filter(|end| **end > now) {
            *end = now;
            self.trace(|| format!("{node:?} is called free"));
            self.checks.summary.vacated += 1;
            self.checks.summary.vacating +=
                now - *self.evictions.warned_at.get(&node).unwrap_or(&now);
            self.judge_free(node);
            self.check_dispensable(node);
        }
    }

    fn check_dispensable(&mut self, node: NodeId) {
        if self.checks.jobs().any(|job| job.held_nodes().contains(&node)) {
            self.checks.fail(format!("{node:?} is stopped while a job holds it"));
        }
        let keeps = |job: &&Arc<Job>| {
            let Some(snapshot) = job.shelved().last() else { return false };
            let mut own = snapshot.members().filter(|&member| snapshot.is_held_by(member, node));
            let disks = |member| {
                self.archives.disks_with(job.id(), ImageId { snapshot: snapshot.id, member })
            };
            job.is_closed()
                && !self.given_up.contains(&job.id())
                && own.any(|member| disks(member).contains(&node))
        };
        let kept = self.checks.jobs().find(keeps).map(|job| format!("{} is kept on it", job.id()));
        if let Some(loss) = self.lost_image(Some(node)).or(kept) {
            self.checks.fail(format!("{node:?} is stopped, and {loss}"));
        }
    }

    /// A machine that has been taken back is paid for until it is stopped.
    fn serve_notice(&mut self, node: NodeId) {
        let now = self.agenda.now;
        let Some((_, up)) = self.cloud.rented.get_mut(&node).filter(|(_, up)| now >= *up) else {
            return;
        };
        match self.cloud.notices.get(&node) {
            Some(&end) if now >= end => *up = Duration::MAX,
            None if !self.is_calm && self.agenda.chance(0.01) => {
                self.cloud.notices.insert(node, now + self.agenda.up_to(30_000));
                self.checks.see_notice(node);
                self.trace(|| format!("{node:?} has notice"));
            }
            _ => {}
        }
    }
}

impl World {
    /// Switches the machines, and keeps a controller running for each job. One is killed now and then.
    pub fn run_cloud(&mut self) {
        if self.context.scenario.nodes_on_offer.is_none() {
            return;
        }
        let now = self.context.agenda.now;
        let metered = std::mem::replace(&mut self.context.cloud.metered, now);
        self.context.judge_trials(now - metered);
        for id in self.context.cloud.machines.clone() {
            let context = &mut self.context;
            context.serve_notice(id);
            let is_up =
                context.cloud.rented.get(&id).is_some_and(|&(_, up)| context.agenda.now >= up);
            if is_up && context.cloud.off.remove(&id) {
                self.faults.remove(&crate::faults::Fault::Crash(id.0));
                self.start(id.0);
            } else if !is_up && context.cloud.off.insert(id) {
                context.checks.see_outage(id, Duration::from_secs(3600));
                context.network.crash(id.0, &mut context.agenda);
                context.archives.wipe(id);
                context.cloud.notices.remove(&id);
                self.nodes.entry(id).and_modify(|node| node.lose_power(context));
            }
        }
        for job in Vec::from_iter(self.context.checks.jobs().map(|job| job.id())) {
            let Context { network, agenda, is_calm, .. } = &mut self.context;
            match self.controllers.iter().find(|&(&id, it)| it.job == job && network.runs(id)) {
                Some((&id, _)) if !*is_calm && agenda.chance(0.02) => network.crash(id, agenda),
                Some(_) => {}
                None => {
                    let id =
                        host(DomainId::HOME, Role::Operator, usize::MAX - self.controllers.len());
                    self.controllers.insert(id, Controller::new(id, job));
                    self.boot(id);
                }
            }
        }
    }

    fn running_controllers(&self) -> impl Iterator<Item = &Controller> {
        self.controllers.iter().filter(|&(&id, _)| self.context.network.runs(id)).map(|(_, it)| it)
    }

    /// Whether each running job has had all that its offer can give, at some time after `since`.
    pub fn are_offers_met(&self, since: Duration) -> bool {
        let runs =
            |id| self.context.checks.jobs().any(|it| it.id() == id && it.life() == Life::Running);
        self.running_controllers().all(|it| it.content_at > Some(since) || !runs(it.job))
    }

    pub fn cloud_leftover(&self) -> Option<String> {
        let rented = self.context.cloud.rented.keys().next().map(|id| format!("{id:?} is rented"));
        let busy = self.running_controllers().find(|it| !it.is_done);
        rented.or(busy.map(|it| format!("the offer of {} has not ended", it.job)))
    }
}
