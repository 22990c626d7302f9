//! The unit that every hop carries: a header and a payload.
//!
//! Packets travel in chunks. The first of a chunk has its whole header, and each later one only
//! the fields in which it differs from the one before.
//!
//! | Bytes | Field |
//! |---|---|
//! | 2 | The payload's length |
//! | 1 | Kind, lane, and which of the next three follow |
//! | 8 | Source |
//! | 8 | Destination |
//! | 9 | Port, detours and the mark of congestion |

use anyhow::{Context, ensure};
use causeway_wire::{DomainId, HostId, Lane};
use serde::{Deserialize, Serialize};

use crate::routes::Advert;

/// The most bytes in one datagram.
pub const DATAGRAM_BYTES_MAX: usize = 65_000;
pub const HEADER_BYTES_MAX: usize = 28;
pub const PACKET_BYTES_MAX: usize = HEADER_BYTES_MAX + u16::MAX as usize;
/// How often relays of one domain may pass on a packet whose destination they do not hold.
pub const DETOURS_MAX: u8 = 7;

const HAS_SOURCE: u8 = 1 << 5;
const HAS_DESTINATION: u8 = 1 << 6;
const HAS_PORT: u8 = 1 << 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Written at once.
    Datagram,
    /// A datagram that nobody waits for. It waits for its host's turn at each hop.
    Deferred,
    /// A piece of a stream.
    Segment,
    /// From a forwarder to the next.
    Signal,
    /// From a forwarder's driver to the next.
    Notice,
}

impl Kind {
    const ALL: [Kind; 5] =
        [Kind::Datagram, Kind::Deferred, Kind::Segment, Kind::Signal, Kind::Notice];

    pub fn is_datagram(self) -> bool {
        matches!(self, Kind::Datagram | Kind::Deferred)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub lane: Lane,
    /// Set by a relay that put the packet in a long queue, so that its stream slows down.
    pub congested: bool,
    pub detours: u8,
    pub source: HostId,
    pub destination: HostId,
    /// Who takes a datagram at its destination. For ranks' frames it is their job and timeline.
    /// A segment has the job for which its stream works, or zero.
    pub port: u64,
}

impl Header {
    pub fn new(kind: Kind, lane: Lane, source: HostId, destination: HostId) -> Header {
        Header { kind, lane, congested: false, detours: 0, source, destination, port: 0 }
    }

    /// Appends a packet whose payload is the concatenation of `parts`. `before` is the header of
    /// the chunk's last packet.
    #[inline]
    pub fn write(&self, before: Option<&Header>, parts: &[&[u8]], out: &mut Vec<u8>) {
        let length = u16::try_from(payload_bytes(parts)).expect("senders bound their payloads");
        out.reserve(HEADER_BYTES_MAX + usize::from(length));
        let (start, [low, high]) = (out.len(), length.to_le_bytes());
        out.extend_from_slice(&[low, high, self.kind as u8 | (self.lane as u8) << 3]);
        if before.is_none_or(|before| before.source != self.source) {
            out[start + 2] |= HAS_SOURCE;
            out.extend_from_slice(&self.source.0.to_le_bytes());
        }
        if before.is_none_or(|before| before.destination != self.destination) {
            out[start + 2] |= HAS_DESTINATION;
            out.extend_from_slice(&self.destination.0.to_le_bytes());
        }
        if before.is_none_or(|before| (before.port, before.marks()) != (self.port, self.marks())) {
            out[start + 2] |= HAS_PORT;
            out.extend_from_slice(&self.port.to_le_bytes());
            out.push(self.marks());
        }
        parts.iter().for_each(|part| out.extend_from_slice(part));
    }

    fn marks(&self) -> u8 {
        self.detours << 1 | u8::from(self.congested)
    }
}

pub fn payload_bytes(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

/// Reads the packets of one ordered stream of chunks.
pub struct Unpacker {
    last: Header,
}

impl Default for Unpacker {
    fn default() -> Self {
        Unpacker { last: Header::new(Kind::Signal, Lane::Control, HostId(0), HostId(0)) }
    }
}

impl Unpacker {
    /// Takes the first packet off `bytes`, if all of it is there.
    #[inline(always)] // A header that comes back through memory stalls the loop that forwards it.
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> anyhow::Result<Option<(Header, &'a [u8])>> {
        let Some((&[low, high, flags], mut rest)) = bytes.split_first_chunk() else {
            return Ok(None);
        };
        let length = usize::from(u16::from_le_bytes([low, high]));
        let has = |field| usize::from(flags & field != 0);
        if rest.len() < 8 * has(HAS_SOURCE) + 8 * has(HAS_DESTINATION) + 9 * has(HAS_PORT) + length
        {
            return Ok(None);
        }
        let mut word = || {
            let (word, after) = rest.split_first_chunk().expect("the header is whole");
            rest = after;
            u64::from_le_bytes(*word)
        };
        let mut header = self.last;
        header.kind = *Kind::ALL.get(usize::from(flags & 7)).context("a packet has no kind")?;
        header.lane =
            *Lane::ALL.get(usize::from(flags >> 3 & 3)).context("a packet has no lane")?;
        if flags & HAS_SOURCE != 0 {
            header.source = HostId(word());
        }
        if flags & HAS_DESTINATION != 0 {
            header.destination = HostId(word());
        }
        if flags & HAS_PORT != 0 {
            header.port = word();
            (header.congested, header.detours) = (rest[0] & 1 == 1, rest[0] >> 1 & DETOURS_MAX);
            rest = &rest[1..];
        }
        ensure!(
            !header.kind.is_datagram() || length <= DATAGRAM_BYTES_MAX,
            "a datagram of {length} bytes passes the limit of {DATAGRAM_BYTES_MAX}"
        );
        (self.last, *bytes) = (header, &rest[length..]);
        Ok(Some((header, &rest[..length])))
    }
}

/// Whether a chunk holds only packets of streams, which put their own pieces in order.
pub fn are_segments(mut chunk: &[u8]) -> bool {
    let mut unpacker = Unpacker::default();
    while let Ok(Some((header, _))) = unpacker.take(&mut chunk) {
        if header.kind != Kind::Segment {
            return false;
        }
    }
    chunk.is_empty()
}

/// What the forwarders at the two ends of a hop say to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// It is answered on the lane by which it came.
    Ping,
    Pong,
    /// Relay to member: of its bytes for this domain and lane, `released` have left the relay, and
    /// `window` more may be on their way.
    Credit {
        domain: DomainId,
        lane: Lane,
        released: u64,
        window: u64,
    },
    Advert(Advert),
    /// Relay to a member or a far relay: whether this host of its domain is connected to it.
    Presence {
        host: HostId,
        is_connected: bool,
    },
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn any_header(random: &mut StdRng) -> Header {
        let (kind, lane) = (*Kind::ALL.choose(random).unwrap(), *Lane::ALL.choose(random).unwrap());
        let [source, destination, port] = [(); 3].map(|()| *[0, u64::MAX].choose(random).unwrap());
        let (congested, detours) = (random.random(), *[0, DETOURS_MAX].choose(random).unwrap());
        Header {
            congested,
            detours,
            port,
            ..Header::new(kind, lane, HostId(source), HostId(destination))
        }
    }

    #[test]
    fn a_packet_is_taken_only_when_whole_and_as_it_was_written() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut unpacker, mut before) = (Unpacker::default(), None);
        for _ in 0..2000 {
            let (header, mut bytes) = (any_header(&mut random), Vec::new());
            header.write(before.replace(header).as_ref(), &[b"one", b"two"], &mut bytes);
            for length in 0..bytes.len() {
                assert_eq!(unpacker.take(&mut &bytes[..length]).unwrap(), None);
            }
            assert_eq!(unpacker.take(&mut &bytes[..]).unwrap(), Some((header, &b"onetwo"[..])));
        }
    }

    #[test]
    fn a_header_like_the_last_takes_three_bytes() {
        let (header, mut bytes) = (any_header(&mut StdRng::seed_from_u64(1)), Vec::new());
        header.write(None, &[], &mut bytes);
        header.write(Some(&header), &[], &mut bytes);
        assert_eq!(bytes.len(), HEADER_BYTES_MAX + 3);
    }

    #[test]
    fn whatever_decodes_can_be_passed_on() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let mut bytes: Vec<u8> =
                (0..random.random_range(2..80)).map(|_| random.random()).collect();
            bytes[..2].copy_from_slice(&random.random_range(0..40u16).to_le_bytes());
            let Ok(Some(packet)) = Unpacker::default().take(&mut &bytes[..]) else { continue };
            let mut again = Vec::new();
            packet.0.write(None, &[packet.1], &mut again);
            assert_eq!(Unpacker::default().take(&mut &again[..]).unwrap(), Some(packet));
            let _ = causeway_wire::codec::decode::<Signal>(packet.1);
        }
    }
}
