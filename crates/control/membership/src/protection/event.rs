//! The events that concern snapshots and rollbacks, and which of them fit which state.

use std::sync::Arc;

use causeway_wire::{NodeId, SnapshotPolicy, stored};
use serde::{Deserialize, Serialize};

use crate::snapshot::{HomeCopy, ImageSets, LocalInputs, Snapshot, SnapshotStep};
use crate::{
    Ending, Job, Keeping, Misfit, NodeEntry, Pace, RollbackPlan, RollbackStep, Route, Token,
    Verdict,
};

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
    /// The ranks run on, since the job could not be suspended.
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
    /// The snapshot that was being written stays in memory, for this reason.
    NotWritten(String),
    /// The snapshot that is being written goes on without these holders.
    StrikeUnwritten(crate::Strike),
    /// As `Shelve`, for a job whose nodes have only stayed away for too long.
    TimeOut(String),
}

impl Job {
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
            (Protect::Staged, Some(Staging), ..) => self.protection.enter_snapshot_step(Freezing),
            (Protect::Frozen, Some(Freezing), ..) => self.protection.enter_snapshot_step(Marking),
            (Protect::Marked, Some(Marking), ..) => self.protection.enter_snapshot_step(Copying),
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
            (Protect::NotWritten(reason), ..) => self.protection.note_not_written(reason)?,
            (Protect::StrikeUnwritten(strike), ..) => {
                self.protection.strike_from_writing(strike)?
            }
            (Protect::Strike(strike), ..) => self.protection.strike_from_unsafe(strike)?,
            (Protect::Spoil(reason), Some(_), ..) => {
                if self.unsafe_snapshot().is_some_and(Snapshot::is_bound_for_disks) {
                    self.protection.disk_trouble = Some(reason.clone());
                }
                self.protection.spoil(reason);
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
            (Protect::Stopped, _, Some(Stopping), _) => {
                self.protection.enter_rollback_step(Undoing)
            }
            (Protect::Undone, _, Some(Undoing), _) => {
                self.protection.enter_rollback_step(Restoring)
            }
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
}
