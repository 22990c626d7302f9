//! Notices a partitioned send that leaves before one of an earlier request with its receiver and tag.
//!
//! MPI allows that, but the receiver can then no longer [go by the order of its messages](super::pairing).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use causeway_endpoint::Label;
use causeway_wire::MemberId;

use super::pairing::Ordinal;
use crate::communicator::Context;
use crate::handle::locked;
use crate::{Result, letter};

/// A receiver and a tag.
type Stream = (MemberId, i32);

struct Senders {
    /// The requests that have a message to come, each with whether it has been started.
    unsent: BTreeMap<(Stream, Ordinal), bool>,
    warned: BTreeSet<Stream>,
}

static SENDERS: Mutex<Senders> =
    Mutex::new(Senders { unsent: BTreeMap::new(), warned: BTreeSet::new() });

/// Of the empty message that warns a receiver. It is never received, and so stays to be seen.
pub(super) fn warning(tag: i32) -> Label {
    letter::label(Context::of(&"partitioned overtaking"), tag)
}

/// A send request on an elastic world.
pub(super) struct Sender {
    stream: Stream,
    place: Ordinal,
}

impl Sender {
    pub fn new(receiver: MemberId, tag: i32, place: Ordinal) -> Arc<Self> {
        let stream = (receiver, tag);
        locked(&SENDERS).unsent.insert((stream, place), false);
        Arc::new(Self { stream, place })
    }

    pub fn start(&self) {
        locked(&SENDERS).unsent.insert((self.stream, self.place), true);
    }

    /// Its message is about to leave. Says whether a warning must go first.
    pub fn send(&self) -> Result<bool> {
        let (stream @ (receiver, tag), place) = (self.stream, self.place);
        let mut senders = locked(&SENDERS);
        senders.unsent.remove(&(stream, place));
        let earlier = |from, to| senders.unsent.range((stream, from)..(stream, to));
        ensure!(
            earlier(Ordinal::default(), place.before_generation())
                .all(|(_, is_started)| !is_started),
            Request,
            "a partitioned send with tag {tag} to member {receiver} would overtake one that was started \
             before MPI_COMM_WORLD shrank; make the partitions of that one ready first"
        );
        let overtakes = earlier(place.before_generation(), place).next().is_some();
        Ok(overtakes && !senders.warned.contains(&stream))
    }

    pub fn note_warning(&self) {
        locked(&SENDERS).warned.insert(self.stream);
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        locked(&SENDERS).unsent.remove(&(self.stream, self.place));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_that_overtakes_warns_once_and_cannot_do_so_across_a_shrink() {
        let make = |generation, order| Sender::new(MemberId(1), 7, Ordinal { generation, order });
        let (first, second) = (make(0, 1), make(0, 2));
        assert!(second.send().unwrap() && !first.send().unwrap() && !second.send().unwrap());
        first.start();
        second.note_warning();
        assert!(!second.send().unwrap());
        let (_unused, remade) = (make(0, 3), make(5, 1));
        assert!(remade.send().is_err());
        drop(first);
        assert!(!remade.send().unwrap());
    }
}
