//! No job with a safe snapshot is lost because its nodes or its console are.

use causeway_membership::{Cause, Ending, Exit, Job};

use super::Checks;

impl Checks {
    pub(super) fn judge_keeping(&mut self, before: &Job, job: &Job) {
        let id = job.id();
        if job.stranded_by().is_some() {
            let has_cause = job.hosts().iter().any(|&node| self.may_be_given_up(id, node));
            self.require(has_cause, || format!("{id} waits for nodes without cause"));
        } else if before.stranded_by().is_some() && !job.is_doomed() {
            self.summary.revived += 1;
        }
        let Some(newest) = before.safe_snapshot().filter(|_| job.is_doomed()) else { return };
        if job.kept().is_some() {
            self.summary.suspended += 1;
        } else if job.shelved().last() == Some(newest) {
            self.summary.shelved += 1;
        } else {
            let with_node =
                |it: &Cause| matches!(it, Cause::NodeLost | Cause::Exited(Exit::Vanished));
            let has_crashed = job.deaths().any(|death| !with_node(&death.cause));
            let lacks_image = job.failure().is_some_and(|it| it.contains("no other node has it"));
            let is_over = matches!(job.ending(), Some(Ending::Finished | Ending::Cancelled));
            self.require(is_over || has_crashed || lacks_image, || {
                format!("{id} is not kept: {:?}", job.failure())
            });
        }
    }
}
