//! Whose nodes are whose: which a job holds, and which it may use.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{DomainId, JobId, NodeId, SnapshotId};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::{Ending, Job, Snapshot};

/// What the jobs and commands have on one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUse {
    pub held_by: Vec<JobId>,
    /// The shelved jobs whose images it keeps. Others may use it, but it must not be switched off.
    pub keeps: Vec<JobId>,
    /// The jobs that were started on it by name.
    pub allocated_to: Vec<JobId>,
    /// The jobs that have released it, at home, and have not been offered it since.
    pub released_by: Vec<JobId>,
    pub drain: Option<Drain>,
    /// Whether the node is drained only because nothing shows that its stop has worked.
    pub is_stop_unconfirmed: bool,
}

impl NodeUse {
    /// Whether nothing is lost if it is switched off.
    pub fn is_free(&self) -> bool {
        self.held_by.is_empty() && self.keeps.is_empty()
    }
}

/// Who has said that a node is to take no ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drain {
    ByOperator,
    ByItself,
    /// A command is stopping it, or has stopped it and it still runs.
    ByStop,
}

impl Job {
    /// The nodes that have its ranks, its console, a standby or a snapshot that it needs, and so must
    /// not be switched off.
    pub fn held_nodes(&self) -> BTreeSet<NodeId> {
        let consoles = self.console_node().into_iter().chain(self.standbys().iter().copied());
        self.hosts().iter().copied().chain(consoles.filter(|_| !self.is_closed())).collect()
    }

    /// The nodes that have the images of a shelved job.
    pub(crate) fn keepers(&self) -> BTreeSet<NodeId> {
        // Ranks may work for long after `MPI_Finalize`. A node that is lost meanwhile need not wait for them.
        let is_lost = |node| !self.is_doomed() && !self.hosts().contains(&node);
        let needed = self.shelved().iter().flat_map(|snapshot| {
            let can_spare_lost = snapshot.survives(is_lost);
            snapshot.holders().filter(move |&node| !(can_spare_lost && is_lost(node)))
        });
        needed.collect()
    }

    /// The job's keepers, and the silent holders that a rollback has given up. If the rollback fails, the job is
    /// shelved on them too, and word that a node is free cannot be taken back.
    pub(crate) fn possible_keepers(&self) -> BTreeSet<NodeId> {
        let mut keepers = self.keepers();
        if self.rollback().is_some() && !planted(Bug::ShelveOnFreedHolders) {
            keepers.extend(self.shelvable().flat_map(Snapshot::holders));
        }
        keepers
    }

    /// Whether `resume` may need a snapshot that this log knows nothing of, since it was set back.
    pub fn may_need_unlogged(&self, snapshot: SnapshotId) -> bool {
        let is_newer = snapshot.attempt() > self.attempts.last_id
            || self.shelved().last().is_some_and(|it| it.id < snapshot);
        is_newer && !matches!(self.ending(), Some(Ending::Finished | Ending::Cancelled))
    }

    /// The keepers that count when a record is applied.
    pub(crate) fn logged_keepers(&self) -> BTreeSet<NodeId> {
        if self.format.holds_last_copies() { self.keepers() } else { BTreeSet::new() }
    }

    /// Those of `nodes` without which the safe snapshot is still whole, and home's copy still whole at home.
    /// The job holds the others until a newer snapshot or copy has taken the place of theirs.
    pub(crate) fn dispensable(&self, nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let needed =
            self.levels().flat_map(|level| level.snapshot.last_holders(nodes, level.counts));
        nodes - &needed.filter(|_| self.format.holds_last_copies()).collect()
    }

    /// Whether the job has no rank on these hosts, and yet can release none until a newer snapshot or copy is safe.
    pub fn needs_images_of(&self, nodes: &BTreeSet<NodeId>) -> bool {
        !nodes.is_empty()
            && nodes.is_disjoint(&self.occupied_hosts())
            && self.dispensable(nodes).is_empty()
    }

    /// The hosts that have ranks. A node that was lost after it had finished keeps its seats, but is no host.
    pub(crate) fn occupied_hosts(&self) -> BTreeSet<NodeId> {
        let seated = self.map().seats().iter().map(|seat| seat.node);
        seated.filter(|node| self.hosts().contains(node)).collect()
    }
}

/// Those of `nodes`, which answer, that a job may use without a new offer. With no job, they are those
/// on which one may start.
pub fn usable_nodes(
    job: Option<&Job>,
    nodes: impl IntoIterator<Item = NodeId>,
    uses: &BTreeMap<NodeId, NodeUse>,
) -> BTreeSet<NodeId> {
    let seated = job.map(Job::occupied_hosts).unwrap_or_default();
    let allocation = job.map(|job| &job.spec().allocation).filter(|nodes| !nodes.is_empty());
    let (mut usable, mut last_resort, unused) =
        (BTreeSet::new(), BTreeSet::new(), NodeUse::default());
    for node in nodes {
        let used = uses.get(&node).unwrap_or(&unused);
        let is_allocated = allocation.is_some_and(|nodes| nodes.contains(&node));
        let is_foreign = !is_allocated && !used.allocated_to.is_empty();
        let is_in_scope = is_allocated || allocation.is_none() && node.domain() == DomainId::HOME;
        let is_host = job.is_some_and(|job| job.hosts().contains(&node));
        let is_released = job.is_some_and(|job| used.released_by.contains(&job.id()));
        if used.drain.is_some() {
            continue;
        } else if seated.contains(&node) || !is_foreign && !is_released && (is_host || is_in_scope)
        {
            usable.insert(node);
        } else if is_host || is_in_scope && (!is_foreign || job.is_none()) {
            last_resort.insert(node);
        }
    }
    // Without a node at home, a job would have nowhere to return to, and no copy there.
    if usable.iter().all(|node| node.domain() != DomainId::HOME) {
        usable.append(&mut last_resort);
    }
    usable
}
