//! Jobs that are kept in a directory, and the jobs that run them on.
//!
//! ```text
//! suspend:  BeginAndHold ─▶ ... ─▶ Saved ─▶ Keep    or LetGo
//! no nodes: Strand ─▶ RollBack    or Strand(None), or Shelve
//! shelved:  Keep    or End(Cancelled), or Forfeit
//! ```
//!
//! Every ending shelves the job's safe snapshots, except success, `cancel` and the program's own failure.
//! The log holds the snapshot until its console has copied the images, which `Keep` then says. A resumed job is a
//! new one that begins in a rollback. It has the old one's epochs, since the ranks in the images know those.
//! See `journal/keeping-a-job.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::sync::Arc;

use causeway_wire::{JobId, NodeId, SnapshotId, Timeline};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::timing::SHELF_LIFE;
use crate::{
    Creation, Ending, HomeCopy, Job, Life, Misfit, Protect, Recovery, Restart, RollbackPlan,
    RollbackStep, Snapshot, Verdict,
};

/// What `run` exits with if its job is kept. It is `EX_TEMPFAIL`.
pub const KEPT_STATUS: u8 = 75;

/// The cause of the rollback with which a resumed job begins.
const RESUMED: &str = "it is resumed";

/// The console's word that a snapshot is in a directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keeping {
    pub timeline: Timeline,
    pub snapshot: SnapshotId,
    pub directory: OsString,
    /// Why the job could not go on. A suspended job has no such reason.
    pub refusal: Option<String>,
}

/// Where a resumed job comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// As it was when it was kept.
    pub job: Job,
    pub snapshot: SnapshotId,
    /// The last that its undo journal has seen, which a failed try at resuming may have begun.
    pub timeline: Timeline,
}

impl Job {
    /// The snapshot after which the ranks stay stopped, since the job is being suspended.
    pub fn held_snapshot(&self) -> Option<SnapshotId> {
        self.protection.held.filter(|&id| self.snapshot(id).is_some())
    }

    /// The directory from which `resume` runs it on.
    pub fn kept(&self) -> Option<&Keeping> {
        self.protection.kept.as_deref()
    }

    /// The loss after which it waits for nodes, since too few are left for a rollback.
    pub fn stranded_by(&self) -> Option<&str> {
        self.protection.stranded_by.as_deref().filter(|_| !self.is_doomed())
    }

    /// The safe snapshots with which it ended through no fault of its own, oldest first. Their holders keep the
    /// images for [`SHELF_LIFE`], or until a command gathers them into a directory.
    pub fn shelved(&self) -> &[Snapshot] {
        if self.fault.is_some() && !self.format.shelves_when_cut_short() {
            &[]
        } else {
            &self.protection.shelved
        }
    }

    /// Whether `resume` can run an ended job on. Its exit status does not tell, since a signal's stands.
    pub fn may_be_resumed(&self) -> bool {
        self.kept().is_some() || !self.shelved().is_empty() || !self.is_past_resuming()
    }

    /// The nodes that it has released or given up, as far as it remembers. The latter shelve its images if they return.
    pub fn former_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.names.keys().copied().filter(|node| !self.nodes.hosts.contains(node))
    }

    /// Where it was kept and how to run it on, for its user.
    pub fn keeping_advice(&self) -> Option<String> {
        if let Some(kept) = self.kept() {
            let state = match (self.restart(), &kept.refusal) {
                (Some(Restart::Refused(reason)), _) => {
                    format!("kept, and could not run on by itself ({reason})")
                }
                (_, Some(_)) => "kept".into(),
                (_, None) => "suspended".into(),
            };
            return Some(format!(
                "{state}; to run it on: causeway resume {}",
                kept.directory.display()
            ));
        }
        let (snapshot, directory) =
            (self.shelved().last()?, &self.spec.programs.first()?.directory);
        Some(format!(
            "kept on its nodes for {} hours, as snapshot {}; to run it on, in {}: causeway resume {}",
            SHELF_LIFE.as_secs() / 3600,
            snapshot.id.0,
            directory.display(),
            self.spec.name
        ))
    }

    /// Ends the job, and shelves its safe snapshots.
    pub(crate) fn shelve(&mut self, ending: Ending) {
        if self.format.has_shelves() {
            self.fill_shelf();
        }
        self.end(ending);
    }

    /// Shelves or drops the snapshots of a job that will not roll back again.
    pub(crate) fn put_snapshots_away(&mut self) {
        let has_better_place = self.kept().is_some() || !self.protection.shelved.is_empty();
        let drops = !self.format.shelves_when_cut_short() || planted(Bug::DropByDefault);
        if self.was_cut_short() && !has_better_place && !drops {
            self.fill_shelf();
        }
        self.drop_snapshots("the job ended");
    }

    fn fill_shelf(&mut self) {
        self.protection.shelved = self.shelvable().cloned().collect();
    }

    /// What it would be shelved on now. A resumed job whose ranks have yet to run has its directory still.
    pub(crate) fn shelvable(&self) -> impl Iterator<Item = &Snapshot> {
        let safe = self.snapshots().iter().filter(|it| it.is_safe() && self.is_past_resuming());
        let rollback = self.rollback().filter(|_| self.format.shelves_on_lost_holders());
        let before = rollback.map_or(&[][..], |it| &it.snapshots_before);
        safe.map(move |now| {
            before.iter().find(|it| it.id == now.id && it.home == now.home).unwrap_or(now)
        })
    }

    pub(crate) fn fail(&mut self, reason: &str) {
        self.fault = Some(reason.into());
        if !self.is_doomed() && self.format.shelves_when_cut_short() {
            self.end_protection(reason);
        }
    }

    /// Ends the protection of a job that could run on, but not succeed. A later snapshot would hold the harm, so the
    /// last one is kept.
    pub(crate) fn end_protection(&mut self, reason: &str) {
        self.protection.spoil(reason);
        if self.safe_snapshot().is_some() {
            self.end(Ending::Failed);
        } else {
            // One in memory cannot be kept, and may hold the harm.
            self.protection.stop_writing(reason);
            self.protection.snapshots.clear();
        }
    }

    pub(crate) fn cancel_shelved(&mut self) {
        self.protection.shelved.clear();
        let life = if self.is_closed() { Life::Closed } else { Life::Ending };
        self.life = life(Ending::Cancelled);
    }

    pub(crate) fn unshelve(&mut self, event: &Protect) -> Result<(), Misfit> {
        match event {
            Protect::Keep(keeping) if self.awaits(keeping) => {
                self.protection.kept = Some(Arc::new(keeping.clone()));
            }
            Protect::Forfeit(reason) => _ = self.fault.get_or_insert_with(|| reason.clone()),
            _ => return Err(Misfit::Ending),
        }
        self.protection.shelved.clear();
        Ok(())
    }

    /// This version of a job, with one snapshot as a later version has it. It must have been begun.
    pub fn with_snapshot(&self, snapshot: &Snapshot) -> Option<Self> {
        let mut job = self.clone();
        job.protection.snapshots.iter_mut().find(|it| it.id == snapshot.id)?.clone_from(snapshot);
        Some(job)
    }

    /// Whether a node with images of these snapshots has seen more of the job than this log: one that the log
    /// has not begun, or one that has replaced its safe one.
    pub fn has_missed(&self, held: &BTreeSet<SnapshotId>) -> bool {
        let safe = self.safe_snapshot().map(|it| it.id);
        let mut unknown = held.iter().filter(|&&id| self.snapshot(id).is_none());
        unknown.any(|id| id.attempt() > self.attempts.last_id || held.first().copied() > safe)
    }

    /// Whether this is of a log that was set back to before the safe snapshot of `seen`.
    pub fn was_set_back_from(&self, seen: &Self) -> bool {
        let own = self.shelved().last().map(|it| it.id).or(self.kept().map(|it| it.snapshot));
        !self.extends(seen.mark()) && own < seen.safe_snapshot().map(|it| it.id)
    }

    /// Whether no rank has run since the console began to copy this snapshot.
    pub fn awaits(&self, keeping: &Keeping) -> bool {
        let is_held = self.held_snapshot() == Some(keeping.snapshot);
        let is_undoing = self.rollback().is_some_and(|rollback| {
            (rollback.snapshot, rollback.step) == (keeping.snapshot, RollbackStep::Undoing)
        });
        let is_safe = self.snapshot(keeping.snapshot).is_some_and(|snapshot| snapshot.is_safe());
        self.shelved().iter().any(|snapshot| snapshot.id == keeping.snapshot)
            || self.timeline() == keeping.timeline && is_safe && (is_held || is_undoing)
    }

    /// The job's [rollbacks](Self::recoveries) from its last resumption on.
    pub fn own_recoveries(&self) -> &[Recovery] {
        let all = self.recoveries();
        &all[all.iter().rposition(|it| it.cause == RESUMED).unwrap_or(0)..]
    }

    /// False for a resumed job whose ranks have yet to run, or never did.
    pub fn is_past_resuming(&self) -> bool {
        !self.protects_for(self.token)
            && !matches!(self.verdict(self.token), Some(Verdict::Overtaken(_)))
    }

    /// The `creation` has a seat for each of the snapshot's ranks, in their order, of which only the node counts.
    /// Ranks that are tied go to the node of the first.
    pub(crate) fn resumed(id: JobId, creation: &Creation, origin: &Origin) -> Result<Self, Misfit> {
        let Creation { token, spec, seats, nodes, .. } = creation;
        let mut job = origin.job.clone();
        let mut snapshot = job.snapshot(origin.snapshot).ok_or(Misfit::Step)?.clone();
        let members = job.map_in(snapshot.epoch).ok_or(Misfit::Step)?;
        let is_known = |node: NodeId| nodes.iter().any(|entry| entry.id == node);
        if members.seats().len() != seats.len() || !seats.iter().all(|seat| is_known(seat.node)) {
            return Err(Misfit::Size);
        }
        let places = members.seats().iter().zip(seats).map(|(old, new)| (old.member, new.node));
        let mut moves = BTreeMap::from_iter(places);
        for set in Arc::make_mut(&mut snapshot.sets) {
            let first = set.members.first().and_then(|member| moves.get(member)).copied();
            if let Some(node) = first.filter(|_| snapshot.is_tied) {
                moves.extend(set.members.iter().map(|&member| (member, node)));
            }
            (set.holders, set.home_holders, set.group) = Default::default();
        }
        (snapshot.is_with_console, snapshot.home) = (true, HomeCopy::Held);

        (job.id, job.token, job.spec) = (id, *token, Arc::new(spec.clone()));
        job.protection = job.protection.for_resuming(snapshot, origin.timeline);
        (job.console, job.standbys, job.fault, job.nodes.founders) = Default::default();
        (job.nodes.hosts, job.nodes.offered) = Default::default();
        job.leave_batch();
        job.roll_back(&RollbackPlan {
            snapshot: origin.snapshot,
            lost: Vec::new(),
            failed: None,
            moves: moves.into_iter().collect(),
            targets: nodes.clone(),
            cause: RESUMED.into(),
            token: Some(*token),
            drained: Vec::new(),
        })?;
        // Nothing is left of a resize or a spawn that was under way, on any node.
        job.attempts.clear();
        job.nodes.hosts = Arc::new(job.map().seats().iter().map(|seat| seat.node).collect());
        job.chain.push(&(id, token));
        Ok(job)
    }
}
