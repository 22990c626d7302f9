//! A long move, as a snapshot that is restored elsewhere. `journal/moves-by-snapshot.md` has the reasons.
//!
//! ```text
//! Begin ─▶ PrepareBySnapshot ─▶ the snapshot's steps [─▶ Redirect ...] ─▶ Commit, RollBack or Abort
//! ```
//!
//! No rank runs from the snapshot until the move is over, so an image that has crossed never goes stale.
//! A rollback to that snapshot therefore undoes nothing, and completes the move.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{Change, DomainId, MemberId, NodeId, SnapshotId};
use serde::{Deserialize, Serialize};

use crate::{Attempt, HomeCopy, Job, Misfit, NodeEntry, Phase, Protect, Rollback, Route, Verdict};

/// How far an attempt has come with [`Resize::by_snapshot`](crate::Resize::by_snapshot).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Transit {
    snapshot: Option<SnapshotId>,
    /// How many snapshots it has begun.
    pub tries: u8,
}

impl Attempt {
    /// Each mover and its target. Other attempts have none.
    pub fn moves(&self) -> &[(MemberId, NodeId)] {
        self.resize.moves()
    }
}

impl Job {
    /// The snapshot that a move is carrying to its targets. No rank has run since it was copied for that.
    pub fn transit(&self) -> Option<SnapshotId> {
        self.attempt()?.transit.snapshot
    }

    /// The moves that wait for a snapshot's images, and are undecided.
    pub fn moves_by(&self, snapshot: SnapshotId) -> &[(MemberId, NodeId)] {
        self.undecided().filter(|_| self.transit() == Some(snapshot)).map_or(&[], Attempt::moves)
    }

    /// Whether this snapshot is on its way home, and must leave the link to a move of a cloud's ranks, or to a rollback that
    /// takes ranks out of a cloud. It also waits for the end of a `shrink`, whose last snapshot makes it worthless.
    pub fn holds_back_from_home(&self, id: SnapshotId) -> bool {
        let leaves_cloud =
            |from: NodeId, to: NodeId| ![DomainId::HOME, to.domain()].contains(&from.domain());
        // A move inside a cloud needs the link too, for its ranks' files.
        let moves_cloud_ranks = || {
            let mut moves = self.undecided_attempts().flat_map(Attempt::moves);
            moves.any(|&(member, _)| {
                self.seat(member).is_some_and(|at| at.node.domain() != DomainId::HOME)
            })
        };
        let is_shrinking = self.attempt().is_some_and(|it| {
            !it.resize.is_drain && it.resize.release.iter().any(|at| at.domain() != DomainId::HOME)
        });
        let restores_outside = |rollback: &Rollback| {
            let sets = self.snapshot(rollback.snapshot).into_iter().flat_map(|it| it.sets.iter());
            let mut ranks =
                sets.flat_map(|set| set.members.iter().map(|&member| (member, set.owner)));
            ranks.any(|(member, from)| {
                rollback.displaced.contains(&member)
                    && self.seat(member).is_some_and(|at| leaves_cloud(from, at.node))
            })
        };
        self.snapshot(id).is_some_and(|it| it.home == HomeCopy::Sending)
            && match self.rollback() {
                // Its ranks may wait for these very images.
                Some(rollback) => rollback.snapshot != id && restores_outside(rollback),
                None => self.transit() != Some(id) && (is_shrinking || moves_cloud_ranks()),
            }
    }

    /// Whether images cross the link for home's copy now.
    pub fn is_refreshing_home(&self) -> bool {
        let mut sending = self.snapshots().iter().filter(|it| it.home == HomeCopy::Sending);
        sending.any(|it| !self.holds_back_from_home(it.id))
    }

    /// Whether an undecided move can go on without these nodes, by a rollback if they have ranks.
    pub(crate) fn transit_outlives(&self, lost: &BTreeSet<NodeId>) -> bool {
        let moving = self.transit().and(self.undecided());
        moving.is_some_and(|attempt| attempt.moves().iter().all(|(_, to)| !lost.contains(to)))
    }

    /// The job in which a long move begins its snapshot. That takes the place of one which is still being copied, unless
    /// somebody has asked for it. Every complete snapshot stays.
    pub(crate) fn before_transit(&self) -> Cow<'_, Self> {
        let mut job = Cow::Borrowed(self);
        if self.unsafe_snapshot().is_some_and(|it| !it.is_frozen() && it.token.is_none()) {
            job.to_mut().protection.spoil("a move has taken its place");
        }
        job
    }

    pub(crate) fn prepare_by_snapshot(&mut self, begin: &Protect) -> Result<(), Misfit> {
        let is_move = self.undecided().is_some_and(|attempt| !attempt.moves().is_empty());
        if !is_move || !matches!(begin, Protect::Begin { route: Route::Disks, .. }) {
            return Err(Misfit::Step);
        }
        if let Cow::Owned(mut job) = self.before_transit() {
            return job.prepare_by_snapshot(begin).map(|()| *self = job);
        }
        self.protect(begin)?;
        let snapshot = self.unsafe_snapshot().map(|snapshot| snapshot.id);
        let attempt = self.attempts.first.as_mut().expect("it is undecided");
        attempt.phase = Phase::Preparing(None);
        attempt.transit = Transit { snapshot, tries: attempt.transit.tries.saturating_add(1) };
        Ok(())
    }

    /// A rank whose new target is its own node stays there.
    pub(crate) fn redirect(&mut self, spares: &[(NodeId, NodeEntry)]) -> Result<(), Misfit> {
        self.transit().and(self.undecided()).ok_or(Misfit::Step)?;
        self.nodes.enrol(&Vec::from_iter(spares.iter().map(|(_, spare)| spare.clone())));
        let (map, attempt) =
            (self.map().clone(), self.attempts.first.as_mut().expect("it is undecided"));
        let agents = spares.iter().map(|(_, spare)| (spare.id, spare.incarnation));
        Arc::make_mut(&mut attempt.agents).extend(agents);
        let spares = BTreeMap::from_iter(spares.iter().map(|(old, spare)| (*old, spare.id)));
        let replace = |node: &mut NodeId| *node = *spares.get(node).unwrap_or(node);
        let resize = Arc::make_mut(&mut attempt.resize);
        resize.offer.iter_mut().for_each(replace);
        if let Change::Move(moves) = &mut resize.change {
            moves.iter_mut().map(|(_, target)| target).for_each(replace);
            moves.retain(|&(member, target)| map.seat(member).is_some_and(|at| at.node != target));
        }
        Ok(())
    }

    /// The job from which a rollback to `snapshot` starts. If that can complete a move, the move is committed.
    pub(crate) fn before_rollback(
        &self,
        snapshot: SnapshotId,
        lost: &BTreeSet<NodeId>,
    ) -> Cow<'_, Self> {
        let mut job = Cow::Borrowed(self);
        if self.transit() == Some(snapshot) && self.transit_outlives(lost) {
            job.to_mut().commit().expect("an undecided move fits its epoch");
        }
        job
    }

    /// Aborts the attempts that the loss of these nodes is in the way of. A drain needs only its own.
    pub(crate) fn interrupt_for(&mut self, lost: &BTreeSet<NodeId>, reason: &str) {
        if !self.is_draining() {
            return self.interrupt(reason);
        }
        let is_hit =
            |it: &Attempt| !it.is_decided() && it.resize.drain_nodes().any(|at| lost.contains(&at));
        self.attempts.conclude(|attempt| is_hit(attempt).then(|| Verdict::Refused(reason.into())));
        self.prune_hosts();
    }

    /// Aborts the attempt for a loss. The command of a long move then asks again.
    pub(crate) fn interrupt(&mut self, reason: &str) {
        let is_long = self.undecided().is_some_and(|attempt| attempt.resize.by_snapshot);
        self.abort(&[reason, if is_long { Attempt::INTERRUPTED } else { "" }].concat());
    }

    /// Follows every event. It notes what has become of the move's snapshot, and of a rollback to it.
    pub(crate) fn review_transit(&mut self, was_safe: bool) {
        let Some(id) = self.transit() else { return };
        let (epoch, is_gone) = (self.epoch(), self.snapshot(id).is_none());
        let is_restoring = self.rollback().is_some_and(|rollback| rollback.snapshot == id);
        let attempt = self.attempts.first.as_mut().expect("a transit has an attempt");
        match attempt.phase {
            // No rank will adopt the epoch that the commit made.
            Phase::Adopting(_) if is_restoring => attempt.phase = Phase::Adopting(epoch),
            Phase::Adopting(_) => attempt.transit.snapshot = None,
            // The targets may have made their one copy for this attempt.
            _ if is_gone && was_safe => self.interrupt("its snapshot has been dropped"),
            _ if is_gone => (attempt.phase, attempt.transit.snapshot) = (Phase::Staging, None),
            _ => {}
        }
    }

    pub(crate) fn is_transit_safe(&self) -> bool {
        self.transit().and_then(|id| self.snapshot(id)).is_some_and(|it| it.is_safe())
    }
}
