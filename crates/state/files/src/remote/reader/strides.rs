//! Foresees a reader's next records. A model opens its forcing, reads its part of one record, and closes it again,
//! so no open file ever shows a run of reads.

use std::collections::VecDeque;
use std::ops::Range;

/// The most runs of reads that may belong to one record, as of a header and several variables.
const RUNS_PER_RECORD_MAX: usize = 16;

/// A record's variables may be as evenly spaced as the records are, so one stride is not enough.
const STRIDES_MAX: usize = 2;

/// The rest of a longer run is left to the reading ahead of its open file.
const RUN_BYTES_MAX: u64 = 16 << 20;

/// One thread's reads of one file.
#[derive(Default)]
pub struct Strides {
    /// Where its last runs began, the latest first.
    starts: VecDeque<u64>,
    /// The open file of the latest run, and where that ends.
    end: Option<(u64, u64)>,
    /// The distances by which the latest run has advanced twice.
    strides: Vec<u64>,
}

impl Strides {
    /// Notes a read through an open `file`, and gives the ranges that are likely to be read in its place later.
    pub fn after(&mut self, file: u64, read: &Range<u64>) -> Vec<Range<u64>> {
        if self.end.replace((file, read.end)) != Some((file, read.start)) {
            self.starts.truncate(2 * RUNS_PER_RECORD_MAX);
            self.starts.push_front(read.start);
            let strides = (1..=RUNS_PER_RECORD_MAX).filter_map(|runs| self.stride(runs));
            self.strides = strides.take(STRIDES_MAX).collect();
        }
        let strides = self.strides.iter().filter(|_| read.end - self.starts[0] <= RUN_BYTES_MAX);
        strides.map(|&by| read.start.saturating_add(by)..read.end.saturating_add(by)).collect()
    }

    /// The stride, if a record has this many runs.
    fn stride(&self, runs: usize) -> Option<u64> {
        let advance = |at: usize| self.starts.get(at)?.checked_sub(*self.starts.get(at + runs)?);
        advance(0).filter(|&stride| stride > 0 && advance(runs) == Some(stride))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 100 bytes at each offset of each record, with a new open file for each. Counts the reads that were not foreseen.
    fn surprises(records: impl Iterator<Item = Vec<u64>>) -> usize {
        let (mut strides, mut foreseen, mut surprises) = (Strides::default(), Vec::new(), 0);
        for (file, offsets) in (0..).zip(records) {
            for read in offsets.into_iter().map(|start| start..start + 100) {
                surprises += usize::from(!foreseen.contains(&read));
                foreseen.extend(strides.after(file, &read));
                foreseen.push(read);
            }
        }
        surprises
    }

    #[test]
    fn from_the_fourth_record_on_every_read_is_foreseen() {
        assert_eq!(surprises((0..50).map(|record| vec![record * 100])), 3);
        assert_eq!(surprises((0..50).map(|at| vec![at * 9000, at * 9000 + 100])), 6);
        let after_header = |at: u64| vec![0, 500 + at * 9000, 1500 + at * 9000, 2500 + at * 9000];
        assert!(surprises((0..50).map(after_header)) <= 10);
    }

    #[test]
    fn a_plain_run_and_scattered_reads_foresee_nothing() {
        let mut strides = Strides::default();
        assert!((0..50).all(|at| strides.after(0, &(at * 100..at * 100 + 100)).is_empty()));
        assert!((9..50).all(|at| strides.after(at, &(at * at * 99..at * at * 99 + 1)).is_empty()));
    }
}
