//! When a host connects to a neighbour of its domain. Relays carry its packets until then.

use std::time::Duration;

/// After a failure, the relays carry the traffic for this long before another try, and for twice as
/// long after each further failure, this many times.
const REDIAL_AFTER: Duration = Duration::from_millis(500);
const REDIAL_DOUBLINGS_MAX: u32 = 4;
/// A handshake costs as much as passing this many small datagrams through a relay, so the relays carry
/// that many first. A longer one counts once for each [`RELAYED_BYTES`].
const RELAYED_MAX: usize = 32;
const RELAYED_BYTES: usize = 4 << 10;
/// A host that is in no hurry lets as many pass as a rank sends before it is known to scatter. Those
/// frames then earn no connection off the grid, even to the busiest receiver.
const RELAYED_MAX_WHEN_PATIENT: usize = 128;
/// They must come within this time, or stray frames would in the end connect every pair of nodes.
const RELAYED_WITHIN: Duration = Duration::from_secs(10);

/// A neighbour whose address is known.
#[derive(Default)]
pub struct Dial {
    relayed: usize,
    counted_from: Duration,
    /// How many dials in a row have failed, and when the next may begin.
    failures: u32,
    retry_at: Duration,
}

impl Dial {
    /// Counts a datagram that a relay will carry, and says whether a connection would pay by now.
    pub fn is_earned(&mut self, bytes: usize, is_patient: bool, now: Duration) -> bool {
        if self.relayed == 0 || now > self.counted_from + RELAYED_WITHIN {
            (self.relayed, self.counted_from) = (0, now);
        }
        self.relayed = self.relayed.saturating_add(1 + bytes / RELAYED_BYTES);
        self.relayed > if is_patient { RELAYED_MAX_WHEN_PATIENT } else { RELAYED_MAX }
    }

    pub fn is_allowed(&self, now: Duration) -> bool {
        now >= self.retry_at
    }

    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }

    pub fn fail(&mut self, now: Duration) {
        self.retry_at = now + REDIAL_AFTER * (1 << self.failures.min(REDIAL_DOUBLINGS_MAX));
        self.failures = self.failures.saturating_add(1);
    }

    /// It has been reached, or has a new address.
    pub fn forgive(&mut self) {
        (self.failures, self.retry_at) = (0, Duration::ZERO);
    }
}
