//! A rank is *settled* when its processes are gone and its writes and output are home, whatever its status.
//! This deals with those that never will be.

use causeway_membership::{Cause, CopyId, Exit, Finding, Job};

use super::Processes;

impl Processes {
    /// Some of what this copy wrote or printed will never be home.
    pub fn note_unsettled(&self, copy: CopyId) {
        self.unsettled.borrow_mut().insert(copy.member);
    }

    /// An exit with 0 waits for the rank's commands, and is judged by their fate. Any other is logged before that.
    pub fn note_lost_commands(&self, job: &Job) {
        for (&copy, _) in self.table().iter().filter(|(_, it)| it.has_lost_commands(job)) {
            self.note_unsettled(copy);
        }
    }

    /// A keeper that is killed takes its rank's last output with it, and leaves the rank's commands behind.
    pub fn lose_keeper(&self, copy: CopyId) {
        if let Some(process) = self.table().get(&copy).filter(|it| !it.finished)
            && !self.scope.is_abandoned()
        {
            process.session.into_iter().for_each(causeway_keeper::kill_session);
            self.note_unsettled(copy);
        }
    }

    /// A failure is logged at once, for the other ranks' sake. What is lost afterwards must be said too, since a
    /// program's own status often means that it has saved its work.
    pub fn late_loss(&self, job: &Job) -> Option<Finding> {
        let (node, unsettled) = (self.scope.node.follower.node(), self.unsettled.borrow());
        let mut deaths =
            job.deaths().filter(|it| it.node == node && unsettled.contains(&it.member));
        let is_own_status = |cause: &Cause| match cause {
            Cause::Exited(Exit::Signal(signal)) => *signal != libc::SIGKILL,
            cause => matches!(cause, Cause::Aborted(_) | Cause::Exited(Exit::Code(_))),
        };
        deaths
            .any(|it| !it.forgiven && is_own_status(&it.cause))
            .then_some(Finding::Incomplete(node))
    }
}
