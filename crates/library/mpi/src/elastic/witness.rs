//! Accounts for a leaver's completed sends, if their receiver dies after the leaver has gone.
//!
//! A leaver lists the sends that have no receipt, and gives each receiver's list to its *witnesses*: a few
//! survivors that are unlikely to die with that receiver. Each epoch names them anew, and whoever has a list
//! passes it to the new ones. When the receiver dies they pass it to the first rank, which prints it once.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::Duration;

use causeway_endpoint::{Envelope, Label, Mode, now};
use causeway_wire::{DomainId, Epoch, MemberId, RankMap, Seat, codec};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::FIRST_WORLD;
use crate::communicator::{Channel, Context};
use crate::engine::{Endpoint, Engine};
use crate::listener::{Heard, Listener};
use crate::runtime::Library;
use crate::task::{Io, Task};
use crate::{Buffer, Result, Status, communicator, letter, returned};

const WITNESSES: usize = 3;
/// A longer list travels in parts.
const PART_MESSAGES_MAX: usize = 256;
const PART_BYTES_MAX: usize = 16 * PART_MESSAGES_MAX + 128;

/// A receipt comes within about a second of its receive.
const RECEIPT_WAIT: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(10);

/// The step of a send to a witness. Those to the first rank are numbered from the next on.
const PASSED_ON: u32 = 0;

fn label() -> Label {
    letter::label(Context::of(&"witness"), 0)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct PartId {
    receiver: MemberId,
    sender: MemberId,
    number: u32,
}

#[derive(Serialize, Deserialize)]
struct Part {
    id: PartId,
    /// The length and tag of each.
    messages: Vec<(usize, i32)>,
    /// Who has it, as of `epoch`.
    witnesses: Vec<MemberId>,
    epoch: Epoch,
    /// The receiver's last.
    seat: Seat,
    /// The first epoch that lacks the receiver.
    left_in: Option<Epoch>,
    has_receiver_died: bool,
}

impl Part {
    fn send(&self, io: &mut Io, step: u32, to: MemberId, mode: Mode) {
        io.send(step, to, label(), Buffer::from_vec(codec::encode(self)), mode);
    }

    /// Gives it to those of `witnesses` that lack it.
    fn pass_on(&mut self, io: &mut Io, epoch: Epoch, witnesses: &[MemberId]) {
        let earlier = std::mem::replace(&mut self.witnesses, witnesses.to_vec());
        self.epoch = epoch;
        for &witness in witnesses.iter().filter(|witness| !earlier.contains(witness)) {
            self.send(io, PASSED_ON, witness, Mode::Collective);
        }
    }
}

/// Each is on another node than the receiver and the others, and then in another domain, as far as
/// there is one. The first is at home, which no job outlives. A change of other members seldom changes them.
fn witnesses_of(map: &RankMap, receiver: &Seat) -> Vec<MemberId> {
    let mut taken = vec![receiver];
    for _ in 0..WITNESSES {
        let drawbacks = |seat: &&Seat| {
            let shares_node = taken.iter().any(|it| it.node == seat.node);
            let is_misplaced = match taken.len() {
                1 => seat.node.domain() != DomainId::HOME,
                _ => taken.iter().any(|it| it.node.domain() == seat.node.domain()),
            };
            (shares_node, is_misplaced, FxBuildHasher.hash_one((receiver.member, seat.member)))
        };
        let free = |seat: &&Seat| taken.iter().all(|it| it.member != seat.member);
        let best = map.world(FIRST_WORLD).filter(free).min_by_key(drawbacks);
        taken.extend(best);
    }
    taken[1..].iter().map(|seat| seat.member).collect()
}

/// The service of each rank of an elastic world.
#[derive(Default)]
struct Witness {
    listener: Listener,
    reviewed: Epoch,
    kept: BTreeMap<PartId, Part>,
    /// By the step of their send to the first rank.
    reporting: BTreeMap<u32, Part>,
    last_step: u32,
    printed: BTreeSet<PartId>,
}

impl Witness {
    /// Keeps, passes on, reports or drops a part, as the epoch has it.
    fn review(
        &mut self,
        io: &mut Io,
        map: &RankMap,
        mut part: Part,
        known: &mut BTreeMap<MemberId, Vec<MemberId>>,
    ) {
        let receiver = part.id.receiver;
        part.has_receiver_died |= communicator::has_died(receiver);
        if part.has_receiver_died {
            return self.report(io, map, part);
        }
        if map.epoch() > part.epoch {
            match (map.seat(receiver), part.left_in) {
                (Some(seat), _) => part.seat = *seat,
                // It has accounted for all that it never received.
                (None, Some(epoch)) if io.endpoint.notice().drained >= epoch => return,
                // It may yet die, and its witnesses may be leaving with it.
                (None, epoch) => part.left_in = epoch.or(Some(map.epoch())),
            }
            let witnesses = known.entry(receiver).or_insert_with(|| witnesses_of(map, &part.seat));
            part.pass_on(io, map.epoch(), witnesses);
        }
        self.kept.insert(part.id, part);
    }

    fn report(&mut self, io: &mut Io, map: &RankMap, part: Part) {
        match map.world(FIRST_WORLD).next().filter(|first| first.member != io.endpoint.member()) {
            Some(first) => {
                self.last_step += 1;
                part.send(io, self.last_step, first.member, Mode::Synchronous);
                self.reporting.insert(self.last_step, part);
            }
            None => self.print(part),
        }
    }

    fn print(&mut self, Part { id, messages, .. }: Part) {
        if self.printed.insert(id) {
            for (length, tag) in messages {
                returned::report_for_leaver(id.sender, id.receiver, length, tag);
            }
        }
    }
}

impl Task for Witness {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let (map, known) = (io.endpoint.map()?.clone(), &mut BTreeMap::new());
        if std::mem::replace(&mut self.reviewed, map.epoch()) != map.epoch() {
            for part in std::mem::take(&mut self.kept).into_values() {
                self.review(io, &map, part, known);
            }
        }
        loop {
            match self.listener.next(io, label(), PART_BYTES_MAX)? {
                Heard::Message(_, bytes) => match letter::decode::<Part>(&bytes.bytes()) {
                    Ok(part) if part.has_receiver_died => self.print(part),
                    Ok(part) => self.review(io, &map, part, known),
                    Err(error) => return Some(Err(error)),
                },
                // If the first rank has gone too, a line may come twice.
                Heard::Own(sent) => {
                    let unreported =
                        self.reporting.remove(&sent.step).filter(|_| sent.outcome.is_err());
                    unreported.into_iter().for_each(|part| self.print(part));
                }
                Heard::End => return Some(Ok(Status::EMPTY)),
            }
        }
    }
}

fn unreceipted(endpoint: &Endpoint) -> impl Iterator<Item = &Envelope> {
    endpoint.unsettled().filter(|it| !Channel::is_internal(it.label.context))
}

/// Sends a leaver's own lists.
struct Testimony;

impl Task for Testimony {
    fn advance(&mut self, io: &mut Io) -> Option<Result<Status>> {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for sent in unreceipted(io.endpoint) {
            lists.entry(sent.peer).or_default().push((sent.length, sent.label.tag));
        }
        let (map, sender) = (io.endpoint.map()?.clone(), io.endpoint.member());
        for (receiver, messages) in lists {
            // A receiver that leaves too gives account while this rank still listens.
            let Some(seat) = map.seat(receiver) else { continue };
            let witnesses = witnesses_of(&map, seat);
            for &(length, tag) in messages.iter().filter(|_| !witnesses.is_empty()) {
                returned::leave_to_witnesses(receiver, length, tag);
            }
            for (number, messages) in (0..).zip(messages.chunks(PART_MESSAGES_MAX)) {
                let mut part = Part {
                    id: PartId { receiver, sender, number },
                    messages: messages.to_vec(),
                    witnesses: Vec::new(),
                    epoch: map.epoch(),
                    seat: *seat,
                    left_in: None,
                    has_receiver_died: false,
                };
                part.pass_on(io, map.epoch(), &witnesses);
            }
        }
        Some(Ok(Status::EMPTY))
    }
}

fn start(engine: &mut Engine, task: impl Task + 'static) {
    let id = engine.start(task);
    engine.requests.abandon(id);
}

/// Makes this rank a witness for as long as it stays. Each epoch must wake the tasks.
pub(crate) fn serve(engine: &mut Engine) {
    start(engine, Witness::default());
}

/// For a leaver, just before its seal.
pub(crate) fn testify(engine: &mut Engine) {
    start(engine, Testimony);
}

/// For a rank that finalises. A spawned world then leaves, and a job may have any number of them. So it
/// first waits for the receipts that are due, and witnesses keep nothing of a worker that was heard.
pub(crate) fn testify_if_spawned(library: &mut Library) {
    if library.parts().0.world_id == FIRST_WORLD || !library.endpoint().settings().elastic {
        return;
    }
    let until = now() + RECEIPT_WAIT;
    returned::print_during(library.endpoint().member(), || {
        while unreceipted(library.endpoint()).next().is_some() && now() < until {
            library.unlocked(|| std::thread::sleep(LOOK_GAP));
            library.poll();
        }
    });
    testify(&mut library.engine());
}

#[cfg(test)]
mod tests {
    use causeway_wire::{NodeId, ProgramId};

    use super::*;

    #[test]
    fn witnesses_lie_apart_from_their_receiver_and_from_each_other() {
        let seat = |member: u32| {
            Seat::new(
                MemberId(member),
                NodeId::new(DomainId((member / 16) as u8), &(member / 4).to_string()),
                FIRST_WORLD,
                ProgramId(0),
            )
        };
        let map = RankMap::first((0..48).map(seat).collect()).unwrap();
        for receiver in map.seats() {
            let nodes: Vec<_> =
                witnesses_of(&map, receiver).iter().map(|it| seat(it.0).node).collect();
            let all: BTreeSet<_> = nodes.iter().chain([&receiver.node]).collect();
            let domains: BTreeSet<_> = all.iter().map(|node| node.domain()).collect();
            assert_eq!((all.len(), domains.len(), nodes[0].domain()), (4, 3, DomainId::HOME));
        }
        let pair = RankMap::first((0..2).map(seat).collect()).unwrap();
        assert_eq!(witnesses_of(&pair, &seat(0)), [MemberId(1)]);
    }
}
