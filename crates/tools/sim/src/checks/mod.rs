//! The promises, judged from what hosts do. Nothing here calls the logic that it judges.

mod alarms;
mod copies;
mod disks;
mod epochs;
mod fates;
mod keeping;
mod messages;
mod timelines;

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_membership::{Job, Origin};
use causeway_wire::JobId;

pub use self::keeping::NO_ROOM;
pub use self::messages::{MessageId, Terms};
use crate::Summary;

#[derive(Default)]
pub struct Checks {
    /// The first promise that was broken.
    pub violation: Option<String>,
    pub summary: Summary,
    /// The newest version of each job that any registrar has applied.
    latest: BTreeMap<JobId, Arc<Job>>,
    alarms: alarms::Alarms,
    copies: copies::Copies,
    epochs: epochs::Epochs,
    fates: fates::Fates,
    messages: messages::Messages,
    timelines: timelines::Timelines,
}

impl Checks {
    pub fn fail(&mut self, violation: String) {
        self.violation.get_or_insert(violation);
    }

    fn require(&mut self, holds: bool, violation: impl FnOnce() -> String) {
        if !holds {
            self.fail(violation());
        }
    }

    /// A resumed job is judged as if its origin had rolled back.
    pub fn inherit(&mut self, origin: &Origin, heir: &Job) {
        let jobs = (origin.job.id(), heir.id());
        self.summary.resumed += 1;
        self.epochs.inherit(jobs, heir.epoch());
        self.copies.inherit(jobs);
        self.fates.inherit(jobs);
        self.inherit_course(origin, heir);
    }

    pub fn latest(&self, job: JobId) -> Option<&Arc<Job>> {
        self.latest.get(&job)
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.latest.values()
    }
}

/// Gives the second job a copy of the first one's entries.
fn copied<'a, K: Copy + 'a, V>(
    entries: impl IntoIterator<Item = (&'a (JobId, K), V)>,
    (from, to): (JobId, JobId),
) -> Vec<((JobId, K), V)> {
    let own = entries.into_iter().filter(|((job, _), _)| *job == from);
    own.map(|(&(_, key), value)| ((to, key), value)).collect()
}
