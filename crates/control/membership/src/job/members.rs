//! What a job knows of its members beside their seats: their numbers, their living copies, and who is leaving.

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_wire::{AttemptId, Epoch, MemberId, RankMap, Seat};
use serde::{Deserialize, Serialize};

/// A member that has lost its seat in good order, and may still have a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaver {
    pub seat: Seat,
    /// The first epoch without it.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Members {
    /// The attempt that made each member's living copy. Founders that never moved are absent.
    copies: Arc<BTreeMap<MemberId, AttemptId>>,
    leavers: Arc<BTreeMap<MemberId, Leaver>>,
    /// The leavers of every epoch up to this one have accounted for their messages.
    drained: Epoch,
    next: MemberId,
}

impl Members {
    pub fn new(next: MemberId) -> Self {
        Self { copies: Arc::default(), leavers: Arc::default(), drained: Epoch(0), next }
    }

    /// The number that the next joiner will get.
    pub fn next(&self) -> MemberId {
        self.next
    }

    pub fn drained(&self) -> Epoch {
        self.drained
    }

    pub fn leaver(&self, member: MemberId) -> Option<&Leaver> {
        self.leavers.get(&member)
    }

    pub fn leavers(&self) -> impl Iterator<Item = &Leaver> {
        self.leavers.values()
    }

    /// The attempt that made a member's living copy.
    pub fn maker(&self, member: MemberId) -> AttemptId {
        self.copies.get(&member).copied().unwrap_or_default()
    }

    pub fn number_joiners(&mut self, count: usize) {
        self.next = MemberId(self.next.0 + count as u32);
    }

    pub fn note_copies(&mut self, members: impl Iterator<Item = MemberId>, maker: AttemptId) {
        Arc::make_mut(&mut self.copies).extend(members.map(|member| (member, maker)));
    }

    /// `epoch` is the first without these seats.
    pub fn add_leavers(&mut self, seats: impl Iterator<Item = Seat>, epoch: Epoch) {
        Arc::make_mut(&mut self.leavers)
            .extend(seats.map(|seat| (seat.member, Leaver { seat, epoch })));
    }

    /// Notes that the earliest leavers with open messages have accounted for them.
    pub fn drain_next(&mut self, current: Epoch) {
        self.drained = self.drained.next();
        self.skip_drained(current);
    }

    /// Passes over the epochs that have no leaver to wait for.
    pub fn skip_drained(&mut self, current: Epoch) {
        let draining = self.leavers().map(|leaver| leaver.epoch).filter(|&at| at > self.drained);
        self.drained = draining.min().map_or(current, |first| Epoch(first.0 - 1));
    }

    pub fn forget_leavers(&mut self, epoch: Epoch) {
        let gone = self.leavers().filter(|leaver| leaver.epoch == epoch);
        for member in gone.map(|leaver| leaver.seat.member).collect::<Vec<_>>() {
            self.forget(member);
        }
    }

    pub fn forget(&mut self, member: MemberId) {
        Arc::make_mut(&mut self.leavers).remove(&member);
        Arc::make_mut(&mut self.copies).remove(&member);
    }

    /// Forgets every leaver for a rollback, and frees the numbers from the first joiner that it takes back.
    pub fn rewind(&mut self, first_joiner: Option<MemberId>) {
        self.next = first_joiner.unwrap_or(self.next);
        self.leavers = Arc::default();
    }

    /// Notes that a rollback makes a new copy of every member of `map`.
    pub fn replace_copies(&mut self, map: &RankMap, maker: AttemptId) {
        self.copies = Arc::new(map.seats().iter().map(|seat| (seat.member, maker)).collect());
    }
}
