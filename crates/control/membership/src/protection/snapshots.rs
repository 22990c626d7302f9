//! How a job's list of snapshots changes: beginning, completing, sending home, striking holders and pruning.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{DomainId, NodeId, SnapshotId};

use super::Protection;
use crate::planted::{Bug, planted};
use crate::snapshot::{HomeCopy, ImageSet, ImageSets, LocalInputs, Snapshot, SnapshotStep};
use crate::{Job, Misfit, NodeEntry, Route, Token, Verdict};

/// A job remembers this many answers to `causeway snapshot`, each of which is fetched at once.
const VERDICTS_MAX: usize = 16;

impl Protection {
    pub fn enter_snapshot_step(&mut self, step: SnapshotStep) {
        self.snapshots.last_mut().expect("a snapshot is being taken").step = step;
    }

    /// Drops the unsafe snapshot, if there is one.
    pub fn spoil(&mut self, reason: &str) {
        let spoilt = self.snapshots.pop_if(|snapshot| !snapshot.is_complete());
        if let Some(token) = spoilt.and_then(|snapshot| snapshot.token) {
            self.answer_snapshot(token, Verdict::Refused(reason.into()));
        }
    }

    pub fn answer_snapshot(&mut self, token: Token, verdict: Verdict) {
        let verdicts = &mut self.verdicts;
        verdicts.push((token, verdict));
        verdicts.drain(..verdicts.len().saturating_sub(VERDICTS_MAX));
    }
}

impl Job {
    pub(super) fn freeze(
        &mut self,
        token: Option<Token>,
        sets: &Arc<ImageSets>,
        spares: &[NodeEntry],
        route: Route,
    ) {
        if route == Route::Disks && !self.writes_on_request() {
            self.protection.stop_writing("the ranks stand still for a newer snapshot");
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

    pub(super) fn note_try(&mut self) {
        (self.protection.tried_in, self.protection.has_drained) = (Some(self.epoch()), false);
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

    /// Answers the request for the snapshot that has just become safe, and that for an earlier one too.
    pub(crate) fn note_safe(&mut self) {
        let safe = self.safe_snapshot().expect("one has become safe");
        let (id, earlier) = (safe.id, self.writing_snapshot().and_then(|it| it.token));
        for token in [earlier, safe.token].into_iter().flatten() {
            self.protection
                .answer_snapshot(token, Verdict::Done { epoch: self.epoch(), stall: None });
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

    pub(super) fn send_home(
        &mut self,
        holders: &[Vec<NodeId>],
        spares: &[NodeEntry],
    ) -> Result<(), Misfit> {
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

    /// Carries the last snapshot's try over the epoch of a spawn, a world's end or a drain. A rollback takes the first
    /// two back and crosses the third, so they call for no snapshot, which would make a loop of spawns many times
    /// slower.
    pub(crate) fn keep_snapshot_schedule(&mut self) {
        let epoch = self.epoch();
        self.protection.tried_in =
            self.protection.tried_in.filter(|tried| tried.next() == epoch).map(|_| epoch);
    }

    /// Drops every snapshot, when they are switched off or the job is over.
    pub(crate) fn drop_snapshots(&mut self, reason: &str) {
        self.protection.spoil(reason);
        self.protection.stop_writing(reason);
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
            self.protection.spoil("one of its nodes has gone");
        }
        let mut lasting = self.safe_snapshot().into_iter().chain(self.writing_snapshot());
        if lasting.any(|snapshot| snapshot.holders().any(is_gone)) {
            self.protection.tried_in = None;
        }
        self.protection.review_memory_without(gone);
        let keeps_needed = self.format.keeps_needed_home_holders();
        self.protection.snapshots.iter_mut().for_each(|it| it.strike(is_gone, keeps_needed));
        self.protection.snapshots.retain(|at| !at.is_complete() || at.survives(|_| false));
        self.prune_snapshots();
    }

    /// Keeps the newest snapshot of each level, and those that are on their way to being one.
    pub(super) fn prune_snapshots(&mut self) {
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
