//! What lets a fixed-size job outlive its nodes: its snapshots, and its rollbacks to them.
//!
//! ```text
//! snapshot: Begin ─▶ Staged ─▶ Frozen ─▶ Marked [─▶ Strike ...] ─▶ Saved [─▶ SendHome ─▶ SentHome]    or Spoil
//!                                                                  or InMemory, and on as in `levels.rs`
//! rollback: RollBack ─▶ Stopped ─▶ Undone ─▶ Resume    or RollBack again, or Shelve
//! ```
//!
//! `Marked` and `Undone` are the console's word. Every other step is the nodes' vote.

mod event;
mod rollback;
mod snapshots;

use std::sync::Arc;

use causeway_wire::{AttemptId, DomainId, Epoch, NodeId, SnapshotId, SnapshotPolicy, Timeline};

pub use self::event::Protect;
pub use self::rollback::{Recovery, Rollback, RollbackPlan, RollbackStep};
use crate::planted::{Bug, planted};
use crate::snapshot::{HomeCopy, Snapshot};
use crate::{Job, Keeping, Life, Pace, Token, Verdict};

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
    /// Whether the job ended with [`Protect::TimeOut`].
    pub(crate) has_timed_out: bool,
    pub(crate) restart: crate::Restart,
}

impl Protection {
    pub fn snapshots(&self) -> &[Snapshot] {
        &self.snapshots
    }

    pub fn snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots().iter().find(|snapshot| snapshot.id == id)
    }

    pub fn unsafe_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots().last().filter(|snapshot| !snapshot.is_complete())
    }

    pub fn safe_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots().iter().rfind(|snapshot| snapshot.is_safe())
    }

    pub fn home_copy(&self) -> Option<&Snapshot> {
        self.snapshots().iter().rfind(|at| at.is_safe() && at.home == HomeCopy::Held)
    }

    pub fn rollback(&self) -> Option<&Rollback> {
        self.rollback.as_ref()
    }

    pub fn newest_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots().iter().rfind(|snapshot| snapshot.is_complete())
    }

    pub fn writing_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots().iter().find(|snapshot| snapshot.is_being_written())
    }

    /// The protection of a job which has only this snapshot, and has been on no later timeline than this.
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
        self.protection.snapshots()
    }

    pub fn snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.protection.snapshot(id)
    }

    /// The snapshot that is being taken.
    pub fn unsafe_snapshot(&self) -> Option<&Snapshot> {
        self.protection.unsafe_snapshot()
    }

    /// The newest snapshot that is on disks.
    pub fn safe_snapshot(&self) -> Option<&Snapshot> {
        self.protection.safe_snapshot()
    }

    /// The snapshot that outlives every cloud.
    pub fn home_copy(&self) -> Option<&Snapshot> {
        self.protection.home_copy()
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
        self.protection.rollback()
    }

    /// The job's latest rollbacks, oldest first, with those from before it was kept. One that is in progress is the
    /// last.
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

    /// Notes that the job has a rank outside home, if it has.
    pub(crate) fn arm(&mut self) {
        let is_away = self.map().seats().iter().any(|seat| seat.node.domain() != DomainId::HOME);
        self.protection.is_armed |= is_away;
    }
}
