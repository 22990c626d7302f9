//! The times at which a link loses every packet.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Conditions;

/// Bursts begin at independent times, and may overlap. Those follow from the seed and from when the
/// rate was set, whatever the traffic.
pub struct Bursts {
    random: SmallRng,
    next_start: Duration,
    end: Duration,
}

impl Bursts {
    pub fn new(conditions: &Conditions, seed: u64, now: Duration) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        let mut bursts = Self { random, next_start: now, end: Duration::ZERO };
        bursts.draw_next(conditions);
        bursts
    }

    pub fn is_on(&mut self, conditions: &Conditions, now: Duration) -> bool {
        while self.next_start <= now {
            self.end = self.next_start + Duration::from_secs_f64(conditions.burst_ms / 1000.0);
            self.draw_next(conditions);
        }
        now < self.end
    }

    fn draw_next(&mut self, conditions: &Conditions) {
        // At a rate of zero this is no duration, and so no burst comes.
        let gap_s = -(1.0 - self.random.random::<f64>()).ln() / conditions.bursts_per_s;
        let gap = Duration::try_from_secs_f64(gap_s).unwrap_or(Duration::MAX);
        self.next_start = self.next_start.saturating_add(gap);
    }
}
