//! The rank's side of a move: answering a survey, and freezing.

use std::ops::Range;
use std::os::fd::{OwnedFd, RawFd};

use causeway_snapshot::Outcome;
use causeway_wire::local::Ticket;
use causeway_wire::{AttemptId, codec};

/// The answer to `Question::Survey`. The descriptors and mapped ranges are those that tie this rank
/// to its node, which the caller drops before it calls [`freeze`].
pub(crate) fn survey(descriptors: &[RawFd], ranges: &[Range<usize>]) -> Vec<u8> {
    codec::encode(&causeway_snapshot::survey(descriptors, ranges))
}

/// Obeys `ToRank::Freeze`, and returns once the attempt is decided or has failed: with a ticket in
/// the new copy, and without one in a rank that stayed. Either must then say hello again.
pub(crate) fn freeze(attempt: AttemptId, image: OwnedFd) -> Option<Ticket> {
    match causeway_snapshot::freeze(attempt.0, image) {
        Outcome::Stayed => None,
        Outcome::Moved { greeting } => {
            Some(Ticket::from_text(&greeting).expect("an agent starts each copy with a ticket"))
        }
    }
}
