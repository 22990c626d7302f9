//! Ends the wait for a survivor that has given its step up.
//!
//! After a death, a rank whose call fails goes on to the world barrier, and never sends the rest of its
//! step's messages. A rank that waits for one would never reach that barrier. So it asks its source, which
//! answers once it is in the barrier. The answer comes after all that the source has sent.

use std::collections::BTreeMap;
use std::sync::Mutex;

use causeway_endpoint::{Failure, Label, Mode, Pattern};
use causeway_wire::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::communicator::{self, Context};
use crate::engine::{Engine, RequestId, Work};
use crate::handle::locked;
use crate::listener::Listener;
use crate::task::{Io, Task};
use crate::{Buffer, Result, Status, letter};

/// A world, and the number of one of its votes.
pub(super) type Vote = (Context, u64);

#[derive(Serialize, Deserialize)]
enum Note {
    AreYouIn(Vote),
    IAmIn(Vote),
}

const NOTE_BYTES_MAX: usize = 32;

struct Inquiries {
    /// This rank's next vote, while its world has a dead member, and whether it is in it.
    next: Option<(Vote, bool)>,
    /// The members that this rank has asked about that vote, and whether each has answered.
    asked: BTreeMap<MemberId, bool>,
    askers: BTreeMap<MemberId, Vote>,
    unsent: Vec<(MemberId, Note)>,
    service: Option<RequestId>,
}

/// It is locked after the library.
static INQUIRIES: Mutex<Inquiries> = Mutex::new(Inquiries {
    next: None,
    asked: BTreeMap::new(),
    askers: BTreeMap::new(),
    unsent: Vec::new(),
    service: None,
});

fn label() -> Label {
    letter::label(Context::of(&"stranded"), 0)
}

#[derive(Default)]
struct Service(Listener);

impl Task for Service {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let Inquiries { next, asked, askers, unsent, .. } = &mut *locked(&INQUIRIES);
        while let Some(heard) = letter::next_note(io, &mut self.0, label(), NOTE_BYTES_MAX) {
            let Some((from, bytes)) = heard else { return Some(Ok(Status::EMPTY)) };
            match letter::decode(&bytes.bytes()) {
                Ok(Note::AreYouIn(vote)) => _ = askers.insert(from, vote),
                Ok(Note::IAmIn(vote)) if *next == Some((vote, false)) => {
                    _ = asked.insert(from, true)
                }
                Ok(Note::IAmIn(_)) => {}
                Err(error) => return Some(Err(error)),
            }
        }
        let answerable = askers.extract_if(.., |_, vote| *next == Some((*vote, true)));
        unsent.extend(answerable.map(|(asker, vote)| (asker, Note::IAmIn(vote))));
        for (to, note) in unsent.drain(..) {
            io.send(
                letter::SENT,
                to,
                label(),
                Buffer::from_vec(codec::encode(&note)),
                Mode::Collective,
            );
        }
        None
    }
}

/// Notes where this rank stands. The first death starts the service.
pub(super) fn note_position(engine: &mut Engine, next: Option<(Vote, bool)>) {
    let mut inquiries = locked(&INQUIRIES);
    if std::mem::replace(&mut inquiries.next, next) == next {
        return;
    }
    engine.requests.may_be_stranded = matches!(next, Some((_, false)));
    inquiries.asked.clear();
    let running = inquiries.service;
    drop(inquiries);
    let service = running.unwrap_or_else(|| engine.start(Service::default()));
    locked(&INQUIRIES).service = Some(service);
    engine.nudge(service);
}

impl Engine<'_> {
    /// For a call that can do nothing but wait for `pattern`. Gives its failure once no message can come.
    #[inline]
    pub(crate) fn stranding(&mut self, pattern: Pattern) -> Option<Failure> {
        let source = pattern.source.filter(|_| self.requests.may_be_stranded)?;
        let mut inquiries = locked(&INQUIRIES);
        match inquiries.asked.get(&source) {
            Some(true) => {
                communicator::get(communicator::WORLD).ok()?.dead_member().map(Failure::Unknown)
            }
            Some(false) => None,
            None => {
                let ((vote, _), service) = inquiries.next.zip(inquiries.service)?;
                inquiries.asked.insert(source, false);
                inquiries.unsent.push((source, Note::AreYouIn(vote)));
                drop(inquiries);
                self.nudge(service);
                None
            }
        }
    }

    /// As [`Self::stranding`], for a request that is awaited.
    #[inline]
    pub(crate) fn fail_if_stranded(&mut self, id: RequestId) {
        if self.requests.may_be_stranded
            && let Work::Receive { pattern, ref communicator, .. } = self.requests.table[id.0].work
            && communicator.dead_member().is_some()
            && let Some(failure) = self.stranding(pattern)
        {
            self.endpoint.fail_receives(failure, |token, _| token == id.token(0));
            self.advance();
        }
    }
}
