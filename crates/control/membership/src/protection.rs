//! What lets a fixed-size job outlive its nodes: its snapshots, and its rollbacks to them.
//!
//! ```text
//! snapshot: Begin ─▶ Staged ─▶ Frozen ─▶ Marked [─▶ Strike ...] ─▶ Saved [─▶ SendHome ─▶ SentHome]    or Spoil
//!                                                                  or InMemory, and on as in `levels.rs`
//! rollback: RollBack ─▶ Stopped ─▶ Undone ─▶ Resume    or RollBack again, or Shelve
//! ```
//!
//! `Marked` and `Undone` are the console's word. Every other step is the nodes' vote.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{
    AttemptId, Change, DomainId, Epoch, MemberId, NodeId, RankMap, SnapshotId, SnapshotPolicy,
    Timeline, codec, stored,
};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::snapshot::{HomeCopy, ImageSet, ImageSets, LocalInputs, Snapshot, SnapshotStep};
use crate::{
    Ending, Incarnation, Job, Keeping, Life, Misfit, NodeEntry, Pace, Route, Token, Verdict,
};

/// A job remembers this many of its rollbacks, which is 11 days of one a minute. From them a node that was lost learns
/// which of its temporary files to take back.
const RECOVERIES_MAX: usize = 1 << 14;
/// And the causes of this many.
const CAUSES_MAX: usize = 256;
/// And this many answers to `causeway snapshot`, each of which is fetched at once.
const VERDICTS_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Protection {
    /// Present once it differs from the policy that the job started with.
    pub(crate) policy: Option<SnapshotPolicy>,
    /// Whether the job has had a rank outside home, or a snapshot.
    pub(crate) is_armed: bool,
    /// Oldest first. Only the last may be incomplete.
    pub(crate) snapshots: Vec<Snapshot>,
    /// The epoch in which a snapshot was last begun for the disks, unless a holder has been lost since.
    pub(crate) tried_in: Option<Epoch>,
    /// Why the last snapshot failed, if it did.
    pub(crate) trouble: Option<String>,
    /// How the latest requests for a snapshot ended. They are no resizes.
    pub(crate) verdicts: Vec<(Token, Verdict)>,
    pub(crate) timeline: Timeline,
    /// The attempt that made every rank's first copy on this timeline.
    pub(crate) timeline_began: AttemptId,
    pub(crate) rollback: Option<Rollback>,
    pub(crate) recoveries: Arc<Vec<Recovery>>,
    /// Why the job could not be saved.
    pub(crate) failure: Option<String>,
    /// See [`Job::held_snapshot`].
    pub(crate) held: Option<SnapshotId>,
    pub(crate) kept: Option<Arc<Keeping>>,
    pub(crate) stranded_by: Option<String>,
    pub(crate) shelved: Vec<Snapshot>,
    pub(crate) pace: Pace,
    /// Whether a drain has carried `tried_in` on to a later epoch, so that the snapshot was begun on its nodes.
    pub(crate) has_drained: bool,
    /// Why the last snapshot that was to be safe is not, if it is not. Those in memory go on meanwhile.
    pub(crate) disk_trouble: Option<String>,
    pub(crate) short_of_memory: Vec<NodeId>,
    /// Whether it ended with [`Protect::TimeOut`].
    pub(crate) has_timed_out: bool,
    pub(crate) restart: crate::Restart,
}

impl Protection {
    /// That of a job which has only this snapshot, and has been on no later timeline than this.
    pub(crate) fn for_resuming(&self, snapshot: Snapshot, timeline: Timeline) -> Self {
        Self {
            policy: self.policy,
            is_armed: self.is_armed,
            snapshots: vec![snapshot],
            timeline: self.timeline.max(timeline),
            // A node that was lost has yet to take back what their timelines left on its disk.
            recoveries: self.recoveries.clone(),
            ..Self::default()
        }
    }
}

/// The rollback in progress.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rollback {
    pub snapshot: SnapshotId,
    pub step: RollbackStep,
    /// How often this snapshot has been tried in a row.
    pub(crate) tries: u32,
    /// The members that this rollback, or one that it replaced, has given another node.
    pub displaced: Arc<BTreeSet<MemberId>>,
    /// The nodes that could not restore a rank meanwhile.
    pub(crate) failed: Vec<NodeId>,
    pub(crate) tokens: Vec<Token>,
    /// The job's snapshots as it began, without the holders that have [drained](RollbackPlan::drained) themselves.
    /// Any other that is given up since may turn out to have the last copy.
    pub(crate) snapshots_before: Vec<Snapshot>,
    /// The plan's targets. See [`Job::restorer`].
    pub(crate) agents: Arc<BTreeMap<NodeId, Incarnation>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RollbackStep {
    /// Nodes kill the ranks of earlier timelines.
    Stopping,
    /// The console takes the files and streams back.
    Undoing,
    /// Nodes rebuild the ranks, and hold them until all are ready.
    Restoring,
}

/// A rollback that has begun.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    /// The epoch that it made.
    pub epoch: Epoch,
    pub timeline: Timeline,
    pub snapshot: SnapshotId,
    /// A clause, such as `east-3 stopped answering`. An old one's is empty.
    pub cause: String,
}

/// Opens a rollback, in place of any that is in progress.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollbackPlan {
    /// Newer snapshots are dropped.
    pub snapshot: SnapshotId,
    pub lost: Vec<NodeId>,
    /// The node that could not do its part in the rollback before.
    pub failed: Option<NodeId>,
    pub moves: Vec<(MemberId, NodeId)>,
    /// The nodes of `moves`, and any other with ranks whose agent is not the one that the snapshot names.
    pub targets: Vec<NodeEntry>,
    pub cause: String,
    pub token: Option<Token>,
    /// Those of `lost` that answer and have had notice. They are called free at once, so no shelf may count on them.
    pub drained: Vec<NodeId>,
}

/// The entries of a job's log that concern its protection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Protect {
    SetPolicy(SnapshotPolicy),
    /// `spares` describes the holders that run none of the job's ranks.
    Begin {
        token: Option<Token>,
        sets: Arc<ImageSets>,
        spares: Vec<NodeEntry>,
        #[serde(deserialize_with = "stored::since_9")]
        route: Route,
    },
    Staged,
    Frozen,
    Marked,
    Saved {
        is_tied: bool,
        #[serde(deserialize_with = "stored::since_9")]
        local_inputs: LocalInputs,
    },
    /// Drops the unsafe snapshot, for this reason.
    Spoil(String),
    /// Gives each set of the newest safe snapshot its holders at home.
    SendHome {
        holders: Vec<Vec<NodeId>>,
        spares: Vec<NodeEntry>,
    },
    SentHome,
    NotSentHome(String),
    RollBack(RollbackPlan),
    Stopped,
    Undone,
    Resume,
    /// As `Shelve`, but its snapshots are dropped. Only logs from before format 8 have it.
    GiveUp(String),
    /// A resize goes on without its snapshot, which cannot begin for this reason.
    Forgo(String),
    /// As `Begin`, but the ranks stay stopped once the snapshot is safe.
    BeginAndHold {
        token: Option<Token>,
        sets: Arc<ImageSets>,
        spares: Vec<NodeEntry>,
    },
    /// They run on, since the job could not be suspended.
    LetGo,
    /// The job's snapshot is in a directory. That ends a job that is held, and frees the nodes of one that is shelved.
    Keep(Keeping),
    /// Sets [`Job::stranded_by`].
    Strand(Option<String>),
    /// Ends the job, which cannot go on for this reason. Its snapshots are [shelved](Job::shelved).
    Shelve(String),
    SetPace(Pace),
    /// A shelved job can never be resumed, for this reason.
    Forfeit(String),
    /// The unsafe snapshot goes on without these holders.
    Strike(crate::Strike),
    /// As `Saved`, for a snapshot whose route begins in memory.
    InMemory {
        is_tied: bool,
        local_inputs: LocalInputs,
        short_of_memory: Vec<NodeId>,
    },
    /// The snapshot that was being written is safe.
    Written,
    /// It stays in memory, for this reason.
    NotWritten(String),
    /// It goes on without these holders.
    StrikeUnwritten(crate::Strike),
    /// As `Shelve`, for a job whose nodes have only stayed away for too long.
    TimeOut(String),
}

impl Job {
    pub fn snapshot_policy(&self) -> SnapshotPolicy {
        self.protection.policy.unwrap_or(self.spec.snapshots)
    }

    pub fn pace(&self) -> Pace {
        self.protection.pace.fit(self.snapshot_policy())
    }

    /// Whether snapshots are taken unasked. An elastic job outlives its nodes by failure epochs instead.
    pub fn takes_snapshots(&self) -> bool {
        let is_wanted = match self.snapshot_policy() {
            SnapshotPolicy::Off => false,
            SnapshotPolicy::Auto => {
                self.protection.is_armed || self.batch.is_some() || self.is_leaving_home()
            }
            SnapshotPolicy::Every(_) => true,
        };
        is_wanted && self.can_have_snapshots()
    }

    pub(crate) fn can_have_snapshots(&self) -> bool {
        let is_sound = !self.was_cut_short() || !self.format.shelves_when_cut_short();
        !self.spec.settings.elastic && self.life == Life::Running && is_sound
    }

    fn is_leaving_home(&self) -> bool {
        let mut moves = self.open_attempts().flat_map(crate::Attempt::moves);
        moves.any(|(_, to)| to.domain() != DomainId::HOME)
    }

    /// The snapshots that are needed, oldest first. Whatever was kept for another can be dropped.
    pub fn snapshots(&self) -> &[Snapshot] {
        &self.protection.snapshots
    }

    pub fn snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots().iter().find(|snapshot| snapshot.id == id)
    }

    /// The snapshot that is being taken.
    pub fn unsafe_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots().last().filter(|snapshot| !snapshot.is_complete())
    }

    /// The newest snapshot that is on disks.
    pub fn safe_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots().iter().rfind(|snapshot| snapshot.is_safe())
    }

    /// The snapshot that outlives every cloud.
    pub fn home_copy(&self) -> Option<&Snapshot> {
        self.snapshots().iter().rfind(|at| at.is_safe() && at.home == HomeCopy::Held)
    }

    /// The snapshot that a refresh of home's copy would send, whatever the reason for that.
    pub(crate) fn snapshot_for_home(&self) -> Option<&Snapshot> {
        let newest = self.safe_snapshot().filter(|it| it.home == HomeCopy::Absent);
        newest.filter(|it| self.home_copy_that_outranks(it).is_none())
    }

    /// Why the last snapshot could not be taken, not written, or not sent home.
    pub fn snapshot_trouble(&self) -> Option<&str> {
        self.protection.trouble.as_deref().or(self.protection.disk_trouble.as_deref())
    }

    /// Why the newest snapshot must not be reported as safe, though its images are.
    pub fn exposure(&self) -> Option<String> {
        let snapshot = self.safe_snapshot()?;
        let (&node, file) = snapshot.local_inputs.first_key_value()?;
        let others = match snapshot.local_inputs.len() - 1 {
            0 => String::new(),
            more => format!(" or of {more} more"),
        };
        let (id, node, file) =
            (snapshot.id.0, self.node_name(node), file.replace(char::is_control, "?"));
        let stale = self.home_copy_that_outranks(snapshot).map_or_else(String::new, |copy| {
            format!("; until then home's copy stays at snapshot {}", copy.id.0)
        });
        Some(format!(
            "snapshot {id} may not outlive the loss of {node}{others}, since a rank needs {file} there, and not every \
             holder has an equal file; put it in the job's directory, stage it on every node if it is an input, \
             or else name its directory with --scratch{stale}"
        ))
    }

    /// As [`Self::exposure`], if this request was for a snapshot.
    pub fn exposure_after(&self, request: Token) -> Option<String> {
        self.exposure().filter(|_| self.protection.verdicts.iter().any(|it| it.0 == request))
    }

    /// Whether a snapshot has been begun for the disks since the job last changed its nodes.
    pub(crate) fn has_tried_snapshot(&self) -> bool {
        self.protection.tried_in == Some(self.epoch())
    }

    pub fn timeline(&self) -> Timeline {
        self.protection.timeline
    }

    /// Whether a copy that this attempt made belongs to the present timeline.
    pub fn is_of_timeline(&self, made_by: AttemptId) -> bool {
        made_by >= self.protection.timeline_began || planted(Bug::HearOldOutput)
    }

    pub fn rollback(&self) -> Option<&Rollback> {
        self.protection.rollback.as_ref()
    }

    /// Its latest rollbacks, oldest first, with those from before it was kept. One that is in progress is the last.
    pub fn recoveries(&self) -> &[Recovery] {
        &self.protection.recoveries
    }

    pub(crate) fn recovery_failure(&self) -> Option<&str> {
        self.protection.failure.as_deref()
    }

    /// Whether ranks may be stopped for a snapshot or a rollback. Those that run ahead of a mark still allow no resize.
    pub fn stands_still(&self) -> bool {
        self.rollback().is_some()
            || self.unsafe_snapshot().is_some_and(Snapshot::is_frozen)
            || self.held_snapshot().is_some()
    }

    /// Whether a copy that was stopped for this attempt must stay stopped.
    pub(crate) fn keeps_stopped(&self, attempt: AttemptId) -> bool {
        let frozen = self.unsafe_snapshot().filter(|snapshot| snapshot.is_frozen());
        let is_overtaken = || self.open_attempts().any(|it| it.id > attempt && it.is_decided());
        let is_over =
            self.has_decided(attempt) || planted(Bug::ReleaseWithOtherDrain) && is_overtaken();
        !is_over
            || frozen.is_some_and(|snapshot| snapshot.id.attempt() == attempt)
            || self.stays_stopped_after(attempt)
    }

    /// Whether even the mark of this attempt's snapshot would not let its ranks go.
    pub(crate) fn stays_stopped_after(&self, attempt: AttemptId) -> bool {
        let transit = self.transit().filter(|_| !planted(Bug::RunInTransit));
        self.held_snapshot().or(transit).is_some_and(|id| id.attempt() == attempt)
            || self.rollback().is_some()
    }

    /// Whether a snapshot could begin, as far as the log can tell.
    pub(crate) fn can_freeze(&self) -> bool {
        let is_preparing = self
            .undecided_attempts()
            .any(|attempt| attempt.phase != crate::Phase::Staging || attempt.spawn.is_some());
        self.can_have_snapshots()
            && !is_preparing
            && self.leavers().next().is_none()
            && self.unsafe_snapshot().is_none()
            && self.held_snapshot().is_none()
            && self.rollback().is_none()
    }

    /// Whether a snapshot or rollback that is in progress answers the request with this token.
    pub(crate) fn protects_for(&self, token: Token) -> bool {
        self.snapshots().iter().any(|it| !it.is_safe() && it.token == Some(token))
            || self.rollback().is_some_and(|rollback| rollback.tokens.contains(&token))
    }

    pub(crate) fn protect(&mut self, event: &Protect) -> Result<(), Misfit> {
        use {RollbackStep::*, SnapshotStep::*};
        let taking = self.unsafe_snapshot().map(|snapshot| snapshot.step);
        let is_volatile = self.unsafe_snapshot().is_some_and(Snapshot::is_volatile);
        let sending = self.snapshots().iter().position(|at| at.home == HomeCopy::Sending);
        match (event, taking, self.rollback().map(|rollback| rollback.step), sending) {
            _ if self.is_doomed() => return Err(Misfit::Ending),
            (Protect::SetPolicy(policy), _, None, _) => {
                self.protection.policy = Some(*policy);
                self.protection.tried_in = None;
                if *policy == SnapshotPolicy::Off {
                    self.drop_snapshots("snapshots were switched off");
                }
            }
            (Protect::Begin { token, sets, spares, route }, ..) if self.can_freeze() => {
                self.freeze(*token, sets, spares, *route);
            }
            (Protect::BeginAndHold { token, sets, spares }, ..) if self.can_freeze() => {
                self.freeze(*token, sets, spares, Route::Disks);
                self.protection.held = self.unsafe_snapshot().map(|snapshot| snapshot.id);
            }
            (&Protect::SetPace(pace), ..) => self.protection.pace = pace,
            (Protect::Strand(cause), ..) => self.protection.stranded_by.clone_from(cause),
            (Protect::Shelve(reason) | Protect::TimeOut(reason), ..) => {
                self.protection.has_timed_out = matches!(event, Protect::TimeOut(_));
                self.protection.failure = Some(reason.clone());
                self.shelve(Ending::Failed);
            }
            (Protect::LetGo, ..) => self.protection.held = None,
            (Protect::Keep(keeping), ..) if self.awaits(keeping) => {
                let cause = self.recoveries().last().map_or("", |recovery| &recovery.cause);
                self.protection.failure = Some(match &keeping.refusal {
                    Some(refusal) => format!("{cause}, and it cannot roll back: {refusal}"),
                    None => "it was suspended".into(),
                });
                self.protection.kept = Some(Arc::new(keeping.clone()));
                self.end(Ending::Failed);
            }
            (Protect::Staged, Some(Staging), ..) => self.enter_snapshot_step(Freezing),
            (Protect::Frozen, Some(Freezing), ..) => self.enter_snapshot_step(Marking),
            (Protect::Marked, Some(Marking), ..) => self.enter_snapshot_step(Copying),
            (Protect::Saved { is_tied, local_inputs }, Some(Copying), ..) if !is_volatile => {
                self.complete(Safe, *is_tied, local_inputs);
                self.note_safe();
            }
            (Protect::InMemory { is_tied, local_inputs, short_of_memory }, Some(Copying), ..)
                if is_volatile =>
            {
                self.note_in_memory(*is_tied, local_inputs, short_of_memory);
            }
            (Protect::Written, ..) => self.note_written()?,
            (Protect::NotWritten(reason), ..) => self.note_not_written(reason)?,
            (Protect::StrikeUnwritten(strike), ..) => self.strike_from_writing(strike)?,
            (Protect::Strike(strike), ..) => self.strike_from_unsafe(strike)?,
            (Protect::Spoil(reason), Some(_), ..) => {
                if self.unsafe_snapshot().is_some_and(Snapshot::is_bound_for_disks) {
                    self.protection.disk_trouble = Some(reason.clone());
                }
                self.spoil(reason);
                self.protection.trouble = Some(reason.clone());
            }
            (Protect::Forgo(reason), None, ..) => {
                self.note_try();
                self.protection.trouble = Some(reason.clone());
            }
            (Protect::SendHome { holders, spares }, _, None, None) => {
                self.send_home(holders, spares)?;
            }
            (Protect::SentHome, .., Some(at)) => {
                self.protection.snapshots[at].home = HomeCopy::Held
            }
            (Protect::NotSentHome(reason), .., Some(at)) => {
                self.protection.snapshots[at].stop_sending_home();
                self.protection.trouble = Some(reason.clone());
            }
            (Protect::RollBack(plan), ..) => self.roll_back(plan)?,
            (Protect::Stopped, _, Some(Stopping), _) => self.enter_rollback_step(Undoing),
            (Protect::Undone, _, Some(Undoing), _) => self.enter_rollback_step(Restoring),
            (Protect::Resume, _, Some(Restoring), _) => {
                self.end_rollback(Verdict::Done { epoch: self.epoch(), stall: None });
            }
            (Protect::GiveUp(reason), ..) => {
                self.protection.failure = Some(reason.clone());
                self.end(Ending::Failed);
            }
            _ => return Err(Misfit::Step),
        }
        self.prune_snapshots();
        Ok(())
    }

    fn freeze(
        &mut self,
        token: Option<Token>,
        sets: &Arc<ImageSets>,
        spares: &[NodeEntry],
        route: Route,
    ) {
        if route == Route::Disks && !self.writes_on_request() {
            self.stop_writing("the ranks stand still for a newer snapshot");
        }
        self.nodes.enrol(spares);
        let id = SnapshotId(self.attempts.take_id().0);
        let is_all_home = route != Route::Memory && sets.iter().all(ImageSet::is_at_home);
        self.protection.snapshots.push(Snapshot {
            id,
            token,
            epoch: self.epoch(),
            step: SnapshotStep::Staging,
            home: if is_all_home { HomeCopy::Held } else { HomeCopy::Absent },
            sets: sets.clone(),
            is_tied: false,
            is_with_console: false,
            local_inputs: Arc::default(),
            route,
        });
        self.protection.is_armed = true;
        if route != Route::Memory {
            self.note_try();
        }
    }

    fn note_try(&mut self) {
        (self.protection.tried_in, self.protection.has_drained) = (Some(self.epoch()), false);
    }

    fn enter_snapshot_step(&mut self, step: SnapshotStep) {
        self.protection.snapshots.last_mut().expect("a snapshot is being taken").step = step;
    }

    /// Ends the taking of a snapshot.
    pub(crate) fn complete(
        &mut self,
        step: SnapshotStep,
        is_tied: bool,
        local_inputs: &LocalInputs,
    ) {
        let mut snapshot = self.protection.snapshots.pop().expect("a snapshot is being taken");
        (snapshot.step, snapshot.is_tied) = (step, is_tied || snapshot.is_tied);
        snapshot.local_inputs = local_inputs.clone();
        // One whose sets all have holders at home would become home's copy without a refresh.
        if self.home_copy_that_outranks(&snapshot).is_some() {
            snapshot.home = HomeCopy::Absent;
        }
        self.protection.snapshots.push(snapshot);
        self.protection.trouble = None;
    }

    /// For a snapshot that has just become safe. That answers a request for an earlier one too.
    pub(crate) fn note_safe(&mut self) {
        let safe = self.safe_snapshot().expect("one has become safe");
        let (id, earlier) = (safe.id, self.writing_snapshot().and_then(|it| it.token));
        for token in [earlier, safe.token].into_iter().flatten() {
            self.answer_snapshot(token, Verdict::Done { epoch: self.epoch(), stall: None });
        }
        self.protection.disk_trouble = None;
        if self.attempt().is_none() {
            // The nodes of a spawned world that has ended. Home's copy can do without them.
            let idle = self.departing_holders();
            let older = self.protection.snapshots.iter_mut().filter(|it| it.id < id);
            for snapshot in older.filter(|snapshot| snapshot.home == HomeCopy::Held) {
                snapshot.strike(|node| idle.contains(&node), false);
            }
        }
    }

    /// Drops the unsafe snapshot, if there is one.
    pub(crate) fn spoil(&mut self, reason: &str) {
        let spoilt = self.protection.snapshots.pop_if(|snapshot| !snapshot.is_complete());
        if let Some(token) = spoilt.and_then(|snapshot| snapshot.token) {
            self.answer_snapshot(token, Verdict::Refused(reason.into()));
        }
    }

    pub(crate) fn answer_snapshot(&mut self, token: Token, verdict: Verdict) {
        let verdicts = &mut self.protection.verdicts;
        verdicts.push((token, verdict));
        verdicts.drain(..verdicts.len().saturating_sub(VERDICTS_MAX));
    }

    fn send_home(&mut self, holders: &[Vec<NodeId>], spares: &[NodeEntry]) -> Result<(), Misfit> {
        let fits = |it: &&Snapshot| it.sets.len() == holders.len();
        self.snapshot_for_home().filter(fits).ok_or(Misfit::Step)?;
        let snapshot = self.protection.snapshots.iter_mut().rfind(|snapshot| snapshot.is_safe());
        let snapshot = snapshot.expect("one is for home");
        snapshot.home = HomeCopy::Sending;
        for (set, holders) in Arc::make_mut(&mut snapshot.sets).iter_mut().zip(holders) {
            set.home_holders.clone_from(holders);
        }
        self.nodes.enrol(spares);
        Ok(())
    }

    pub(crate) fn roll_back(&mut self, plan: &RollbackPlan) -> Result<(), Misfit> {
        let lost: BTreeSet<_> = plan.lost.iter().copied().collect();
        if let Cow::Owned(mut moved) = self.before_rollback(plan.snapshot, &lost) {
            return moved.roll_back(plan).map(|()| *self = moved);
        }
        let snapshot = self.snapshot(plan.snapshot).ok_or(Misfit::Step)?;
        let (taken_in, seats) = (snapshot.epoch, RankMap::first(self.seats_of(snapshot))?);
        let moved = seats.apply(&Change::Move(plan.moves.clone()))?;
        let is_stranded = moved.seats().iter().any(|at| lost.contains(&at.node));
        if is_stranded || !snapshot.survives(|node| lost.contains(&node)) {
            return Err(Misfit::Step);
        }

        let reason = format!("the job rolled back, since {}", plan.cause);
        // A rank may have had work left after `MPI_Finalize`.
        self.life = Life::Running;
        (self.protection.held, self.protection.stranded_by) = (None, None);
        self.take_worlds_back(taken_in, moved.seats(), &reason);
        self.spoil(&reason);
        if self.writing_snapshot().is_some_and(|it| it.id > plan.snapshot) {
            self.stop_writing(&reason);
        }
        self.protection.snapshots.retain(|snapshot| snapshot.id <= plan.snapshot);
        self.nodes.enrol(&plan.targets);
        self.advance(self.map().rollback_to(moved.seats()))?;
        let attempt = self.attempts.take_id();
        self.members.replace_copies(self.epochs.map(), attempt);

        let epoch = self.epoch();
        let protection = &mut self.protection;
        (protection.timeline, protection.timeline_began) = (protection.timeline.next(), attempt);
        let rollback = protection.rollback.get_or_insert_with(|| Rollback {
            snapshot: plan.snapshot,
            step: RollbackStep::Stopping,
            tries: 0,
            displaced: Arc::default(),
            failed: Vec::new(),
            tokens: Vec::new(),
            agents: Arc::default(),
            snapshots_before: protection.snapshots.clone(),
        });
        for snapshot in &mut rollback.snapshots_before {
            snapshot.remove_holders(|node| plan.drained.contains(&node));
        }
        let tries = rollback.tries + u32::from(plan.failed.is_some());
        rollback.tries = if rollback.snapshot == plan.snapshot { tries } else { 0 };
        (rollback.snapshot, rollback.step) = (plan.snapshot, RollbackStep::Stopping);
        Arc::make_mut(&mut rollback.displaced).extend(plan.moves.iter().map(|&(member, _)| member));
        rollback.agents = Arc::new(plan.targets.iter().map(|it| (it.id, it.incarnation)).collect());
        rollback.failed.extend(plan.failed);
        rollback.tokens.extend(plan.token);
        let (timeline, cause) = (protection.timeline, plan.cause.clone());
        self.remember(Recovery { epoch, timeline, snapshot: plan.snapshot, cause });
        self.lose(&lost)
    }

    fn remember(&mut self, recovery: Recovery) {
        let all = Arc::make_mut(&mut self.protection.recoveries);
        all.push(recovery);
        let Some(old) = all.len().checked_sub(CAUSES_MAX + 1) else { return };
        all[old].cause = String::new();
        if all.len() > RECOVERIES_MAX {
            all.remove(0);
        } else {
            self.kept_bytes += codec::encode(&all[old]).len();
        }
    }

    fn enter_rollback_step(&mut self, step: RollbackStep) {
        self.protection.rollback.as_mut().expect("a rollback is in progress").step = step;
    }

    fn end_rollback(&mut self, verdict: Verdict) {
        for token in self.protection.rollback.take().into_iter().flat_map(|at| at.tokens) {
            self.attempts.record(token, verdict.clone());
        }
    }

    /// Notes that the job has a rank outside home, if it has.
    pub(crate) fn arm(&mut self) {
        let is_away = self.map().seats().iter().any(|seat| seat.node.domain() != DomainId::HOME);
        self.protection.is_armed |= is_away;
    }

    /// For the epoch of a spawn, a world's end or a drain. A rollback takes the first two back and crosses the third,
    /// so they call for no snapshot, which would make a loop of spawns many times slower.
    pub(crate) fn keep_snapshot_schedule(&mut self) {
        let epoch = self.epoch();
        self.protection.tried_in =
            self.protection.tried_in.filter(|tried| tried.next() == epoch).map(|_| epoch);
    }

    /// For when they are switched off, or the job is over.
    pub(crate) fn drop_snapshots(&mut self, reason: &str) {
        self.spoil(reason);
        self.stop_writing(reason);
        self.protection.snapshots.clear();
        self.end_rollback(Verdict::Overtaken(self.epoch()));
    }

    /// The holders that the resize in progress lets go: those that it releases, and those outside home
    /// that it has emptied. A cloud's node is never rented for its images alone.
    pub fn departing_holders(&self) -> BTreeSet<NodeId> {
        let released = self.attempt().into_iter().flat_map(|attempt| &attempt.resize.release);
        let released: BTreeSet<_> = released.collect();
        let mut holders: BTreeSet<_> =
            self.snapshots().iter().flat_map(Snapshot::holders).collect();
        holders.retain(|node| released.contains(node) || node.domain() != DomainId::HOME);
        for seat in self.map().seats() {
            holders.remove(&seat.node);
        }
        holders
    }

    /// Stops counting on nodes that are lost or released.
    pub(crate) fn strike_holders(&mut self, gone: &BTreeSet<NodeId>) {
        let is_gone = |node| gone.contains(&node);
        if !self.snapshots().iter().flat_map(Snapshot::holders).any(is_gone) {
            return;
        }
        if self.unsafe_snapshot().is_some_and(|snapshot| snapshot.holders().any(is_gone)) {
            self.spoil("one of its nodes has gone");
        }
        let mut lasting = self.safe_snapshot().into_iter().chain(self.writing_snapshot());
        if lasting.any(|snapshot| snapshot.holders().any(is_gone)) {
            self.protection.tried_in = None;
        }
        self.review_memory_without(gone);
        let keeps_needed = self.format.keeps_needed_home_holders();
        self.protection.snapshots.iter_mut().for_each(|it| it.strike(is_gone, keeps_needed));
        self.protection.snapshots.retain(|at| !at.is_complete() || at.survives(|_| false));
        self.prune_snapshots();
    }

    /// Keeps the newest snapshot of each level, and those that are on their way to being one.
    fn prune_snapshots(&mut self) {
        let safe = || self.snapshots().iter().filter(|snapshot| snapshot.is_safe());
        let newest = safe().next_back().map(|snapshot| snapshot.id);
        let at_home = self.home_copy().map(|snapshot| snapshot.id);
        let in_memory = self.newest_snapshot().map(|snapshot| snapshot.id);
        let newest = if planted(Bug::MemoryReplacesSafe) { in_memory } else { newest };
        self.protection.snapshots.retain_mut(|snapshot| {
            let id = Some(snapshot.id);
            if id < newest && id == at_home {
                snapshot.thin();
            }
            let is_of_use = id >= in_memory || snapshot.is_safe() || snapshot.is_bound_for_disks();
            id >= newest && is_of_use
                || id == at_home
                || (id > at_home && snapshot.home == HomeCopy::Sending)
        });
        self.prune_hosts();
    }
}
