//! Few neighbours: a deferred datagram crosses its domain by row and then by column.
//!
//! A node of a grid of N writes to about 2√N others and not to N, so its turns come that much more
//! often for the same packet budget, as in Charm++'s TRAM. Only the sender needs the grid: a middle
//! node passes on whatever is for another, so nodes that disagree about it lose nothing.

use causeway_wire::HostId;
use rustc_hash::FxHashMap;

/// Up to this many nodes form one row. A second leg would cost more than their few writes.
const ROW_NODES_MAX: usize = 16;

/// For each node that shares neither row nor column with this one, the two that share one with
/// each. The first is in this node's row, if there is one.
#[derive(Default)]
pub struct Grid(FxHashMap<HostId, [HostId; 2]>);

impl Grid {
    /// `nodes` are in the same order on every node.
    pub fn new(own: HostId, nodes: &[HostId]) -> Grid {
        let place = nodes.iter().position(|node| *node == own);
        let Some(place) = place.filter(|_| nodes.len() > ROW_NODES_MAX) else {
            return Grid::default();
        };
        let width = (nodes.len() - 1).isqrt() + 1;
        let corner = |row_of: usize, column_of: usize| {
            nodes.get(row_of / width * width + column_of % width).copied()
        };
        let middles = (0..nodes.len()).filter_map(|to| {
            // Only the last row can be short, so one of the two exists.
            let (first, second) = (corner(place, to), corner(to, place));
            let middles = [first.or(second)?, second.or(first)?];
            (!middles.contains(&own)).then_some((nodes[to], middles))
        });
        Grid(middles.collect())
    }

    pub fn middles(&self, to: HostId) -> Option<[HostId; 2]> {
        self.0.get(&to).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn both_legs_of_every_route_join_neighbours_and_those_are_few() {
        for count in [1, 16, 17, 24, 25, 26, 48, 91] {
            let nodes: Vec<_> = (0..count).map(HostId).collect();
            let grids: Vec<_> = nodes.iter().map(|own| Grid::new(*own, &nodes)).collect();
            for (grid, own) in grids.iter().zip(&nodes) {
                let mut neighbours = BTreeSet::new();
                for &to in nodes.iter().filter(|to| *to != own) {
                    neighbours.extend(grid.middles(to).unwrap_or([to; 2]));
                    for middle in grid.middles(to).into_iter().flatten() {
                        assert!(middle != to && grids[middle.0 as usize].middles(to).is_none());
                    }
                }
                assert!(neighbours.len() as u64 <= (2 * count.isqrt()).max(15), "{count} nodes");
            }
        }
    }
}
