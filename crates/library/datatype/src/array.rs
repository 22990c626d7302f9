//! Subarrays and distributed arrays, built one axis at a time from the basic constructors.

use crate::{Block, Datatype, DatatypeError};

/// Which axis varies fastest: the last in C, the first in Fortran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrayOrder {
    C,
    Fortran,
}

#[derive(Clone, Copy, Debug)]
pub struct SubarrayAxis {
    pub size: usize,
    pub length: usize,
    pub start: usize,
}

/// How an axis is dealt out. `None` asks for the default block length.
#[derive(Clone, Copy, Debug)]
pub enum Distribution {
    Block(Option<usize>),
    Cyclic(Option<usize>),
    Whole,
}

#[derive(Clone, Copy, Debug)]
pub struct DistributedAxis {
    pub size: usize,
    pub distribution: Distribution,
    pub processes: usize,
}

/// The indices chosen from an axis of `size`: `length` from `start`, and again every `period`.
struct Selection {
    size: usize,
    start: usize,
    length: usize,
    period: usize,
}

impl Datatype {
    pub fn subarray(
        &self,
        axes: &[SubarrayAxis],
        order: ArrayOrder,
    ) -> Result<Datatype, DatatypeError> {
        if axes.iter().any(|axis| axis.start.saturating_add(axis.length) > axis.size) {
            return Err(DatatypeError::Argument("the subarray reaches outside the array"));
        }
        let select =
            |&SubarrayAxis { size, length, start }| Selection { size, start, length, period: size };
        self.select(axes.iter().map(select).collect(), order)
    }

    /// The part of an array that `rank` holds, in a row-major grid of processes.
    pub fn distributed_array(
        &self,
        mut rank: usize,
        axes: &[DistributedAxis],
        order: ArrayOrder,
    ) -> Result<Datatype, DatatypeError> {
        let mut selections = Vec::new();
        for &DistributedAxis { size, distribution, processes } in axes.iter().rev() {
            if processes == 0 {
                return Err(DatatypeError::Argument("an axis of the process grid is empty"));
            }
            let length = match distribution {
                Distribution::Block(Some(length)) if length.saturating_mul(processes) < size => {
                    return Err(DatatypeError::Argument("the blocks do not cover the array"));
                }
                Distribution::Block(length) => length.unwrap_or(size.div_ceil(processes)),
                Distribution::Cyclic(length) => length.unwrap_or(1),
                Distribution::Whole => size,
            };
            let (start, period) = match distribution {
                Distribution::Whole => (0, size),
                _ => (length.saturating_mul(rank % processes), length.saturating_mul(processes)),
            };
            selections.insert(0, Selection { size, start, length, period });
            rank /= processes;
        }
        self.select(selections, order)
    }

    fn select(
        &self,
        mut axes: Vec<Selection>,
        order: ArrayOrder,
    ) -> Result<Datatype, DatatypeError> {
        if order == ArrayOrder::C {
            axes.reverse();
        }
        axes.iter().try_fold(self.clone(), |row, axis| row.select_along(axis))
    }

    fn select_along(&self, axis: &Selection) -> Result<Datatype, DatatypeError> {
        let bytes = |items: usize| {
            let items = i64::try_from(items.min(axis.size)).ok();
            items.and_then(|items| items.checked_mul(self.extent())).ok_or(DatatypeError::TooLarge)
        };
        let available = axis.size.saturating_sub(axis.start);
        let periods = available.checked_div(axis.period).unwrap_or(0);
        let whole = self.vector(periods, axis.length.min(axis.size), bytes(axis.period)?)?;
        let covered = periods * axis.period;
        Datatype::indexed(&[
            Block { count: 1, displacement: bytes(axis.start)?, datatype: &whole },
            Block {
                count: axis.length.min(available - covered),
                displacement: bytes(axis.start + covered)?,
                datatype: self,
            },
        ])?
        .resized(0, bytes(axis.size)?)
    }
}
