//! When a node's small frames go by way of a relay, and in rounds.
//!
//! Ranks that send a little to each of many nodes fill no write, however long the agent pauses, and
//! each frame wakes another node. One connection to a relay carries them all together. That takes
//! some milliseconds more, so it is done only while no rank of the node waits.

use std::time::{Duration, Instant};

use causeway_wire::HostId;

pub const ROUND: Duration = Duration::from_millis(4);
const PERIOD: Duration = Duration::from_millis(250);
/// Frames are scattered if they go to this many nodes within one period.
const NODES: usize = 16;
/// The most that a node asks the relays to carry inside its domain in one period, in parcels, of which a
/// large one counts several times. More than this goes straight to its nodes, since relays are few.
const LOAD_MAX: usize = 1000;
const LOAD_BYTES: usize = 256;

pub struct Scatter {
    since: Instant,
    nodes: Vec<HostId>,
    load: usize,
    hurried: bool,
    is_behind: bool,
    /// What the period before showed.
    was_scattered: bool,
    was_light: bool,
}

impl Scatter {
    pub fn new(now: Instant) -> Self {
        let [hurried, is_behind, was_scattered, was_light] = [false; 4];
        Self {
            since: now,
            nodes: Vec::new(),
            load: 0,
            hurried,
            is_behind,
            was_scattered,
            was_light,
        }
    }

    /// Call this before each round. `take_waits` says whether a rank has waited since it was last called.
    pub fn advance(&mut self, now: Instant, take_waits: impl FnOnce() -> bool) {
        self.is_behind = false;
        if now - self.since >= PERIOD {
            let was_scattered = !take_waits() && !self.hurried && self.nodes.len() >= NODES;
            *self = Self { was_scattered, was_light: self.load <= LOAD_MAX, ..Self::new(now) };
        }
    }

    /// The round may have left frames behind.
    pub fn skip_pause(&mut self) {
        self.is_behind = true;
    }

    pub fn pauses(&self) -> bool {
        self.is_on() && !self.is_behind
    }

    /// A rank waits, or sends a long payload.
    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn is_on(&self) -> bool {
        self.was_scattered && !self.hurried
    }

    /// Counts a small parcel, and says whether it is unhurried. `stays` if it is for this domain.
    pub fn takes(&mut self, node: HostId, stays: bool, bytes: usize) -> bool {
        if self.nodes.len() < NODES && !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
        self.load += if stays { bytes.div_ceil(LOAD_BYTES) } else { 0 };
        self.is_on() && (!stays || self.was_light && self.load <= LOAD_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a parcel for this domain, and one for another, is unhurried after a period of such traffic.
    fn takes_after(parcels: u64, nodes: u64, waits: bool) -> [bool; 2] {
        let start = Instant::now();
        let mut scatter = Scatter::new(start);
        assert!(!(0..parcels).any(|parcel| scatter.takes(HostId(parcel % nodes), true, 100)));
        scatter.advance(start + PERIOD, || waits);
        [true, false].map(|stays| scatter.takes(HostId(0), stays, 100))
    }

    #[test]
    fn only_a_scatter_that_nobody_waits_for_is_unhurried() {
        assert_eq!(takes_after(50, 50, false), [true, true]);
        assert_eq!(takes_after(50, 8, false), [false, false]);
        assert_eq!(takes_after(50, 50, true), [false, false]);
    }

    #[test]
    fn the_relays_are_spared_a_heavy_load_inside_the_domain() {
        assert_eq!(takes_after(5000, 50, false), [false, true]);
    }
}
