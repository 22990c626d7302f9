//! Which ranks must stay in one domain, at several degrees of "must".

use crate::{RankNeeds, Workload};

/// A bond holds at a level if parting it would add more than this share to the job's time.
const LEVELS: [f64; 6] = [0.02, 0.08, 0.3, 1.2, 5.0, f64::INFINITY];

/// Partitions of the ranks, from the coarsest, which no link would slow, down to single ranks and tied groups. In each,
/// clusters that were one at a coarser level stand together, so that packing in order parts few of them.
pub(crate) fn partitions(
    workload: &Workload,
    needs: &[RankNeeds],
    round_trip: f64,
    compute: f64,
) -> Vec<Vec<Vec<usize>>> {
    let size = workload.work.len();
    let stalls: Vec<f64> =
        workload.bonds.iter().map(|bond| bond.stall(round_trip, compute)).collect();
    let mut sets = Sets((0..size).collect());
    (0..size).for_each(|rank| sets.unite(rank, needs[rank].tie.unwrap_or(rank)));
    let mut labels: Vec<Vec<usize>> = Vec::new();
    for level in LEVELS.into_iter().rev() {
        for (bond, _) in
            workload.bonds.iter().zip(&stalls).filter(|(_, stall)| **stall > level * compute)
        {
            bond.ranks.windows(2).for_each(|pair| sets.unite(pair[0], pair[1]));
        }
        labels.push((0..size).map(|rank| sets.lowest(rank)).collect());
    }
    labels.dedup();

    let mut order: Vec<usize> = (0..size).collect();
    labels.iter().for_each(|level| order.sort_by_key(|&rank| level[rank]));
    let clusters = |level: &Vec<usize>| {
        order.chunk_by(|&a, &b| level[a] == level[b]).map(<[_]>::to_vec).collect()
    };
    labels.iter().rev().map(clusters).collect()
}

/// For each of `size` ranks that is in one of `pairs`, the lowest rank to which a chain of them leads.
pub fn ties(size: usize, pairs: impl IntoIterator<Item = (usize, usize)>) -> Vec<Option<usize>> {
    let (mut sets, mut is_tied) = (Sets((0..size).collect()), vec![false; size]);
    for (a, b) in pairs {
        sets.unite(a, b);
        (is_tied[a], is_tied[b]) = (true, true);
    }
    (0..size).map(|rank| is_tied[rank].then(|| sets.lowest(rank))).collect()
}

/// Disjoint sets, each known by its lowest rank.
struct Sets(Vec<usize>);

impl Sets {
    fn lowest(&mut self, mut rank: usize) -> usize {
        while self.0[rank] != rank {
            self.0[rank] = self.0[self.0[rank]];
            rank = self.0[rank];
        }
        rank
    }

    fn unite(&mut self, a: usize, b: usize) {
        let (a, b) = (self.lowest(a), self.lowest(b));
        self.0[a.max(b)] = a.min(b);
    }
}
