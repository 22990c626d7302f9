//! The fixed reduction tree: the complete binary tree over rank numbers, cut off at the last rank.

/// The ranks `start..end`, which are all the leaves under one vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Subtree {
    pub start: u32,
    pub end: u32,
}

impl Subtree {
    pub fn leaf(rank: u32) -> Subtree {
        Subtree { start: rank, end: rank + 1 }
    }

    /// The largest subtree that ends just before `rank`.
    pub fn before(rank: u32) -> Subtree {
        Subtree { start: rank & (rank - 1), end: rank }
    }

    /// The left and right operands. The left one is the largest power of two that leaves a right one.
    pub fn halves(self) -> (Subtree, Subtree) {
        assert!(self.end - self.start > 1, "a plan needs the value of a rank that sends none");
        let middle = self.start + (self.end - self.start).next_power_of_two() / 2;
        (Subtree { end: middle, ..self }, Subtree { start: middle, ..self })
    }
}

/// The largest subtrees that hold only these ranks, in a tree over `leaves` ranks. A run of
/// consecutive ranks gives at most two for each level of the tree.
pub(crate) fn forest(ranks: impl Iterator<Item = u32>, leaves: u32) -> Vec<Subtree> {
    let mut ranks: Vec<u32> = ranks.filter(|&rank| rank < leaves).collect();
    ranks.sort_unstable();
    let mut forest = Vec::new();
    for run in ranks.chunk_by(|a, b| a + 1 == *b) {
        let (mut start, limit) = (run[0], run[0] + run.len() as u32);
        while start < limit {
            let ends = (0..=start.trailing_zeros().min(31))
                .map(|level| start.saturating_add(1 << level).min(leaves));
            let end = ends.take_while(|&end| end <= limit).last().expect("a leaf fits");
            forest.push(Subtree { start, end });
            start = end;
        }
    }
    forest
}
