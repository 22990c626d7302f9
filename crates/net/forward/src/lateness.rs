//! Whether a relay stays slow. One that stalls for a moment every second is never suspect for long, but
//! holds up every job that has a message in it.

/// The weight of one answer. A busy hop gets 64 in five seconds.
const WEIGHT: f32 = 1.0 / 64.0;

/// A hop lags from when this share of its answers is late, and that is so many times any rival's share.
const LAG_BEGINS: (f32, f32) = (0.06, 4.0);
/// An avoided hop is pinged rarely, so it takes a minute or more to fall to these.
const LAG_ENDS: (f32, f32) = (0.02, 2.0);

/// The share of a hop's recent answers that came late.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    share: f32,
    lags: bool,
}

impl Lateness {
    /// Takes an answer, and says whether that has begun or ended a lag. `rivals` are the working hops to
    /// the domain's other relays, so at most one relay of a domain lags.
    pub fn count(&mut self, is_late: bool, rivals: impl Iterator<Item = Self>) -> bool {
        self.share += (f32::from(is_late) - self.share) * WEIGHT;
        let (share_min, ratio_min) = if self.lags { LAG_ENDS } else { LAG_BEGINS };
        let lags = self.share >= share_min && {
            let worst = rivals.map(|rival| rival.share).reduce(f32::max);
            worst.is_some_and(|worst| self.share >= worst * ratio_min)
        };
        std::mem::replace(&mut self.lags, lags) != lags
    }

    pub fn lags(&self) -> bool {
        self.lags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether each hop lags, after so many answers of which every so-manyth was late.
    fn after(hops: &mut [Lateness], answers: usize, late_every: &[usize]) -> Vec<bool> {
        for answer in 1..=answers {
            for (at, every) in late_every.iter().enumerate() {
                let mut rivals = hops.to_vec();
                rivals.remove(at);
                hops[at].count(answer % every == 0, rivals.into_iter());
            }
        }
        hops.iter().map(Lateness::lags).collect()
    }

    #[test]
    fn a_relay_lags_only_while_it_is_late_far_more_often_than_all_the_others() {
        let fresh = || [Lateness::default(); 3];
        assert_eq!(after(&mut fresh(), 3, &[1, 999, 999]), [false; 3], "one bad moment");
        assert_eq!(after(&mut fresh(), 500, &[5, 8, 10]), [false; 3], "overload");
        assert_eq!(after(&mut fresh()[..1], 500, &[5]), [false], "no other way");
        let hops = &mut fresh();
        assert_eq!(after(hops, 100, &[11, 999, 999]), [true, false, false]);
        assert_eq!(after(hops, 500, &[30, 999, 999]), [true, false, false]);
        assert_eq!(after(hops, 100, &[999; 3]), [false; 3]);
    }
}
