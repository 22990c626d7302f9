//! Naming a job's console, and replacing a detached job's.

use causeway_wire::{DomainId, HostId, NodeId};

use super::Coordinator;
use super::decide::clip;
use super::requests::Held;
use super::rollbacks::Loss;
use crate::messages::{ConsoleRequest, Reply};
use crate::planted::{Bug, planted};
use crate::timing::CONSOLE_SUSPECT;
use crate::{ConsoleSite, Event, Job, Life, Protect};

impl Coordinator {
    pub(super) fn serve_console(
        &mut self,
        held: &Held,
        job: &Job,
        request: &ConsoleRequest,
    ) -> Option<Reply> {
        let event = match request {
            ConsoleRequest::Claim(site) => self
                .may_claim(held.command, site, job)
                .then(|| Event::Console(held.command, site.clone())),
            ConsoleRequest::LeaveTimeline(timeline, cause) => {
                let is_due = job.timeline() <= *timeline && !job.is_doomed();
                if is_due { Some(self.leave_timeline(job, cause)?) } else { None }
            }
            ConsoleRequest::Pids(pids) => return Some(self.exchange_pids(job.id(), pids)),
        };
        let Some(event) = event else { return Some(Reply::Logged) };
        self.append(job, event);
        None
    }

    fn may_claim(&self, command: HostId, site: &ConsoleSite, job: &Job) -> bool {
        // A closed job has no timers.
        let Some(timers) = self.timers.get(&job.id()) else { return false };
        if command == job.console() {
            return job.console_site().is_none();
        }
        let is_silent = self.vigil.watched(timers.console_heard) > CONSOLE_SUSPECT
            || planted(Bug::ReplaceLiveConsole);
        let is_drained = |node: NodeId| self.drain_of(node).is_some();
        let is_relief =
            job.console_node().is_some_and(is_drained) && !site.node.is_some_and(is_drained);
        job.is_detached() && (is_silent || (is_relief && can_spare_console(job)))
    }

    /// Nothing, while the rollback waits for a node.
    fn leave_timeline(&self, job: &Job, cause: &str) -> Option<Event> {
        let plan = match job.life() {
            Life::Running => {
                self.plan_rollback(job, Loss { cause: clip(cause), ..Loss::default() })?
            }
            _ => Err(format!("{}, while its ranks were finishing", clip(cause))),
        };
        Some(Event::Protect(plan.map_or_else(Protect::GiveUp, Protect::RollBack)))
    }
}

/// Whether the console is all that keeps its node, and the job would outlive a change of console.
fn can_spare_console(job: &Job) -> bool {
    let is_last_on_node = job.console_node().is_some_and(|node| !job.hosts().contains(&node));
    let is_steady = job.life() == Life::Running && job.attempt().is_none() && !job.stands_still();
    let is_all_home = job.hosts().iter().all(|node| node.domain() == DomainId::HOME);
    is_last_on_node && is_steady && (is_all_home || job.safe_snapshot().is_some())
}
