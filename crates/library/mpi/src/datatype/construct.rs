//! The type constructors. Each records its arguments as `MPI_Type_get_contents` gives them back.

use causeway_datatype::{
    ArrayOrder, Block, Datatype, DatatypeError, DistributedAxis, Distribution, SubarrayAxis,
};

use super::{Held, count, get, register};
use crate::Result;

const DEFAULT_BLOCK_LENGTH: i64 = -49767;

/// How a type was made, with MPICH's numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Combiner {
    #[default]
    Named = 1,
    Duplicate = 2,
    Contiguous = 3,
    Vector = 4,
    ByteVector = 6,
    Indexed = 7,
    ByteIndexed = 9,
    IndexedBlock = 10,
    Struct = 12,
    Subarray = 13,
    DistributedArray = 14,
    FortranReal = 15,
    FortranComplex = 16,
    FortranInteger = 17,
    Resized = 18,
    ByteIndexedBlock = 19,
}

impl Combiner {
    pub fn is_predefined(self) -> bool {
        matches!(
            self,
            Self::Named | Self::FortranReal | Self::FortranComplex | Self::FortranInteger
        )
    }

    fn counts_bytes(self) -> bool {
        matches!(self, Self::ByteVector | Self::ByteIndexed | Self::ByteIndexedBlock | Self::Struct)
    }
}

#[derive(Default)]
pub struct Recipe {
    pub combiner: Combiner,
    pub integers: Vec<i32>,
    pub addresses: Vec<i64>,
    pub large_counts: Vec<i64>,
    pub types: Vec<Held>,
}

/// Whether the program made the call with `int` counts, or its `_c` twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    Int,
    Large,
}

/// One call of a constructor. The combiner says whether displacements count items or bytes.
pub struct Constructor {
    recipe: Recipe,
    width: Width,
    old: Vec<Datatype>,
}

impl Constructor {
    pub fn new(combiner: Combiner, width: Width, types: &[i32]) -> Result<Constructor> {
        let old = types.iter().map(|&handle| get(handle)).collect::<Result<_>>()?;
        let types = types.iter().map(|&handle| Held::new(handle)).collect::<Result<_>>()?;
        Ok(Constructor { recipe: Recipe { combiner, types, ..Recipe::default() }, width, old })
    }

    pub fn contiguous(mut self, items: i64) -> Result<i32> {
        self.record_counts(&[items]);
        let datatype = self.old[0].contiguous(count(items)?)?;
        Ok(self.finish(datatype))
    }

    pub fn vector(mut self, blocks: i64, block_length: i64, stride: i64) -> Result<i32> {
        self.record_counts(&[blocks, block_length]);
        let stride = self.displacements(&[stride])?[0];
        let datatype = self.old[0].vector(count(blocks)?, length(block_length)?, stride)?;
        Ok(self.finish(datatype))
    }

    /// The indexed constructors and the struct. `lengths` has one entry for all blocks, or one for each.
    pub fn blocks(mut self, lengths: &[i64], displacements: &[i64]) -> Result<i32> {
        self.record_counts(&[displacements.len() as i64]);
        self.record_counts(lengths);
        let lengths = lengths.iter().map(|&items| length(items)).collect::<Result<Vec<_>>>()?;
        let blocks: Vec<Block> = (self.displacements(displacements)?.into_iter())
            .zip(lengths.into_iter().cycle().zip(self.old.iter().cycle()))
            .map(|(displacement, (count, datatype))| Block { count, displacement, datatype })
            .collect();
        let datatype = match self.recipe.combiner {
            Combiner::Struct => Datatype::structure(&blocks)?,
            _ => Datatype::indexed(&blocks)?,
        };
        Ok(self.finish(datatype))
    }

    pub fn resized(mut self, lower_bound: i64, extent: i64) -> Result<i32> {
        self.record_addresses(&[lower_bound, extent]);
        let datatype = self.old[0].resized(lower_bound, extent)?;
        Ok(self.finish(datatype))
    }

    pub fn subarray(
        mut self,
        sizes: &[i64],
        lengths: &[i64],
        starts: &[i64],
        order: i32,
    ) -> Result<i32> {
        self.recipe.integers.push(sizes.len() as i32);
        self.record_counts(&[sizes, lengths, starts].concat());
        self.recipe.integers.push(order);
        let axis = |at: usize| {
            Ok(SubarrayAxis {
                size: length(sizes[at])?,
                length: length(lengths[at])?,
                start: length(starts[at])?,
            })
        };
        let axes = (0..sizes.len()).map(axis).collect::<Result<Vec<_>>>()?;
        let datatype = self.old[0].subarray(&axes, array_order(order)?)?;
        Ok(self.finish(datatype))
    }

    /// `grid` holds each axis's distribution, then its block length, then its number of processes.
    pub fn distributed_array(
        mut self,
        size: i32,
        rank: i32,
        sizes: &[i64],
        grid: [&[i32]; 3],
        order: i32,
    ) -> Result<i32> {
        ensure!((0..size).contains(&rank), Rank, "there is no rank {rank} among {size}");
        let [distributions, block_lengths, processes] = grid;
        let product =
            processes.iter().fold(1i64, |product, &axis| product.saturating_mul(axis.into()));
        ensure!(
            product == size.into(),
            Arg,
            "a grid of {processes:?} does not have {size} processes"
        );
        self.recipe.integers.extend([size, rank, sizes.len() as i32]);
        self.record_counts(sizes);
        self.recipe.integers.extend(grid.concat().into_iter().chain([order]));
        let axis = |at: usize| {
            let block_length = || match block_lengths[at].into() {
                DEFAULT_BLOCK_LENGTH => Ok(None),
                given @ 1.. => length(given).map(Some),
                given => Err(error!(Arg, "{given} is not a block length")),
            };
            let distribution = match distributions[at] {
                121 => Distribution::Block(block_length()?),
                122 => Distribution::Cyclic(block_length()?),
                123 => Distribution::Whole,
                other => return Err(error!(Arg, "{other} is not a distribution")),
            };
            Ok(DistributedAxis {
                size: length(sizes[at])?,
                distribution,
                processes: length(processes[at].into())?,
            })
        };
        let axes = (0..sizes.len()).map(axis).collect::<Result<Vec<_>>>()?;
        let datatype = self.old[0].distributed_array(rank as usize, &axes, array_order(order)?)?;
        Ok(self.finish(datatype))
    }

    fn record_counts(&mut self, counts: &[i64]) {
        match self.width {
            Width::Int => self.recipe.integers.extend(counts.iter().map(|&count| count as i32)),
            Width::Large => self.recipe.large_counts.extend(counts),
        }
    }

    fn record_addresses(&mut self, addresses: &[i64]) {
        match self.width {
            Width::Int => self.recipe.addresses.extend(addresses),
            Width::Large => self.recipe.large_counts.extend(addresses),
        }
    }

    /// Records displacements, and gives them in bytes.
    fn displacements(&mut self, given: &[i64]) -> Result<Vec<i64>> {
        if self.recipe.combiner.counts_bytes() {
            self.record_addresses(given);
            return Ok(given.to_vec());
        }
        self.record_counts(given);
        let bytes = given.iter().map(|items| items.checked_mul(self.old[0].extent()));
        Ok(bytes.collect::<Option<_>>().ok_or(DatatypeError::TooLarge)?)
    }

    fn finish(self, datatype: Datatype) -> i32 {
        register(datatype, self.recipe, false)
    }
}

fn length(length: i64) -> Result<usize> {
    usize::try_from(length).map_err(|_| error!(Arg, "a length or position of {length} is negative"))
}

fn array_order(order: i32) -> Result<ArrayOrder> {
    match order {
        56 => Ok(ArrayOrder::C),
        57 => Ok(ArrayOrder::Fortran),
        _ => Err(error!(Arg, "{order} is neither MPI_ORDER_C nor MPI_ORDER_FORTRAN")),
    }
}
