//! Naming a job's console, and replacing a detached job's.

use causeway_wire::{HostId, Timeline};

use super::Coordinator;
use super::decide::clip;
use super::requests::Held;
use super::rollbacks::Loss;
use crate::messages::{ConsoleRequest, Reply};
use crate::timing::CONSOLE_SUSPECT;
use crate::{Event, Job, Life, Protect};

impl Coordinator {
    pub(super) fn serve_console(
        &mut self,
        held: &Held,
        job: &Job,
        request: &ConsoleRequest,
    ) -> Option<Reply> {
        let event = match request {
            ConsoleRequest::Claim(site) => self
                .may_claim(held.command, job)
                .then(|| Event::Console(held.command, site.clone())),
            ConsoleRequest::LeaveTimeline(timeline, cause) => {
                self.leave_timeline(job, *timeline, cause)
            }
        };
        let Some(event) = event else { return Some(Reply::Logged) };
        self.append(job, event);
        None
    }

    fn may_claim(&self, command: HostId, job: &Job) -> bool {
        // A closed job has no timers.
        let Some(timers) = self.timers.get(&job.id()) else { return false };
        if command == job.console() {
            return job.console_site().is_none();
        }
        job.is_detached() && self.vigil.watched(timers.console_heard) > CONSOLE_SUSPECT
    }

    fn leave_timeline(&self, job: &Job, timeline: Timeline, cause: &str) -> Option<Event> {
        if job.timeline() > timeline || job.is_doomed() {
            return None;
        }
        let plan = match job.life() {
            Life::Running => {
                self.plan_rollback(job, Loss { cause: clip(cause), ..Loss::default() })
            }
            _ => Err(format!("{}, while its ranks were finishing", clip(cause))),
        };
        Some(Event::Protect(plan.map_or_else(Protect::GiveUp, Protect::RollBack)))
    }
}
