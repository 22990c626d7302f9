//! The course of a run: start the jobs, disturb them, heal, prove a resize, and see everything end.

use std::sync::Arc;
use std::time::Duration;

use causeway_membership::messages::{ProtectionRequest, Request};
use causeway_membership::{Job, Life, Outcome, Resize};
use causeway_wire::{
    Change, DomainId, HostId, JobSpec, MemberId, NodeId, Program, ProgramId, Role, Seat, WorldId,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::agenda::Event;
use crate::hosts::Command;
use crate::scenario::{host, pick};
use crate::world::World;
use crate::{Cost, Script, Task};

pub const PERIOD: Duration = Duration::from_millis(250);
const JOBS_START: Duration = Duration::from_secs(1);

/// A job of this many ranks starts in all domains.
const LARGE_RANKS: usize = 100;

/// Well past every time-out that a healed cluster can still be waiting for.
const STEP_TIME_MAX: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Booting,
    /// Waits for a large job's first snapshot. A fault would nearly always end it before that.
    Protecting,
    Disturbing,
    /// Waits for this command, the last of so many.
    Measuring(usize, Option<(HostId, Duration)>),
    /// Waits for the rollback that is the last of so many tasks.
    Losing(usize),
    /// So many nodes of a measured wave have had notice.
    Evicting(usize),
    /// All is healed. Waits for this command, and tries again until one is done.
    Proving(Option<HostId>),
    Finishing,
    Over,
}

impl World {
    pub fn direct(&mut self) {
        let now = self.context.agenda.now;
        let (act, since) = self.act;
        self.run_cloud();
        if self.context.scenario.has_alarms {
            self.run_tellers();
        }
        if self.context.scenario.resumes_jobs() {
            self.resume_kept_jobs();
        }
        let next = match (act, self.context.scenario.script.clone()) {
            (Act::Booting, _) if now < JOBS_START => act,
            (Act::Booting, script) => {
                (0..self.context.scenario.jobs.len()).for_each(|index| self.start_job(index));
                if matches!(script, Script::Measure(_)) {
                    Act::Measuring(0, None)
                } else if matches!(script, Script::Evict(_)) {
                    Act::Evicting(0)
                } else if self.context.scenario.is_protected()
                    && self.context.scenario.jobs[0].0 >= LARGE_RANKS
                {
                    Act::Protecting
                } else {
                    Act::Disturbing
                }
            }
            (Act::Protecting, _)
                if self.context.checks.jobs().all(|job| job.safe_snapshot().is_none()) =>
            {
                act
            }
            (Act::Protecting, _) => Act::Disturbing,
            (Act::Disturbing, Script::Faults { span, size }) if now < since + span => {
                self.recruit_standbys();
                self.disturb(size, span);
                self.watch_estranged(PERIOD);
                act
            }
            (Act::Disturbing, _) => {
                self.context.is_calm = true;
                self.faults.clone().into_iter().for_each(|fault| self.repair(fault));
                Act::Proving(None)
            }
            (Act::Measuring(..), _) if now < since + JOBS_START => act,
            (Act::Measuring(count, last), Script::Measure(tasks)) => {
                self.measure(&tasks, count, last)
            }
            (Act::Evicting(given), Script::Evict(wave)) => self.measure_wave(wave, given),
            (Act::Losing(count), _) => self.measure_rollback(count),
            (Act::Proving(None), _) if !self.are_offers_met(since) => act,
            (Act::Proving(command), _) => self.prove(command),
            _ => {
                self.context.is_winding_down = true;
                if self.leftover().is_some() { Act::Finishing } else { Act::Over }
            }
        };
        if self.context.scenario.has_evictions {
            self.run_evictions();
        }
        if next != act && !matches!((act, next), (Act::Proving(_), Act::Proving(_))) {
            self.context.trace(|| format!("{next:?}"));
            self.act.1 = now;
        }
        self.act.0 = next;
        if now > self.act.1 + STEP_TIME_MAX {
            for rank in self.context.ranks.values() {
                self.context.trace(|| rank.describe());
            }
            let (leftover, message) =
                (self.leftover(), self.context.checks.unsettled().next().copied());
            self.context
                .checks
                .fail(format!("no progress in {next:?}: {leftover:?}; unsettled: {message:?}"));
        }
    }

    pub fn running_job(&mut self) -> Option<Arc<Job>> {
        let running = self.context.checks.jobs().filter(|job| job.life() == Life::Running);
        running.choose(&mut self.context.agenda.random).cloned()
    }

    fn leftover(&self) -> Option<String> {
        let job = self.context.checks.jobs().find(|job| !job.is_closed());
        let job =
            job.map(|job| format!("{} is {:?} with {:?}", job.id(), job.life(), job.attempt()));
        let node = self.nodes.iter().find(|(_, node)| !node.is_empty());
        let command = self.commands.keys().find(|&&id| self.context.network.runs(id));
        job.or(node.map(|(id, _)| format!("{id:?} has a process")))
            .or((!self.context.archives.is_empty()).then(|| "a node has an image".into()))
            .or(command.map(|id| format!("{id:?} runs")))
            .or(self.cloud_leftover())
            .or(self.context.directories.leftover())
            .or_else(|| self.context.lost_image(None))
            .or_else(|| self.context.checks.untold().filter(|_| self.context.scenario.has_alarms))
    }

    pub fn launch(&mut self, request: impl FnOnce(HostId) -> Request) -> HostId {
        let id = host(DomainId::HOME, Role::Operator, self.commands.len());
        self.commands.insert(id, Command::new(id, request(id)));
        self.boot(id);
        id
    }

    fn start_job(&mut self, index: usize) {
        let (scenario, random) = (&self.context.scenario, &mut self.context.agenda.random);
        let (ranks, settings) = scenario.jobs[index].clone();
        let (mut nodes, _) = scenario.nodes_and_spares();
        if ranks < LARGE_RANKS && !scenario.has_evictions && random.random() {
            nodes.retain(|node| node.domain() == DomainId::HOME);
        }
        let seats = seats(nodes.iter().copied().cycle().take(ranks));
        let program =
            Program { path: "model".into(), arguments: vec![], directory: "/".into(), number: 0 };
        let (name, programs, snapshots) =
            (format!("job {index}"), vec![program], scenario.snapshots);
        self.launch(|console| Request::Create {
            site: None,
            spec: JobSpec {
                name,
                console,
                programs,
                settings,
                snapshots,
                allocation: Default::default(),
                allowances: Default::default(),
            },
            seats,
        });
    }

    /// Each detached job gets them once, so that enough faults can leave it with no console.
    fn recruit_standbys(&mut self) {
        let detached = self.context.checks.jobs().filter(|job| job.is_detached());
        for job in Vec::from_iter(detached.map(|job| job.id())) {
            let count =
                if self.with_standbys.insert(job) { self.context.scenario.standbys } else { 0 };
            (0..count).for_each(|_| _ = self.launch(|_| Request::Find(job.to_string())));
        }
    }

    fn disturb(&mut self, size: usize, span: Duration) {
        let is_protected = self.context.scenario.is_protected();
        let agenda = &mut self.context.agenda;
        if agenda.chance(0.08) {
            agenda.within(250, Event::Strike);
        }
        // Now and then a job finishes in the midst of the faults.
        self.context.is_winding_down |= agenda.chance(0.15 * PERIOD.div_duration_f64(span));
        if !agenda.chance(if is_protected { 0.1 } else { 0.25 }) {
            return;
        }
        let size = agenda.random.random_range(1..=size);
        let tasks = [Task::Move(size), Task::Join(size), Task::Leave(size)];
        let task = match agenda.random.random_range(0..100) {
            0 => Task::Cancel,
            1..=10 => Task::Offer,
            11..=15 => Task::Release,
            16..=19 if is_protected => Task::Abandon,
            20..=24 if self.context.scenario.return_timeout.is_some() => Task::Suspend,
            20..=39 if is_protected => Task::Snapshot,
            _ if is_protected => Task::Move(size),
            _ => pick(&mut agenda.random, &tasks),
        };
        // Most faults are aimed at the few round trips of a resize.
        if agenda.chance(0.5) {
            agenda.within(900, Event::Strike);
        }
        if let Some(job) = self.running_job() {
            self.send_on(&job, task);
        }
    }

    fn prove(&mut self, command: Option<HostId>) -> Act {
        match command.map(|id| &self.commands[&id].outcome) {
            Some(None) => Act::Proving(command),
            Some(Some((Outcome::Done { .. }, _))) => Act::Finishing,
            _ => match self.running_job() {
                Some(job) => {
                    let is_snapshot =
                        self.context.scenario.is_protected() && self.context.agenda.chance(0.5);
                    let task = if is_snapshot { Task::Snapshot } else { Task::Move(1) };
                    Act::Proving(Some(self.send_on(&job, task)))
                }
                None => Act::Finishing,
            },
        }
    }

    fn measure(&mut self, tasks: &[Task], count: usize, last: Option<(HostId, Duration)>) -> Act {
        if let Some((command, asked)) = last {
            let Some((Outcome::Done { .. }, ended)) = self.commands[&command].outcome else {
                self.context
                    .checks
                    .fail(format!("{:?} was not done within a second", tasks[count - 1]));
                return Act::Over;
            };
            self.record_cost(tasks[count - 1], ended - asked);
        }
        self.context.network.work = Some(Default::default());
        let (Some(&task), Some(job)) = (tasks.get(count), self.running_job()) else {
            return Act::Finishing;
        };
        if task == Task::Lose {
            let seat = job.map().seats().iter().find(|seat| seat.node.domain() != DomainId::HOME);
            self.cut_power(seat.expect("a measured job spans the domains").node, STEP_TIME_MAX / 4);
            return Act::Losing(count + 1);
        }
        Act::Measuring(count + 1, Some((self.send_on(&job, task), self.context.agenda.now)))
    }

    fn measure_rollback(&mut self, count: usize) -> Act {
        let rollback =
            self.running_job().and_then(|job| self.context.checks.last_rollback(job.id()));
        let Some(times) = rollback else { return Act::Losing(count) };
        self.record_cost(Task::Lose, times.end - times.start);
        Act::Measuring(count, None)
    }

    fn record_cost(&mut self, task: Task, span: Duration) {
        let mut cost = Cost::new(task, span, self.context.scenario.round_trip);
        for (host, work) in self.context.network.work.take().unwrap_or_default() {
            cost.add(host, work, self.context.network.links(host));
        }
        self.context.checks.summary.costs.push(cost);
    }

    fn send_on(&mut self, job: &Job, task: Task) -> HostId {
        let request = match task {
            Task::Cancel => {
                self.context.checks.see_cancel(job.id());
                Request::Cancel(job.id())
            }
            Task::Snapshot => Request::Protect(job.id(), ProtectionRequest::Snapshot),
            Task::Suspend => Request::Protect(job.id(), ProtectionRequest::Hold),
            Task::Abandon => {
                let domain = DomainId(self.context.scenario.domains - 1);
                let nodes = self.nodes.keys().copied().filter(|node| node.domain() == domain);
                self.context.checks.see_abandon(nodes);
                Request::Protect(job.id(), ProtectionRequest::Abandon([domain].into()))
            }
            _ => Request::Resize(job.id(), self.plan(job, task)),
        };
        let command = self.launch(|_| request);
        self.context.trace(|| format!("{command:?} asks {} for {task:?}", job.id()));
        command
    }

    /// A measured resize touches the domains in turn, so that any size touches them all alike.
    fn plan(&mut self, job: &Job, task: Task) -> Resize {
        let (scenario, random) = (&self.context.scenario, &mut self.context.agenda.random);
        let (mut nodes, spares) = scenario.nodes_and_spares();
        let mut members = job.map().seats().to_vec();
        let mut deadline = Duration::from_secs(30);
        if !scenario.is_measured() {
            nodes = (0..nodes.len()).filter_map(|_| nodes.choose(random).copied()).collect();
            members = members.choose_multiple(random, members.len()).copied().collect();
            if !self.context.is_calm && random.random_bool(0.2) {
                deadline = Duration::from_millis(random.random_range(1..2000));
            }
        }
        let (mut offer, mut release) = (Vec::new(), Vec::new());
        let targets = nodes.iter().copied().cycle();
        let change = match task {
            Task::Join(count) => Change::Join(seats(targets.take(count))),
            Task::Burst(count) => {
                Change::Join(seats(spares.iter().flat_map(|&node| [node; 4]).take(count)))
            }
            Task::Leave(count) => {
                Change::Leave(members.iter().take(count).map(|at| at.member).collect())
            }
            Task::Move(count) => Change::Move(
                members.iter().map(|seat| seat.member).zip(targets.skip(1)).take(count).collect(),
            ),
            Task::Cancel | Task::Snapshot | Task::Suspend | Task::Abandon | Task::Lose => {
                unreachable!("it is no resize")
            }
            Task::Offer | Task::Release => {
                offer.extend(targets.take(usize::from(task == Task::Offer)));
                release.extend(job.offered().iter().filter(|_| task == Task::Release));
                Change::Move(Vec::new())
            }
        };
        let by_snapshot =
            scenario.is_protected() && !scenario.is_measured() && random.random_bool(0.7);
        let base = job.epoch();
        Resize {
            base,
            change,
            offer,
            release,
            amendment: None,
            deadline,
            by_snapshot,
            takes_free_nodes: by_snapshot,
            is_drain: false,
        }
    }
}

pub fn seats(nodes: impl Iterator<Item = NodeId>) -> Vec<Seat> {
    let seat = |(node, number)| Seat::new(MemberId(number), node, WorldId(0), ProgramId(0));
    nodes.zip(0..).map(seat).collect()
}
