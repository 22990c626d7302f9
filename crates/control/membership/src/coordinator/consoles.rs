//! Naming a job's console, and replacing a detached job's.

use std::collections::BTreeSet;

use causeway_wire::{DomainId, HostId, NodeId};

use super::decide::clip;
use super::requests::PendingRequest;
use super::rollbacks::Incident;
use super::{ClusterView, Coordinator};
use crate::messages::{ConsoleRequest, Reply};
use crate::planted::{Bug, planted};
use crate::timing::CONSOLE_SUSPECT;
use crate::{ConsoleSite, Event, Job, Life, Protect};

impl ClusterView {
    /// A console outlives its node's agent, so a silent node's last word counts.
    pub(super) fn is_closed(&self, node: NodeId) -> bool {
        self.drain_of(node).is_some() || self.has_drained_itself(node)
    }

    /// Adds a node on whose machine `run` is, in any domain. A machine is free only when all its agents are, so one
    /// of several will do.
    fn located(&self, site: &ConsoleSite) -> ConsoleSite {
        let find = || {
            let nodes = self.domains.listed().filter(|node| {
                node.host_name == site.host_name
                    && self.domains.node(node.id, self.clock.now()).is_some()
            });
            let ranked = nodes.map(|node| (node.id.domain(), node.name != site.host_name, node.id));
            ranked.min().map(|(.., id)| id)
        };
        ConsoleSite { node: site.node.or_else(find), ..site.clone() }
    }

    /// The rollback that a console asks for, or `None` while it waits for a node.
    fn leave_timeline(&self, job: &Job, cause: &str) -> Option<Event> {
        let plan =
            self.plan_rollback(job, Incident { cause: clip(cause), ..Incident::default() })?;
        Some(Event::Protect(plan.map_or_else(Protect::Shelve, Protect::RollBack)))
    }
}

impl Coordinator {
    pub(super) fn serve_console(
        &mut self,
        held: &PendingRequest,
        job: &Job,
        request: &ConsoleRequest,
    ) -> Option<Reply> {
        let event = match request {
            ConsoleRequest::Claim(site) => self
                .may_claim(held.command, site, job)
                .then(|| Event::Console(held.command, self.cluster.located(site))),
            ConsoleRequest::Check { unmounted_at } => {
                if held.command == job.console() && *unmounted_at == Some(job.version()) {
                    self.unmounted.insert(job.id());
                } else if held.command == job.console() {
                    self.unmounted.remove(&job.id());
                }
                let closed =
                    job.standbys().iter().copied().filter(|&node| self.cluster.is_closed(node));
                return Some(Reply::Nodes(closed.collect()));
            }
            ConsoleRequest::Standbys(nodes) => {
                let open =
                    Vec::from_iter(nodes.iter().copied().filter(|&at| !self.cluster.is_closed(at)));
                let is_due = held.command == job.console() && !job.is_closed();
                (is_due && open != job.standbys()).then_some(Event::Standbys(open))
            }
            ConsoleRequest::LeaveTimeline(timeline, cause) => {
                let is_due = job.timeline() <= *timeline && !job.is_doomed();
                if is_due { Some(self.cluster.leave_timeline(job, cause)?) } else { None }
            }
            ConsoleRequest::Fail(reason) => job.fault.is_none().then(|| Event::Fail(clip(reason))),
            ConsoleRequest::GiveUp(reason) => (held.command == job.console() && !job.is_doomed())
                .then(|| Event::Protect(Protect::Shelve(clip(reason)))),
            &ConsoleRequest::Batch(batch) => {
                (job.batch != Some(batch) && !job.is_closed()).then_some(Event::Batch(batch))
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
        // It speaks through home's relays, so only the time for which one of them worked counts.
        let audible = self.cluster.domains.steady_time(
            DomainId::HOME,
            timers.console_heard,
            self.cluster.clock.now(),
        );
        let is_silent = self.cluster.clock.watched(timers.console_heard).min(audible)
            > CONSOLE_SUSPECT
            || planted(Bug::ReplaceLiveConsole);
        let is_relief = job.console_node().is_some_and(|node| self.cluster.is_closed(node))
            && self.unmounted.contains(&job.id())
            && can_spare_console(job);
        // Any other node may have been called free. One that is drained and has a standby has not.
        let is_held =
            |node| job.standbys().contains(&node) && (is_silent || !self.cluster.is_closed(node));
        job.is_detached() && (is_silent || is_relief) && site.node.is_none_or(is_held)
    }

    /// For an agent that has come after the `run` on its machine.
    pub(super) fn locate_consoles(&mut self) {
        let machines =
            BTreeSet::from_iter(self.cluster.domains.listed().map(|node| node.host_name.as_str()));
        let jobs = self.cluster.registry.live().values().filter_map(|job| {
            let site = job.console_site().filter(|site| site.node.is_none())?;
            let site =
                machines.contains(site.host_name.as_str()).then(|| self.cluster.located(site))?;
            site.node.is_some().then(|| (job.clone(), site))
        });
        for (job, site) in Vec::from_iter(jobs) {
            self.append(&job, Event::Console(job.console(), site));
        }
    }
}

/// Whether the console is all that keeps its node, and no node can be about to mount its files.
fn can_spare_console(job: &Job) -> bool {
    let is_last_on_node = job.console_node().is_some_and(|node| !job.hosts().contains(&node));
    let is_steady = job.life() == Life::Running && job.attempt().is_none() && !job.stands_still();
    let is_all_home = job.hosts().iter().all(|node| node.domain() == DomainId::HOME);
    is_last_on_node && is_steady && is_all_home
}
