//! Partitioned communication. The partitions travel as one message, once all are ready.

use std::sync::{Arc, Mutex};

use causeway_endpoint::{Envelope, Label, Mode, Pattern};
use causeway_wire::MemberId;

use crate::communicator::{Channel, Context};
use crate::engine::{Engine, RequestId, Traffic, Work};
use crate::handle::locked;
use crate::point::Peer;
use crate::task::{Io, Task};
use crate::{
    ANY_SOURCE, ANY_TAG, Buffer, PROC_NULL, Result, Status, carrier, request, returned, runtime,
};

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
    posted: bool,
    received: Option<Envelope>,
}

impl Task for Round {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        if !self.posted {
            if !self.partitions.sending {
                io.receive(0, Pattern::exact(self.member, self.label), self.buffer.clone());
            } else if locked(&self.partitions.ready).missing == 0 {
                io.send(0, self.member, self.label, self.buffer.clone(), Mode::Standard);
            } else {
                return None;
            }
            self.posted = true;
        }
        let explain = |failure| returned::explain(failure, self.buffer.len(), self.peer.tag);
        let result = io.ended()?.outcome.map_err(|failure| match self.partitions.sending {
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

    fn received(&self) -> Option<(Envelope, Buffer)> {
        Some((self.received?, self.buffer.clone()))
    }
}

/// Makes a persistent request. Two of them match in the order in which they were made.
///
/// That order runs on through a join. When the world shrinks it starts again, in the same contexts, so that
/// a request which is made anew takes the messages that the old one had still to take.
pub fn create(peer: Peer, buffer: Buffer, count: usize, sending: bool) -> Result<i32> {
    ensure!(peer.rank != ANY_SOURCE, Rank, "partitioned communication takes no wildcard");
    ensure!(peer.tag != ANY_TAG, Tag, "partitioned communication takes no wildcard");
    let communicator = &peer.communicator;
    communicator.check_admitted()?;
    // Requests for `MPI_PROC_NULL` count apart from every member's.
    let member = communicator.peers().member(peer.rank).ok();
    let order =
        communicator.origin().count(Context::of(&("partitioned", sending, member, peer.tag)));
    let context = Context::of(&(communicator.point_context, order)).channel(Channel::Partitioned);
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
        posted: false,
        received: None,
    };
    let handle = request::persistent(move |engine| {
        *locked(&round.partitions.ready) = Ready { each: vec![false; count], missing: count };
        if round.peer.rank == PROC_NULL {
            return Ok(engine.requests.finished(Ok(Status::FROM_NOBODY)));
        }
        round.peer.communicator.check_numbering()?;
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
