//! What a command may ask. A detached job's console has credentials for that one job, and a reader only looks.

use causeway_wire::{Delegation, HostId, JobId, Role};

use super::ClusterView;
use crate::messages::Request;

impl ClusterView {
    /// Why the command may not make this request, if it may not.
    pub(super) fn forbids(&self, command: HostId, request: &Request) -> Option<&'static str> {
        if matches!(request, Request::Alarms(_)) {
            return (command.role() != Role::Registrar)
                .then_some("only a registrar keeps the alarms");
        } else if command.is_reader() || command.role() == Role::Registrar {
            return (!only_looks(request))
                .then_some("these credentials can only read; that takes the operator's");
        }
        (!self.permits(command, request))
            .then_some("these credentials are for one job, and do not allow that")
    }

    fn permits(&self, command: HostId, request: &Request) -> bool {
        match request {
            _ if command.delegation().is_none() => true,
            Request::Domains { .. } => true,
            Request::Overview
            | Request::Find(_)
            | Request::Create { .. }
            | Request::Resume { .. }
            | Request::Set(..)
            | Request::Alarms(_)
            | Request::Drain(_)
            | Request::Undrain(_)
            | Request::BeginSwitching(..)
            | Request::EndSwitching(..) => false,
            Request::Job(id)
            | Request::History(id)
            | Request::Resize(id, _)
            | Request::Cancel(id)
            | Request::Abandon(id)
            | Request::Signal(id, _)
            | Request::AwaitWarning(id)
            | Request::Account(id)
            | Request::Offer(id, _)
            | Request::Reserve(id, ..)
            | Request::Measure(id, ..)
            | Request::Protect(id, _)
            | Request::Console(id, _)
            | Request::ReserveTurn(id) => self.may_see(command, *id),
        }
    }

    /// The delegations that known jobs' consoles have. No new job may have one of them.
    pub(super) fn delegations(&self) -> impl Iterator<Item = Delegation> {
        let jobs = self.registry.live().values().chain(self.registry.ended());
        jobs.filter_map(|job| job.console().delegation())
    }

    /// Anyone may learn that a job is unknown.
    pub(super) fn may_see(&self, command: HostId, job: JobId) -> bool {
        command.sees_all_jobs()
            || self.registry.job(job).is_none_or(|job| command.commands_job_of(job.console()))
    }
}

/// A request that is not named here counts as an act.
fn only_looks(request: &Request) -> bool {
    use Request::{Account, Domains, Find, History, Job, Offer, Overview};
    matches!(
        request,
        Overview | Domains { .. } | Find(_) | Job(_) | History(_) | Account(_) | Offer(_, None)
    )
}
