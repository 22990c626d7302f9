//! Few neighbours: a deferred datagram crosses its domain by one leg along a row and one along a column.
//!
//! A node of a grid of N writes to about 2√N others and not to N, so its turns come that much more
//! often for the same packet budget, as in Charm++'s TRAM. Only the sender needs the grid: a middle
//! node passes on whatever is for another, so nodes that disagree about it lose nothing.

use causeway_wire::HostId;
use rustc_hash::FxHashMap;

use crate::turns::Cadence;

/// A node's budget pays for so many writes in a step: to a row or column of this many, itself left out,
/// and to its relay.
const WRITES_A_STEP: usize = 6;
/// Up to this many nodes form one row. A second leg would cost more than their few writes.
const ROW_NODES_MAX: usize = 16;

/// A way to a node that shares neither row nor column with this one.
#[derive(Clone, Copy)]
struct Corner {
    middle: HostId,
    cadence: Cadence,
}

#[derive(Default)]
pub struct Grid {
    /// When to write to each node of the same row or column.
    neighbours: FxHashMap<HostId, Cadence>,
    corners: FxHashMap<HostId, [Corner; 2]>,
}

impl Grid {
    /// `nodes` are in the same order on every node.
    pub fn new(own: HostId, nodes: &[HostId]) -> Grid {
        let place = nodes.iter().position(|node| *node == own);
        let Some(place) = place.filter(|_| nodes.len() > WRITES_A_STEP) else {
            return Grid::default();
        };
        let is_row = nodes.len() <= ROW_NODES_MAX;
        let width = if is_row { nodes.len() } else { (nodes.len() - 1).isqrt() + 1 };
        // Longer rows take two steps each. With more, the two legs would pass their aim of 40 ms.
        let steps = if is_row || width <= WRITES_A_STEP { 1 } else { 2 };
        let [row, column] = [0, steps].map(|phase| Cadence { period: 2 * steps, phase });
        let corner = |row_of: usize, column_of: usize, cadence| {
            let middle = *nodes.get(row_of / width * width + column_of % width)?;
            Some(Corner { middle, cadence })
        };
        let mut grid = Grid::default();
        for (to, node) in nodes.iter().enumerate().filter(|(to, _)| *to != place) {
            if to / width == place / width {
                grid.neighbours.insert(*node, row);
            } else if to % width == place % width {
                grid.neighbours.insert(*node, column);
            } else {
                let (first, second) = (corner(place, to, row), corner(to, place, column));
                let either = first.or(second).expect("only the last row can be short");
                grid.corners.insert(*node, [first, second].map(|it| it.unwrap_or(either)));
            }
        }
        grid
    }

    pub fn cadence(&self, neighbour: HostId) -> Option<Cadence> {
        self.neighbours.get(&neighbour).copied()
    }

    /// The two nodes that share a row or column with this one and with `to`, if `to` itself shares none.
    /// The first is in this node's row if there is one. The flag says that the second is written to sooner.
    #[inline]
    pub fn middles(&self, to: HostId, step: u64) -> Option<([HostId; 2], bool)> {
        let [first, second] = self.corners.get(&to)?;
        Some(([first.middle, second.middle], second.cadence.next(step) < first.cadence.next(step)))
    }

    pub fn is_two_legs_from(&self, to: HostId) -> bool {
        self.corners.contains_key(&to)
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
                    let middles = grid.middles(to, 0).map(|(middles, _)| middles);
                    neighbours.extend(middles.unwrap_or([to; 2]));
                    for middle in middles.into_iter().flatten() {
                        // The second leg has the turn that follows the first.
                        let first = grid.cadence(middle).unwrap();
                        let second = grids[middle.0 as usize].cadence(to).unwrap();
                        assert_eq!(second.next(first.phase), first.phase + first.period / 2);
                    }
                }
                assert!(neighbours.len() as u64 <= (2 * count.isqrt()).max(15), "{count} nodes");
            }
        }
    }
}
