//! Ends the wait for a survivor that has given its step up.
//!
//! After a death or a leave, a rank whose call fails goes on to the world barrier, and never sends the rest of its
//! step's messages. A rank that waits for one would never reach that barrier. So it asks its source, which
//! answers once it is in the barrier. The answer comes after all that the source has sent. A send that
//! needs its receive asks in the same way, and is then taken back.
//!
//! A program may test a request and keep it for the next step, so tests count as a wait only once they persist.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use causeway_endpoint::{Failure, Label, Mode, now};
use causeway_wire::{MemberId, codec};
use serde::{Deserialize, Serialize};

use crate::communicator::{self, Context};
use crate::engine::{Engine, RequestId, Work};
use crate::handle::locked;
use crate::listener::Listener;
use crate::task::{Io, Task};
use crate::{Buffer, Class, Communicator, Result, Status, letter};

/// A world, and the number of one of its votes.
pub(super) type Vote = (Context, u64);

#[derive(Serialize, Deserialize)]
enum Note {
    AreYouIn(Vote),
    IAmIn(Vote),
}

const NOTE_BYTES_MAX: usize = 32;

/// Hopeless tests are a wait once they have gone on for this long, with no longer gap than this.
const POLLING_TIME: Duration = Duration::from_secs(10);
const POLLING_GAP_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Standing {
    /// This rank's next vote, and whether it is in it.
    pub vote: Vote,
    pub is_voting: bool,
    /// Its world has a dead member. If not, only older communicators lack one, and they may serve the
    /// program's other threads for good. So a rank is stranded only by an error, and only in the thread that votes.
    pub has_dead: bool,
}

/// A call has failed for want of a member since this rank's last vote.
static HAS_FAILED: AtomicBool = AtomicBool::new(false);
thread_local!(static VOTES: Cell<bool> = const { Cell::new(false) });

/// How far a send has got whose receiver is in the barrier.
#[derive(Clone, Copy)]
pub(crate) enum Recall {
    /// The receiver has seen it once it has given this many answers. It may have a receive for it.
    After(u32),
    Asked,
}

/// What has passed between this rank and one other about the next vote.
#[derive(Default)]
struct Inquiry {
    answers: u32,
    is_open: bool,
}

struct Inquiries {
    standing: Option<Standing>,
    asked: BTreeMap<MemberId, Inquiry>,
    /// From the first to the last of the present run of hopeless tests.
    polling: Option<Range<Duration>>,
    askers: BTreeMap<MemberId, Vote>,
    unsent: Vec<(MemberId, Note)>,
    service: Option<RequestId>,
}

/// It is locked after the library.
static INQUIRIES: Mutex<Inquiries> = Mutex::new(Inquiries {
    standing: None,
    asked: BTreeMap::new(),
    polling: None,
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
        let Inquiries { standing, asked, askers, unsent, .. } = &mut *locked(&INQUIRIES);
        let next = standing.map(|it| (it.vote, it.is_voting));
        while let Some(heard) = letter::next_note(io, &mut self.0, label(), NOTE_BYTES_MAX) {
            let Some((from, bytes)) = heard else { return Some(Ok(Status::EMPTY)) };
            match letter::decode(&bytes.bytes()) {
                Ok(Note::AreYouIn(vote)) => _ = askers.insert(from, vote),
                Ok(Note::IAmIn(vote)) if standing.is_some_and(|it| it.vote == vote) => {
                    let inquiry = asked.entry(from).or_default();
                    *inquiry = Inquiry { answers: inquiry.answers + 1, is_open: false };
                }
                Ok(Note::IAmIn(_)) => {}
                Err(error) => return Some(Err(error)),
            }
        }
        let has_given_up = standing.is_some_and(|it| it.has_dead) || HAS_FAILED.load(Relaxed);
        let answerable =
            askers.extract_if(.., |_, vote| has_given_up && next == Some((*vote, true)));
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

/// Notes an error that the program is given.
pub(super) fn note_error(class: Class) {
    use Class::{InStatus, ProcAborted, ProcFailed, Returned, ReturnedEarlier, UnknownEarlier};
    if matches!(
        class,
        ProcFailed | ProcAborted | Returned | ReturnedEarlier | UnknownEarlier | InStatus
    ) {
        HAS_FAILED.store(true, Relaxed);
    }
}

/// Notes where this rank stands. The first death or leave starts the service.
pub(super) fn note_standing(engine: &mut Engine, standing: Standing) {
    VOTES.set(VOTES.get() || standing.is_voting);
    if !communicator::is_anyone_lost() {
        return;
    }
    engine.requests.standings += 1;
    let mut inquiries = locked(&INQUIRIES);
    match inquiries.standing.replace(standing) {
        Some(before) if before == standing => return,
        Some(before) if before.vote != standing.vote => {
            HAS_FAILED.store(false, Relaxed);
            inquiries.asked.clear();
            inquiries.polling = None;
        }
        _ => {}
    }
    engine.requests.may_be_stranded = !standing.is_voting;
    let running = inquiries.service;
    drop(inquiries);
    let service = running.unwrap_or_else(|| engine.start(Service::default()));
    locked(&INQUIRIES).service = Some(service);
    engine.nudge(service);
}

impl Engine<'_> {
    /// Notes a test or probe that cannot succeed before this rank's next barrier. Says whether the program waits so.
    pub(crate) fn polls_in_vain(&mut self) -> bool {
        let (polling, now) = (&mut locked(&INQUIRIES).polling, now());
        let unbroken = polling.take().filter(|run| now <= run.end + POLLING_GAP_MAX);
        let start = unbroken.map_or(now, |run| run.start);
        *polling = Some(start..now);
        now >= start + POLLING_TIME
    }

    /// How often `peer` has said that it is in the barrier. It is asked if that is less than `wanted`.
    fn answers(&mut self, peer: MemberId, wanted: u32) -> u32 {
        let mut inquiries = locked(&INQUIRIES);
        let standing = inquiries.standing.filter(|it| it.has_dead || VOTES.get());
        let Some((standing, service)) = standing.zip(inquiries.service) else { return 0 };
        let inquiry = inquiries.asked.entry(peer).or_default();
        let answers = inquiry.answers;
        if answers < wanted
            && !std::mem::replace(&mut inquiry.is_open, true)
            && communicator::get(communicator::WORLD).is_ok_and(|world| world.contains(peer))
        {
            inquiries.unsent.push((peer, Note::AreYouIn(standing.vote)));
            drop(inquiries);
            self.nudge(service);
        }
        answers
    }

    /// For a call that can do nothing but wait for `source`. Gives its failure once no message can come.
    #[inline]
    pub(crate) fn stranding(&mut self, on: &Communicator, source: MemberId) -> Option<Failure> {
        let loss = on.loss().filter(|_| self.requests.may_be_stranded)?;
        (self.answers(source, 1) > 0).then_some(loss)
    }

    /// The peer of an open send or receive on a communicator that has lost a member, and that loss.
    fn exposure(&self, id: RequestId) -> Option<(MemberId, Failure)> {
        match &self.requests.table[id.0].work {
            Work::Send { communicator, to, .. } => Some(*to).zip(communicator.loss()),
            Work::Receive { communicator, pattern, .. } => pattern.source.zip(communicator.loss()),
            _ => None,
        }
    }

    /// A request, and its send or its round in progress.
    fn halves(&self, id: RequestId) -> impl Iterator<Item = RequestId> + use<> {
        std::iter::once(id).chain(self.requests.table[id.0].partner)
    }

    pub(crate) fn can_be_stranded(&self, id: RequestId) -> bool {
        self.halves(id).any(|half| self.exposure(half).is_some())
    }

    /// Whether a request waits for a rank that is in the barrier.
    pub(crate) fn is_stranded(&mut self, id: RequestId) -> bool {
        self.halves(id).any(|half| self.is_hopeless(half))
    }

    fn is_hopeless(&mut self, id: RequestId) -> bool {
        let Some((peer, _)) = self.exposure(id) else { return false };
        let answers @ 1.. = self.answers(peer, 1) else { return false };
        let request = &mut self.requests.table[id.0];
        if !matches!(request.work, Work::Send { .. }) {
            return true;
        }
        // A question that is open now may have gone before this send.
        match *request.recall.get_or_insert(Recall::After(answers + 2)) {
            Recall::After(wanted) => self.answers(peer, wanted) >= wanted,
            Recall::Asked => false,
        }
    }

    /// As [`Self::stranding`], for a request that is awaited.
    #[inline]
    pub(crate) fn fail_if_stranded(&mut self, id: RequestId) {
        if self.requests.may_be_stranded {
            self.halves(id).for_each(|half| self.fail_if_hopeless(half));
        }
    }

    fn fail_if_hopeless(&mut self, id: RequestId) {
        if self.is_hopeless(id)
            && let Some((peer, loss)) = self.exposure(id)
        {
            match &mut self.requests.table[id.0].recall {
                Some(recall) => {
                    *recall = Recall::Asked;
                    self.endpoint.cancel_send(peer, id.token(0));
                }
                None => self.endpoint.fail_receives(loss, |token, _| token == id.token(0)),
            }
            self.advance();
        }
    }
}
