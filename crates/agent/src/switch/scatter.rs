//! When a node's small frames go by way of a relay, and in rounds.
//!
//! Ranks that send a little to each of many nodes fill no write, however long the agent pauses, and
//! each frame wakes another node. One connection to a relay carries them all together. That takes
//! some milliseconds more, so it is done only while no rank of the node waits.

use std::time::{Duration, Instant};

use causeway_wire::HostId;

pub const ROUND: Duration = Duration::from_millis(4);
/// A small payload takes the bulk lane if its sender has run out of credit, as in an overloaded job.
pub const BULK_BYTES_MAX: usize = 1 << 10;
const PERIOD: Duration = Duration::from_millis(250);
/// Frames are scattered if they go to this many nodes within one period.
const NODES: usize = 16;
/// What all nodes together may ask the relays to carry inside their domain in a millisecond, in parcels, of
/// which a large one counts several times. A node with more than its share sends it straight, since relays
/// are few. So does one with a parcel a millisecond for every node, which fills writes by itself.
const LOAD_MAX: usize = 2000;
const LOAD_BYTES: usize = 256;

/// How the node's jobs stand at the end of a period.
#[derive(Default)]
pub struct Survey {
    /// A rank has waited since the last survey.
    pub has_waited: bool,
    /// The jobs' nodes in this domain.
    pub nodes: usize,
}

pub struct Scatter {
    since: Instant,
    nodes: Vec<HostId>,
    load: usize,
    hurried: bool,
    /// What the period before showed.
    was_scattered: bool,
    was_light: bool,
}

impl Scatter {
    pub fn new(now: Instant) -> Self {
        let [hurried, was_scattered, was_light] = [false; 3];
        Self { since: now, nodes: Vec::new(), load: 0, hurried, was_scattered, was_light }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.since >= PERIOD
    }

    /// Begins the next period, if that is due.
    pub fn advance(&mut self, now: Instant, survey: impl FnOnce() -> Survey) {
        if self.is_due(now) {
            let Survey { has_waited, nodes } = survey();
            // A node that is short of processor time has long periods.
            let ms = (now - self.since).as_millis() as usize;
            *self = Self {
                was_scattered: !has_waited && !self.hurried && self.nodes.len() >= NODES,
                was_light: self.load <= (ms * LOAD_MAX / nodes.max(1)).min(ms * nodes),
                ..Self::new(now)
            };
        }
    }

    /// A rank waits, or sends a long payload.
    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn is_on(&self) -> bool {
        self.was_scattered && !self.hurried
    }

    /// Counts a small parcel, and says whether it is unhurried. `stays` if it is for this domain.
    pub fn takes(&mut self, node: HostId, stays: bool, load_bytes: usize) -> bool {
        if self.nodes.len() < NODES && !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
        self.load += load_bytes.div_ceil(LOAD_BYTES);
        self.is_on() && (!stays || self.was_light)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a parcel for this domain, and one for another, is unhurried after such traffic.
    fn takes_after(parcels: u64, nodes: usize, periods: u32, has_waited: bool) -> [bool; 2] {
        let start = Instant::now();
        let mut scatter = Scatter::new(start);
        assert!(!(0..parcels).any(|at| scatter.takes(HostId(at % nodes as u64), true, 100)));
        scatter.advance(start + PERIOD * periods, || Survey { has_waited, nodes });
        [true, false].map(|stays| scatter.takes(HostId(0), stays, 0))
    }

    #[test]
    fn only_a_scatter_that_nobody_waits_for_is_unhurried() {
        assert_eq!(takes_after(50, 50, 1, false), [true, true]);
        assert_eq!(takes_after(50, 8, 1, false), [false, false]);
        assert_eq!(takes_after(50, 50, 1, true), [false, false]);
    }

    #[test]
    fn the_relays_are_spared_a_heavy_load_inside_the_domain() {
        assert_eq!(takes_after(5000, 50, 1, false), [true, true]);
        assert_eq!(takes_after(5000, 500, 1, false), [false, true]);
        assert_eq!(takes_after(5000, 16, 1, false), [false, true]);
    }

    #[test]
    fn a_late_period_is_not_taken_for_a_heavy_one() {
        assert_eq!(takes_after(5000, 500, 8, false), [true, true]);
    }
}
