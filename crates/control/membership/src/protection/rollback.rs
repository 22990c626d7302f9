//! A rollback in a job's log: its plan, its steps, and what the job remembers of it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{Change, Epoch, MemberId, NodeId, RankMap, SnapshotId, Timeline, codec};
use serde::{Deserialize, Serialize};

use super::Protection;
use crate::snapshot::Snapshot;
use crate::{Incarnation, Job, Life, Misfit, NodeEntry, Token, Verdict};

/// A job remembers this many of its rollbacks, which is 11 days of one a minute. From them a node that was lost learns
/// which of its temporary files to take back.
const RECOVERIES_MAX: usize = 1 << 14;

/// A job remembers the causes of this many rollbacks.
const CAUSES_MAX: usize = 256;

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

impl Protection {
    pub fn enter_rollback_step(&mut self, step: RollbackStep) {
        self.rollback.as_mut().expect("a rollback is in progress").step = step;
    }
}

impl Job {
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
        self.protection.spoil(&reason);
        if self.writing_snapshot().is_some_and(|it| it.id > plan.snapshot) {
            self.protection.stop_writing(&reason);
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

    pub(super) fn end_rollback(&mut self, verdict: Verdict) {
        for token in self.protection.rollback.take().into_iter().flat_map(|at| at.tokens) {
            self.attempts.record(token, verdict.clone());
        }
    }
}
