//! How many more nodes a snapshot can lose, and so whether a holder may go without a new one.
//! `journal/a-snapshots-margin.md` has the reasons.

use std::collections::BTreeSet;

use causeway_wire::{DomainId, NodeId};

use crate::planted::{Bug, planted};
use crate::{Attempt, ImageSet, Job, Snapshot};

/// A holder may go at once if each image that it has a part of can then still lose this many nodes.
pub(crate) const MARGIN_MIN: usize = 1;
/// With less than this left, which is what the narrowest code begins with, the next snapshot comes early.
const MARGIN_AMPLE: usize = 2;

/// One line of defence: a snapshot, and those of its holders that outlive what it is kept against.
#[derive(Clone, Copy)]
pub(crate) struct Level<'a> {
    pub snapshot: &'a Snapshot,
    pub counts: fn(NodeId) -> bool,
}

impl<'a> Level<'a> {
    pub fn anywhere(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, counts: |_| true }
    }

    /// How many more nodes the images that `leaving` has a part of can lose without those. Other images have no say,
    /// since those nodes would not help them by staying. An owner whose file the snapshot needs leaves no margin.
    pub fn margin_without(self, leaving: &BTreeSet<NodeId>) -> usize {
        let Self { snapshot, counts } = self;
        let margin = |set: &ImageSet| {
            let holders = snapshot.confirmed(set).filter(|&node| counts(node));
            let (going, staying): (Vec<_>, Vec<_>) =
                holders.partition(|node| leaving.contains(node));
            let is_needed = going.contains(&set.owner) && snapshot.needs_owner(set);
            let fatal_losses = if is_needed { 0 } else { set.fatal_losses(staying.into_iter()) };
            (!going.is_empty()).then(|| fatal_losses.saturating_sub(1))
        };
        snapshot.sets.iter().filter_map(margin).min().unwrap_or(usize::MAX)
    }
}

impl Job {
    /// The safe snapshot, and home's copy at home.
    pub(crate) fn levels(&self) -> impl Iterator<Item = Level<'_>> {
        let counts: fn(NodeId) -> bool = |node| node.domain() == DomainId::HOME;
        let at_home = self.home_copy().map(|snapshot| Level { snapshot, counts });
        self.safe_snapshot().map(Level::anywhere).into_iter().chain(at_home)
    }

    /// Whether every level can lose a further node once these have gone.
    pub fn keeps_margin_without(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.levels().all(|level| level.margin_without(nodes) >= MARGIN_MIN)
            || planted(Bug::IgnoreMargin)
    }

    /// The nodes that a committed drain lets go. A rollback may have given one a rank again.
    pub(crate) fn emptied_by(&self, drain: &Attempt) -> BTreeSet<NodeId> {
        &BTreeSet::from_iter(drain.resize.release.iter().copied()) - &self.occupied_hosts()
    }

    /// Strikes those of a drain's nodes that no level needs. The next snapshot keeps its time if the margin is ample.
    pub(crate) fn release_drained(&mut self, nodes: &BTreeSet<NodeId>) {
        let nodes = self.dispensable(nodes);
        let margin = self.safe_snapshot().map(|it| Level::anywhere(it).margin_without(&nodes));
        let (tried_in, was_taking) = (self.protection.tried_in, self.unsafe_snapshot().is_some());
        self.strike_holders(&nodes);
        let is_spoilt = was_taking && self.unsafe_snapshot().is_none();
        self.protection.tried_in = tried_in.filter(|_| margin >= Some(MARGIN_AMPLE) && !is_spoilt);
    }
}
