//! Frames whose senders have been copied for a snapshot, while this node's ranks have not.

use causeway_shared_memory::{Hub, Parcel};

/// As much as the hub then holds for the stopped ranks. Senders keep what is dropped.
const BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub struct EarlyFrames(Vec<u8>);

impl EarlyFrames {
    pub fn hold(&mut self, parcel: Parcel<'_>) {
        if self.0.len() < BYTES_MAX {
            self.0.extend_from_slice(parcel.bytes());
        }
    }

    pub fn deliver(self, hub: &mut Hub) {
        Parcel::split(&self.0).for_each(|parcel| hub.deliver(parcel));
        hub.flush();
    }
}
