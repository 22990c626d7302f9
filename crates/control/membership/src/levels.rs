//! A snapshot's levels: other nodes' memory, where a rollback can use it, and their disks, where it is safe.
//!
//! ```text
//! Copying ─▶ InMemory [─▶ StrikeUnwritten ...] ─▶ Written    or NotWritten, after which it stays in memory
//! ```
//!
//! A holder writes the very parts that it has in memory. So writing needs no other node, and goes on beside later
//! snapshots, drains and rollbacks. `journal/snapshot-levels.md` has the reasons.

use std::collections::BTreeSet;

use causeway_wire::NodeId;
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::protection::Protection;
use crate::snapshot::LocalInputs;
use crate::{Job, Misfit, Snapshot, SnapshotStep, Strike, Verdict};

/// Where a snapshot's images go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Route {
    /// For one whose ranks stand still until it is safe, as in a suspension or a long move.
    #[default]
    Disks,
    MemoryThenDisks,
    /// The snapshot has a narrow code, and never becomes safe.
    Memory,
}

impl Snapshot {
    /// Whether every holder has had its images, so that a rollback can use it.
    pub fn is_complete(&self) -> bool {
        matches!(self.step, SnapshotStep::InMemory | SnapshotStep::Safe)
    }

    /// Whether its images count before they are on a disk.
    pub fn is_volatile(&self) -> bool {
        self.route != Route::Disks && !self.is_safe()
    }

    pub fn is_bound_for_disks(&self) -> bool {
        self.route != Route::Memory && !self.is_safe()
    }

    pub(crate) fn is_being_written(&self) -> bool {
        self.step == SnapshotStep::InMemory && self.is_bound_for_disks()
    }
}

impl Protection {
    /// The snapshot that is being written, if there is one, stays in memory.
    pub fn stop_writing(&mut self, reason: &str) {
        let Some(snapshot) = self.writing_mut() else { return };
        snapshot.route = Route::Memory;
        if let Some(token) = snapshot.token.take() {
            self.answer_snapshot(token, Verdict::Refused(reason.into()));
        }
    }

    pub fn note_not_written(&mut self, reason: &str) -> Result<(), Misfit> {
        self.writing_snapshot().ok_or(Misfit::Step)?;
        self.stop_writing(reason);
        self.disk_trouble = Some(reason.into());
        Ok(())
    }

    pub fn strike_from_writing(&mut self, strike: &Strike) -> Result<(), Misfit> {
        let fits = |it: &&mut Snapshot| strike.leaving.is_empty() && strike.leaves_margin(it);
        strike.apply(self.writing_mut().filter(fits).ok_or(Misfit::Step)?);
        Ok(())
    }

    /// Comes before nodes are struck. No snapshot in memory holds a node, so it may lose its margin, or an input.
    pub fn review_memory_without(&mut self, gone: &BTreeSet<NodeId>) {
        let strike = Strike { leaving: gone.clone(), ..Strike::default() };
        let is_thin = self.writing_snapshot().is_some_and(|it| !strike.leaves_margin(it));
        if is_thin && !planted(Bug::WriteWithoutMargin) {
            self.stop_writing("too many of its nodes have gone");
        }
        let in_use = self.rollback().map(|rollback| rollback.snapshot);
        self.snapshots.retain(|it| {
            let lacks_input = it.needed_owners().any(|node| gone.contains(&node));
            it.step != SnapshotStep::InMemory || !lacks_input || Some(it.id) == in_use
        });
    }

    pub fn writing_mut(&mut self) -> Option<&mut Snapshot> {
        self.snapshots.iter_mut().find(|snapshot| snapshot.is_being_written())
    }
}

impl Job {
    /// The snapshot that a rollback would go to, in memory or safe.
    pub fn newest_snapshot(&self) -> Option<&Snapshot> {
        self.protection.newest_snapshot()
    }

    /// The snapshot that its holders are writing from memory to their disks.
    pub fn writing_snapshot(&self) -> Option<&Snapshot> {
        self.protection.writing_snapshot()
    }

    /// Whether a snapshot is being taken or written that is to become safe.
    pub fn awaits_safe_snapshot(&self) -> bool {
        self.snapshots().iter().any(Snapshot::is_bound_for_disks)
    }

    /// Whether a command waits for the snapshot that is being written. No other takes its place then.
    pub(crate) fn writes_on_request(&self) -> bool {
        self.writing_snapshot().is_some_and(|snapshot| snapshot.token.is_some())
    }

    /// The nodes that lacked the memory for their part of the last snapshot, or had lately lost some of it.
    pub fn short_of_memory(&self) -> &[NodeId] {
        &self.protection.short_of_memory
    }

    pub(crate) fn note_in_memory(
        &mut self,
        is_tied: bool,
        local_inputs: &LocalInputs,
        short_of_memory: &[NodeId],
    ) {
        if self.unsafe_snapshot().is_some_and(Snapshot::is_bound_for_disks) {
            self.protection.stop_writing("a newer snapshot has taken its place");
        }
        self.complete(SnapshotStep::InMemory, is_tied, local_inputs);
        self.protection.short_of_memory = short_of_memory.into();
    }

    pub(crate) fn note_written(&mut self) -> Result<(), Misfit> {
        self.protection.writing_mut().ok_or(Misfit::Step)?.step = SnapshotStep::Safe;
        self.note_safe();
        Ok(())
    }
}
