//! One node's part of an image that a parity group holds.

use serde::{Deserialize, Serialize};

/// An image is cut into `data_shards` equal shards, and Reed-Solomon coding adds [`Shard::CHECKS`] more.
/// Any `data_shards` of them give the image back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// The checks come last.
    pub position: usize,
    pub data_shards: usize,
}

impl Shard {
    /// So many of a group's nodes may be lost.
    pub const CHECKS: usize = 2;
}
