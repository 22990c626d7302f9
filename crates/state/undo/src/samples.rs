//! Tells a file that has only grown, or got a new time, from one whose bytes have changed.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use causeway_watch::Found;
use serde::{Deserialize, Serialize};

use crate::identity::hash;
use crate::inputs::{HASHED_BYTES_MAX, Stamp};

/// A large file is read in so many places, from its start to its end.
const PIECES: u64 = 16;
const PIECE_BYTES: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sample {
    pub stamp: Stamp,
    hash: Option<u128>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    None,
    Growth,
    Other,
}

impl Sample {
    pub fn of(file: &Found) -> Self {
        Self { stamp: Stamp::of(file), hash: hash_below(&file.path, file.stat.stx_size) }
    }

    /// Nothing, if it is another file.
    pub fn change_to(&self, file: &Found) -> Option<Change> {
        let (then, now) = (self.stamp, Stamp::of(file));
        let has_old_bytes =
            || self.hash.is_some() && self.hash == hash_below(&file.path, then.size);
        (now.inode == then.inode).then(|| match now.size > then.size {
            true if has_old_bytes() => Change::Growth,
            false if now == then || then.size <= HASHED_BYTES_MAX && has_old_bytes() => {
                Change::None
            }
            _ => Change::Other,
        })
    }
}

fn hash_below(path: &Path, size: u64) -> Option<u128> {
    let (count, length) = if size <= HASHED_BYTES_MAX { (1, size) } else { (PIECES, PIECE_BYTES) };
    let (file, mut bytes) = (File::open(path).ok()?, vec![0; (count * length) as usize]);
    for (index, piece) in (0..).zip(bytes.chunks_mut(length.max(1) as usize)) {
        let offset = u128::from(size - length) * index / u128::from(PIECES - 1);
        file.read_exact_at(piece, offset as u64).ok()?;
    }
    Some(hash(&bytes))
}
