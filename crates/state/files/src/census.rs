//! A directory's names in four bytes each, from which a node can tell by itself that a name is free.

use std::ffi::OsStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    /// With one, it covers only the names of that family.
    pub family: Option<Family>,
    /// Their fingerprints. A free name that matches one by chance just costs a call to home.
    pub names: Vec<u32>,
}

/// When a lookup is to bring its directory's census along.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CensusWish {
    Never,
    /// A program that finds its file is reading, and has no use for one.
    IfFree,
    Always,
}

/// Names whose last number is the same. Models end a name with the rank or the tile, as in `ocean.nc.0012` and
/// `T.0000000240.003.001.data`, so one node's files are in few families, and most other nodes' are not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Family(u32);

impl Family {
    /// A tile has two short numbers of one width, which count as one.
    pub fn of(name: &OsStr) -> Self {
        const TILE_DIGITS_MAX: usize = 3;
        let runs = name.as_encoded_bytes().rsplit(|byte| !byte.is_ascii_digit());
        let mut numbers = runs.filter(|run| !run.is_empty());
        let last = numbers.next();
        let width = last.map(<[u8]>::len).filter(|&width| width <= TILE_DIGITS_MAX);
        Self(hash((last, numbers.next().filter(|run| Some(run.len()) == width))) as u32)
    }
}

pub fn fingerprint(name: &OsStr) -> u32 {
    hash(name) as u32
}

/// All hosts of a job run one build, so they agree on this.
pub fn hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tiles_or_ranks_files_are_one_family_whatever_their_field_and_time() {
        let family = |name: &str| Family::of(name.as_ref());
        assert_eq!(family("T.0000000024.003.001.data"), family("Eta.0000000048.003.001.meta"));
        assert_ne!(family("T.0000000024.003.001.data"), family("T.0000000024.004.001.data"));
        assert_eq!(family("19800101.ocean.nc.0012"), family("19800201.ice.nc.0012"));
    }
}
