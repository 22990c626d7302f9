//! How non-blocking and persistent calls come to plan from a new epoch.
//!
//! Such calls end between different calls on each member, so no ballot in one can apply from the next.
//! Instead every so many of them start a *poll* in the background, and its result applies from the call
//! that starts the following poll. By then it has nearly always ended. If not, that call's plan waits.

use std::sync::{Arc, Mutex, OnceLock};

use causeway_collective::STRAND_BITS;
use causeway_endpoint::Label;
use causeway_wire::RankMap;

use super::execute::Execution;
use super::open::OpenCall;
use super::prepare::{Manner, Prepared, Turn};
use super::{Call, maximum_call, words};
use crate::communicator::Channel;
use crate::engine::{Engine, RequestId};
use crate::handle::locked;
use crate::task::{Io, Task};
use crate::{Buffer, Communicator, Result, Status};

const CALLS_A_POLL: u32 = 16;

#[derive(Default)]
struct Poll {
    /// Once it has ended: the newest epoch of every member, if that was the same for all.
    result: OnceLock<Option<Arc<RankMap>>>,
    /// The calls whose plans wait for it.
    waiting: Mutex<Vec<RequestId>>,
}

/// The polls of a communicator's non-blocking calls, or of one persistent request.
pub(super) struct EpochPoller {
    /// The epoch that holds unless a poll names a newer one.
    first: Arc<RankMap>,
    calls: u32,
    due: Option<Arc<Poll>>,
    next: Option<Arc<Poll>>,
}

/// What a call is to plan from.
pub(super) struct EpochChoice {
    first: Arc<RankMap>,
    due: Option<Arc<Poll>>,
    /// The poll that this call must start, and its number.
    opened: Option<(Arc<Poll>, u32)>,
}

impl EpochPoller {
    pub fn new(first: Arc<RankMap>) -> Self {
        Self { first, calls: 0, due: None, next: None }
    }

    /// Counts a call.
    pub fn pass(&mut self, call: &Call) -> EpochChoice {
        let first = self.first.clone();
        if !call.follows_placement() {
            return EpochChoice { first, due: None, opened: None };
        }
        self.calls = self.calls.wrapping_add(1);
        let opened = self.calls.is_multiple_of(CALLS_A_POLL).then(|| {
            self.due = self.next.take();
            (self.next.insert(Arc::default()).clone(), self.calls / CALLS_A_POLL)
        });
        EpochChoice { first, due: self.due.clone(), opened }
    }
}

impl EpochChoice {
    /// The same on all members, once it is known.
    pub fn map(&self) -> Option<&Arc<RankMap>> {
        let Some(due) = &self.due else { return Some(&self.first) };
        let newer = due.result.get()?.as_ref().filter(|polled| polled.epoch() > self.first.epoch());
        Some(newer.unwrap_or(&self.first))
    }

    /// Starts the poll that falls to this call, if one does.
    pub fn open_poll(
        &mut self,
        engine: &mut Engine,
        communicator: &Arc<Communicator>,
        call: Turn,
    ) -> Result<()> {
        let Some((poll, number)) = self.opened.take() else { return Ok(()) };
        let named = engine.endpoint.map().unwrap_or(&self.first).clone();
        let epoch = u64::from(named.epoch().0);
        // The greatest of the complements is the complement of the least.
        let votes = words(&[epoch, !epoch]);
        // A poll has one strand, so those bits tell the manners apart, and the open polls of one request.
        let serial = number << 1 | u32::from(call.manner == Manner::Persistent);
        let tag = call.label.tag | (serial % (1 << STRAND_BITS)) as i32;
        let context = call.context.channel(Channel::Collective) + Manner::Poll as u64;
        let label = Label { context, tag };
        let turn = Turn { manner: Manner::Poll, label, map: Some(&self.first), ..call };
        let (cast, prepared) =
            (votes.to_vec(), Prepared::new(communicator, maximum_call(votes.clone()), turn)?);
        let execution = Execution::new(
            engine.endpoint,
            &mut engine.requests.scratch,
            communicator.clone(),
            prepared,
        );
        let id = engine.start(Polling { execution, poll, named, cast, votes });
        engine.requests.abandon(id);
        Ok(())
    }

    /// Opens a request for a call that cannot be planned yet.
    pub fn defer(
        self,
        engine: &mut Engine,
        communicator: Arc<Communicator>,
        call: Call,
        turn: Turn<'static>,
    ) -> RequestId {
        let waiting = Some((call, turn));
        engine.start(Deferred { choice: self, communicator, waiting, execution: None })
    }
}

struct Polling {
    execution: Execution,
    poll: Arc<Poll>,
    named: Arc<RankMap>,
    cast: Vec<u8>,
    votes: Buffer,
}

impl Task for Polling {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let outcome = self.execution.advance(io)?;
        let unanimous = outcome.is_ok() && *self.votes.bytes() == self.cast;
        self.poll.result.get_or_init(|| unanimous.then(|| self.named.clone()));
        io.wake(std::mem::take(&mut locked(&self.poll.waiting)));
        Some(outcome)
    }
}

struct Deferred {
    choice: EpochChoice,
    communicator: Arc<Communicator>,
    waiting: Option<(Call, Turn<'static>)>,
    execution: Option<Execution>,
}

impl Task for Deferred {
    fn collective(&self) -> Option<OpenCall<'_>> {
        let Some((_, Turn { manner, number, .. })) = self.waiting else {
            return self.execution.as_ref()?.collective();
        };
        Some(OpenCall { communicator: &self.communicator, manner, number })
    }

    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let Some(map) = self.choice.map() else {
            let waiting = &mut locked(&self.choice.due.as_ref()?.waiting);
            if !waiting.contains(&io.id()) {
                waiting.push(io.id());
            }
            return None;
        };
        let map = Some(map);
        if let Some((call, turn)) = self.waiting.take() {
            let communicator = self.communicator.clone();
            match Prepared::new(&communicator, call, Turn { map, ..turn }) {
                Ok(prepared) => {
                    self.execution =
                        Some(Execution::new(io.endpoint, io.scratch, communicator, prepared))
                }
                Err(error) => return Some(Err(error.on(communicator.scope()))),
            }
        }
        self.execution.as_mut()?.advance(io)
    }

    fn describe(&self) -> Option<String> {
        let earlier =
            || Some(format!("earlier collective calls on {}", self.communicator.describe()));
        self.execution.as_ref().map_or_else(earlier, Execution::describe)
    }
}
