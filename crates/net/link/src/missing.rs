//! Tells datagrams that are late from those that are lost, and an outage from other loss.
//!
//! As in RACK (RFC 8985), a datagram is lost once one that was sent a reordering window later has
//! arrived. The window is measured. All times here are the sender's stamps, in microseconds.

use std::collections::VecDeque;
use std::ops::Range;

use crate::datagram::Arrivals;

/// The greatest lateness is forgotten after one to two of these.
const LATENESS_LIFETIME: u32 = 4_000_000;
/// A datagram that is later than this might as well have been lost.
const LATENESS_MAX: u32 = 100_000;
/// A quarter of the packets 20 ms late at 6 Gbit/s make 2,000. Past this the oldest count as lost.
const HOLES_MAX: usize = 8192;
/// A full queue drops some datagrams and passes others. An outage takes at least so many in a row, for so long.
const OUTAGE_DATAGRAMS_MIN: u64 = 6;
const OUTAGE_LENGTH_MIN: u32 = 1000;
/// A queue that is overrun loses runs among other losses. Those before an outage, which fade by half in this
/// time, are at most this share of its own.
const LOSS_HALF_LIFE: f64 = 2000.0;
const OTHER_LOSS_MAX: f64 = 0.25;
/// A new link overruns a slow path for a round trip, and has no losses yet to compare with.
const OVERRUN_AT_START: u32 = 200_000;
/// A policer that is seldom refilled loses in runs too, but its runs end at its refills, which are regular.
const REFILL_PERIOD_MAX: u32 = 250_000;
const REFILL_JITTER: u32 = 1000;
/// For other runs that the sender causes: outages may take one part in this many of the time, and this long
/// at once. Each counts for a least time, which allows ten a second.
const OUTAGE_SHARE: u32 = 20;
const OUTAGE_CREDIT_MAX: u32 = 100_000;
const OUTAGE_COST_MIN: u32 = 5000;

/// Datagrams in a row that have not come, and the stamps of their neighbours that have.
struct Hole {
    serials: Range<u64>,
    before: u32,
    after: u32,
}

#[derive(Default)]
pub struct Missing {
    /// Those that may yet be filled, oldest first.
    holes: VecDeque<Hole>,
    /// The greatest of this lifetime, and of the one before.
    lateness: [u32; 2],
    lateness_age: u32,
    /// Of the link, as far as it fits.
    age: u32,
    /// A decaying count of lost datagrams, and when it was right.
    lost_lately: (f64, u32),
    /// The time of outages that has yet to be made up for.
    outage_debt: u32,
    /// Of the last two runs of loss.
    run_ends: [u32; 2],
}

/// How much later `stamp` is than `earlier`, on a clock that wraps.
fn since(stamp: u32, earlier: u32) -> u32 {
    (stamp.wrapping_sub(earlier) as i32).max(0) as u32
}

impl Missing {
    /// Takes in a datagram before `arrivals` counts it, and keeps their figures on missing ones up to date.
    pub fn note(&mut self, serial: u64, stamp: u32, arrivals: &mut Arrivals) {
        if serial < arrivals.expected {
            self.lateness[0] = self.lateness[0].max(since(arrivals.stamp, stamp).min(LATENESS_MAX));
            arrivals.awaited -= u64::from(self.fill(serial, stamp));
        } else {
            let before = if arrivals.expected == 0 { stamp } else { arrivals.stamp };
            self.pass_time(since(stamp, before));
            if serial > arrivals.expected {
                arrivals.awaited += serial - arrivals.expected;
                let serials = arrivals.expected..serial;
                self.holes.push_back(Hole { serials, before, after: stamp });
            }
        }
        let lateness = self.lateness[0].max(self.lateness[1]);
        arrivals.reordering = lateness + lateness / 8;
        let latest = if serial < arrivals.expected { arrivals.stamp } else { stamp };
        loop {
            let is_full = self.holes.len() > HOLES_MAX;
            let is_lost =
                |hole: &mut Hole| is_full || since(latest, hole.after) >= arrivals.reordering;
            let Some(hole) = self.holes.pop_front_if(is_lost) else { break };
            let count = hole.serials.end - hole.serials.start;
            arrivals.awaited -= count;
            if self.is_outage(&hole) {
                arrivals.in_outages += count;
            }
        }
    }

    fn pass_time(&mut self, time: u32) {
        self.outage_debt = self.outage_debt.saturating_sub(time.div_ceil(OUTAGE_SHARE));
        self.age = self.age.saturating_add(time);
        self.lateness_age += time;
        if self.lateness_age >= LATENESS_LIFETIME {
            (self.lateness, self.lateness_age) = ([0, self.lateness[0]], 0);
        }
    }

    /// Returns whether the datagram was still awaited.
    fn fill(&mut self, serial: u64, stamp: u32) -> bool {
        let at = self.holes.partition_point(|hole| hole.serials.end <= serial);
        let Some(hole) = self.holes.get_mut(at).filter(|hole| hole.serials.contains(&serial))
        else {
            return false;
        };
        let Range { start, end } = hole.serials;
        let older = Hole { serials: start..serial, before: hole.before, after: stamp };
        (hole.serials, hole.before) = (serial + 1..end, stamp);
        if hole.serials.is_empty() {
            self.holes.remove(at);
        }
        if !older.serials.is_empty() {
            self.holes.insert(at, older);
        }
        true
    }

    /// Judges a hole that will not be filled.
    fn is_outage(&mut self, hole: &Hole) -> bool {
        let datagrams = hole.serials.end - hole.serials.start;
        let length = since(hole.after, hole.before);
        let (lost, at) = self.lost_lately;
        let lost = lost * (-f64::from(hole.before.wrapping_sub(at)) / LOSS_HALF_LIFE).exp2();
        let is_run = datagrams >= OUTAGE_DATAGRAMS_MIN && length >= OUTAGE_LENGTH_MIN;
        let is_alone = lost < datagrams as f64 * OTHER_LOSS_MAX && self.age >= OVERRUN_AT_START;
        let is_outage =
            is_run && is_alone && !self.note_regular(hole.after) && self.take_credit(length);
        self.lost_lately = (if is_outage { lost } else { lost + datagrams as f64 }, hole.after);
        is_outage
    }

    /// Whether this run's end and the last two are evenly spaced.
    fn note_regular(&mut self, end: u32) -> bool {
        let [earlier, last] = self.run_ends;
        self.run_ends = [last, end];
        let period = end.wrapping_sub(last);
        period <= REFILL_PERIOD_MAX && period.abs_diff(last.wrapping_sub(earlier)) < REFILL_JITTER
    }

    fn take_credit(&mut self, length: u32) -> bool {
        let debt = self.outage_debt.saturating_add(length.max(OUTAGE_COST_MIN));
        self.outage_debt = debt.min(OUTAGE_CREDIT_MAX);
        debt <= OUTAGE_CREDIT_MAX
    }
}
