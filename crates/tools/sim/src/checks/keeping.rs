//! No job with a safe snapshot is lost, unless it is cancelled or its program fails.

use causeway_membership::{Cause, Ending, Exit, Job, Snapshot};

use super::Checks;

/// What a simulated node says when its disk is full.
pub const NO_ROOM: &str = "it has no room";

impl Checks {
    /// It never costs a snapshot, and ends a job only after other tries.
    fn judge_full_disk(&mut self, before: &Job, job: &Job) {
        let safe = |job: &Job| job.safe_snapshot().map(|snapshot| snapshot.id);
        let retry = job.recoveries().last().filter(|_| job.timeline() > before.timeline());
        let cause = job.failure().or(retry.map(|it| it.cause.clone()));
        if safe(job) < safe(before) && cause.is_some_and(|cause| cause.ends_with(NO_ROOM)) {
            let has_tried_all = job.is_doomed() && job.own_recoveries().len() >= 3;
            self.require(has_tried_all, || {
                format!("{} gives its snapshot up for a full disk", job.id())
            });
        }
    }

    pub(super) fn judge_keeping(&mut self, before: &Job, job: &Job) {
        let id = job.id();
        if job.stranded_by().is_some() {
            let has_cause = job.hosts().iter().any(|&node| self.may_be_given_up(id, node));
            self.require(has_cause, || format!("{id} waits for nodes without cause"));
        } else if before.stranded_by().is_some() && !job.is_doomed() {
            self.summary.revived += 1;
        }
        self.judge_full_disk(before, job);
        let Some(newest) = before.safe_snapshot().filter(|_| job.is_doomed()) else { return };
        if newest.is_with_console && !job.is_past_resuming() {
            return;
        }
        let has_all_holders = |shelved: &Snapshot| {
            shelved.id == newest.id
                && newest.holders().all(|node| shelved.holders().any(|it| it == node))
        };
        if job.kept().is_some() {
            self.summary.suspended += 1;
        } else if job.shelved().last().is_some_and(has_all_holders) {
            self.summary.shelved += 1;
        } else {
            let has_crashed = job.deaths().any(|it| it.cause == Cause::Exited(Exit::Signal(11)));
            let has_succeeded = job.ending() == Some(Ending::Finished) && job.exit_code() == 0;
            let is_cancelled = job.ending() == Some(Ending::Cancelled);
            self.require(has_succeeded || is_cancelled || has_crashed, || {
                format!("{id} is not kept: {:?}", job.failure())
            });
        }
    }
}
