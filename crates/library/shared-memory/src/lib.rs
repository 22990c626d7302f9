//! The shared memory of one job on one node: rings between ranks, and between each rank and the agent.
//!
//! A segment holds nothing that matters. Whatever is lost with it, its senders send again.
//! Each ring has one writer and one reader and no lock, so a process that stops or dies holds up
//! only its own traffic.

mod bell;
mod bound;
mod control;
mod hub;
mod inboxes;
mod layout;
mod parcel;
mod port;
mod ring;
mod ring_sets;
mod scatter;
mod stream;

pub use bell::Bell;
pub use control::Sleeper;
pub use hub::{Hub, RANKS_MAX};
pub use parcel::{Address, HEADER_BYTES, PARCEL_BYTES_MAX, Parcel};
pub use port::{Hop, Port};
