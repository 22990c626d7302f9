//! Successive readings of a job's ranks, and how long they must go on before a plan may rest on them.
//! `journal/watching-whole-steps.md` has the measures.

use std::time::Duration;

use causeway_wire::RankMap;

use crate::{Observation, Pool, Profile, Workload};

/// For a job with short steps, in which something was seen too seldom to know its rate.
const LENGTH_USUAL_MAX: Duration = Duration::from_secs(8);

/// For a job with long steps. Splitting it blindly could slow it manyfold.
const LENGTH_MAX: Duration = Duration::from_secs(60);

/// A step's messages come in a burst, and its work in the lull that follows. A watch that ends partway through a
/// step has the one without the other, so it must span enough steps for one not to matter.
const LULLS_MIN: u32 = 4;

/// Has an entry for each rank.
pub struct Watch {
    observations: Vec<Observation>,
    lulls: Vec<Lulls>,
}

/// The spells in which a rank met no other.
#[derive(Clone, Copy, Default)]
struct Lulls {
    /// On the rank's clock, halfway between the readings around its last meeting.
    began: Duration,
    longest: Duration,
}

impl Watch {
    pub fn new(first: Vec<Profile>) -> Self {
        let lulls = first.iter().map(|at| Lulls { began: at.now, longest: Duration::ZERO });
        let observe = |at: &Profile| Observation { before: at.clone(), after: at.clone() };
        Self { lulls: lulls.collect(), observations: first.iter().map(observe).collect() }
    }

    pub fn add(&mut self, reading: Vec<Profile>) {
        assert_eq!(reading.len(), self.observations.len(), "a reading has every rank");
        for ((seen, lulls), next) in self.observations.iter_mut().zip(&mut self.lulls).zip(reading)
        {
            let half_gap = next.now.saturating_sub(seen.after.now) / 2;
            if next.meetings == seen.after.meetings {
                let length = next.now.saturating_sub(lulls.began) + half_gap;
                lulls.longest = lulls.longest.max(length);
            } else {
                lulls.began = next.now - half_gap;
            }
            seen.after = next;
        }
    }

    /// As [`Workload::new`], from the first reading and the last.
    pub fn workload(&self, pool: &Pool, map: &RankMap, confirmed: bool) -> Workload {
        Workload::new(pool, map, &self.observations, confirmed)
    }

    /// How long the whole watch should last, to judge by `workload`, which is what it has shown so far.
    pub fn length_wanted(&self, workload: &Workload) -> Duration {
        if workload.misses_a_phase() {
            return LENGTH_MAX;
        }
        let least = if workload.is_steady() { Duration::ZERO } else { LENGTH_USUAL_MAX };
        (self.long_lull() * LULLS_MIN).clamp(least, LENGTH_MAX)
    }

    /// What a tenth of the ranks exceed. A rank that meets others too seldom for a link to slow it has none.
    fn long_lull(&self) -> Duration {
        let lull = |(seen, lulls): (&Observation, &Lulls)| {
            if seen.meets_often() { lulls.longest } else { Duration::ZERO }
        };
        let mut lulls = Vec::from_iter(self.observations.iter().zip(&self.lulls).map(lull));
        lulls.sort_unstable();
        lulls.iter().rev().nth(lulls.len() / 10).copied().unwrap_or_default()
    }
}
