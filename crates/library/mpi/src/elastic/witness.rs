//! Accounts for a leaver's completed sends, if their receiver dies after the leaver has gone.
//!
//! A leaver lists the sends that have no receipt, and gives each receiver's list to a *witness*: the
//! survivor after that receiver. The list waits there as an unreceived message. The witness prints it if
//! the receiver dies, drops it if the receiver leaves, and passes it on if it leaves itself.

use std::collections::BTreeMap;

use causeway_endpoint::{Label, Mode, Pattern, Wait};
use causeway_wire::{MemberId, RankMap, codec};

use crate::communicator::{Channel, Context};
use crate::engine::Engine;
use crate::task::{Io, Task};
use crate::{Buffer, Result, Status, letter, returned};

/// A sender, and the length and tag of each of its messages.
type List = (MemberId, Vec<(usize, i32)>);

const READ: u32 = 0;
const SENT: u32 = 1;

/// The tag is the receiver whose list it is.
fn label(receiver: MemberId) -> Label {
    letter::label(Context::of(&"witness"), receiver.0 as i32)
}

/// There is none for a receiver that leaves too, which reports for itself, or that is the last rank.
fn witness_of(map: &RankMap, receiver: MemberId) -> Option<MemberId> {
    map.seat(receiver)?;
    let others = || map.world(super::FIRST_WORLD).map(|it| it.member).filter(|&it| it != receiver);
    others().find(|&member| member > receiver).or_else(|| others().next())
}

fn send(io: &mut Io, receiver: MemberId, list: Buffer) {
    if let Some(witness) = io.endpoint.map().and_then(|map| witness_of(map, receiver)) {
        io.send(SENT, witness, label(receiver), list, Mode::Collective);
    }
}

enum Duty {
    Print(MemberId),
    Drop(MemberId),
    /// Holds this rank's own lists, until they are sent.
    PassOn(BTreeMap<MemberId, Vec<(usize, i32)>>),
}

/// Takes the lists that have come, and does its duty by each.
struct Reading {
    duty: Duty,
    open: usize,
}

impl Task for Reading {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let tag = match &mut self.duty {
            Duty::Print(receiver) | Duty::Drop(receiver) => Some(label(*receiver).tag),
            Duty::PassOn(own) => {
                for (receiver, messages) in std::mem::take(own) {
                    let list: List = (io.endpoint.member(), messages);
                    send(io, receiver, Buffer::from_vec(codec::encode(&list)));
                }
                None
            }
        };
        let pattern = Pattern { source: None, context: label(MemberId(0)).context, tag };
        while let Ok(Some(found)) = io.endpoint.probe(pattern, Wait::Yes) {
            io.receive(READ, Pattern::exact(found.peer, found.label), Buffer::zeroed(found.length));
            self.open += 1;
        }
        while let Some(ended) = io.ended() {
            self.open -= usize::from(ended.step == READ);
            let (READ, Ok(message)) = (ended.step, ended.outcome) else { continue };
            match self.duty {
                Duty::Print(receiver) => print(receiver, &ended.buffer),
                Duty::Drop(_) => {}
                Duty::PassOn(_) => send(io, MemberId(message.label.tag as u32), ended.buffer),
            }
        }
        (self.open == 0).then_some(Ok(Status::EMPTY))
    }
}

fn print(receiver: MemberId, list: &Buffer) {
    let Ok((sender, messages)) = letter::decode::<List>(&list.bytes()) else { return };
    for (length, tag) in messages {
        returned::report_for_leaver(sender, receiver, length, tag);
    }
}

fn start(engine: &mut Engine, duty: Duty) {
    let id = engine.start(Reading { duty, open: 0 });
    engine.requests.abandon(id);
}

pub(super) fn note_deaths(engine: &mut Engine, dead: &[MemberId]) {
    dead.iter().for_each(|&member| start(engine, Duty::Print(member)));
}

pub(super) fn note_leavers(engine: &mut Engine, leavers: &[MemberId]) {
    leavers.iter().for_each(|&member| start(engine, Duty::Drop(member)));
}

/// For a leaver, just before its seal. All earlier leavers have drained, so their lists are here.
pub(crate) fn pass_on(engine: &mut Engine) {
    let mut own = BTreeMap::<_, Vec<_>>::new();
    for sent in engine.endpoint.unsettled().filter(|it| !Channel::is_internal(it.label.context)) {
        own.entry(sent.peer).or_default().push((sent.length, sent.label.tag));
    }
    start(engine, Duty::PassOn(own));
}
