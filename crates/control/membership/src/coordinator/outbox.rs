//! What the leader has decided and not yet handed to its registrar, and which of its records are not yet committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{HostId, JobId};

use crate::messages::{ToAggregator, ToCommand};
use crate::{Event, Job, Record, WallTime};

/// What a coordinator asks of its registrar.
#[derive(Clone, Debug)]
pub enum Order {
    /// Append this to the log. It must come back through [`Coordinator::commit`](super::Coordinator::commit), or the term must end.
    Propose(Record),
    ToAggregator(HostId, ToAggregator),
    ToCommand(HostId, ToCommand),
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    orders: Vec<Order>,
    /// Jobs with a record on its way into the log. One at a time, so each is decided on the last.
    appending: BTreeSet<JobId>,
    is_creating: bool,
}

impl Outbox {
    pub fn tell_aggregator(&mut self, aggregator: HostId, message: ToAggregator) {
        self.orders.push(Order::ToAggregator(aggregator, message));
    }

    pub fn tell_command(&mut self, command: HostId, message: ToCommand) {
        self.orders.push(Order::ToCommand(command, message));
    }

    pub fn propose(&mut self, record: Record) {
        self.is_creating |= is_creation(&record);
        self.orders.push(Order::Propose(record));
    }

    /// Does nothing while another record of the job is on its way: the caller is asked again after that one.
    pub fn append(&mut self, job: &Job, event: Event, time: WallTime) {
        if self.appending.insert(job.id()) {
            let (job, version, event) = (job.id(), job.version(), Arc::new(event));
            self.propose(Record::Append { job, version, event, time });
        }
    }

    pub fn note_committed(&mut self, record: &Record) {
        self.is_creating &= !is_creation(record);
        if let Record::Append { job, .. } = record {
            self.appending.remove(job);
        }
    }

    pub fn is_appending(&self, job: &JobId) -> bool {
        self.appending.contains(job)
    }

    pub fn is_creating(&self) -> bool {
        self.is_creating
    }

    /// Whether a record that is on its way may change or create a job.
    pub fn may_change_jobs(&self) -> bool {
        !self.appending.is_empty() || self.is_creating
    }

    pub fn take(&mut self) -> Vec<Order> {
        std::mem::take(&mut self.orders)
    }
}

fn is_creation(record: &Record) -> bool {
    matches!(record, Record::Create(_) | Record::CreateDetached(..) | Record::Resume(..))
}
