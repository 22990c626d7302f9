//! When the switch lets frames gather before it sends them.
//!
//! A write costs far more than the frames in it. Ranks that stream small messages to many nodes, and
//! wait for none, would have the agent make one for each message. A short pause fills the writes, and
//! spares the ranks their doorbell. Any sign that delay matters ends it.

use std::time::{Duration, Instant};

use causeway_wire::{HostId, Lane};

pub const PAUSE: Duration = Duration::from_millis(1);
/// A stream is this many parcels to this many nodes within one period.
const PERIOD: Duration = Duration::from_millis(20);
const PARCELS: usize = 100;
const NODES: usize = 4;

pub struct Pace {
    since: Instant,
    parcels: usize,
    nodes: Vec<HostId>,
    hurried: bool,
    streaming: bool,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { since: now, parcels: 0, nodes: Vec::new(), hurried: false, streaming: false }
    }

    pub fn sent(&mut self, node: HostId, lane: Lane) {
        self.parcels += 1;
        self.hurried |= lane == Lane::Bulk;
        if self.nodes.len() < NODES && !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
    }

    /// A rank waits, or has written more than one round could take.
    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    /// Whether to pause after a round that sent something.
    pub fn pauses(&mut self, now: Instant) -> bool {
        let elapsed = now - self.since;
        if elapsed >= PERIOD {
            let dense =
                elapsed < 2 * PERIOD && self.parcels >= PARCELS && self.nodes.len() >= NODES;
            *self = Self { streaming: dense && !self.hurried, ..Self::new(now) };
        }
        self.streaming && !self.hurried
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the switch pauses after a period of such traffic.
    fn pauses_after(parcels: u64, nodes: u64, lane: Lane, waits: bool) -> bool {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        (0..parcels).for_each(|parcel| pace.sent(HostId(parcel % nodes), lane));
        waits.then(|| pace.hurry());
        assert!(!pace.pauses(start + PERIOD / 2));
        pace.pauses(start + PERIOD)
    }

    #[test]
    fn only_a_dense_stream_of_small_frames_that_nobody_waits_for_is_paced() {
        assert!(pauses_after(200, 8, Lane::Small, false));
        assert!(!pauses_after(50, 8, Lane::Small, false));
        assert!(!pauses_after(200, 2, Lane::Small, false));
        assert!(!pauses_after(200, 8, Lane::Bulk, false));
        assert!(!pauses_after(200, 8, Lane::Small, true));
    }
}
