//! The epochs that a job still remembers.

use std::sync::Arc;

use causeway_wire::{Change, Epoch, MemberId, RankMap, Seat, codec};
use serde::{Deserialize, Serialize};

use crate::history::replay;
use crate::planted::{Bug, planted};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Epochs {
    /// The earliest epoch that a rank may still have or need. `changes` follow it.
    first: Arc<RankMap>,
    changes: Vec<Arc<Change>>,
    /// The current epoch, once it is not the first.
    latest: Option<Arc<RankMap>>,
}

impl Epochs {
    pub fn new(first: RankMap) -> Self {
        Self { first: Arc::new(first), changes: Vec::new(), latest: None }
    }

    pub fn first(&self) -> &Arc<RankMap> {
        &self.first
    }

    /// The changes that lead from [`Self::first`] to the current epoch.
    pub fn changes(&self) -> &[Arc<Change>] {
        &self.changes
    }

    pub fn epoch(&self) -> Epoch {
        self.map().epoch()
    }

    pub fn map(&self) -> &Arc<RankMap> {
        self.latest.as_ref().unwrap_or(&self.first)
    }

    pub fn changes_since(&self, epoch: Epoch) -> impl Iterator<Item = &Change> {
        let known = epoch.index().checked_sub(self.first.epoch().index());
        self.changes.iter().skip(known.unwrap_or(usize::MAX)).map(|change| &**change)
    }

    /// Whether a death has made the current epoch.
    pub fn is_in_failure_epoch(&self) -> bool {
        self.changes.last().is_some_and(|change| matches!(**change, Change::Failure(_)))
    }

    /// Every epoch that is not forgotten.
    pub fn maps(&self) -> impl Iterator<Item = RankMap> {
        replay(&self.first, &self.changes)
    }

    pub fn map_in(&self, epoch: Epoch) -> Option<RankMap> {
        if epoch == self.epoch() {
            return Some(RankMap::clone(self.map()));
        }
        self.maps().nth(epoch.index().checked_sub(self.first.epoch().index())?)
    }

    /// The epoch of the last rollback, if that came after `epoch`.
    pub fn rollback_since(&self, epoch: Epoch) -> Option<RankMap> {
        let changes = self.changes_since(epoch).zip(epoch.0 + 1..);
        let (_, last) = changes.filter(|(it, _)| matches!(it, Change::Rollback { .. })).last()?;
        self.map_in(Epoch(last)).filter(|_| !planted(Bug::AdoptAbandonedEpochs))
    }

    /// The first epoch that seats a member, of those that are not forgotten.
    pub fn admission(&self, member: MemberId) -> Option<RankMap> {
        if self.first.seat(member).is_some() {
            return Some(RankMap::clone(&self.first));
        }
        // A join before a rollback may have given this number to another process.
        let changes = self.changes.iter().rev();
        let mut changes = changes.take_while(|it| !matches!(***it, Change::Rollback { .. }));
        let later = changes.position(|change| match &**change {
            Change::Join(seats) => seats.binary_search_by_key(&member, |seat| seat.member).is_ok(),
            _ => false,
        })?;
        self.map_in(Epoch(self.epoch().0 - later as u32))
    }

    pub fn joiners_since(&self, epoch: Epoch) -> impl Iterator<Item = &Seat> {
        self.changes_since(epoch).flat_map(|change| match change {
            Change::Join(seats) => &seats[..],
            _ => &[],
        })
    }

    /// Enters the epoch `map`, which `change` has made of the current one. Returns the bytes that it adds.
    pub fn push(&mut self, change: Change, map: RankMap) -> usize {
        let bytes = codec::encode(&change).len();
        self.changes.push(Arc::new(change));
        self.latest = Some(Arc::new(map));
        bytes
    }

    /// Returns the bytes that it frees.
    pub fn forget_before(&mut self, kept: Epoch) -> usize {
        let count = kept.index() - self.first.epoch().index();
        if let Some(latest) = self.latest.take_if(|latest| latest.epoch() == kept) {
            self.first = latest;
        } else if let Some(first) = { self.maps().nth(count) } {
            self.first = Arc::new(first);
        }
        self.changes.drain(..count).map(|change| codec::encode(&change).len()).sum()
    }
}
