//! A node: an agent, which is the real follower and participant, and processes that outlive it.

mod images;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causeway_delivery::{Route, TICK};
use causeway_membership::messages::{BetweenAgents, LinkEvent};
use causeway_membership::timing::{self, BEAT};
use causeway_membership::{
    Action, Bookmark, CopyId, Exit, Facts, Finding, Follower, Gates, Incarnation, Job, MoveStep,
    NodeInfo, Process, Starts, Transfer, review,
};
use causeway_wire::local::ToRank;
use causeway_wire::{AttemptId, HostId, JobId, Lane, MemberId, NodeId, Timeline};

pub use self::images::Archives;
use self::images::{ImageEvent, Recovery};
use super::rank::Outbox;
use super::{Host, Rank, typed};
use crate::IMAGE_BYTES;
use crate::agenda::Event;
use crate::network::Wire;
use crate::scenario::pick;
use crate::world::{Context, local_time};

type Key = (JobId, CopyId);

pub enum NodeEvent {
    Review,
    /// The follower's faster clock, while it waits for a record from another node.
    Waiting,
    Run(Key),
    Exit(Key, Exit),
    Staged(JobId, AttemptId),
    /// A frozen rank, from that node. It is tried again until it is taken or its move is decided.
    Image(NodeId, Key),
    Images(JobId, ImageEvent),
    Frame(Frame),
    Agent(NodeId, BetweenAgents),
}

#[derive(Clone)]
pub struct Frame {
    pub source: NodeId,
    pub target: NodeId,
    pub bytes: Vec<u8>,
    job: JobId,
    timeline: Timeline,
    from: MemberId,
    to: MemberId,
    sent: Duration,
    /// Its sender ran ahead of a snapshot's mark.
    is_ahead: bool,
}

/// A process, and what its keeper holds.
struct Local {
    facts: Process,
    timeline: Timeline,
    has_started: bool,
    is_dying: bool,
    is_due: bool,
    /// The version of its job that this life of the agent has told it.
    told: Option<u64>,
}

impl Local {
    fn new(copy: CopyId, timeline: Timeline, stopped_for: Option<AttemptId>) -> Self {
        let facts = Process {
            copy,
            state: None,
            stopped_for,
            exit: None,
            has_input: false,
            finalized_in: None,
            spawns: Vec::new(),
        };
        Self {
            facts,
            timeline,
            has_started: stopped_for.is_some(),
            is_dying: false,
            is_due: false,
            told: None,
        }
    }

    fn runs(&self) -> bool {
        !self.is_dying && self.facts.stopped_for.is_none()
    }
}

pub struct Node {
    id: NodeId,
    incarnation: Incarnation,
    follower: Option<Follower>,
    bookmark: Bookmark,
    starts: Starts,
    moves: BTreeMap<JobId, (Transfer, MoveStep)>,
    recoveries: BTreeMap<JobId, Recovery>,
    processes: BTreeMap<Key, Local>,
    is_review_due: bool,
    is_waiting: bool,
}

impl Node {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            incarnation: Incarnation(0),
            follower: None,
            bookmark: Bookmark::default(),
            starts: Starts::default(),
            moves: BTreeMap::new(),
            recoveries: BTreeMap::new(),
            processes: BTreeMap::new(),
            is_review_due: false,
            is_waiting: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.processes.is_empty()
    }

    pub fn living(&self) -> impl Iterator<Item = Key> {
        self.processes.iter().filter(|(_, local)| !local.is_dying).map(|(&key, _)| key)
    }

    /// Ends every process and loses every unsynced file.
    pub fn lose_power(&mut self, context: &mut Context) {
        self.starts = Starts::default();
        // An image that was not synced is torn, unless the kernel happened to write it out.
        if context.scenario.is_protected() && context.agenda.chance(0.7) {
            context.archives.damage(self.id);
        }
        self.lose_processes(context);
        self.set_disk_back();
    }

    /// Only a living process's keeper then has the agent's bookmark.
    pub fn set_disk_back(&mut self) {
        if self.processes.values().all(|local| local.facts.exit.is_some()) {
            self.bookmark = Bookmark::default();
        }
    }

    /// Ends every process, and its keeper.
    pub fn lose_processes(&mut self, context: &mut Context) {
        for ((job, copy), local) in std::mem::take(&mut self.processes) {
            context.checks.see_killed(job, copy, local.facts.exit.is_none());
            context.checks.see_exit(job, copy);
        }
    }

    pub fn kill(&mut self, key: Key, exit: Exit, context: &mut Context) {
        if let Some(local) = self.processes.get_mut(&key).filter(|local| !local.is_dying) {
            local.is_dying = true;
            context.soon(self.id, 30, NodeEvent::Exit(key, exit));
        }
    }

    pub fn handle(&mut self, event: NodeEvent, context: &mut Context) {
        match event {
            NodeEvent::Review => return self.review(context),
            NodeEvent::Waiting => {
                self.is_waiting = false;
                if context.network.runs(self.id.0) {
                    self.follower.iter_mut().for_each(|it| it.tick(local_time(self.id.0, context)));
                    self.flush(context);
                }
                return;
            }
            NodeEvent::Run(key) => {
                self.processes
                    .entry(key)
                    .and_modify(|local| (local.is_due, local.has_started) = (false, true));
                return self.run(key, context, |_, _| {});
            }
            NodeEvent::Frame(frame) if frame.is_ahead && self.gates(frame.job) == Gates::Behind => {
                context.checks.summary.early_frames += 1;
                return self.recoveries.entry(frame.job).or_default().early_frames.push(frame);
            }
            NodeEvent::Frame(Frame { source, job, timeline, from, to, bytes, sent, .. }) => {
                let is_heard = self.replica(job).is_some_and(|job| job.hears(timeline, source));
                let copy = self.living().find(|(at, copy)| (*at, copy.member) == (job, to));
                let copy = copy.filter(|_| is_heard);
                if let Some(key) = copy.filter(|_| context.network.passes(source.0, self.id.0)) {
                    self.run(key, context, |rank, context| {
                        context.checks.see_frame(job, from, to, sent);
                        rank.take_frame(from, &bytes, context);
                    });
                }
                return;
            }
            NodeEvent::Agent(source, message) => {
                if context.network.passes(source.0, self.id.0) {
                    self.follower
                        .iter_mut()
                        .for_each(|at| at.handle_agent(source, message.clone()));
                    self.flush(context);
                }
                return;
            }
            NodeEvent::Exit(key, exit) => {
                self.processes.entry(key).and_modify(|local| local.facts.exit = Some(exit));
                context.checks.see_exit(key.0, key.1);
            }
            NodeEvent::Staged(job, attempt) => {
                if let Some((_, step)) =
                    self.moves.get_mut(&job).filter(|(at, _)| at.attempt == attempt)
                {
                    let is_refused = !context.is_calm && context.agenda.chance(0.03);
                    *step = if is_refused {
                        MoveStep::Refused("it cannot".into())
                    } else {
                        MoveStep::Staged
                    };
                }
            }
            NodeEvent::Image(source, key) => self.take_image(source, key, context),
            NodeEvent::Images(job, event) => self.work_on_images(job, event, context),
        }
        self.touch(context);
    }

    fn take_image(&mut self, source: NodeId, (job, copy): Key, context: &mut Context) {
        let is_expected =
            self.moves.get(&job).is_some_and(|(transfer, _)| transfer.attempt == copy.made_by);
        if is_expected && context.network.passes(source.0, self.id.0) {
            let timeline = self.recoveries[&job].timeline;
            self.processes.insert((job, copy), Local::new(copy, timeline, Some(copy.made_by)));
            context.checks.see_held(job, copy, self.id);
        } else if context.checks.latest(job).is_some_and(|job| !job.has_decided(copy.made_by)) {
            context.soon(self.id, 300, NodeEvent::Image(source, (job, copy)));
        }
    }

    fn replica(&self, job: JobId) -> Option<&Arc<Job>> {
        self.follower.as_ref()?.jobs()?.get(&job)
    }

    fn touch(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_review_due, true) {
            context.soon(self.id, 3, NodeEvent::Review);
        }
    }

    /// Lets a process run, after `input`, if it is not stopped.
    fn run(
        &mut self,
        key: Key,
        context: &mut Context,
        input: impl FnOnce(&mut Rank, &mut Context),
    ) {
        let (job, copy) = key;
        let is_ahead = self.gates(job) == Gates::Ahead;
        let Some(local) = self.processes.get_mut(&key).filter(|at| at.runs() && at.has_started)
        else {
            return;
        };
        let timeline = local.timeline;
        let Some(mut rank) = context.ranks.remove(&(job, timeline, copy.member)) else { return };
        let is_astray = context.checks.is_abandoned(job, timeline);
        if !is_astray {
            context.checks.see_running(job, copy);
            input(&mut rank, context);
        }
        let has_agent = context.network.runs(self.id.0);
        let is_full = !has_agent || context.agenda.chance(context.scenario.loss);
        let is_crowded = context.scenario.has_steps && context.agenda.chance(0.5);
        let mut outbox = Outbox { frames: Vec::new(), is_full, is_crowded };
        let mut exit = None;
        match is_astray {
            true => rank.run_astray(&mut outbox, context),
            false => exit = rank.run(&mut outbox, context),
        }
        for line in (!is_ahead).then(|| rank.take_lines()).into_iter().flatten() {
            let position = context.spools.entry(job).or_default().append(copy);
            context.checks.see_line((job, timeline, copy.member), line, position);
        }
        if !is_astray && rank.is_busy() && !std::mem::replace(&mut local.is_due, true) {
            context.agenda.after(TICK, Event::Node(self.id, NodeEvent::Run(key)));
        }
        let state = Some(rank.state());
        let is_held = is_ahead && (rank.state().stage.may_exit() || !rank.spawns.is_empty());
        if has_agent
            && !is_held
            && (local.facts.state, &local.facts.spawns) != (state, &rank.spawns)
        {
            (local.facts.state, local.facts.spawns) = (state, rank.spawns.clone());
            self.touch(context);
        }
        context.ranks.insert((job, timeline, copy.member), rank);
        for (Route { to, lane, overtakes, .. }, bytes) in outbox.frames {
            let lane = if overtakes { Lane::Control } else { lane };
            context.checks.summary.step_copies += u64::from(overtakes);
            let Some(seat) = self.replica(job).and_then(|job| job.seat(to)) else { continue };
            let (source, target, from, sent) =
                (self.id, seat.node, copy.member, context.agenda.now);
            let frame = Frame { source, target, bytes, job, timeline, from, to, sent, is_ahead };
            context.send_frame(lane, frame);
        }
        if let Some(exit) = exit {
            self.kill(key, exit, context);
        }
    }

    fn review(&mut self, context: &mut Context) {
        self.is_review_due = false;
        let jobs = self.follower.as_ref().and_then(Follower::jobs).cloned();
        let Some(jobs) = jobs.filter(|_| context.network.runs(self.id.0)) else { return };
        self.moves.retain(|job, _| jobs.contains_key(job));
        self.recoveries.retain(|job, _| jobs.contains_key(job));
        let released_by = self.follower.as_ref().map_or(&[][..], Follower::released_by);
        context.archives.shelve(self.id, |id| {
            jobs.get(&id).map_or(!released_by.contains(&id), |job| !job.shelved().is_empty())
        });
        context.archives.retain(self.id, |job, _| jobs.contains_key(&job));
        self.processes
            .retain(|(job, _), local| jobs.contains_key(job) || local.facts.exit.is_none());
        for key in self.living().filter(|(job, _)| !jobs.contains_key(job)).collect::<Vec<_>>() {
            self.kill(key, Exit::Signal(9), context);
        }
        jobs.values().for_each(|job| self.review_job(job, context));
        self.flush(context);
    }

    fn review_job(&mut self, job: &Job, context: &mut Context) {
        let id = job.id();
        let images = self.image_facts(job, context);
        if let Some((transfer, step @ MoveStep::Preparing)) = self.moves.get_mut(&id) {
            let copy = |member| (id, CopyId { member, made_by: transfer.attempt });
            if transfer
                .incoming
                .iter()
                .all(|mover| self.processes.contains_key(&copy(mover.copy.member)))
            {
                *step = MoveStep::Prepared;
            }
        }
        let own = self.processes.iter().filter(|((job, _), _)| *job == id);
        let processes: Vec<_> = own.map(|(_, local)| local.facts.clone()).collect();
        let moving = self.moves.get(&id).map(|(transfer, step)| (transfer.attempt, step));
        let (node, incarnation) = (self.id, self.incarnation);
        let mut review = review(
            job,
            Facts {
                starts: &self.starts,
                node,
                incarnation,
                processes: &processes,
                moving,
                unwritten: false,
                images: &images,
            },
        );
        self.set_gates(id, review.gates, context);
        let size = context.scenario.has_evictions.then_some(IMAGE_BYTES.ilog2() as u8);
        review.report.findings.extend(size.map(Finding::ImageSize));
        self.follower.iter_mut().for_each(|follower| follower.report(id, review.report.clone()));
        review
            .image_actions
            .into_iter()
            .for_each(|action| self.act_on_images(job, action, context));
        review.actions.into_iter().for_each(|action| self.act(job, action, context));
        processes.iter().for_each(|process| self.inform(job, process.copy, context));
    }

    fn act(&mut self, job: &Job, action: Action, context: &mut Context) {
        let id = job.id();
        match action {
            Action::Start(copy, _) => {
                let origin = job.origin(copy.member).expect("a process to start has an origin");
                let rank = Rank::new(id, copy.member, origin, &job.spec().settings, context);
                self.starts.note(id, copy);
                context.checks.see_start(job, copy, self.id);
                context.ranks.insert((id, job.timeline(), copy.member), rank);
                self.processes.insert((id, copy), Local::new(copy, job.timeline(), None));
                // Now and then a program works for long before it calls `MPI_Init`.
                let is_slow = context.agenda.chance(0.2 / context.scenario.jobs[0].0 as f64);
                context.soon(self.id, if is_slow { 8000 } else { 200 }, NodeEvent::Run((id, copy)));
            }
            Action::StageMove(transfer) => {
                context.soon(self.id, 100, NodeEvent::Staged(id, transfer.attempt));
                self.moves.insert(id, (transfer, MoveStep::Staging));
            }
            Action::PrepareMove(transfer) => {
                for mover in &transfer.outgoing {
                    let Some(local) = self.processes.get_mut(&(id, mover.copy)) else { continue };
                    local.facts.stopped_for = Some(transfer.attempt);
                    let copy = CopyId { member: mover.copy.member, made_by: transfer.attempt };
                    context.checks.see_frozen(id, copy);
                    let image = NodeEvent::Image(self.id, (id, copy));
                    match context.scenario.wave() {
                        Some(wave) => {
                            context.agenda.after(wave.move_time, Event::Node(mover.target, image))
                        }
                        None if context.scenario.has_evictions => {
                            context.soon(mover.target, 2000, image)
                        }
                        None => context.soon(mover.target, 400, image),
                    }
                    context.checks.summary.image_bytes += IMAGE_BYTES;
                }
                self.moves.insert(id, (transfer, MoveStep::Preparing));
            }
            Action::EndMove(_) => drop(self.moves.remove(&id)),
            Action::Release(copy) => {
                self.processes
                    .entry((id, copy))
                    .and_modify(|at| (at.facts.stopped_for, at.told) = (None, None));
                let key = (id, job.timeline(), copy.member);
                if let Some(mut rank) = context.ranks.remove(&key) {
                    rank.resume(copy.made_by, context);
                    context.ranks.insert(key, rank);
                }
                // Its program may get the processor before its agent's first word does.
                let within = pick(&mut context.agenda.random, &[1, 20]);
                context.soon(self.id, within, NodeEvent::Run((id, copy)));
            }
            Action::Kill(copy) => return self.kill((id, copy), Exit::Signal(9), context),
            Action::Forget(copy) => drop(self.processes.remove(&(id, copy))),
        }
        self.touch(context);
    }

    /// Tells a rank that has said hello what it lacks.
    fn inform(&mut self, job: &Job, copy: CopyId, context: &mut Context) {
        let key = (job.id(), copy);
        let Some(local) =
            self.processes.get_mut(&key).filter(|at| at.runs() && at.facts.state.is_some())
        else {
            return;
        };
        let told = local.told.replace(job.version());
        if told == local.told {
            return;
        }
        self.run(key, context, |rank, context| {
            let mut messages = job.catch_up(copy.member, rank.state().epoch);
            messages.push(ToRank::Notice(job.notice(copy.member)));
            messages.extend(told.is_none().then_some(ToRank::Disrupted));
            messages.extend(rank.spawns.iter().filter_map(|request| {
                let outcome = job.spawned(copy.member, request.serial)?.clone();
                Some(ToRank::Spawned { serial: request.serial, outcome })
            }));
            messages.into_iter().for_each(|message| rank.hear(message, context));
        });
    }

    fn flush(&mut self, context: &mut Context) {
        let Some(follower) = &mut self.follower else { return };
        let (output, Context { network, agenda, checks, .. }) = (follower.poll(), &mut *context);
        if follower.is_waiting() && !std::mem::replace(&mut self.is_waiting, true) {
            agenda.after(timing::TICK, Event::Node(self.id, NodeEvent::Waiting));
        }
        network.post(self.id.0, output.to_aggregators, Wire::FromAgent, agenda);
        for (node, message) in output.to_agents {
            network.count_datagram(self.id.0, node.0, &message);
            for delay in network.copies(self.id.0, node.0, agenda) {
                agenda.after(delay, Event::Node(node, NodeEvent::Agent(self.id, message.clone())));
            }
        }
        for (_, rejection) in output.rejected {
            checks.fail(format!("{:?} rejects a relay: {rejection}", self.id));
        }
        if output.is_vacated {
            context.hear_vacated(self.id);
        }
        if output.is_changed {
            self.bookmark = follower.bookmark();
            follower
                .jobs()
                .into_iter()
                .flatten()
                .for_each(|(_, job)| context.checks.see_version(job));
            self.touch(context);
        }
    }
}

impl Host for Node {
    fn period(&self) -> Duration {
        BEAT
    }

    fn start(&mut self, context: &mut Context, _: Duration) -> Vec<HostId> {
        self.incarnation.0 += 1;
        self.starts.begin_life(self.incarnation);
        let info = NodeInfo {
            id: self.id,
            name: format!("{:?}", self.id.0),
            incarnation: self.incarnation,
            cores: 4,
            memory_bytes: 1 << 30,
            cpu_features: Vec::new(),
            is_drained: context.cloud.notices.contains_key(&self.id),
            host_name: "node".into(),
        };
        self.follower = Some(Follower::new(info, self.bookmark.clone()));
        self.moves.clear();
        self.recoveries.clear();
        context.archives.lose_memory(self.id);
        self.processes.values_mut().for_each(|local| local.told = None);
        context.scenario.relay_ids(self.id.domain())
    }

    fn tick(&mut self, context: &mut Context, now: Duration) {
        if let Some(follower) = &mut self.follower {
            follower.set_drained(context.cloud.notices.contains_key(&self.id));
            follower.tick(now);
        }
        self.flush(context);
        let cut: Vec<_> = context.network.unreachable(self.id.domain()).collect();
        for key in self.living().collect::<Vec<_>>() {
            self.run(key, context, |rank, context| {
                rank.hear(ToRank::Cut(cut.clone()), context);
                rank.stir(context);
            });
        }
    }

    fn link(&mut self, peer: HostId, link: LinkEvent<Wire>, context: &mut Context, _: Duration) {
        if let Some(follower) = &mut self.follower {
            follower.handle_aggregator(peer, typed!(link, ToAgent));
        }
        self.flush(context);
    }
}
