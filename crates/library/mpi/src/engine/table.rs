//! The table of open requests.

use std::sync::Arc;

use causeway_endpoint::{Envelope, Pattern, Returned, Token};
use causeway_history::Operation;
use causeway_wire::MemberId;
use slab::Slab;

use crate::callback::Callbacks;
use crate::elastic::Recall;
use crate::request::{Generalized, Persistent};
use crate::task::Running;
use crate::{Buffer, Communicator, Error, Result, Status, communicator, returned};

/// A request's place in the table. It is the high half of each of its tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestId(pub(crate) usize);

impl RequestId {
    pub(crate) fn token(self, step: u32) -> Token {
        (self.0 as u64) << 32 | u64::from(step)
    }

    pub(crate) fn of(token: Token) -> Self {
        Self((token >> 32) as usize)
    }
}

/// How a request ended. A truncated receive has both a status and an error.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub status: Status,
    pub error: Option<Error>,
}

impl Outcome {
    pub const EMPTY: Outcome = Outcome { status: Status::EMPTY, error: None };

    pub(crate) fn cancelled() -> Self {
        let mut outcome = Outcome::EMPTY;
        outcome.status.set_cancelled(true);
        outcome
    }

    pub fn into_result(self) -> Result<Status> {
        self.error.map_or(Ok(self.status), Err)
    }
}

impl From<Result<Status>> for Outcome {
    fn from(result: Result<Status>) -> Self {
        Self { status: *result.as_ref().unwrap_or(&Status::EMPTY), error: result.err() }
    }
}

pub(crate) enum Work {
    Send { communicator: Arc<Communicator>, to: MemberId, tag: i32, operation: Operation },
    Receive { communicator: Arc<Communicator>, pattern: Pattern, operation: Operation },
    Task(Box<Running>),
    Persistent(Box<Persistent>),
    Generalized(Box<Generalized>),
    Done(Outcome),
}

pub(crate) struct Request {
    pub work: Work,
    /// Nobody will wait for it, so it goes when it is done.
    pub detached: bool,
    /// If nobody waits for it, not even its error matters.
    pub abandoned: bool,
    /// Another request that the program sees as part of this one.
    pub partner: Option<RequestId>,
    /// The bytes that it holds of the allowance for buffered sends.
    pub buffered_bytes: usize,
    /// A buffered message and the program's request for it name each other. Either may end first.
    pub twin: Option<RequestId>,
    pub traffic: Option<Traffic>,
    /// The handle of the communicator on which the program has posted this send.
    pub sent_on: Option<i32>,
    /// The message of a send that was returned, in case the program frees the request and does not look.
    pub returned: Option<Box<Returned>>,
    /// In an elastic job, what a receive has taken, until the program sees it. A leaver gives it back.
    pub unseen: Option<Box<Unseen>>,
    /// The source of a receive that ended because that member sends no more.
    pub departed: Option<MemberId>,
    pub recall: Option<Recall>,
    /// The count of finished requests when this one ended, or began if it has not.
    stamp: u64,
}

pub(crate) struct Unseen {
    pub message: Envelope,
    pub buffer: Buffer,
    /// How the history knows its receive, if it does.
    pub recorded: Option<(Operation, Pattern)>,
}

impl Request {
    /// The program has the outcome, or has said that it will not ask.
    #[inline]
    pub fn note_seen(&mut self) {
        if let Some(unseen) = self.unseen.take()
            && let Some((operation, pattern)) = unseen.recorded
        {
            super::record_receipt(operation, pattern, unseen.message, &unseen.buffer);
        }
    }

    /// Whether it is a receive from a member that has finished, and has not left. MPI lets that stay open
    /// until it is cancelled, so it shows its error only to a wait that could never end.
    #[inline]
    pub fn is_dormant(&self) -> bool {
        self.departed.is_some_and(|source| communicator::fate(source).is_none())
    }
}

/// What the profiler is told when the program collects a request.
#[derive(Clone, Copy)]
pub(crate) enum Traffic {
    To(MemberId),
    From(MemberId),
}

#[derive(Default)]
pub struct Requests {
    pub(crate) table: Slab<Request>,
    /// Counts the requests that have finished, so that a waiter knows when to look again.
    pub(crate) finished: u64,
    pub(crate) runnable: Vec<RequestId>,
    /// The tasks to wake at the next progress.
    pub(crate) looking: Vec<RequestId>,
    pub(crate) callbacks: Callbacks,
    pub(crate) buffered_bytes: usize,
    /// Memory that the last collective call has left for the next.
    pub(crate) scratch: Buffer,
    /// The version of the placement that the tasks have seen.
    pub(crate) placement_version: u64,
    /// The job has lost a member, and this rank is not in the world barrier.
    pub(crate) may_be_stranded: bool,
    /// It grows whenever more requests may have come to be at that risk.
    pub(crate) standings: u64,
}

impl Requests {
    #[inline]
    pub(crate) fn insert(&mut self, work: Work) -> RequestId {
        self.insert_traffic(work, None)
    }

    #[inline(always)]
    pub(crate) fn insert_traffic(&mut self, work: Work, traffic: Option<Traffic>) -> RequestId {
        let stamp = self.finished;
        let request = Request {
            work,
            detached: false,
            abandoned: false,
            partner: None,
            buffered_bytes: 0,
            twin: None,
            traffic,
            sent_on: None,
            returned: None,
            unseen: None,
            departed: None,
            recall: None,
            stamp,
        };
        RequestId(self.table.insert(request))
    }

    /// A request that is complete from the start.
    pub fn finished(&mut self, outcome: impl Into<Outcome>) -> RequestId {
        self.insert(Work::Done(outcome.into()))
    }

    #[inline]
    pub(crate) fn finish(&mut self, id: RequestId, outcome: Outcome) {
        self.finished += 1;
        let request = &mut self.table[id.0];
        self.buffered_bytes -= std::mem::take(&mut request.buffered_bytes);
        request.work = Work::Done(outcome);
        request.stamp = self.finished;
        if request.detached {
            self.detach(id);
        }
    }

    /// Lets a request run on unwatched. An error in it is reported by a later call.
    pub fn detach(&mut self, id: RequestId) {
        let request = &mut self.table[id.0];
        request.detached = true;
        request.note_seen();
        let partner = request.partner.take();
        match &request.work {
            Work::Done(outcome) => {
                let is_news = !request.abandoned && !request.is_dormant();
                if let Some(message) = request.returned.take() {
                    returned::keep(*message);
                } else if let Some(error) = outcome.error.clone().filter(|_| is_news) {
                    returned::defer(error);
                }
                self.table.remove(id.0);
            }
            Work::Persistent(_) => drop(self.table.remove(id.0)),
            _ => {}
        }
        if let Some(partner) = partner {
            self.detach(partner);
        }
    }

    /// As [`Self::detach`], for a request whose failure has been dealt with.
    pub fn abandon(&mut self, id: RequestId) {
        self.table[id.0].abandoned = true;
        self.detach(id);
    }

    #[inline]
    pub fn is_done(&self, id: RequestId) -> bool {
        let done = |request: &Request| match &request.work {
            Work::Done(_) | Work::Persistent(_) => true,
            Work::Generalized(generalized) => generalized.complete,
            _ => false,
        };
        // A partner never has one of its own.
        let request = &self.table[id.0];
        done(request) && request.partner.is_none_or(|partner| done(&self.table[partner.0]))
    }

    /// Orders requests that are done by when they ended.
    pub(crate) fn stamp(&self, id: RequestId) -> u64 {
        let request = &self.table[id.0];
        request.partner.map_or(0, |partner| self.stamp(partner)).max(request.stamp)
    }

    /// The errors of sends that the program has not waited for.
    pub(crate) fn uncollected_failures(&self) -> impl Iterator<Item = &Error> {
        self.table.iter().filter_map(|(_, request)| match (&request.work, request.traffic) {
            (Work::Done(outcome), Some(Traffic::To(_))) => outcome.error.as_ref(),
            _ => None,
        })
    }

    /// Whether a send or receive on `wanted` is still in progress.
    pub(crate) fn any_open_on(&self, wanted: &Arc<Communicator>) -> bool {
        self.table.iter().any(|(_, request)| match &request.work {
            Work::Send { communicator, .. } | Work::Receive { communicator, .. } => {
                Arc::ptr_eq(communicator, wanted)
            }
            _ => false,
        })
    }

    /// The first few open requests, in words.
    pub(crate) fn describe(&self) -> Option<String> {
        let open = self.table.iter().filter_map(|(_, request)| match &request.work {
            Work::Send { communicator, to, tag, .. } => {
                let rank = communicator.peers().rank(*to);
                Some(format!("a send to rank {rank} of {}, tag {tag}", communicator.describe()))
            }
            Work::Receive { communicator, pattern, .. } => {
                let rank = pattern.source.map(|member| communicator.peers().rank(member));
                let [rank, tag] =
                    [rank, pattern.tag].map(|field| field.map_or("any".into(), |n| n.to_string()));
                Some(format!(
                    "a receive from rank {rank} of {}, tag {tag}",
                    communicator.describe()
                ))
            }
            Work::Task(running) => running.describe(),
            _ => None,
        });
        Some(open.take(4).collect::<Vec<_>>().join("; ")).filter(|text| !text.is_empty())
    }
}
