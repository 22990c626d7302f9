//! Unreliable datagrams over InfiniBand, RoCE or EFA, through libibverbs alone.
//!
//! The library is loaded at run time, since most nodes lack it. Only a fixed pool is registered, and a [`Device`]
//! leaves nothing behind when it is dropped, so a rank can be copied afterwards. See `journal/verbs.md`.

#![allow(unsafe_code)]

mod device;
mod pool;
mod port;
mod sys;

pub use device::{Device, Path};
use serde::{Deserialize, Serialize};

/// Names the device to use, where a node has several.
pub const DEVICE_VARIABLE: &str = "CAUSEWAY_VERBS_DEVICE";

const DEVICE_FILES: &str = "/dev/infiniband/";

/// Where a [`Device`] is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    global: [u8; 16],
    /// Only InfiniBand has one.
    local: Option<u16>,
    queue_pair: u32,
    datagram_bytes_max: u16,
}

/// Whether [`Device::open`] is worth trying. It loads nothing.
pub fn is_present() -> bool {
    std::path::Path::new(DEVICE_FILES).is_dir()
}
