//! Partitioned communication. The partitions travel as one message, once all are ready.

mod overtaking;
mod pairing;

use std::sync::{Arc, Mutex};

use causeway_endpoint::{Envelope, Failure, Label, Mode, Pattern, Wait};
use causeway_wire::MemberId;

use self::overtaking::Sender;
use self::pairing::{Ordinal, Pairing};
use crate::communicator::{Channel, Context};
use crate::engine::{Engine, RequestId, Traffic, Work};
use crate::handle::locked;
use crate::point::Peer;
use crate::task::{Io, Task};
use crate::{
    ANY_SOURCE, ANY_TAG, Buffer, PROC_NULL, Result, Status, carrier, request, returned, runtime,
};

/// The steps of a round.
const MESSAGE: u32 = 0;
const WARNING: u32 = 1;

pub(crate) struct Partitions {
    sending: bool,
    ready: Mutex<Ready>,
}

struct Ready {
    each: Vec<bool>,
    missing: usize,
}

#[derive(Clone)]
struct Round {
    peer: Peer,
    member: MemberId,
    label: Label,
    buffer: Buffer,
    partitions: Arc<Partitions>,
    /// On an elastic world, a request has one of these two.
    pairing: Option<Arc<Pairing>>,
    sender: Option<Arc<Sender>>,
    posted: bool,
    /// It was posted for a request that the sender can start no more.
    is_withdrawn: bool,
    received: Option<Envelope>,
}

impl Round {
    /// Posts the receive, once it can be told for which of the sender's requests.
    fn post_receive(&mut self, io: &mut Io) -> Option<Result<()>> {
        let mut label = self.label;
        if let Some(pairing) = &self.pairing {
            let choice = pairing.partner().map(Ok).or_else(|| {
                let is_closed =
                    io.endpoint.probe(Pattern::exact(self.member, label), Wait::No).is_err();
                io.look_again();
                pairing.choose(io.endpoint.unexpected(), is_closed).transpose()
            });
            match choice? {
                Ok(place) => label.context = place.context(&self.peer.communicator),
                Err(error) => return Some(Err(error)),
            }
        }
        io.receive(MESSAGE, Pattern::exact(self.member, label), self.buffer.clone());
        Some(Ok(()))
    }

    fn post_send(&self, io: &mut Io) -> Result<()> {
        if self.sender.as_deref().map_or(Ok(false), Sender::send)? {
            let label = overtaking::warning(self.label.tag);
            io.send(WARNING, self.member, label, Buffer::default(), Mode::Collective);
        }
        io.send(MESSAGE, self.member, self.label, self.buffer.clone(), Mode::Standard);
        Ok(())
    }
}

impl Task for Round {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        if !self.posted {
            let posted = match self.partitions.sending {
                false => self.post_receive(io)?,
                true if locked(&self.partitions.ready).missing == 0 => self.post_send(io),
                true => return None,
            };
            if let Err(error) = posted {
                return Some(Err(error.on(self.peer.communicator.scope())));
            }
            self.posted = true;
        } else if !self.is_withdrawn
            && self.pairing.as_ref().is_some_and(|it| it.partner().is_none())
        {
            self.is_withdrawn = true;
            io.withdraw();
        }
        let outcome = loop {
            let transfer = io.ended()?;
            match &self.sender {
                _ if transfer.step == MESSAGE => break transfer.outcome,
                Some(sender) if transfer.outcome.is_ok() => sender.note_warning(),
                _ => {}
            }
        };
        if std::mem::take(&mut self.is_withdrawn) && outcome == Err(Failure::Cancelled) {
            self.posted = false;
            return self.advance(io);
        }
        let explain = |failure| returned::explain(failure, self.buffer.len(), self.peer.tag);
        let result = outcome.map_err(|failure| match self.partitions.sending {
            true => explain(failure),
            false => failure.into(),
        });
        let result = result.and_then(|message| {
            let (sent, room) = (message.length, self.buffer.len());
            ensure!(
                sent <= room,
                Truncate,
                "{sent} bytes were sent, and the partitions hold {room}"
            );
            self.received = (!self.partitions.sending).then_some(message);
            Ok(Status::new(self.peer.rank, self.peer.tag, sent))
        });
        Some(result.map_err(|error: crate::Error| error.on(self.peer.communicator.scope())))
    }

    fn describe(&self) -> Option<String> {
        (!self.partitions.sending && !self.posted).then(|| {
            format!("a partitioned message from member {} with tag {}", self.member, self.peer.tag)
        })
    }

    fn received(&self) -> Option<(Envelope, Buffer)> {
        Some((self.received?, self.buffer.clone()))
    }
}

/// Makes a persistent request. Two of them match in the order in which they were made.
///
/// That order runs on through a join, and [starts again](pairing) when the world shrinks.
pub fn create(peer: Peer, buffer: Buffer, count: usize, sending: bool) -> Result<i32> {
    ensure!(peer.rank != ANY_SOURCE, Rank, "partitioned communication takes no wildcard");
    ensure!(peer.tag != ANY_TAG, Tag, "partitioned communication takes no wildcard");
    let communicator = &peer.communicator;
    communicator.check_admitted()?;
    // Requests for `MPI_PROC_NULL` count apart from every member's.
    let member = communicator.peers().member(peer.rank).ok();
    let place = Ordinal::next(communicator, sending, member, peer.tag);
    let context = place.context(communicator);
    let may_shrink = communicator.point_context == Context::SHORTEST
        && runtime::lock()?.endpoint().settings().elastic;
    let other = member.filter(|_| may_shrink);
    let pairing = other.filter(|_| !sending).map(|from| Pairing::new(from, peer.tag, place));
    let sender = other.filter(|_| sending).map(|to| Sender::new(to, peer.tag, place));
    let ready = Mutex::new(Ready { each: vec![false; count], missing: count });
    let partitions = Arc::new(Partitions { sending, ready });
    let (label, member) = (Label { context, tag: peer.tag }, member.unwrap_or_default());
    if sending {
        carrier::note(&mut runtime::lock()?.engine(), context, communicator, &partitions);
    }
    let round = Round {
        peer,
        member,
        label,
        buffer,
        partitions: partitions.clone(),
        pairing,
        sender,
        posted: false,
        is_withdrawn: false,
        received: None,
    };
    let handle = request::persistent(move |engine| {
        *locked(&round.partitions.ready) = Ready { each: vec![false; count], missing: count };
        if round.peer.rank == PROC_NULL {
            return Ok(engine.requests.finished(Ok(Status::FROM_NOBODY)));
        }
        round.peer.communicator.check_numbering().inspect_err(|_| {
            round.pairing.iter().for_each(|pairing| pairing.note_refusal());
        })?;
        round.sender.iter().for_each(|sender| sender.start());
        let id = engine.start(round.clone());
        engine.requests.table[id.0].traffic = sending.then_some(Traffic::To(member));
        Ok(id)
    })?;
    let mut library = runtime::lock()?;
    let requests = library.engine().requests;
    let id = requests.find(handle)?;
    if let Work::Persistent(persistent) = &mut requests.table[id.0].work {
        persistent.partitions = Some(partitions);
    }
    Ok(handle)
}

/// Names the messages that no request has taken, as a world that shrinks can bring about.
pub(crate) fn report_unreceived(engine: &mut Engine) {
    let member = engine.endpoint.member();
    for message in
        engine.endpoint.unexpected().filter(|it| Channel::Partitioned.is_of(it.label.context))
    {
        returned::report_unreceived(message, member);
    }
}

/// A request's partitions, and its round if it is active.
fn find(
    engine: &Engine,
    handle: i32,
    sending: bool,
) -> Result<(Arc<Partitions>, Option<RequestId>)> {
    let request = &engine.requests.table[engine.requests.find(handle)?.0];
    let partitions = match &request.work {
        Work::Persistent(persistent) => persistent.partitions.clone(),
        _ => None,
    };
    let partitions = partitions.filter(|partitions| partitions.sending == sending);
    let what = if sending { "send" } else { "receive" };
    Ok((
        partitions.ok_or_else(|| error!(Request, "it is not a partitioned {what}"))?,
        request.partner,
    ))
}

pub fn mark_ready(handle: i32, numbers: impl IntoIterator<Item = i32>) -> Result<()> {
    let mut library = runtime::lock()?;
    let mut engine = library.engine();
    let (partitions, round) = find(&engine, handle, true)?;
    let round = round.ok_or_else(|| error!(Request, "the request has not been started"))?;
    for number in numbers {
        let mut ready = locked(&partitions.ready);
        let flag = ready.each.get_mut(number as usize).filter(|flag| !**flag);
        *flag.ok_or_else(|| {
            error!(Other, "partition {number} is ready already, or does not exist")
        })? = true;
        ready.missing -= 1;
    }
    engine.nudge(round);
    Ok(())
}

pub fn has_arrived(handle: i32, number: i32) -> Result<bool> {
    if handle == request::NULL {
        return Ok(true);
    }
    let mut library = runtime::lock()?;
    library.poll();
    let engine = library.engine();
    let (partitions, round) = find(&engine, handle, false)?;
    ensure!(
        (number as usize) < locked(&partitions.ready).each.len(),
        Other,
        "there is no partition {number}"
    );
    let Some(round) = round else { return Ok(true) };
    engine.requests.table[round.0].note_seen();
    Ok(engine.requests.is_done(round))
}
