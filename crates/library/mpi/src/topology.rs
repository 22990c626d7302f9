//! Cartesian grids and graphs of ranks.

use crate::{PROC_NULL, Result};

#[derive(Clone, Debug)]
pub enum Topology {
    Cartesian(Grid),
    Graph(Graph),
    Distributed { sources: Edges, destinations: Edges, weighted: bool },
}

/// One rank's edges in one direction.
#[derive(Clone, Debug, Default)]
pub struct Edges {
    pub ranks: Vec<i32>,
    pub weights: Vec<i32>,
}

impl Topology {
    /// The ranks that a neighbourhood collective receives from, and those that it sends to. For a
    /// grid, both are the lower and the upper neighbour on each axis, and may be `MPI_PROC_NULL`.
    pub fn neighbours(&self, rank: usize) -> Result<(Vec<i32>, Vec<i32>)> {
        let both = match self {
            Topology::Cartesian(grid) => {
                let pairs = (0..grid.axes.len()).map(|axis| grid.shift(rank, axis, 1));
                pairs.collect::<Result<Vec<_>>>()?.concat()
            }
            Topology::Graph(graph) => graph.neighbours(rank as i32)?.to_vec(),
            Topology::Distributed { sources, destinations, .. } => {
                return Ok((sources.ranks.clone(), destinations.ranks.clone()));
            }
        };
        Ok((both.clone(), both))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Axis {
    pub length: i32,
    pub periodic: bool,
}

/// Ranks run through it with the last axis fastest.
#[derive(Clone, Debug)]
pub struct Grid {
    pub axes: Vec<Axis>,
}

impl Grid {
    /// A grid that `ranks` can fill.
    pub fn new(axes: Vec<Axis>, ranks: usize) -> Result<Self> {
        ensure!(axes.iter().all(|axis| axis.length >= 0), Dims, "a dimension is negative");
        let grid = Self { axes };
        ensure!(grid.size() <= ranks, Arg, "the grid has {} places for {ranks} ranks", grid.size());
        Ok(grid)
    }

    pub fn size(&self) -> usize {
        self.axes.iter().fold(1, |size, axis| size.saturating_mul(axis.length as usize))
    }

    pub fn coordinates(&self, rank: usize) -> Result<Vec<i32>> {
        ensure!(rank < self.size(), Rank, "there is no rank {} in the grid", rank as i32);
        let mut rest = rank as i32;
        let mut coordinates = vec![0; self.axes.len()];
        for (coordinate, axis) in coordinates.iter_mut().zip(&self.axes).rev() {
            (*coordinate, rest) = (rest % axis.length, rest / axis.length);
        }
        Ok(coordinates)
    }

    /// `None` beyond the end of an axis that is not periodic.
    pub fn rank(&self, coordinates: impl IntoIterator<Item = i64>) -> Option<i32> {
        self.axes.iter().zip(coordinates).try_fold(0, |rank, (axis, coordinate)| {
            let wrapped = coordinate.rem_euclid(axis.length.into());
            (axis.periodic || wrapped == coordinate).then_some(rank * axis.length + wrapped as i32)
        })
    }

    /// The source and the destination of a shift.
    pub fn shift(&self, rank: usize, axis: usize, distance: i32) -> Result<[i32; 2]> {
        ensure!(axis < self.axes.len(), Dims, "the grid has no dimension {}", axis as i32);
        let here = self.coordinates(rank)?;
        Ok([-i64::from(distance), distance.into()].map(|distance| {
            let moved =
                |(at, &c): (usize, &i32)| i64::from(c) + if at == axis { distance } else { 0 };
            self.rank(here.iter().enumerate().map(moved)).unwrap_or(PROC_NULL)
        }))
    }

    /// The grid of the kept axes that passes through `rank`, and its ranks in this one.
    pub fn slice(&self, rank: usize, kept: &[bool]) -> Result<(Grid, Vec<i32>)> {
        let here = self.coordinates(rank)?;
        let mut ranks = vec![0];
        for ((axis, &keep), at) in self.axes.iter().zip(kept).zip(here) {
            let span = if keep { 0..axis.length } else { at..at + 1 };
            ranks = ranks
                .iter()
                .flat_map(|rank| span.clone().map(move |at| rank * axis.length + at))
                .collect();
        }
        let axes = self.axes.iter().zip(kept).filter(|pair| *pair.1).map(|pair| *pair.0).collect();
        Ok((Grid { axes }, ranks))
    }
}

#[derive(Clone, Debug)]
pub struct Graph {
    /// For each rank, where its edges end.
    pub index: Vec<i32>,
    pub edges: Vec<i32>,
}

impl Graph {
    /// A graph that `ranks` can fill.
    pub fn new(index: &[i32], edges: &[i32], ranks: usize) -> Result<Self> {
        ensure!(index.len() <= ranks, Arg, "the graph has {} nodes for {ranks} ranks", index.len());
        ensure!(index.is_sorted() && index.iter().all(|&end| end >= 0), Arg, "the index decreases");
        let inside = edges.iter().all(|&node| (node as usize) < index.len());
        ensure!(inside, Arg, "an edge leads out of the graph");
        Ok(Self { index: index.to_vec(), edges: edges.to_vec() })
    }

    pub fn neighbours(&self, rank: i32) -> Result<&[i32]> {
        let end = self.index.get(rank as usize);
        let end = *end.ok_or_else(|| error!(Rank, "there is no rank {rank} in the graph"))?;
        let start = if rank == 0 { 0 } else { self.index[rank as usize - 1] };
        Ok(&self.edges[start as usize..end as usize])
    }
}

/// `MPI_Dims_create`: fills in the zeros, in falling order and as evenly as possible.
pub fn balance(nodes: i32, lengths: &mut [i32]) -> Result<()> {
    ensure!(nodes > 0, Arg, "a grid cannot have {nodes} nodes");
    let mut rest = nodes;
    for &length in lengths.iter().filter(|&&length| length != 0) {
        ensure!(length > 0 && rest % length == 0, Dims, "{lengths:?} do not divide {nodes}");
        rest /= length;
    }
    let free = lengths.iter().filter(|&&length| length == 0).count();
    ensure!(free > 0 || rest == 1, Dims, "{lengths:?} do not multiply to {nodes}");
    let small = (1..=rest.isqrt()).filter(|divisor| rest % divisor == 0);
    let mut divisors: Vec<_> = small.flat_map(|divisor| [divisor, rest / divisor]).collect();
    divisors.sort_unstable();
    divisors.dedup();
    let mut best = None;
    factorise(rest, free, &divisors, &mut Vec::new(), &mut best);
    let factors = best.unwrap_or_default().into_iter().chain(std::iter::repeat(1));
    lengths.iter_mut().filter(|length| **length == 0).zip(factors).for_each(|(at, f)| *at = f);
    Ok(())
}

/// Extends `chosen` to each falling list of at most `count` factors above one, and keeps the one
/// whose ends, once it is padded with ones, differ least. Of equals it keeps the one whose
/// small factors are largest, as MPICH does.
fn factorise(
    rest: i32,
    count: usize,
    divisors: &[i32],
    chosen: &mut Vec<i32>,
    best: &mut Option<Vec<i32>>,
) {
    let spread =
        |list: &[i32]| list.first().unwrap_or(&1) - list.get(count.wrapping_sub(1)).unwrap_or(&1);
    let rising = |list: &[i32]| (list.len(), list.iter().rev().copied().collect::<Vec<_>>());
    if rest == 1 {
        if best
            .as_deref()
            .is_none_or(|best| (spread(chosen), rising(best)) < (spread(best), rising(chosen)))
        {
            *best = Some(chosen.clone());
        }
        return;
    }
    let places = (count - chosen.len()).min(32) as u32;
    for (at, &divisor) in divisors.iter().enumerate().skip(1) {
        let hopeless = best
            .as_deref()
            .is_some_and(|best| chosen.first().is_some_and(|first| first - divisor > spread(best)));
        if rest % divisor == 0 && divisor.saturating_pow(places) >= rest && !hopeless {
            chosen.push(divisor);
            factorise(rest / divisor, count, &divisors[..=at], chosen, best);
            chosen.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dimensions_are_as_even_as_they_can_be() {
        for (nodes, mut lengths, expected) in [
            (72, vec![0, 0], vec![9, 8]),
            (2000, vec![0, 0, 0], vec![20, 10, 10]),
            (12, vec![0, 3, 0], vec![2, 3, 2]),
            (7, vec![0, 0, 0], vec![7, 1, 1]),
        ] {
            balance(nodes, &mut lengths).unwrap();
            assert_eq!(lengths, expected);
        }
        assert!(balance(7, &mut [2, 0]).is_err());
    }

    #[test]
    fn a_shift_wraps_only_on_a_periodic_axis() {
        let axes = vec![Axis { length: 2, periodic: false }, Axis { length: 3, periodic: true }];
        let grid = Grid::new(axes, 6).unwrap();
        assert_eq!(grid.shift(0, 0, 1).unwrap(), [PROC_NULL, 3]);
        assert_eq!(grid.shift(0, 1, 1).unwrap(), [2, 1]);
        assert_eq!(grid.slice(4, &[true, false]).unwrap().1, [1, 4]);
    }
}
