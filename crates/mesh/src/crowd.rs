//! Spaces out small writes between a relay and its members, while they overfill the relay's port.
//!
//! Hundreds of members that each send a little fill no packet, and TCP does not slow a sender that
//! has one packet in flight. The port then drops the packets of the wide-area links too, which do
//! slow down. A relay sees a full port in its round trip to the domain's other relays.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::time::Duration;

use crate::hop::Relation;
use crate::hop::liveness::Health;
use crate::host::Host;

const PERIOD: Duration = Duration::from_millis(100);
/// With fewer members, each write fills up by itself as the load rises.
const MEMBERS_MIN: usize = 64;
/// Fewer small writes than this in a period are not what fills the port.
const WRITES_MIN: u32 = 200;
const ROUND_TRIP_MAX: Duration = Duration::from_millis(10);
const GAP_MS_MIN: u8 = 4;
const GAP_MS_MAX: u8 = 64;
/// Good periods before the gap shrinks by a step.
const CALM_PERIODS: u8 = 5;

/// A write of this size is not small.
pub const WRITE_BYTES: usize = 4 << 10;

/// A relay's count of small writes, and the gap that it wants between two on one connection.
#[derive(Default)]
pub struct Crowd {
    pub writes: AtomicU32,
    pub gap_ms: AtomicU8,
}

#[derive(Default)]
struct Governor {
    gap_ms: u8,
    calm_periods: u8,
}

impl Governor {
    /// `round_trip` is the shortest to another relay, if the relay is crowded and has one.
    fn next(&mut self, round_trip: Option<Duration>) -> u8 {
        self.calm_periods = (self.calm_periods + 1) % CALM_PERIODS;
        match round_trip {
            None => self.gap_ms /= 2,
            Some(time) if time > ROUND_TRIP_MAX => {
                self.gap_ms = (2 * self.gap_ms).clamp(GAP_MS_MIN, GAP_MS_MAX);
                self.calm_periods = 0;
            }
            Some(_) if self.calm_periods == 0 => self.gap_ms = self.gap_ms * 3 / 4,
            Some(_) => {}
        }
        self.gap_ms
    }
}

/// Runs on a relay.
pub async fn govern(host: Arc<Host>) {
    let (crowd, mut governor) = (&host.common.crowd, Governor::default());
    loop {
        tokio::time::sleep(PERIOD).await;
        let routes = host.routes();
        let hops = |relation| routes.hops.values().filter(move |hop| hop.relation == relation);
        let is_crowded = crowd.writes.swap(0, Relaxed) >= WRITES_MIN
            && hops(Relation::Member).count() >= MEMBERS_MIN;
        let siblings =
            hops(Relation::Sibling).filter(|hop| is_crowded && hop.health() > Health::Down);
        let round_trips = siblings.map(|hop| {
            hop.mark_used();
            hop.liveness.lock().latest()
        });
        crowd.gap_ms.store(governor.next(round_trips.min()), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_opens_only_at_a_full_port_and_closes_again() {
        let mut governor = Governor::default();
        let mut after = |periods, round_trip_ms: Option<u64>| {
            (0..periods).fold(0, |_, _| governor.next(round_trip_ms.map(Duration::from_millis)))
        };
        assert_eq!(after(50, Some(2)), 0);
        assert_eq!(after(1, Some(30)), GAP_MS_MIN);
        assert_eq!(after(50, Some(300)), GAP_MS_MAX);
        assert_eq!(after(5, Some(2)), 48);
        assert_eq!(after(100, Some(2)), 0);
        assert_eq!(after(50, Some(300)), GAP_MS_MAX);
        assert_eq!(after(7, None), 0);
    }
}
