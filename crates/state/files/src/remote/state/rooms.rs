//! How far the node may write ahead on each of home's devices, which others may be filling.

use std::collections::HashMap;

#[derive(Default)]
pub struct Rooms(HashMap<u64, u64>);

impl Rooms {
    pub fn note(&mut self, device: u64, bytes: u64) {
        self.0.insert(device, bytes);
    }

    /// There is none until home has told of it.
    pub fn on(&self, device: u64) -> u64 {
        self.0.get(&device).copied().unwrap_or(0)
    }
}
