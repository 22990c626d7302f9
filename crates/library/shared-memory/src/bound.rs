//! How much an outbox may hold: what the agent takes from it in 25 ms.
//!
//! An outbox is first in, first out, so all of a rank's pairs wait for whatever stands in it. Under a
//! bound the excess waits in the pairs that made it, which then take turns.

use std::time::Duration;

use crate::ring::BOUND_BYTES_MIN;

const DELAY_TARGET: Duration = Duration::from_millis(25);

/// The agent's estimate for one outbox.
#[derive(Default)]
pub struct Bound {
    /// `None` while the network takes all that comes.
    bytes: Option<usize>,
    since: Duration,
    taken_bytes: usize,
    was_refused: bool,
}

impl Bound {
    pub fn note(&mut self, taken_bytes: usize, was_refused: bool) {
        self.taken_bytes = self.taken_bytes.saturating_add(taken_bytes);
        self.was_refused |= was_refused;
    }

    /// Gives the bound for a ring of `ring_bytes`. It moves by halves, so one late credit costs little.
    pub fn review(&mut self, now: Duration, ring_bytes: usize) -> Option<usize> {
        let elapsed = now.saturating_sub(self.since);
        if elapsed >= DELAY_TARGET {
            let old = self.bytes.unwrap_or(ring_bytes);
            let carried =
                (self.taken_bytes as f64 * DELAY_TARGET.div_duration_f64(elapsed)) as usize;
            let new = match self.was_refused {
                true => old.midpoint(carried).max(BOUND_BYTES_MIN),
                false if elapsed > 4 * DELAY_TARGET => ring_bytes,
                false => carried.max(2 * old),
            };
            *self =
                Self { bytes: (new < ring_bytes).then_some(new), since: now, ..Self::default() };
        }
        self.bytes
    }
}
