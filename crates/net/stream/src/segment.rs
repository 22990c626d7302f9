//! What one end of a stream says to the other.

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub const DATA_BYTES_MAX: usize = 60 << 10;
/// With [`DATA_BYTES_MAX`], these keep a segment within one packet.
pub const RANGES_MAX: usize = 128;
pub const SERVICE_BYTES_MAX: usize = 64;

/// The start of a segment. Its data, if it has a number, follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Chosen at random by the end that opened the stream.
    #[serde(with = "postcard::fixint::le")]
    pub stream: u64,
    pub from_opener: bool,
    /// Chosen at random by each end. Another token means that the host restarted.
    #[serde(with = "postcard::fixint::le")]
    pub token: u32,
    /// Present until the opener has been answered, so that any segment can open the stream.
    pub service: Option<String>,
    pub body: Body,
    /// The sender's clock in microseconds, and the latest such stamp that it has seen.
    pub stamp: u64,
    pub echo: u64,
    /// The sender holds every piece below `received`, and those in `beyond`.
    pub received: u64,
    pub beyond: Vec<Range<u64>>,
    /// The total cost of pieces that the sender will take.
    pub limit: u64,
    /// One more than the highest piece that met a long queue on its way.
    pub marked: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    #[default]
    Acknowledgement,
    /// Asks for an acknowledgement.
    Probe,
    /// A numbered piece of data. An empty one ends its direction.
    Piece(u64),
    /// The sender has no such stream, or no longer.
    Reset,
    /// The sender has no such service, or no room for another stream.
    Refused,
}

pub fn decode(payload: &[u8]) -> Option<(Head, &[u8])> {
    let (head, data) = postcard::take_from_bytes::<Head>(payload).ok()?;
    (head.beyond.len() <= RANGES_MAX).then_some((head, data))
}
