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

/// What a send may do.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The user has not asked for it to complete early in another domain.
    pub is_confirmed: bool,
    /// The program will see its outcome, and so may be told of a time-out.
    pub is_watched: bool,
}

#[derive(Clone)]
struct Message {
    length: usize,
    sent: Duration,
    terms: Terms,
    has_succeeded: bool,
    is_reported_lost: bool,
    /// A spawned rank finishes without waiting for its messages, and so may the job.
    is_to_child: bool,
    fate: Option<&'static str>,
}

#[derive(Clone, Default)]
pub struct Messages {
    all: BTreeMap<MessageId, Message>,
    /// Neither delivered nor returned nor timed out.
    unsettled: BTreeSet<MessageId>,
    last_received: BTreeMap<(JobId, MemberId, MemberId), u32>,
    /// When the newest frame was sent that has gone from the first member to the second.
    last_frame: BTreeMap<(JobId, MemberId, MemberId), Duration>,
}

impl Messages {
    /// Makes a job's messages what those of `origin` were in `earlier`.
    pub(super) fn go_back(&mut self, jobs @ (origin, job): (JobId, JobId), earlier: &Self) {
        fn replace<K: Ord + Copy, V: Clone>(
            (origin, job): (JobId, JobId),
            now: &mut BTreeMap<K, V>,
            earlier: &BTreeMap<K, V>,
            job_of: fn(&mut K) -> &mut JobId,
        ) {
            now.retain(|&(mut key), _| *job_of(&mut key) != job);
            for (&(mut key), value) in earlier {
                if std::mem::replace(job_of(&mut key), job) == origin {
                    now.insert(key, value.clone());
                }
            }
        }
        replace(jobs, &mut self.all, &earlier.all, |id| &mut id.job);
        replace(jobs, &mut self.last_received, &earlier.last_received, |pair| &mut pair.0);
        replace(jobs, &mut self.last_frame, &earlier.last_frame, |pair| &mut pair.0);
        self.unsettled.retain(|id| id.job != job);
        let unsettled = earlier.unsettled.iter().filter(|id| id.job == origin);
        self.unsettled.extend(unsettled.map(|&id| MessageId { job, ..id }));
    }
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
        terms: Terms,
        sent: Duration,
    ) -> Vec<u8> {
        let is_to_child = to.world != WorldId(0);
        let message = Message {
            length,
            sent,
            terms,
            has_succeeded: false,
            is_reported_lost: false,
            is_to_child,
            fate: None,
        };
        self.change_messages(id.job, id.from, |messages| {
            messages.all.insert(id, message.clone());
            messages.unsettled.insert(id);
        });
        payload(id, length)
    }

    pub fn see_frame(&mut self, job: JobId, from: MemberId, to: MemberId, sent: Duration) {
        self.judge_frame(job, from, to, sent);
        self.change_messages(job, to, |messages| {
            let last = messages.last_frame.entry((job, from, to)).or_default();
            *last = sent.max(*last);
        });
    }

    pub fn see_link(&mut self, sent: &[u8], arrived: &[u8]) {
        self.summary.linked += u64::from(!sent.is_empty());
        self.require(sent == arrived, || "a link gave other bytes than it took".into());
    }

    /// Something that left `from` at `sent` has completed. If the log has `to` in another domain by
    /// now, whatever `from` believes, a frame must have crossed since.
    pub fn see_success(&mut self, job: JobId, (from, to): (MemberId, MemberId), sent: Duration) {
        let domain = |member| Some(self.latest(job)?.seat(member)?.node.domain());
        let is_far = domain(from).zip(domain(to)).is_some_and(|(own, other)| own != other);
        let heard = self.messages.last_frame.get(&(job, from, to));
        let is_proven = !is_far || heard.is_some_and(|&at| at >= sent);
        self.require(is_proven, || {
            format!(
                "{job}'s send from {from} to {to} at {sent:?} completed, and nothing has crossed"
            )
        });
    }

    pub fn see_completion(&mut self, id: MessageId, outcome: Result<(), Failure>) {
        match outcome {
            Ok(()) => {
                self.change_message(id, id.from, |message| message.has_succeeded = true);
                let message = &self.messages.all[&id];
                if let Message { terms: Terms { is_confirmed: true, .. }, sent, .. } = *message {
                    self.see_success(id.job, (id.from, id.to), sent);
                }
            }
            Err(Failure::Returned(_) | Failure::Departed(_)) => self.settle(id, "returned"),
            Err(Failure::TimedOut(_)) => {
                self.change_messages(id.job, id.from, |messages| {
                    _ = messages.unsettled.remove(&id)
                });
                let is_watched = self.messages.all[&id].terms.is_watched;
                self.require(is_watched, || format!("{id:?} was given up, and nobody was told"));
            }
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
        let pair = (id.job, id.from, id.to);
        let before = self.messages.last_received.get(&pair).copied();
        self.change_messages(id.job, id.to, |it| _ = it.last_received.insert(pair, id.number));
        self.require(before < Some(id.number), || format!("{id:?} came after number {before:?}"));
    }

    pub fn see_return(&mut self, id: MessageId, bytes: &[u8]) {
        self.settle(id, "returned");
        self.compare(id, bytes);
    }

    pub fn see_lost(&mut self, id: MessageId) {
        let Message { is_reported_lost, has_succeeded, fate, .. } = self.messages.all[&id];
        let is_due = !is_reported_lost && has_succeeded && fate != Some("returned");
        self.change_message(id, id.from, |message| message.is_reported_lost = true);
        self.require(is_due && self.is_dead(id.job, id.to), || format!("{id:?} is called lost"));
    }

    pub fn see_orphan(&mut self, id: MessageId) {
        let is_true =
            self.is_dead(id.job, id.from) && self.messages.all[&id].fate != Some("delivered");
        self.require(is_true, || format!("{id:?} is called an orphan"));
    }

    /// `from` has heard of the death of `to`, and has taken all that this led to.
    pub fn see_death_noted(&mut self, job: JobId, from: MemberId, to: MemberId) {
        let id = |number| MessageId { job, to, from, number };
        let is_unaccounted =
            |it: &Message| it.has_succeeded && it.fate.is_none() && !it.is_reported_lost;
        let mut all = self.messages.all.range(id(0)..=id(u32::MAX));
        let lost = all.find(|(_, message)| is_unaccounted(message)).map(|(&id, _)| id);
        self.require(lost.is_none(), || format!("{lost:?} died with its receiver, unreported"));
    }

    fn change_message(&mut self, id: MessageId, doer: MemberId, change: impl Fn(&mut Message)) {
        self.change_messages(id.job, doer, |it| it.all.get_mut(&id).into_iter().for_each(&change));
    }

    fn settle(&mut self, id: MessageId, fate: &'static str) {
        self.summary.returned += u64::from(fate == "returned");
        let before = self.messages.all.get(&id).map(|message| message.fate);
        let doer = if fate == "returned" { id.from } else { id.to };
        self.change_messages(id.job, doer, |messages| _ = messages.unsettled.remove(&id));
        self.change_message(id, doer, |message| message.fate = Some(fate));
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
