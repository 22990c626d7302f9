//! Tells from a sample whether running ranks have enough pages in common to repay a scan of them all.

use causeway_checkpoint::carrier::PAGE;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Mover;
use crate::pages::{Key, Seed};
use crate::scan::{self, Scan};

/// The sample has one page in this many. A page that two ranks share is in both samples with the
/// square of that chance.
const PAGES_PER_SAMPLE: usize = 16;
/// A scan takes about a third as long as a move over a fast link, and less over a slow one.
const SHARED_PERCENT_MIN: usize = 2;
/// With fewer for each rank, a sample says too little and the whole scan takes no time.
const SAMPLED_PAGES_MIN: usize = (64 << 20) / PAGE / PAGES_PER_SAMPLE;

impl Mover {
    /// Whether the processes that keepers started as `pids` have little in common. In doubt they have more.
    pub async fn are_unlike(&self, pids: Vec<u32>) -> bool {
        if pids.len() < 2 {
            return false;
        }
        let samples =
            self.blocking(move |_| pids.into_iter().map(sample).collect::<Option<Vec<_>>>());
        samples.await.is_some_and(|samples| have_little_in_common(&samples))
    }
}

fn sample(pid: u32) -> Option<Vec<Key>> {
    let is_sampled = |address: usize| {
        let hash = xxh3_64_with_seed(&address.to_le_bytes(), pid.into());
        (hash as usize).is_multiple_of(PAGES_PER_SAMPLE)
    };
    let scan = Scan::of_some(scan::rank_pid(pid), Seed::default(), None, is_sampled);
    Some(scan.ok()?.offer(true).keys)
}

/// Each sample's keys are distinct.
fn have_little_in_common(samples: &[Vec<Key>]) -> bool {
    let mut keys = samples.concat();
    keys.sort_unstable();
    let repeats = keys.array_windows().filter(|[one, next]| one == next).count();
    let is_telling = keys.len() >= samples.len() * SAMPLED_PAGES_MIN;
    // Of the pages that all ranks have, a sampled one meets each other rank's with the sample's chance.
    let shared = repeats * PAGES_PER_SAMPLE * 2 / (samples.len() - 1);
    is_telling && shared * 100 < keys.len() * SHARED_PERCENT_MIN
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn only_large_ranks_that_share_next_to_nothing_are_unlike() {
        let mut random = StdRng::seed_from_u64(1);
        for ranks in [2, 8] {
            for (pages, common, expected) in
                [(99_000, 200, true), (99_000, 9000, false), (5000, 0, false)]
            {
                let samples = Vec::from_iter((1..=ranks).map(|rank| {
                    let sampled =
                        (0..pages).filter(|_| random.random_ratio(1, PAGES_PER_SAMPLE as u32));
                    sampled
                        .map(|page| Key(if page < common { page } else { rank << 32 | page }))
                        .collect()
                }));
                assert_eq!(
                    have_little_in_common(&samples),
                    expected,
                    "{ranks} with {common} of {pages}"
                );
            }
        }
    }
}
