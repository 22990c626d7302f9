//! How sends and receives become requests, and how the endpoint's completions finish them.

mod table;

use std::sync::Arc;

use causeway_endpoint::{
    Completion, Envelope, Failure, Label, Mode, Pattern, ProbedMessage, Returned, Undelivered, now,
};
use causeway_history::rank as history;
use causeway_history::{Fingerprint, Operation, SendOutcome};
use causeway_wire::MemberId;

pub use self::table::{Outcome, RequestId, Requests};
pub(crate) use self::table::{Traffic, Unseen, Work};
use crate::communicator::{Context, Fate};
use crate::elastic::Recall;
use crate::{Buffer, Communicator, Error, Result, Status, UNDEFINED, communicator, returned};

pub type Endpoint = causeway_endpoint::Endpoint<Payload>;

/// A [`Buffer`], as the endpoint reads and writes it.
pub struct Payload(pub Buffer);

impl causeway_endpoint::Buffer for Payload {
    fn length(&self) -> usize {
        self.0.len()
    }

    fn contiguous(&self) -> Option<&[u8]> {
        self.0.contiguous()
    }

    fn contiguous_mut(&mut self) -> Option<&mut [u8]> {
        self.0.contiguous_mut()
    }

    fn read(&self, offset: usize, into: &mut [u8]) {
        self.0.read(offset, into);
    }

    fn write(&mut self, offset: usize, from: &[u8]) {
        self.0.write(offset, from);
    }
}

/// The requests and the endpoint, under the library's lock.
pub struct Engine<'a> {
    pub requests: &'a mut Requests,
    pub endpoint: &'a mut Endpoint,
}

impl Engine<'_> {
    /// Starts a send, and gives its request unless it is complete already.
    #[inline]
    pub(crate) fn start_send(
        &mut self,
        communicator: &Arc<Communicator>,
        (to, label): (MemberId, Label),
        buffer: Buffer,
        mode: Mode,
    ) -> Option<RequestId> {
        let operation = history::sent(recorded(to, label), || Fingerprint::of(&buffer.bytes()));
        let sent =
            buffer.contiguous().is_some_and(|bytes| self.endpoint.try_send(to, label, bytes, mode));
        self.endpoint.profiler().sent(to, buffer.len(), now);
        if sent {
            self.endpoint.flush();
            history::send_ended(operation, SendOutcome::Completed);
            return None;
        }
        let work = Work::Send { communicator: communicator.clone(), to, tag: label.tag, operation };
        Some(self.open_send(work, (to, label), buffer, mode))
    }

    #[inline(never)]
    fn open_send(
        &mut self,
        work: Work,
        (to, label): (MemberId, Label),
        buffer: Buffer,
        mode: Mode,
    ) -> RequestId {
        let id = self.requests.insert_traffic(work, Some(Traffic::To(to)));
        let completion = self.endpoint.send(to, label, Payload(buffer), mode, id.token(0));
        self.dispatch(completion);
        id
    }

    #[inline]
    pub(crate) fn send(
        &mut self,
        communicator: &Arc<Communicator>,
        (to, label): (MemberId, Label),
        buffer: Buffer,
        mode: Mode,
    ) -> RequestId {
        self.endpoint.set_posting(mode == Mode::Standard);
        let open = self.start_send(communicator, (to, label), buffer, mode);
        self.endpoint.set_posting(false);
        open.unwrap_or_else(|| {
            self.requests.insert_traffic(Work::Done(Outcome::EMPTY), Some(Traffic::To(to)))
        })
    }

    /// Receives with no request, if the message is small and is here or about to be.
    #[inline]
    pub(crate) fn receive_at_once(
        &mut self,
        communicator: &Communicator,
        pattern: Pattern,
        buffer: &mut Buffer,
    ) -> Option<Status> {
        let message = self.endpoint.try_receive(pattern, buffer.contiguous_mut()?)?;
        record_receipt(history::post(), pattern, message, buffer);
        self.note_received(message.peer);
        Some(status_of(communicator, message))
    }

    #[inline]
    fn note_received(&mut self, peer: MemberId) {
        self.endpoint.profiler().received(peer, now);
        causeway_endpoint::file_trips::note_message();
    }

    /// Removes a send, receive or task for the program, if it is done.
    #[inline]
    pub(crate) fn collect(&mut self, id: RequestId) -> Option<Outcome> {
        self.requests.is_done(id).then(|| self.remove_done(id))
    }

    #[inline(always)]
    pub(crate) fn remove_done(&mut self, id: RequestId) -> Outcome {
        let mut request = self.requests.table.remove(id.0);
        request.note_seen();
        match request.traffic {
            Some(Traffic::To(peer)) => self.endpoint.profiler().send_collected(peer, now),
            Some(Traffic::From(peer)) => self.note_received(peer),
            None => {}
        }
        let Work::Done(mut outcome) = request.work else {
            unreachable!("the program's own kinds of request end in `request`")
        };
        if let Some(partner) = request.partner {
            self.add_partner(&mut outcome, partner);
        }
        outcome
    }

    /// Ends an exchange's send. The call has room for one error, so a second goes to a later call.
    #[inline(never)]
    pub(crate) fn add_partner(&mut self, received: &mut Outcome, send: RequestId) {
        match received.error {
            Some(_) => self.requests.detach(send),
            None => received.error = self.remove_done(send).error,
        }
    }

    #[inline]
    pub(crate) fn receive(
        &mut self,
        communicator: Arc<Communicator>,
        pattern: Pattern,
        buffer: Buffer,
    ) -> RequestId {
        // A receive is often the first half of an exchange.
        pattern.source.inspect(|&peer| self.endpoint.foresee_send(peer, 0));
        let dead = communicator.dead_member().filter(|_| pattern.source.is_none());
        let operation = history::post();
        let id = self.requests.insert(Work::Receive { communicator, pattern, operation });
        let completion = self.endpoint.receive(pattern, Payload(buffer), id.token(0));
        self.dispatch(completion);
        if let Some(member) = dead {
            self.fail_wildcard_receives(member);
        }
        id
    }

    pub(crate) fn receive_claimed(
        &mut self,
        work: Work,
        claim: ProbedMessage,
        buffer: Buffer,
    ) -> RequestId {
        let id = self.requests.insert(work);
        let completion = self.endpoint.receive_claimed(claim, Payload(buffer), id.token(0));
        self.dispatch(completion);
        id
    }

    /// A receive from any source may be waiting for the member that died, and must not hang.
    pub(crate) fn fail_wildcard_receives(&mut self, dead: MemberId) {
        let table = &self.requests.table;
        self.endpoint.fail_receives(Failure::Unknown(dead), |token, pattern| {
            matches!(&table[RequestId::of(token).0].work, Work::Receive { communicator, .. }
                if pattern.source.is_none()
                    && communicator.senders().iter().any(|it| it.peers().contains(dead)))
        });
    }

    /// For a leaver, just before its seal: undoes the receives whose ends the program has not seen.
    pub(crate) fn put_back_unseen(&mut self) {
        for (_, request) in &mut self.requests.table {
            let Some(unseen) = request.unseen.take() else { continue };
            let payload = unseen.buffer.slice(0, unseen.message.length).to_vec();
            self.endpoint.put_back(unseen.message, payload);
            request.work = Work::Done(Err(Failure::Sealed.into()).into());
        }
    }

    /// Wakes the tasks if members may have moved, or the set of cut-off domains has changed.
    pub(crate) fn follow_placement(&mut self) {
        let version = self.endpoint.placement().version();
        if std::mem::replace(&mut self.requests.placement_version, version) != version {
            self.wake_all();
        }
    }

    /// Takes the endpoint's completions, and runs the tasks that they concern.
    #[inline]
    pub(crate) fn advance(&mut self) {
        loop {
            while let Some((token, from)) = self.endpoint.next_match() {
                let id = RequestId::of(token);
                if let Work::Task(running) = &mut self.requests.table[id.0].work {
                    running.note_match(token as u32, from);
                }
                self.wake(id);
            }
            self.take_completions();
            while let Some(undelivered) = self.endpoint.next_undelivered() {
                self.account_for(undelivered);
            }
            let Some(id) = self.requests.runnable.pop() else { return };
            self.run_task(id);
        }
    }

    #[inline]
    pub(crate) fn take_completions(&mut self) {
        while let completion @ Some(_) = self.endpoint.next_completion() {
            self.dispatch(completion);
        }
    }

    #[cold]
    fn account_for(&mut self, undelivered: Undelivered<Payload>) {
        let member = self.endpoint.member();
        match undelivered {
            Undelivered::Open(send) => self.dispatch(Some(send)),
            Undelivered::Returned(it) if it.from != member => returned::report_senderless(it),
            Undelivered::Returned(message) => {
                // The history has the program's sends on communicators, and no others.
                if Context::of_point_channel(message.label.context).is_some() {
                    history::returned(recorded(message.to, message.label));
                }
                returned::keep(message);
            }
            Undelivered::Lost(message) => returned::keep_lost(message),
            Undelivered::Orphaned(message) => returned::report_orphan(message, member),
        }
    }

    pub(crate) fn dispatch(&mut self, completion: Option<Completion<Payload>>) {
        let Some(Completion { token, buffer: Payload(buffer), outcome }) = completion else {
            return;
        };
        let id = RequestId::of(token);
        let request = &mut self.requests.table[id.0];
        let (mut outcome, communicator) = match &mut request.work {
            Work::Send { communicator, to, tag, operation } => {
                let label = communicator.label(*tag);
                match outcome {
                    Ok(_) => history::send_ended(*operation, SendOutcome::Completed),
                    Err(Failure::Returned(_)) => {
                        history::returned(recorded(*to, label));
                        let (from, payload) = (communicator.member(), buffer.to_vec());
                        request.returned =
                            Some(Box::new(Returned { from, to: *to, label, payload }));
                    }
                    Err(Failure::Cancelled) => {
                        history::send_ended(*operation, SendOutcome::Cancelled);
                        let outcome = match (request.recall, communicator.check_whole()) {
                            (Some(Recall::Asked), Err(loss)) => {
                                let error = returned::taken_back(&loss, *to, buffer.len(), *tag);
                                Err(error.on(communicator.scope())).into()
                            }
                            _ => Outcome::cancelled(),
                        };
                        return self.requests.finish(id, outcome);
                    }
                    Err(_) => history::send_ended(*operation, SendOutcome::Unknown),
                }
                let explain = |failure| returned::explain(failure, buffer.len(), *tag);
                (Outcome::from(outcome.map(|_| Status::EMPTY).map_err(explain)), communicator)
            }
            Work::Receive { communicator, pattern, operation } => {
                if let Ok(message) = outcome {
                    request.traffic = Some(Traffic::From(message.peer));
                    if self.endpoint.settings().elastic && message.length <= buffer.len() {
                        let (buffer, recorded) = (buffer.clone(), Some((*operation, *pattern)));
                        request.unseen = Some(Box::new(Unseen { message, buffer, recorded }));
                    } else {
                        record_receipt(*operation, *pattern, message, &buffer);
                    }
                }
                // A receive that got no message has lost none.
                request.abandoned |= outcome.is_err();
                if let Err(Failure::Departed(source)) = outcome {
                    request.departed = Some(source);
                }
                (received(communicator, pattern.source, &buffer, outcome), communicator)
            }
            Work::Task(running) => {
                running.complete(token as u32, buffer, outcome);
                return self.wake(id);
            }
            _ => unreachable!("a request stays open until all its tokens are back"),
        };
        outcome.error = outcome.error.map(|error| error.on(communicator.scope()));
        self.requests.finish(id, outcome);
    }
}

pub(crate) fn recorded(peer: MemberId, label: Label) -> causeway_history::Envelope {
    causeway_history::Envelope { peer, context: label.context, tag: label.tag }
}

#[inline]
fn record_receipt(operation: Operation, pattern: Pattern, message: Envelope, buffer: &Buffer) {
    let Envelope { peer, label, length, .. } = message;
    history::received(operation, recorded(peer, label), pattern.tag.is_none(), || {
        (length <= buffer.len()).then(|| Fingerprint::of(&buffer.slice(0, length).bytes()))
    });
}

/// The status of a message, in the numbering of the epoch in which its receive was posted.
#[inline]
pub(crate) fn status_of(communicator: &Communicator, message: Envelope) -> Status {
    // A dead member keeps its rank until the next barrier, but a leaver's has passed to another.
    let has_left =
        communicator.has_lost_a_member() && communicator::fate(message.peer) == Some(Fate::Left);
    let source = if has_left { UNDEFINED } else { communicator.peers().rank(message.peer) };
    Status::new(source, message.label.tag, message.length)
}

fn received(
    communicator: &Communicator,
    wanted: Option<MemberId>,
    buffer: &Buffer,
    outcome: Result<Envelope, Failure>,
) -> Outcome {
    match outcome {
        Ok(message) => {
            let mut status = status_of(communicator, message);
            let (length, room, source) = (message.length, buffer.len(), status.source);
            let error = if length > room {
                status.set_bytes(room);
                Some(error!(
                    Truncate,
                    "rank {source} sent {length} bytes, and the buffer holds {room}"
                ))
            } else {
                // Types do not travel, so this is the one mismatch that shows. MPICH reports it too.
                let mismatched = length < room && buffer.splits_an_element(length);
                mismatched
                    .then(|| error!(Type, "rank {source}'s {length} bytes end within an element"))
            };
            Outcome { status, error }
        }
        Err(Failure::Cancelled) => Outcome::cancelled(),
        Err(failure) => Outcome::from(Err(Error::of_receive(failure, wanted))),
    }
}
