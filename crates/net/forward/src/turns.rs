//! The one rule for when to write.
//!
//! An outbox is written when it holds a packet that is not deferred, when it has a full chunk, or
//! when its host has a turn. A turn writes every outbox that holds deferred datagrams, and the next
//! comes when the host's packet budget has paid for those writes. So a quiet host writes at once,
//! and a busy one makes as many writes as a quiet one may, however much it sends.

use std::time::Duration;

use crate::hop::HopId;

#[derive(Default)]
pub struct Turns {
    waiting: Vec<HopId>,
    next_at: Duration,
    last_cost: Duration,
}

impl Turns {
    /// A hop has begun to hold deferred datagrams.
    pub fn enlist(&mut self, hop: HopId) {
        self.waiting.push(hop);
    }

    pub fn deadline(&self) -> Option<Duration> {
        (!self.waiting.is_empty()).then_some(self.next_at)
    }

    /// The next turn, while the budget is holding turns at least `apart`.
    pub fn next_if_busy(&self, apart: Duration, now: Duration) -> Option<Duration> {
        (self.last_cost >= apart && now < self.next_at + apart).then_some(self.next_at)
    }

    /// The hops to write now. Those that have been written meanwhile are among them.
    pub fn take(&mut self, now: Duration) -> Vec<HopId> {
        if now >= self.next_at { std::mem::take(&mut self.waiting) } else { Vec::new() }
    }

    /// The turn that was just taken used this much of the budget.
    pub fn pay(&mut self, cost: Duration, now: Duration) {
        if !cost.is_zero() {
            (self.next_at, self.last_cost) = (now + cost, cost);
        }
    }
}
