//! The leader's part in a [`Restart`]: it lets one command try, and no job begin from that try after a user's word.

use super::decide::clip;
use super::requests::Obstacle;
use super::{ClusterView, Coordinator};
use crate::messages::Reply;
use crate::timing::SHELF_LIFE;
use crate::{Event, Job, Restart};

impl ClusterView {
    /// Whether nobody has run the job on, or started another in its name, and it has not been forgotten about for days.
    fn is_untouched(&self, job: &Job) -> bool {
        let now = self.wall_time();
        job.is_closed()
            && self.registry.successor(job.id()).is_none()
            && self.registry.find(&job.spec().name).is_some_and(|it| it.id() == job.id())
            && self.registry.account(job, now).is_none_or(|it| now.since(it.until()) <= SHELF_LIFE)
    }

    pub(super) fn awaits_restart(&self, job: &Job) -> bool {
        job.restart() == Some(&Restart::Open) && self.is_untouched(job)
    }
}

impl Coordinator {
    /// The job shows whether the step was taken.
    pub(super) fn step_restart(&mut self, job: &Job, next: &Restart) -> Option<Reply> {
        let next = match next {
            Restart::Refused(reason) => Restart::Refused(clip(reason)),
            other => other.clone(),
        };
        // The job that is being created may be its successor.
        if self.outbox.is_creating() {
            return None;
        } else if !job.may_enter_restart(&next)
            || self.cluster.registry.successor(job.id()).is_some()
        {
            return Some(Reply::Logged);
        }
        self.append(job, Event::Restart(next));
        None
    }

    /// Cancels a job that may be restarted. Once that has happened, its user must not hear that it is over.
    pub(super) fn cancel_restart(&mut self, job: &Job) -> Option<Reply> {
        let successor = self.cluster.registry.successor(job.id()).filter(|it| !it.is_doomed());
        match successor.filter(|_| matches!(job.restart(), Some(Restart::Taken(_)))) {
            Some(it) => Some(Reply::Error(format!("it runs on as job {}; cancel that", it.id()))),
            None => self.step_restart(job, &Restart::Barred),
        }
    }

    /// Whether a command that no user has given may resume the job that was kept like this.
    pub(super) fn admit_restart(&self, kept: &Job) -> Result<(), Obstacle> {
        match self.cluster.registry.find_same(kept) {
            Some(job) if self.outbox.is_appending(&job.id()) => Err(Obstacle::Unsure),
            Some(job)
                if matches!(job.restart(), Some(Restart::Taken(_)))
                    && self.cluster.is_untouched(job) =>
            {
                Ok(())
            }
            _ => Err(Obstacle::Lasting("somebody has cancelled or resumed it meanwhile".into())),
        }
    }
}
