//! What a detached job's console may ask. Its credentials are for that one job.

use causeway_wire::{Delegation, HostId, JobId};

use super::Coordinator;
use crate::messages::Request;

impl Coordinator {
    pub(super) fn permits(&self, command: HostId, request: &Request) -> bool {
        match request {
            _ if command.delegation().is_none() => true,
            Request::Domains { .. } => true,
            Request::Overview
            | Request::Find(_)
            | Request::Create { .. }
            | Request::Resume { .. }
            | Request::Set(..)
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

    /// Those that fit a job. No new job may have one of them.
    pub(super) fn delegations(&self) -> impl Iterator<Item = Delegation> {
        let jobs = self.registry.live().values().chain(self.registry.ended());
        jobs.filter_map(|job| job.console().delegation())
    }

    /// Anyone may learn that a job is unknown.
    pub(super) fn may_see(&self, command: HostId, job: JobId) -> bool {
        command.delegation().is_none()
            || self.registry.job(job).is_none_or(|job| command.commands_job_of(job.console()))
    }
}
