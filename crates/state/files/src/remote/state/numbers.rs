//! Home's numbers for the files that this node made without waiting, and so numbered itself.

use std::collections::BTreeMap;

use bytes::Bytes;

const PAIR_BYTES: usize = 2 * size_of::<u64>();

#[derive(Default)]
pub struct Numbers {
    /// The provisional ones, by home's.
    provisional: BTreeMap<u64, u64>,
    /// How many files home has yet to make.
    pending: usize,
}

impl Numbers {
    /// For a file that home is about to be asked to make.
    pub fn expect(&mut self) {
        self.pending += 1;
    }

    /// Takes home's answer, which has no number if it failed.
    pub fn note(&mut self, provisional: u64, at_home: Option<u64>) {
        self.pending = self.pending.checked_sub(1).expect("each answer was expected");
        self.provisional.extend(at_home.map(|at_home| (at_home, provisional)));
    }

    pub fn is_complete(&self) -> bool {
        self.pending == 0
    }

    /// As many pairs of home's number and the provisional one as there is `room` for, in order of home's and
    /// starting at `first`.
    pub fn list(&self, first: u64, room: u32) -> Bytes {
        let pairs = self.provisional.range(first..).take(room as usize / PAIR_BYTES);
        pairs
            .flat_map(|(at_home, here)| [at_home, here].map(|n| n.to_ne_bytes()))
            .flatten()
            .collect()
    }
}
