//! A node's part in the protocol: compare the job with the processes that are here.
//!
//! [`review`] keeps no state. An agent calls it whenever the job or a fact changes, and makes each
//! action show in its facts at once, so that the next call does not ask for it again.

mod gates;
mod images;
mod transit;

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::local::{RankState, SpawnRequest, Stage};
use causeway_wire::{AttemptId, Change, Epoch, MemberId, NodeId, Seat, WorldId};
use serde::{Deserialize, Serialize};

pub use self::gates::Gates;
use self::images::is_settled;
pub use self::images::{Blame, CaptureStep, ImageAction, ImageFacts, Progress, Setback};
use crate::planted::{Bug, planted};
use crate::{Attempt, Cause, Exit, Finding, Incarnation, Job, Life, Phase, Report, Starts};

/// The exit status of a new copy that could not be finished.
const ABANDONED_STATUS: i32 = 125;

/// One of the processes that have been, or may become, a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId {
    pub member: MemberId,
    /// The join, spawn or move that made it. A founder's is zero.
    pub made_by: AttemptId,
}

/// The facts about one local process, from [`Action::Start`] or its arrival until [`Action::Forget`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Process {
    pub copy: CopyId,
    /// The last that this copy said. Nothing, before its first hello.
    pub state: Option<RankState>,
    /// The move for which it is frozen (the old copy) or held (the new), until it is released.
    pub stopped_for: Option<AttemptId>,
    /// Set once it has ended and its output is flushed.
    pub exit: Option<Exit>,
    /// Whether the process has been given some of the job's standard input.
    pub has_input: bool,
    /// The epoch in which it finished with MPI, if it has.
    pub finalized_in: Option<Epoch>,
    /// The rank's requests that [`Job::spawned`] has no answer to. Answered ones are ignored.
    pub spawns: Vec<SpawnRequest>,
}

/// How far this node is with its sources and targets in a move.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MoveStep {
    Staging,
    Staged,
    Preparing,
    /// Every outgoing rank is frozen and sent, and every incoming one is complete and held.
    Prepared,
    Refused(String),
}

/// All that a node knows about one job, apart from the log.
#[derive(Clone, Copy, Debug)]
pub struct Facts<'a> {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub starts: &'a Starts,
    pub processes: &'a [Process],
    /// The move that this life of the agent works on.
    pub moving: Option<(AttemptId, &'a MoveStep)>,
    /// Whether the node holds file writes that are not home yet.
    pub unwritten: bool,
    pub images: &'a ImageFacts,
}

/// One rank's part in a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mover {
    /// The copy that runs now. The new one is made by the transfer's attempt.
    pub copy: CopyId,
    /// The mover's seat before the move.
    pub seat: Seat,
    pub target: NodeId,
}

/// One node's part in a move.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transfer {
    pub attempt: AttemptId,
    pub outgoing: Vec<Mover>,
    pub incoming: Vec<Mover>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Start a founder or joiner. List it at once, and give it [`Exit::NotStarted`] if that fails.
    Start(CopyId, Seat),
    /// Survey the outgoing ranks and check that the incoming ones fit. Set [`MoveStep::Staging`].
    StageMove(Transfer),
    /// Freeze and send, receive and hold. Set [`MoveStep::Preparing`], and each copy's `stopped_for`.
    PrepareMove(Transfer),
    /// The move is decided. Stop working on it, and clear [`Facts::moving`].
    EndMove(AttemptId),
    /// Let a frozen or held copy run, and clear its `stopped_for`.
    Release(CopyId),
    /// Kill it. This is repeated until it has an exit.
    Kill(CopyId),
    /// The copy's exit matters no more. Drop it and its keeper.
    Forget(CopyId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Review {
    /// In the order in which to do them.
    pub actions: Vec<Action>,
    /// To be done before the others, so that no capture goes on beside a rank that is released.
    pub image_actions: Vec<ImageAction>,
    pub gates: Gates,
    pub report: Report,
}

/// What a node must do now for a job, and what it has to report.
pub fn review(job: &Job, facts: Facts<'_>) -> Review {
    let mut reviewer = Reviewer {
        job,
        facts,
        unclaimed: facts.processes.iter().map(|process| (process.copy, process)).collect(),
        actions: Vec::new(),
        image_actions: Vec::new(),
        findings: BTreeSet::new(),
    };
    if let Some((attempt, _)) = facts.moving.filter(|&(attempt, _)| job.has_decided(attempt)) {
        reviewer.actions.push(Action::EndMove(attempt));
    }
    reviewer.review_images();
    if !job.is_doomed() && job.rollback().is_none() {
        reviewer.review_attempt();
        reviewer.review_members();
    }
    reviewer.review_strays();
    reviewer.review_end();
    let gates = reviewer.gates();
    let Reviewer { actions, image_actions, findings, .. } = reviewer;
    Review { actions, image_actions, gates, report: Report { version: job.version(), findings } }
}

fn open_spawn<'a>(job: &Job, process: &'a Process) -> Option<&'a SpawnRequest> {
    process.spawns.iter().find(|request| job.spawned(process.copy.member, request.serial).is_none())
}

struct Reviewer<'a> {
    job: &'a Job,
    facts: Facts<'a>,
    /// The processes that the job has not been found to want.
    unclaimed: BTreeMap<CopyId, &'a Process>,
    actions: Vec<Action>,
    image_actions: Vec<ImageAction>,
    findings: BTreeSet<Finding>,
}

impl Reviewer<'_> {
    fn find(&mut self, finding: Finding, holds: bool) {
        if holds {
            self.findings.insert(finding);
        }
    }

    /// Votes against the attempt. One reason is enough.
    fn refuse(&mut self, reason: impl std::fmt::Display) {
        if !self
            .findings
            .iter()
            .any(|it| matches!(it, Finding::Refusal(_) | Finding::RefusalOf(..)))
        {
            let reason = format!("{}: {reason}", self.job.node_name(self.facts.node));
            self.findings.insert(match self.own_drain() {
                Some(drain) => Finding::RefusalOf(drain, reason),
                None => Finding::Refusal(reason),
            });
        }
    }

    /// The one that this node's votes are about, if drains overlap.
    fn own_drain(&self) -> Option<AttemptId> {
        self.job
            .attempt_on(self.facts.node)
            .filter(|_| self.job.is_draining())
            .map(|drain| drain.id)
    }

    fn living_copy(&self, member: MemberId) -> CopyId {
        CopyId { member, made_by: self.job.members.maker(member) }
    }

    /// Whether the earlier life of the agent that was `named` to start this copy is known to have left it unstarted.
    fn inherits(&self, copy: CopyId, named: Option<&Incarnation>) -> bool {
        named.is_some_and(|&life| self.facts.starts.is_unstarted(self.job.id(), copy, life))
    }

    fn seats_here<'s>(&self, seats: &'s [Seat]) -> impl Iterator<Item = &'s Seat> + use<'s> {
        let node = self.facts.node;
        seats.iter().filter(move |seat| seat.node == node)
    }

    fn review_attempt(&mut self) {
        let job = self.job;
        self.review_warning();
        let Some(attempt) = job.attempt_on(self.facts.node) else { return };
        let agent = attempt.agents.get(&self.facts.node);
        let restarted = agent.is_some_and(|&named| named != self.facts.incarnation);
        if let Change::Move(moves) = &attempt.resize.change {
            return match job.transit() {
                Some(snapshot) => self.review_transit(attempt, snapshot),
                None => self.review_move(attempt, moves, restarted),
            };
        }
        for seat in self.seats_here(job.joiners()) {
            let copy = CopyId { member: seat.member, made_by: attempt.id };
            self.review_joiner(attempt, copy, seat, restarted && !self.inherits(copy, agent));
        }
        if attempt.needs_barrier() {
            for seat in self.seats_here(job.map().seats()).filter(|seat| seat.world == WorldId(0)) {
                let process = self.unclaimed.get(&self.living_copy(seat.member)).copied();
                let stage = process.and_then(|process| process.state).map(|state| state.stage);
                if process.is_some_and(|process| open_spawn(job, process).is_some()) {
                    self.refuse(Attempt::GAVE_WAY);
                } else if matches!(stage, Some(Stage::Finalizing | Stage::Resting)) {
                    self.refuse(
                        "the program reached MPI_Finalize before a barrier that could resize it",
                    );
                }
                // What it has read ahead cannot be handed on, and its successor would find an early end.
                if process.is_some_and(|process| process.has_input)
                    && matches!(&attempt.resize.change, Change::Leave(all) if all.contains(&seat.member))
                {
                    self.refuse(
                        "rank 0 has the job's standard input, which no other rank can take over; \
                         move it instead, or let the program open its input as a file",
                    );
                }
                let gathered = stage == Some(Stage::Gathered(attempt.id));
                self.find(Finding::Stalled, gathered || stage == Some(Stage::Held));
                self.find(Finding::Unready, !gathered && attempt.phase != Phase::Staging);
            }
        }
    }

    /// A rank that has not been warned would take a mover for its neighbour after the commit. One that
    /// is stopped, or has yet to say hello, trusts nothing until its next notice.
    fn review_warning(&mut self) {
        let Some(number) = self.job.attempts.warning_number() else { return };
        let is_unwarned = |seat: &Seat| {
            let process = self.unclaimed.get(&self.living_copy(seat.member));
            let running = process.filter(|it| it.exit.is_none() && it.stopped_for.is_none());
            running.and_then(|it| it.state).is_some_and(|state| state.warned_of < number)
        };
        let any = self.seats_here(self.job.map().seats()).any(is_unwarned);
        self.find(Finding::Unready, any);
    }

    fn review_joiner(&mut self, attempt: &Attempt, copy: CopyId, seat: &Seat, restarted: bool) {
        let process = self.unclaimed.remove(&copy);
        let has_vanished = process.map_or(restarted, |it| it.exit == Some(Exit::Vanished));
        if has_vanished && self.job.newest_snapshot().is_some() {
            // A refused spawn ends most programs, and a rollback does not.
            self.report_death(seat.member, Cause::Exited(Exit::Vanished));
            return self.find(Finding::Unready, true);
        }
        let Some(process) = process else {
            if restarted {
                return self.refuse("its agent restarted while new ranks were starting");
            }
            self.actions.push(Action::Start(copy, *seat));
            return self.find(Finding::Unready, true);
        };
        let cause = match (process.state.map(|state| state.stage), &process.exit) {
            (Some(Stage::Aborted(code)), _) => Cause::Aborted(code),
            (_, Some(exit)) => Cause::Exited(exit.clone()),
            (Some(Stage::Finalizing | Stage::Resting), _) => {
                return self.refuse("a new rank reached MPI_Finalize without calling MPI_Barrier");
            }
            (Some(Stage::Waiting(site)), _) => return self.find(Finding::Site(site), true),
            (Some(Stage::Gathered(_)), _) => return,
            // A spawned rank waits in `MPI_Init` for its map.
            (stage, _) => {
                return self.find(Finding::Unready, stage.is_none() || attempt.needs_barrier());
            }
        };
        self.refuse(format_args!("a new rank {cause}"));
    }

    fn review_move(&mut self, attempt: &Attempt, moves: &[(MemberId, NodeId)], restarted: bool) {
        let mut transfer = Transfer { attempt: attempt.id, outgoing: vec![], incoming: vec![] };
        for &(member, target) in moves {
            let Some(&seat) = self.job.map().seat(member) else { continue };
            if target == self.facts.node {
                transfer.incoming.push(Mover { copy: self.living_copy(member), seat, target });
            } else if seat.node == self.facts.node {
                transfer.outgoing.push(Mover { copy: self.living_copy(member), seat, target });
            }
        }
        if transfer.outgoing.is_empty() && transfer.incoming.is_empty() {
            return;
        }
        let is_whole = self.facts.moving == Some((attempt.id, &MoveStep::Prepared));
        for mover in &transfer.incoming {
            let copy = CopyId { member: mover.copy.member, made_by: attempt.id };
            let exit = self.unclaimed.remove(&copy).and_then(|held| held.exit.clone());
            // A copy that gives up has told its source why, and the source's refusal says more.
            if let Some(exit) =
                exit.filter(|exit| is_whole || *exit != Exit::Code(ABANDONED_STATUS))
            {
                self.refuse(format_args!(
                    "the new copy of {} {}",
                    copy.member,
                    Cause::Exited(exit)
                ));
            }
        }
        // A rank can be surveyed once it has said hello and runs.
        let mut can_stage = true;
        for mover in &transfer.outgoing {
            let process = self.unclaimed.get(&mover.copy).copied();
            let state = process.and_then(|process| process.state);
            can_stage &= state.is_some() && process.is_some_and(|at| at.stopped_for.is_none());
            if process.is_some_and(|process| process.exit.is_some()) {
                self.refuse(format_args!("{} has finished", mover.copy.member));
            }
        }
        let step = self.facts.moving.filter(|&(id, _)| id == attempt.id).map(|(_, step)| step);
        let preparing = attempt.phase != Phase::Staging;
        self.find(Finding::Stalled, preparing);
        match step {
            _ if restarted => self.refuse("its agent restarted during the move"),
            Some(MoveStep::Refused(reason)) => self.refuse(reason),
            Some(MoveStep::Prepared) => return,
            Some(MoveStep::Staged) if !preparing => return,
            Some(MoveStep::Staged) => self.actions.push(Action::PrepareMove(transfer)),
            None if can_stage => self.actions.push(Action::StageMove(transfer)),
            None | Some(MoveStep::Staging | MoveStep::Preparing) => {}
        }
        self.findings.insert(self.own_drain().map_or(Finding::Unready, Finding::UnreadyFor));
    }

    fn review_members(&mut self) {
        let (job, node) = (self.job, self.facts.node);
        let leavers = job.leavers().map(|leaver| &leaver.seat).filter(|seat| seat.node == node);
        let needs_first_world = job.needs_first_world();
        for seat in self.seats_here(job.map().seats()).chain(leavers) {
            let copy = self.living_copy(seat.member);
            let is_founder = copy.made_by == AttemptId(0)
                && (job.nodes.founders.get(&node) == Some(&self.facts.incarnation)
                    || self.inherits(copy, job.nodes.founders.get(&node))
                    || planted(Bug::StartAgain));
            match self.unclaimed.remove(&copy) {
                Some(process) => self.review_member(
                    seat,
                    process,
                    seat.world == WorldId(0) || !needs_first_world,
                ),
                None if is_founder => {
                    self.actions.push(Action::Start(copy, *seat));
                    self.findings.extend([Finding::Active(seat.world), Finding::Occupied]);
                    self.find(Finding::Unsettled, job.can_freeze());
                    self.find(Finding::Lagging, job.open_attempts().any(Attempt::is_decided));
                }
                None => self.report_death(seat.member, Cause::Exited(Exit::Vanished)),
            }
        }
    }

    fn review_member(&mut self, seat: &Seat, process: &Process, may_take_over: bool) {
        let (job, member) = (self.job, seat.member);
        let stage = process.state.map(|state| state.stage);
        let finished = stage.is_some_and(Stage::may_exit);
        let alive = process.exit.is_none();
        self.find(Finding::Occupied, alive);
        self.find(Finding::Unsettled, job.can_freeze() && !is_settled(job, process));
        self.find(Finding::UsesMpi, stage.is_some());
        let went_on = process.finalized_in.is_none_or(|epoch| epoch >= job.epoch());
        self.find(Finding::WentOn, went_on && job.epochs.is_in_failure_epoch() && may_take_over);
        match (stage, &process.exit) {
            (Some(Stage::Aborted(code)), _) => self.report_death(member, Cause::Aborted(code)),
            (_, None) => {}
            (_, Some(Exit::Code(0))) if finished => {}
            (Some(_), Some(Exit::Code(0) | Exit::KilledLeftovers)) if !finished => {
                self.report_death(member, Cause::SkippedFinalize)
            }
            (None, Some(Exit::Code(0))) => self.find(Finding::SkippedInit(member), true),
            (_, Some(exit)) => self.report_death(member, Cause::Exited(exit.clone())),
        }
        if let Some(leaver) = job.members.leaver(member) {
            self.find(Finding::Departing(leaver.epoch), alive || self.facts.unwritten);
        }
        if !alive {
            return;
        }
        let is_over = |attempt| {
            !job.keeps_stopped(attempt)
                || self.facts.images.has_given_up(attempt)
                || self.runs_ahead_of(attempt)
                || planted(Bug::ReleaseUndecided)
        };
        if process.stopped_for.is_some_and(is_over) {
            self.actions.push(Action::Release(process.copy));
        }
        let is_adopting = job.open_attempts().any(Attempt::is_decided);
        let is_current = process.state.is_some_and(|state| state.epoch == Some(job.epoch()));
        if let Some(leaver) = job.members.leaver(member) {
            // Once it is dismissed, its library listens no more.
            self.find(Finding::Lagging, is_adopting && !is_current && !job.is_dismissed(member));
            self.find(
                Finding::Draining,
                leaver.epoch == job.members.drained().next() && stage != Some(Stage::Drained),
            );
            return;
        }
        self.find(Finding::Active(seat.world), !finished);
        self.find(Finding::Resting(seat.world), stage == Some(Stage::Resting));
        // A founder that has not called `MPI_Init` will get every epoch when it does.
        let is_awaited = process.state.is_some() || process.copy.made_by != AttemptId(0);
        // Nor does a drain wait for the movers of another, which trust no map until they are told.
        let is_moving = process.stopped_for.is_some() && process.stopped_for == self.own_drain();
        let behind = if is_awaited && !is_moving { Finding::Adopting } else { Finding::Lagging };
        self.find(
            behind,
            is_adopting && !is_current && (is_awaited || !planted(Bug::ForgetTooSoon)),
        );
        // One is begun at a time, and all of them together could be too much for a report.
        let has_one = self.findings.iter().any(|finding| matches!(finding, Finding::Spawn(..)));
        // A join or leave may have to give way to one.
        let is_heard = job.attempt().is_none_or(Attempt::is_gathering);
        if !has_one && is_heard {
            self.findings.extend(open_spawn(job, process).map(|it| Finding::spawn(member, it)));
        }
    }

    fn report_death(&mut self, member: MemberId, cause: Cause) {
        let known = self.job.deaths().any(|death| death.member == member);
        self.find(Finding::Death(member, cause), !known);
    }

    /// Removes what the job does not want: losing copies, dead members, and all of a doomed job.
    fn review_strays(&mut self) {
        for (copy, process) in std::mem::take(&mut self.unclaimed) {
            if process.exit.is_some() {
                self.actions.push(Action::Forget(copy));
            } else {
                self.actions.push(Action::Kill(copy));
                self.findings.extend([Finding::Residue, Finding::Occupied]);
            }
        }
        if self.facts.unwritten {
            let emptied = self.facts.processes.iter().all(|process| process.exit.is_some());
            self.find(Finding::Residue, emptied);
            self.find(Finding::Occupied, true);
        }
    }

    fn review_end(&mut self) {
        let is_open = |finding: &Finding| matches!(finding, Finding::Occupied | Finding::Death(..));
        let has_finished = self.job.life() != Life::Running && !self.findings.iter().any(is_open);
        self.find(Finding::Finished(self.job.epoch()), has_finished);
    }
}
