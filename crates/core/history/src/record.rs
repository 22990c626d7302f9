//! The format of a history file: [`HEADER`], then records in postcard, back to back.

use std::time::SystemTime;

use causeway_wire::{DomainId, Epoch, MemberId, NodeId, RankMap, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3;

/// Starts every file. The last digit is the format's version.
pub(crate) const HEADER: &[u8] = b"causeway history 1\n";

/// Ends every file's name.
pub(crate) const EXTENSION: &str = "history";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The writer's wall clock. Only the checks of cuts compare it between writers.
    #[serde(with = "postcard::fixint::le")]
    pub unix_ns: u64,
    pub event: Event,
}

impl Record {
    pub fn now(event: Event) -> Self {
        Self { unix_ns: unix_ns(), event }
    }
}

pub(crate) fn unix_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Numbers a member's sends, receives and collective calls in the order in which they were posted.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Operation(pub u64);

/// A hash of some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(#[serde(with = "postcard::fixint::le")] pub u64);

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        Self(xxh3::xxh3_64(bytes))
    }

    /// Covers who sits where, and not the map's own hash chain or hosts, which are the protocol's work.
    pub(crate) fn of_seats(map: &RankMap) -> Self {
        let seats = map.seats().iter().map(|it| (it.member, it.node, it.world, it.program));
        Self::of(&codec::encode(&Vec::from_iter(seats)))
    }
}

/// Gives the same result as [`Fingerprint::of`], for bytes that come in pieces.
#[derive(Default)]
pub struct Fingerprinter(xxh3::Xxh3Default);

impl Fingerprinter {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(&self) -> Fingerprint {
        Fingerprint(self.0.digest())
    }
}

/// What a message is matched by, as one of its two ends sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    /// The other end.
    pub peer: MemberId,
    pub context: u64,
    pub tag: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SendOutcome {
    /// The request succeeded. The message may still come back from a leaver.
    Completed,
    /// The request failed without saying whether the message arrived: a time-out, or a dead peer.
    Unknown,
    /// The request was cancelled, and the message must never be received.
    Cancelled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResizeOutcome {
    Done(Epoch),
    Refused,
    Pending,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The first record of a member's file.
    Started {
        member: MemberId,
        buffered_sends: bool,
    },
    /// The member took up an epoch. It has no node in the epoch that it leaves in.
    Adopted {
        epoch: Epoch,
        seats: Fingerprint,
        size: u32,
        node: Option<NodeId>,
    },
    Sent {
        operation: Operation,
        to: Envelope,
        payload: Fingerprint,
    },
    SendEnded {
        operation: Operation,
        outcome: SendOutcome,
    },
    /// A message came back as an error, because its receiver left without matching it.
    Returned {
        to: Envelope,
    },
    /// A receive that did not take the whole payload has no fingerprint.
    Received {
        operation: Operation,
        from: Envelope,
        any_tag: bool,
        payload: Option<Fingerprint>,
    },
    /// Spells out a group, before the first collective call that names it.
    Group {
        group: Fingerprint,
        members: Vec<MemberId>,
    },
    Collective {
        operation: Operation,
        name: String,
        context: u64,
        epoch: Epoch,
        group: Fingerprint,
        input: Option<Fingerprint>,
    },
    CollectiveEnded {
        operation: Operation,
        succeeded: bool,
        result: Option<Fingerprint>,
    },
    /// The last record of a member that finalised or left. A file without it was cut short.
    Finished,
    /// A command is about to ask for the epoch after `base`, with these seats. A second one restates it.
    ResizeAsked {
        base: Epoch,
        seats: Fingerprint,
        domains: Vec<DomainId>,
    },
    ResizeEnded {
        outcome: ResizeOutcome,
    },
    /// `run` exited.
    JobEnded {
        status: i32,
        elastic: bool,
    },
    /// The member was restored from a snapshot. Its next epoch is the rollback's, and those between
    /// were abandoned.
    RolledBack,
    /// The request before this is a drain with these moves, which may share its epoch with other drains.
    DrainAsked {
        moves: Vec<(MemberId, NodeId)>,
    },
}
