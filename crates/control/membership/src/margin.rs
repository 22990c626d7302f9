//! How many more nodes a snapshot can lose, and so whether a holder may go without a new one.
//! `journal/a-snapshots-margin.md` and `journal/striking-a-holder.md` have the reasons.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{DomainId, NodeId};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::protection::Protection;
use crate::{Attempt, ImageId, ImageSet, Job, Snapshot};
use crate::{HomeCopy, Misfit, SnapshotStep};

/// A holder may go at once if each image that it has a part of can then still lose this many nodes.
pub(crate) const MARGIN_MIN: usize = 1;
/// With a margin below this, which is what the narrowest code begins with, the next snapshot comes early.
const MARGIN_AMPLE: usize = 2;

/// The holders that a snapshot which is being taken or written is to do without.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Strike {
    /// Nodes that a drain has emptied, and whose own images all other holders have.
    pub leaving: BTreeSet<NodeId>,
    /// Nodes that cannot take other nodes' images. They keep their own.
    pub unable: BTreeSet<NodeId>,
    /// As in [`Protect::Saved`](crate::Protect::Saved), for which those that leave have no vote.
    pub is_tied: bool,
}

impl Strike {
    fn takes(&self, set: &ImageSet, node: NodeId) -> bool {
        self.leaving.contains(&node) || self.unable.contains(&node) && node != set.owner
    }

    pub(crate) fn apply(&self, snapshot: &mut Snapshot) {
        for set in Arc::make_mut(&mut snapshot.sets) {
            set.holders =
                set.holders.iter().copied().filter(|&node| !self.takes(set, node)).collect();
        }
    }

    /// Whether the snapshot keeps its margin on each level that it is to be.
    pub(crate) fn leaves_margin(&self, snapshot: &Snapshot) -> bool {
        let at_home = (snapshot.home == HomeCopy::Held).then(|| SnapshotLevel::at_home(snapshot));
        let mut levels = at_home.into_iter().chain([SnapshotLevel::anywhere(snapshot)]);
        levels.all(|level| level.margin(|set, node| self.takes(set, node)) >= MARGIN_MIN)
            || planted(Bug::StrikeWithoutMargin)
    }
}

/// One line of defence: a snapshot, and those of its holders that outlive what it is kept against.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotLevel<'a> {
    pub snapshot: &'a Snapshot,
    pub counts: fn(NodeId) -> bool,
}

impl<'a> SnapshotLevel<'a> {
    pub fn anywhere(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, counts: |_| true }
    }

    fn at_home(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, counts: |node| node.domain() == DomainId::HOME }
    }

    /// How many more nodes the images that `leaving` has a part of can lose without those. Other images have no say,
    /// since those nodes would not help them by staying. An owner whose file the snapshot needs leaves no margin.
    pub fn margin_without(self, leaving: &BTreeSet<NodeId>) -> usize {
        self.margin(|_, node| leaving.contains(&node))
    }

    fn margin(self, goes: impl Fn(&ImageSet, NodeId) -> bool) -> usize {
        let Self { snapshot, counts } = self;
        let margin = |set: &ImageSet| {
            let holders = snapshot.confirmed(set).filter(|&node| counts(node));
            let (going, staying): (Vec<_>, Vec<_>) = holders.partition(|&node| goes(set, node));
            let is_needed = going.contains(&set.owner) && snapshot.needs_owner(set);
            let fatal_losses = if is_needed { 0 } else { set.fatal_losses(staying.into_iter()) };
            (!going.is_empty()).then(|| fatal_losses.saturating_sub(1))
        };
        snapshot.sets.iter().filter_map(margin).min().unwrap_or(usize::MAX)
    }
}

impl Protection {
    pub fn strike_from_unsafe(&mut self, strike: &Strike) -> Result<(), Misfit> {
        let fits = |it: &&mut Snapshot| {
            let has_images = it.step == SnapshotStep::Copying;
            !it.is_complete()
                && (has_images || strike.leaving.is_empty())
                && strike.leaves_margin(it)
        };
        let snapshot = self.snapshots.last_mut().filter(fits).ok_or(Misfit::Step)?;
        // A node with no room would be struck from the next snapshot too, so only those that leave bring it on.
        if snapshot.is_bound_for_disks()
            && SnapshotLevel::anywhere(snapshot).margin_without(&strike.leaving) < MARGIN_AMPLE
        {
            self.tried_in = None;
        }
        snapshot.is_tied |= strike.is_tied && !planted(Bug::ForgetTiesOfStruck);
        strike.apply(snapshot);
        Ok(())
    }
}

impl Job {
    /// The levels that hold nodes: the safe snapshot, and home's copy at home.
    pub(crate) fn levels(&self) -> impl Iterator<Item = SnapshotLevel<'_>> {
        let at_home = self.home_copy().map(SnapshotLevel::at_home);
        self.safe_snapshot().map(SnapshotLevel::anywhere).into_iter().chain(at_home)
    }

    /// Home's copy, if a `newer` snapshot must not take its place. Home may lack a file that the newer one needs on a
    /// cloud's node, and the log knows of no node at home that has it, so no drain would wait for that one.
    pub(crate) fn home_copy_that_outranks(&self, newer: &Snapshot) -> Option<&Snapshot> {
        let needs_cloud =
            |it: &Snapshot| it.needed_owners().any(|at| at.domain() != DomainId::HOME);
        self.home_copy().filter(|copy| needs_cloud(newer) && !needs_cloud(copy))
    }

    /// Whether every level can lose a further node once these have gone.
    pub fn keeps_margin_without(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.levels().all(|level| level.margin_without(nodes) >= MARGIN_MIN)
            || planted(Bug::IgnoreMargin)
    }

    /// Whether each image of the safe snapshot can lose as many nodes as the narrowest code begins with.
    pub(crate) fn has_ample_margin(&self) -> bool {
        self.safe_snapshot().is_some_and(|it| {
            it.sets.iter().all(|set| set.fatal_losses(it.confirmed(set)) > MARGIN_AMPLE)
        })
    }

    /// The nodes that committed drains let go. A rollback may have given one a rank again.
    pub(crate) fn emptied_by<'a>(
        &self,
        drains: impl IntoIterator<Item = &'a Attempt>,
    ) -> BTreeSet<NodeId> {
        let mut nodes =
            BTreeSet::from_iter(drains.into_iter().flat_map(|it| &it.resize.release).copied());
        if !nodes.is_empty() {
            self.map().seats().iter().for_each(|seat| _ = nodes.remove(&seat.node));
        }
        nodes
    }

    /// The nodes that committed drains have emptied, and that the snapshot in progress still counts on.
    pub(crate) fn emptied_holders(&self) -> BTreeSet<NodeId> {
        let drains = self.open_attempts().filter(|it| it.resize.is_drain && it.is_decided());
        let Some(snapshot) = self.unsafe_snapshot() else { return BTreeSet::new() };
        let emptied = self.emptied_by(drains);
        if emptied.is_empty() {
            emptied
        } else {
            snapshot.holders().filter(|node| emptied.contains(node)).collect()
        }
    }

    /// The images of the snapshot in progress whose owners are being drained. Those are free only once every other
    /// holder has them.
    pub fn urgent_images(&self) -> impl Iterator<Item = ImageId> {
        let drains = self.open_attempts().filter(|it| it.resize.is_drain);
        let leaving = BTreeSet::from_iter(drains.flat_map(|it| &it.resize.release));
        let taking = self.unsafe_snapshot().filter(|_| !leaving.is_empty());
        let sets = taking.into_iter().flat_map(|it| it.sets.iter().map(|set| (it.id, set)));
        sets.filter(move |(_, set)| leaving.contains(&set.owner)).flat_map(|(snapshot, set)| {
            set.members.iter().map(move |&member| ImageId { snapshot, member })
        })
    }

    pub(crate) fn keep_schedule_after_drain(&mut self) {
        self.keep_snapshot_schedule();
        self.protection.has_drained = true;
    }

    /// Strikes those of a drain's nodes that no level needs. The next snapshot keeps its time if the margin is ample,
    /// or one is in progress.
    pub(crate) fn release_drained(&mut self, nodes: &BTreeSet<NodeId>) {
        let nodes = self.dispensable(nodes);
        let margin = self
            .writing_snapshot()
            .or(self.safe_snapshot())
            .map(|it| SnapshotLevel::anywhere(it).margin_without(&nodes));
        let tried_in = self.protection.tried_in;
        self.strike_holders(&nodes);
        let is_covered = margin >= Some(MARGIN_AMPLE)
            || self.unsafe_snapshot().is_some_and(Snapshot::is_bound_for_disks);
        self.protection.tried_in = tried_in.filter(|_| is_covered);
    }
}
