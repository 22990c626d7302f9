//! One node's part of an image that a parity group holds.

use serde::{Deserialize, Serialize};

/// An image is cut into `data_shards` equal shards, and Reed-Solomon coding adds `check_shards` more.
/// Any `data_shards` of them give the image back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// The checks come last.
    pub position: usize,
    pub data_shards: usize,
    pub check_shards: usize,
}

impl Shard {
    /// Its position among the checks, if it is one.
    pub fn check(self) -> Option<usize> {
        self.position.checked_sub(self.data_shards)
    }
}
