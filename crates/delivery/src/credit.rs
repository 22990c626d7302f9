//! How much payload a sender may put in a receiver's memory before a receive asks for it.
//!
//! Each pair starts with a base that needs no round trip. A sender that runs short says so, and the
//! receiver grants it more from one pool. Both ends count cumulatively, so a lost or repeated frame
//! does no harm. Credit never decides whether a message is sent, only whether its payload goes with it.

use crate::frame::widen;

const UNIT_BYTES: usize = 64;

pub fn units(bytes: usize) -> u64 {
    (bytes / UNIT_BYTES) as u64
}

/// What a payload costs, with the envelope that holds it.
#[inline]
pub fn cost(bytes: usize) -> u64 {
    units(bytes) + 2
}

/// The sender's account.
#[derive(Default)]
pub struct Allowance {
    given: u64,
    spent: u64,
}

impl Allowance {
    #[inline]
    pub fn spend(&mut self, cost: u64, base: u64) -> bool {
        let affordable = self.spent + cost <= self.given + base;
        self.spent += if affordable { cost } else { 0 };
        affordable
    }

    #[inline]
    pub fn on_credit(&mut self, low: u32) {
        self.given = widen(low, self.given).unwrap_or(self.given);
    }
}

/// What a receiver has not granted to anyone.
pub struct Pool {
    size: u64,
    free: u64,
}

impl Pool {
    pub fn new(bytes: usize) -> Self {
        Self { size: units(bytes), free: units(bytes) }
    }
}

/// The receiver's account of one sender.
#[derive(Default)]
pub struct Grant {
    given: u64,
    told: u64,
    /// The sender's part of the pool.
    extra: u64,
}

impl Grant {
    #[inline]
    pub fn given(&self) -> u64 {
        self.given
    }

    #[inline]
    pub fn untold(&self) -> u64 {
        self.given - self.told
    }

    #[inline]
    pub fn tell(&mut self) {
        self.told = self.given;
    }

    /// A payload has left the receiver's memory. While the pool is low, its credit goes back there.
    #[inline]
    pub fn free(&mut self, cost: u64, pool: &mut Pool) {
        let reclaimed = if pool.free < pool.size / 4 { cost.min(self.extra) } else { 0 };
        self.extra -= reclaimed;
        pool.free += reclaimed;
        self.given += cost - reclaimed;
    }

    /// The sender lacked credit for `cost`. Its part about doubles, up to a quarter of the pool.
    /// Returns whether it got more.
    pub fn grow(&mut self, cost: u64, base: u64, pool: &mut Pool) -> bool {
        let wanted = cost.saturating_mul(2).max(self.extra + base);
        let more = wanted.min(pool.free / 2).min(pool.size / 4 - self.extra);
        self.extra += more;
        pool.free -= more;
        self.given += more;
        more > 0
    }

    /// The sender has gone.
    pub fn close(&mut self, pool: &mut Pool) {
        pool.free += std::mem::take(&mut self.extra);
    }
}
