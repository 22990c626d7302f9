//! How many kept files home checks in one round trip.

use causeway_fence::Horizon;

use super::knowledge::Asked;

const FILES_FIRST: usize = 64;
/// Home has to read each.
const FILES_MAX: usize = 1024;
/// Checking a small file costs home a thousandth of the round trip that it may save.
const GROWTH: usize = 8;

pub struct Batches {
    /// How many files were found here since the last batch.
    lookups_saved: usize,
    /// When that was, and how many it could have had.
    last: Option<(Asked, usize)>,
}

impl Default for Batches {
    fn default() -> Self {
        Self { lookups_saved: FILES_FIRST / GROWTH, last: None }
    }
}

impl Batches {
    /// For one that needed no call to home.
    pub fn count_lookup(&mut self, was_batched: bool) {
        self.lookups_saved += usize::from(was_batched);
    }

    /// Gives the size of a new batch. As with reading ahead, it grows with what the last one turned out to save. If
    /// that one's answers are still good, it was too small.
    pub fn begin(&mut self, asked: Asked, horizon: Horizon) -> usize {
        let too_few = self.last.filter(|(last, _)| last.is_current(horizon));
        let earned = std::mem::take(&mut self.lookups_saved).max(too_few.map_or(0, |last| last.1));
        let count = (GROWTH * earned).clamp(2, FILES_MAX);
        self.last = Some((asked, count));
        count
    }
}
