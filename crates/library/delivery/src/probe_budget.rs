//! How many probes a rank's timers may send.
//!
//! In an overloaded job every pair is slow, and a rank with many peers would add a dozen probes to each
//! message, which slows it further. So all pairs share one budget. It shrinks when a probe finds
//! nothing lost, and grows when one finds a loss, since losses come together.

use std::time::Duration;

use crate::limits::TICK;

const BURST: isize = 32;
const DEBT_MAX: isize = 8;
const GAIN_A_LOSS: isize = 16;
const COST_IN_VAIN: isize = 3;
/// However many pairs get no answer, each may probe once in this many ticks.
const TURN_TICKS: isize = 160;

#[derive(Clone, Default)]
pub struct ProbeBudget {
    probes: isize,
    refilled_at: Duration,
    denied: bool,
}

impl ProbeBudget {
    /// Starts a tick in which `pairs` may want to probe.
    pub fn refill(&mut self, now: Duration, pairs: usize) {
        let idle = now.saturating_sub(std::mem::replace(&mut self.refilled_at, now));
        let ticks = (idle.as_millis() / TICK.as_millis()).clamp(1, BURST as u128) as isize;
        let (pairs, share) = (pairs as isize, pairs as isize / TURN_TICKS);
        let refilled = (self.probes + ticks + share).min(BURST + share);
        // What losses have earned above the burst lasts only while there are pairs to spend it on.
        self.probes = refilled.max(self.probes.min(pairs));
        self.denied = false;
    }

    pub fn take(&mut self) -> bool {
        let granted = self.probes > 0;
        self.probes -= isize::from(granted);
        self.denied |= !granted;
        granted
    }

    /// Whether a pair has gone without in this tick.
    pub fn has_denied(&self) -> bool {
        self.denied
    }

    pub fn on_answer(&mut self, lost: bool) {
        self.probes = (self.probes + if lost { GAIN_A_LOSS } else { -COST_IN_VAIN }).max(-DEBT_MAX);
    }

    /// A path has changed, so earlier answers say nothing.
    pub fn restore(&mut self) {
        self.probes = self.probes.max(BURST);
    }
}
