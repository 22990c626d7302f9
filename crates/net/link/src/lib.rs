//! The protocol between two relays: reliable byte streams over datagrams, built so that a lost
//! packet delays nothing by a round trip.
//!
//! It does no I/O and reads no clock. Bytes come from a [`ChunkSource`], are packed into numbered
//! pieces, and leave at the pace that congestion control sets. Parity follows each block of pieces,
//! as much as the measured loss calls for. The receiver reports what parity could not rebuild, and
//! that is sent again. The carrier below must authenticate datagrams; it may lose, repeat and
//! reorder them.

mod congestion;
mod datagram;
mod field;
mod heavy_loss;
mod link;
mod missing;
mod pacer;
mod parity;
mod receiver;
mod reporting;
mod sender;

pub use datagram::{Channel, DATAGRAM_BYTES_MIN, Violation};
pub use heavy_loss::{HeavyLoss, Tally};
pub use link::{ChunkSource, Link, Statistics};
