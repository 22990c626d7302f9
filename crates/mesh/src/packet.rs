//! The unit that every hop carries: a fixed header and a payload.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use causeway_wire::{DomainId, HostId, Lane};
use serde::{Deserialize, Serialize};

use crate::routes::Advert;
use causeway_cluster::Domain;

/// The most bytes in one datagram.
pub const DATAGRAM_BYTES_MAX: usize = 65_000;
pub const HEADER_BYTES: usize = 19;
pub const PACKET_BYTES_MAX: usize = HEADER_BYTES + u16::MAX as usize;
/// How often relays of one domain may pass on a packet whose destination they do not hold.
pub const DETOURS_MAX: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Datagram,
    /// A piece of a stream.
    Segment,
    /// A [`Signal`], for the next host only.
    Signal,
    /// A datagram that may wait some milliseconds for company. See [`crate::gather`].
    Unhurried,
}

impl Kind {
    pub fn is_datagram(self) -> bool {
        matches!(self, Kind::Datagram | Kind::Unhurried)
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
}

impl Header {
    pub fn new(kind: Kind, lane: Lane, source: HostId, destination: HostId) -> Header {
        Header { kind, lane, congested: false, detours: 0, source, destination }
    }

    /// Appends a packet whose payload is the concatenation of `parts`.
    #[inline]
    pub fn write(&self, parts: &[&[u8]], out: &mut Vec<u8>) {
        let length = u16::try_from(payload_bytes(parts)).expect("senders bound their payloads");
        let mut header = [0; HEADER_BYTES];
        header[..2].copy_from_slice(&length.to_le_bytes());
        header[2] = self.kind as u8
            | (self.lane as u8) << 2
            | u8::from(self.congested) << 4
            | self.detours << 5;
        header[3..11].copy_from_slice(&self.source.0.to_le_bytes());
        header[11..].copy_from_slice(&self.destination.0.to_le_bytes());
        out.reserve(HEADER_BYTES + usize::from(length));
        out.extend_from_slice(&header);
        parts.iter().for_each(|part| out.extend_from_slice(part));
    }
}

pub fn payload_bytes(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

/// Takes the first packet off `bytes`, if all of it is there.
#[inline(always)] // A header that comes back through memory stalls the loop that forwards it.
pub fn take<'a>(bytes: &mut &'a [u8]) -> anyhow::Result<Option<(Header, &'a [u8])>> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let length = u16::from_le_bytes([header[0], header[1]]);
    let Some((payload, rest)) = rest.split_at_checked(length.into()) else { return Ok(None) };
    let host = |at: usize| {
        HostId(u64::from_le_bytes(*header[at..].first_chunk().expect("a header has two hosts")))
    };
    let bits = header[2];
    let header = Header {
        kind: [Kind::Datagram, Kind::Segment, Kind::Signal, Kind::Unhurried][usize::from(bits & 3)],
        lane: *Lane::ALL.get(usize::from(bits >> 2 & 3)).context("a packet has an unknown lane")?,
        congested: bits >> 4 & 1 == 1,
        detours: bits >> 5,
        source: host(3),
        destination: host(11),
    };
    ensure!(
        !header.kind.is_datagram() || payload.len() <= DATAGRAM_BYTES_MAX,
        "a datagram of {length} bytes passes the limit of {DATAGRAM_BYTES_MAX}"
    );
    *bytes = rest;
    Ok(Some((header, payload)))
}

/// Whether `bytes` are whole packets of streams, which put their own pieces in order.
pub fn are_segments(mut bytes: &[u8]) -> bool {
    while let Ok(Some((header, _))) = take(&mut bytes) {
        if header.kind != Kind::Segment {
            return false;
        }
    }
    bytes.is_empty()
}

/// What the two ends of a hop say to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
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
    /// Relay to agent: where other agents of the domain listen.
    Addresses(Vec<(HostId, SocketAddr)>),
    /// One entry of the sender's cluster file.
    Domain(Domain),
    /// Begins a new carrier's part of a lane, which follows this many bytes on other carriers.
    Follows(Lane, u64),
    /// Relay to member: leave this many milliseconds between small writes.
    Gap(u8),
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_packet_is_taken_only_when_whole() {
        let header = Header {
            congested: true,
            detours: DETOURS_MAX,
            ..Header::new(Kind::Segment, Lane::Bulk, HostId(u64::MAX), HostId(7))
        };
        let mut bytes = Vec::new();
        header.write(&[b"one", b"two"], &mut bytes);
        for length in 0..bytes.len() {
            assert_eq!(take(&mut &bytes[..length]).unwrap(), None);
        }
        assert_eq!(take(&mut &bytes[..]).unwrap(), Some((header, &b"onetwo"[..])));
    }

    #[test]
    fn whatever_decodes_encodes_to_the_same_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let mut bytes: Vec<u8> =
                (0..random.random_range(2..80)).map(|_| random.random()).collect();
            bytes[..2].copy_from_slice(&random.random_range(0..40u16).to_le_bytes());
            let Ok(Some((header, payload))) = take(&mut &bytes[..]) else { continue };
            let mut again = Vec::new();
            header.write(&[payload], &mut again);
            assert!(bytes.starts_with(&again));
            let _ = causeway_wire::codec::decode::<Signal>(payload);
        }
    }
}
