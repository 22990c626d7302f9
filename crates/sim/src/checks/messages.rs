//! Promises 1, 3, 4 and 5 for messages: once, in order, delivered or returned, and no false success.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_delivery::Failure;
use causeway_membership::Job;
use causeway_wire::{JobId, MemberId, Seat, WorldId};

use super::Checks;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MessageId {
    pub job: JobId,
    pub to: MemberId,
    pub from: MemberId,
    /// Counts its sender's messages.
    pub number: u32,
}

struct Message {
    length: usize,
    sent: Duration,
    /// Whether it may complete only once its receiver has heard of it.
    needs_proof: bool,
    /// A spawned rank finishes without waiting for its messages, and so may the job.
    is_to_child: bool,
    fate: Option<&'static str>,
}

#[derive(Default)]
pub struct Messages {
    all: BTreeMap<MessageId, Message>,
    /// Neither delivered nor returned nor timed out.
    unsettled: BTreeSet<MessageId>,
    last_received: BTreeMap<(JobId, MemberId, MemberId), u32>,
    /// When the newest frame was sent that has gone from the first member to the second.
    last_frame: BTreeMap<(JobId, MemberId, MemberId), Duration>,
}

fn payload(id: MessageId, length: usize) -> Vec<u8> {
    let salt = (id.from.0 * 31 + id.to.0 * 17 + id.number * 7) as usize;
    (salt..salt + length).map(|at| (at ^ at >> 8) as u8).collect()
}

impl Checks {
    /// Gives the bytes to send.
    pub fn see_send(
        &mut self,
        id: MessageId,
        length: usize,
        to: &Seat,
        needs_proof: bool,
        sent: Duration,
    ) -> Vec<u8> {
        let is_to_child = to.world != WorldId(0);
        self.messages
            .all
            .insert(id, Message { length, sent, needs_proof, is_to_child, fate: None });
        self.messages.unsettled.insert(id);
        payload(id, length)
    }

    pub fn see_frame(&mut self, job: JobId, from: MemberId, to: MemberId, sent: Duration) {
        let last = self.messages.last_frame.entry((job, from, to)).or_default();
        *last = sent.max(*last);
    }

    pub fn see_link(&mut self, sent: &[u8], arrived: &[u8]) {
        self.summary.linked += u64::from(!sent.is_empty());
        self.require(sent == arrived, || "a link gave other bytes than it took".into());
    }

    pub fn see_completion(&mut self, id: MessageId, outcome: Result<(), Failure>) {
        match outcome {
            Ok(()) => {
                let message = &self.messages.all[&id];
                let heard = self.messages.last_frame.get(&(id.job, id.from, id.to));
                let is_proven = !message.needs_proof || heard.is_some_and(|&at| at >= message.sent);
                self.require(is_proven, || format!("{id:?} completed, and nothing has crossed"));
            }
            Err(Failure::Returned(_) | Failure::Departed(_)) => self.settle(id, "returned"),
            Err(Failure::TimedOut(_)) => drop(self.messages.unsettled.remove(&id)),
            Err(failure) => {
                let is_true = matches!(failure, Failure::Unknown(_)) && self.is_dead(id.job, id.to);
                self.require(is_true, || format!("{id:?} failed without cause: {failure}"));
            }
        }
    }

    pub fn see_receive(&mut self, id: MessageId, bytes: &[u8]) {
        self.summary.delivered += 1;
        self.settle(id, "delivered");
        self.compare(id, bytes);
        let before = self.messages.last_received.insert((id.job, id.from, id.to), id.number);
        self.require(before < Some(id.number), || format!("{id:?} came after number {before:?}"));
    }

    pub fn see_return(&mut self, id: MessageId, bytes: &[u8]) {
        self.settle(id, "returned");
        self.compare(id, bytes);
    }

    fn settle(&mut self, id: MessageId, fate: &'static str) {
        self.summary.returned += u64::from(fate == "returned");
        self.messages.unsettled.remove(&id);
        let before = self.messages.all.get_mut(&id).map(|message| message.fate.replace(fate));
        self.require(before == Some(None), || {
            format!("{id:?} is {fate}, and was {before:?} before")
        });
    }

    fn compare(&mut self, id: MessageId, bytes: &[u8]) {
        let is_same = self.messages.all.get(&id).is_some_and(|it| payload(id, it.length) == bytes);
        self.require(is_same, || format!("{id:?} has other bytes than were sent"));
    }

    /// Whether a living sender's message is on its way to a rank. A correct program receives it
    /// before it finalizes, so a lost message shows as a job that never ends.
    pub fn awaits(&self, job: JobId, to: MemberId) -> bool {
        let first = MessageId { job, to, from: MemberId(0), number: 0 };
        let own =
            self.messages.unsettled.range(first..).take_while(|id| (id.job, id.to) == (job, to));
        own.into_iter().any(|id| !self.is_dead(job, id.from))
    }

    pub fn unsettled(&self) -> impl Iterator<Item = &MessageId> {
        let lives =
            |id: &&MessageId| !self.is_dead(id.job, id.from) && !self.is_dead(id.job, id.to);
        self.messages.unsettled.iter().filter(lives)
    }

    /// For a job that has finished.
    pub(super) fn judge_messages(&mut self, job: &Job) {
        let is_excused =
            |id: &MessageId| self.messages.all[id].is_to_child && job.seat(id.to).is_some();
        let lost = self.unsettled().find(|id| id.job == job.id() && !is_excused(id)).copied();
        self.require(lost.is_none(), || format!("{lost:?} was neither delivered nor returned"));
    }
}
