//! The link's datagrams. Data and parity have headers of one size, so that full ones are equally
//! long and the kernel can take many in one call.

use std::ops::Range;

use bytes::BufMut;
use causeway_wire::Lane;
use serde::{Deserialize, Serialize};

/// The least that a carrier must take in one datagram. A status always fits in it.
pub const DATAGRAM_BYTES_MIN: usize = 1100;
pub const HEADER_BYTES: usize = 15;
/// A shard is a piece of a channel with its length before it, so that parity covers the length.
pub const LENGTH_BYTES: usize = 2;
/// Neither end holds more pieces of a channel: 46 MB, or 6 Gbit/s for one link at 60 ms.
pub const WINDOW_PIECES: u64 = 1 << 15;
pub const GAPS_MAX: usize = 75;

/// The other end broke the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the other end of the link sent {0}")]
pub struct Violation(pub &'static str);

/// An ordered stream of bytes. A gap in one does not hold up the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Urgent,
    Bulk,
}

impl Channel {
    pub const ALL: [Channel; 2] = [Channel::Urgent, Channel::Bulk];

    /// The lanes that it carries, the most urgent first.
    pub fn lanes(self) -> &'static [Lane] {
        match self {
            Channel::Urgent => &[Lane::Control, Lane::Small],
            Channel::Bulk => &[Lane::Bulk],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Data {
        channel: Channel,
        number: u32,
    },
    Parity {
        channel: Channel,
        first: u32,
        shards: u8,
        row: u8,
    },
    /// A [`Status`]. A probe also asks for one.
    Status {
        probe: bool,
    },
}

/// Numbers travel as their low 32 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Counts every datagram, so that the other end can measure loss.
    pub serial: u32,
    /// The sender's clock in microseconds, so that the other end can measure delay.
    pub stamp: u32,
    pub content: Content,
}

impl Header {
    /// The first byte is below 8, which leaves the rest to the carrier.
    pub fn write(&self, out: &mut impl BufMut) {
        let (kind, number, shards, row) = match self.content {
            Content::Data { channel, number } => (channel as u8, number, 0, 0),
            Content::Parity { channel, first, shards, row } => {
                (2 + channel as u8, first, shards, row)
            }
            Content::Status { probe } => (4 + u8::from(probe), 0, 0, 0),
        };
        let mut header = [kind, shards, row, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        for (bytes, word) in header[3..].chunks_mut(4).zip([self.serial, self.stamp, number]) {
            bytes.copy_from_slice(&word.to_le_bytes());
        }
        out.put_slice(&header);
    }

    pub fn read(datagram: &[u8]) -> Result<Header, Violation> {
        let header: &[u8; HEADER_BYTES] =
            datagram.first_chunk().ok_or(Violation("a short datagram"))?;
        let word =
            |at: usize| u32::from_le_bytes(std::array::from_fn(|each| header[3 + 4 * at + each]));
        let channel = Channel::ALL[usize::from(header[0] & 1)];
        let content = match header[0] {
            0 | 1 => Content::Data { channel, number: word(2) },
            2 | 3 => Content::Parity { channel, first: word(2), shards: header[1], row: header[2] },
            4 | 5 => Content::Status { probe: header[0] == 5 },
            _ => return Err(Violation("a datagram of an unknown kind")),
        };
        Ok(Header { serial: word(0), stamp: word(1), content })
    }
}

/// The number nearest to `near` that has these low bits.
pub fn expand(low: u32, near: u64) -> u64 {
    near.saturating_add_signed((low.wrapping_sub(near as u32) as i32).into())
}

/// What one end has received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub arrivals: Arrivals,
    pub channels: [Gaps; 2],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Arrivals {
    /// One more than the highest serial, and that datagram's stamp.
    pub expected: u64,
    pub stamp: u32,
    /// When that datagram arrived by the receiver's clock, in microseconds.
    pub arrived_at: u64,
    /// How long ago that was.
    pub held_for: u32,
    pub datagrams: u64,
    pub bytes: u64,
    /// Of the datagrams that are missing, those that may yet come, and those that outages took.
    pub awaited: u64,
    pub in_outages: u64,
    /// A datagram may still come after one that was sent this many microseconds later.
    pub reordering: u32,
    /// The least one-way delay since the last status, in microseconds above an arbitrary zero.
    pub delay: Option<i32>,
    /// The longest that a datagram waited in the receiving host since then, in microseconds.
    pub waited: u32,
}

impl Arrivals {
    /// The datagrams that are not known to be lost.
    pub fn presumed(&self) -> u64 {
        self.datagrams.saturating_add(self.awaited)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps {
    /// All pieces below this have been delivered.
    pub delivered: u64,
    /// Nothing from this piece on has arrived.
    pub end: u64,
    /// Some of the gaps between: how far each starts after `delivered`, and its length.
    pub gaps: Vec<(u16, u16)>,
}

impl Gaps {
    pub fn missing(&self) -> impl Iterator<Item = Range<u64>> {
        let gaps = self.gaps.iter().take(GAPS_MAX).map(|(start, length)| {
            let start = self.delivered.saturating_add((*start).into());
            start..start.saturating_add((*length).into())
        });
        gaps.chain(std::iter::once(self.end..u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_status_fits_the_smallest_datagram() {
        let (long, short) = (u64::MAX, u32::MAX);
        let gaps = Gaps { delivered: long, end: long, gaps: vec![(u16::MAX, u16::MAX); GAPS_MAX] };
        let arrivals = Arrivals {
            expected: long,
            stamp: short,
            arrived_at: long,
            held_for: short,
            datagrams: long,
            bytes: long,
            awaited: long,
            in_outages: long,
            reordering: short,
            delay: Some(i32::MIN),
            waited: short,
        };
        let status = Status { arrivals, channels: [gaps.clone(), gaps] };
        assert!(HEADER_BYTES + causeway_wire::codec::encode(&status).len() <= DATAGRAM_BYTES_MIN);
    }

    #[test]
    fn numbers_survive_their_low_bits_wrapping() {
        let wrap = 1 << 32;
        assert_eq!(expand(3, wrap - 5), wrap + 3);
        assert_eq!(expand(u32::MAX, wrap + 5), wrap - 1);
    }
}
