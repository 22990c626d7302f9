//! One copy of a rank on this node, and what its keeper says about it.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::time::{Duration, Instant};

use causeway_keeper::{Ending, FromKeeper, Haste, Keeper, LateSignal, Report, ToKeeper};
use causeway_membership::{Bookmark, CopyId, Exit, Job};
use causeway_mover::restored_root;
use causeway_wire::local::{Question, RankState, SpawnRequest, Stage, ToAgent};
use causeway_wire::{AttemptId, Change, Epoch, MemberId, NodeId, WorldId, codec};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::connection::RankConnection;
use super::shutdown::Shutdown;
use super::signals::Backlog;

/// An aborting rank ends itself as soon, unless its program has taken the timer away.
const ABORT_GRACE: Duration = Duration::from_secs(5);

/// What the agent's next life must know. The keeper holds a copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tag {
    /// The number in the copy's ticket.
    pub secret: u64,
    /// The process that first said hello with it. Its children may inherit the ticket, and are not the rank.
    pub holder: Option<i32>,
    /// The pid that the rank was born with, and keeps when it moves.
    pub own_pid: Option<u32>,
    /// The same for the process that has called `MPI_Init`, which differs behind a wrapper that waits.
    pub rank_pid: Option<u32>,
    pub state: Option<RankState>,
    pub stopped_for: Option<AttemptId>,
    /// Whether it arrived by a move, so that its keeper's child is the restorer.
    pub restored: bool,
    /// The outline of what that restorer was started in.
    pub container: Option<causeway_watch::container::Container>,
    /// If it arrived, the `--library` of its first node.
    pub library: Option<OsString>,
    pub instances: causeway_temporary::Instances,
    pub sharing: super::sharing::Sharing,
    /// How many of the job's signals are behind it.
    pub signals: usize,
    /// Whether it has had a stray `SIGTERM`, here or before it came.
    pub is_terminated: bool,
    /// How many of its keeper's `SIGTERM`s have been judged.
    pub sigterms: u32,
    /// The epoch in which it had nothing left to do in `MPI_Finalize` but wait.
    pub finalized_in: Option<Epoch>,
    /// The rank has ended inside its wrapper before `MPI_Finalize` could return.
    pub has_ended_early: bool,
    /// How much of the log the agent has seen.
    pub bookmark: Bookmark,
    /// The node from which it has moved here, until that has handed on the old copy's late signals.
    pub source: Option<NodeId>,
    /// Its library has said so, whatever its status will be.
    pub has_failed: bool,
}

#[derive(Default)]
pub struct Process {
    tag: Tag,
    /// Absent until it is launched.
    keeper: Option<Keeper>,
    pub pid: Option<u32>,
    /// Its keeper's.
    pub session: Option<Pid>,
    ending: Option<Exit>,
    killed: bool,
    spared_since: Option<Instant>,
    has_killed_leftovers: bool,
    pub shutdown: Shutdown,
    has_input: bool,
    /// The rank has ended inside a wrapper that runs on.
    pub is_outlived: bool,
    /// Nothing of it runs, and the console has its output.
    pub finished: bool,
    /// The job no longer cares for it. It stays only until it has finished.
    pub forgotten: bool,
    /// Its keeper was found after a restart, and has not answered yet.
    pub unknown: bool,
    /// Its keeper has been without an agent.
    pub may_be_stopped: bool,
    pub link: Option<RankConnection>,
    /// Its keeper holds its calls and output until a snapshot's mark.
    pub is_held: bool,
    /// It has once ended a lock while it ran ahead of a mark, and so no longer does.
    pub has_dropped_lock: bool,
    pub demand: Option<causeway_wire::cores::Demand>,
    /// Its keeper is known to see all of its file calls.
    pub is_watched: bool,
    /// Absent unless it has moved here since this agent started.
    pub arrival_pages: Option<causeway_mover::ArrivalPages>,
    pub spawns: Vec<SpawnRequest>,
    /// The last attempt that it would not gather for, and why.
    pub objection: Option<(AttemptId, String)>,
    pub questions: Vec<(Question, oneshot::Sender<Vec<u8>>)>,
    pub unasked: Vec<Question>,
    pub backlog: Backlog,
    /// Present until the new copy has them, and empty once they are on their way.
    pub(super) late_signals: Option<Vec<LateSignal>>,
    flushes: VecDeque<oneshot::Sender<u64>>,
    holds: u32,
}

/// Whether the user has said that the work of a rank's commands does not matter.
fn gives_commands_up(job: &Job) -> bool {
    job.spec().allowances.kill_leftovers
        || job.ending() == Some(causeway_membership::Ending::Cancelled)
}

impl Process {
    pub fn new(tag: Tag) -> Self {
        Self { tag, ..Self::default() }
    }

    /// One that an earlier life of the agent started.
    pub fn found(keeper: Keeper) -> Self {
        Self { keeper: Some(keeper), unknown: true, may_be_stopped: true, ..Self::default() }
    }

    pub fn set_keeper(&mut self, keeper: Keeper) {
        self.keeper = Some(keeper);
    }

    pub fn hear_keeper(&mut self, report: Report) {
        match report {
            Some(FromKeeper::Hello { tag, pid }) => {
                (self.pid, self.session) = (pid, pid.and_then(causeway_keeper::session_of));
                if std::mem::take(&mut self.unknown) {
                    self.tag = codec::decode(&tag).unwrap_or_default();
                }
                if !self.tag.restored {
                    self.tag.own_pid = pid;
                }
            }
            Some(FromKeeper::LateSignals(signals)) => self.late_signals = Some(signals),
            Some(FromKeeper::Holding(number)) => self.is_held = number == self.holds,
            Some(FromKeeper::Reraised) => self.shutdown.has_reraised = true,
            Some(FromKeeper::KilledLeftovers) => self.has_killed_leftovers = true,
            Some(FromKeeper::InputBegun) => self.has_input = true,
            Some(FromKeeper::Flushed { input_offset }) => {
                self.flushes.pop_front().map(|waiter| waiter.send(input_offset));
            }
            Some(FromKeeper::Ended(ending)) => {
                self.pid = None;
                self.ending = Some(match ending {
                    Ending::Exited(code) => Exit::Code(code),
                    Ending::Signalled(signal) => Exit::Signal(signal),
                    Ending::Stopped => Exit::Stopped,
                    Ending::NotStarted(cause) => Exit::NotStarted(cause),
                });
            }
            None if !self.finished => self.finish_writing(false),
            _ => self.end(Exit::Vanished),
        }
    }

    /// Ends a process whose last writes and output are home, or never will be.
    pub fn finish_writing(&mut self, are_home: bool) {
        self.ending.take_if(|exit| *exit == Exit::Code(0) && !are_home);
        self.end(Exit::Vanished);
    }

    /// The rank, or its wrapper.
    pub fn root(&self) -> Option<u32> {
        let started = self.pid?;
        Some(self.tag.restored.then(|| restored_root(started)).flatten().unwrap_or(started))
    }

    pub fn tag(&self) -> &Tag {
        &self.tag
    }

    pub fn retag(&mut self, change: impl FnOnce(&mut Tag)) {
        change(&mut self.tag);
        self.send(ToKeeper::Tag(codec::encode(&self.tag)));
    }

    pub fn send(&self, message: ToKeeper) {
        if let Some(keeper) = &self.keeper {
            keeper.send(message);
        }
    }

    /// Its exit, once nothing that it said can be unread. A clean one also waits for its output,
    /// but survivors must hear of a crash even while the console is not reading.
    fn exit(&self) -> Option<Exit> {
        self.ending
            .clone()
            .filter(|_| self.late_signals.is_none())
            .filter(|exit| self.link.is_none() && (self.finished || *exit != Exit::Code(0)))
    }

    pub fn start_failure(&self) -> Option<String> {
        let Some(Exit::NotStarted(cause)) = &self.ending else { return None };
        Some(cause.clone())
    }

    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    /// Decides whether its next [`Self::facts`] leave a failure out.
    pub fn holds_failure(&mut self, job: &Job) -> bool {
        let exit = self.is_outlived.then_some(&Exit::Code(0)).or(self.ending.as_ref());
        self.shutdown.review(job, self.tag.state.map(|state| state.stage), exit);
        self.shutdown.holds_failure &= !self.killed;
        self.shutdown.holds_failure
    }

    /// Whether it has failed after a `SIGTERM`, and the job waits to see its node follow.
    pub fn awaits_shutdown(&self, job: &Job) -> bool {
        let is_terminated = self.ending == Some(Exit::Signal(libc::SIGTERM));
        (self.shutdown.signalled_at.is_some() && self.shutdown.holds_failure)
            || (is_terminated && job.newest_snapshot().is_some())
    }

    pub fn facts(&self, job: &Job, copy: CopyId) -> causeway_membership::Process {
        let Tag { mut state, stopped_for, finalized_in, has_ended_early, .. } = self.tag;
        let is_held = self.shutdown.holds_failure;
        if let Some(state) = &mut state
            && (is_held || has_ended_early && state.stage.may_exit())
        {
            state.stage = Stage::Running;
        }
        // Only the wrapper knows the status.
        let exit = self.is_outlived.then_some(Exit::Code(0)).or(self.exit());
        causeway_membership::Process {
            copy,
            state,
            stopped_for,
            exit: exit.filter(|_| !is_held).map(|exit| self.judge(job, exit)),
            has_input: self.has_input,
            finalized_in,
            spawns: self.spawns.clone(),
        }
    }

    /// A status of 0 is no success if the rank's work may have been cut short.
    fn judge(&self, job: &Job, exit: Exit) -> Exit {
        match exit {
            Exit::Code(0) if self.tag.has_failed => Exit::Code(1),
            Exit::Code(0) if self.tag.is_terminated => Exit::Terminated,
            Exit::Code(0) if self.has_killed_leftovers && !job.spec().allowances.kill_leftovers => {
                Exit::KilledLeftovers
            }
            // The upgrade has killed it: its keeper is the last release's, and cannot understand this agent.
            Exit::Signal(libc::SIGKILL) if !job.format().has_compatible_keepers() => Exit::Vanished,
            exit => exit,
        }
    }

    /// Ends a process that has no keeper, or no longer one.
    pub fn end(&mut self, exit: Exit) {
        self.ending.get_or_insert(exit);
        if self.killed && !self.finished && !self.tag.restored {
            self.tag.sharing.remove_made_objects();
        }
        (self.finished, self.unknown, self.pid) = (true, false, None);
        // The connection may be held by a process that has outlived its keeper.
        self.link.iter().for_each(RankConnection::hang_up);
        self.flushes.clear();
        self.questions.clear();
    }

    /// Every review asks again until it has an exit, and only the first time counts.
    pub fn kill(&mut self) {
        self.kill_by(ToKeeper::Kill);
    }

    /// Kills a copy whose rank is elsewhere. One that has never run was nobody's receiver.
    pub fn retire(&mut self) {
        let root =
            self.root().filter(|_| self.tag.stopped_for.is_some() && self.tag.holder.is_some());
        self.kill_by(root.map_or(ToKeeper::Kill, ToKeeper::Retire));
    }

    fn kill_by(&mut self, order: ToKeeper) {
        if std::mem::replace(&mut self.killed, true) {
            return;
        }
        match &self.keeper {
            Some(keeper) => keeper.send(order),
            None => self.end(Exit::Signal(libc::SIGKILL)),
        }
    }

    /// Whether it has ended, and its commands or its writes have not.
    pub fn lingers(&self) -> bool {
        self.has_ended() && !self.finished
    }

    /// After `MPI_Finalize`, a status such as 99 often means "saved, start me again".
    fn has_exited_in_order(&self) -> bool {
        matches!(self.ending, Some(Exit::Code(_)))
            && self.tag.state.is_some_and(|it| it.stage.may_exit())
    }

    /// Whether commands were killed whose work its status vouches for.
    pub(super) fn has_lost_commands(&self, job: &Job) -> bool {
        self.has_killed_leftovers && self.has_exited_in_order() && !gives_commands_up(job)
    }

    /// Whether it has aborted, and its exit handlers still have time.
    pub fn is_in_grace(&mut self) -> bool {
        let has_aborted = self.tag.state.is_some_and(|it| matches!(it.stage, Stage::Aborted(_)));
        has_aborted
            && self.link.is_some()
            && !self.has_ended()
            && self.spared_since.get_or_insert_with(Instant::now).elapsed() < ABORT_GRACE
    }

    /// Shortens the wait for the commands that it has left, if anything but the job's end waits too.
    pub fn hurry_commands(&self, job: &Job, member: MemberId) {
        let stage = self.tag.state.map(|state| state.stage);
        let has_failed = stage.is_some_and(|stage| !stage.may_exit());
        let change = job.attempt().map(|attempt| &attempt.resize.change);
        let is_leaving = matches!(change, Some(Change::Leave(all)) if all.contains(&member));
        let is_interrupted = job.signals().any(|it| [libc::SIGINT, libc::SIGTERM].contains(&it));
        // No snapshot or shrink can pass a spawned rank that has ended.
        let is_spawned = job.seat(member).is_some_and(|seat| seat.world != WorldId(0));
        let has_crashed = self.ending != Some(Exit::Code(0)) && !self.has_exited_in_order();
        if gives_commands_up(job) || has_crashed {
            self.send(ToKeeper::Hurry(Haste::Great));
        } else if has_failed || is_leaving || is_interrupted || is_spawned || job.is_doomed() {
            self.send(ToKeeper::Hurry(Haste::Some));
        }
    }

    pub fn hold(&mut self) {
        (self.holds, self.is_held) = (self.holds + 1, false);
        self.send(ToKeeper::Hold(self.holds));
    }

    pub fn is_flushing(&self) -> bool {
        !self.flushes.is_empty()
    }

    /// Resolves once the console has all that it wrote, to how much input it has read.
    pub fn flush(&mut self) -> oneshot::Receiver<u64> {
        let (sender, receiver) = oneshot::channel();
        self.flushes.push_back(sender);
        self.send(ToKeeper::Flush);
        receiver
    }
}

impl Process {
    /// Resolves to the rank's answer. A rank that is between connections is asked when it is back.
    pub fn ask(&mut self, question: Question) -> oneshot::Receiver<Vec<u8>> {
        let (sender, receiver) = oneshot::channel();
        self.questions.retain(|(_, waiter)| !waiter.is_closed());
        if self.questions.iter().all(|(open, _)| *open != question)
            && !self.unasked.contains(&question)
        {
            self.unasked.push(question);
        }
        self.questions.push((question, sender));
        receiver
    }

    /// Questions and answers are lost with a connection.
    pub fn ask_again(&mut self) {
        for (question, waiter) in &self.questions {
            if !waiter.is_closed() && !self.unasked.contains(question) {
                self.unasked.push(*question);
            }
        }
    }

    pub fn note_state(&mut self, state: RankState) {
        self.retag(|tag| {
            tag.state = Some(state);
            tag.finalized_in = tag.finalized_in.or(state.epoch).filter(|_| state.stage.may_exit());
        })
    }

    pub fn hear(&mut self, message: ToAgent) {
        match message {
            ToAgent::Hello { state, .. } | ToAgent::State(state) => self.note_state(state),
            ToAgent::Cores(demand) => self.demand = Some(demand),
            ToAgent::Spawn(request) => {
                self.spawns.retain(|known| known.serial != request.serial);
                self.spawns.push(request);
            }
            ToAgent::Objection(attempt, reason) => self.objection = Some((attempt, reason)),
            ToAgent::FenceWanted(_)
            | ToAgent::Tie { .. }
            | ToAgent::Sigterm { .. }
            | ToAgent::Failing { .. } => {}
            ToAgent::Key(_) | ToAgent::Parted => {
                unreachable!("it concerns the job, and no process")
            }
            ToAgent::Answer { question, answer } => {
                for (_, waiter) in self.questions.extract_if(.., |(open, _)| *open == question) {
                    let _ = waiter.send(answer.clone());
                }
            }
        }
    }
}
