//! A job that has lost too many nodes to roll back waits for them, and is shelved if they stay away.
//! See `journal/keeping-a-job.md`.

use std::sync::Arc;
use std::time::Duration;

use causeway_wire::MemberId;

use super::rollbacks::Incident;
use super::{ClusterView, Coordinator};
use crate::timing::SHELF_LIFE;
use crate::{Cause, Event, Exit, Job, Protect};

/// When the leader first and last found that a job could not roll back.
#[derive(Debug, Default)]
pub(super) struct Stranding(Option<(Duration, Duration)>);

impl ClusterView {
    /// The event that answers a loss, or `None` while the job waits for nodes.
    pub(super) fn recover(
        &self,
        job: &Job,
        loss: Incident,
        deaths: &[(MemberId, Cause)],
        Stranding(times): &mut Stranding,
    ) -> Option<Event> {
        let (now, may_return, cause) =
            (self.clock.now(), !loss.lost.is_empty(), loss.cause.clone());
        if let Ok(plan) = self.plan_rollback(job, loss)? {
            // Nodes that went together return within moments of each other.
            let is_fresh = |(_, last)| now < last + self.settings.node_timeout;
            let waits = may_return && times.is_some_and(is_fresh);
            return (!waits).then_some(Event::Protect(Protect::RollBack(plan)));
        }
        let (since, _) = *times.insert((times.map_or(now, |(since, _)| since), now));
        // Ranks may have saved their work at a signal, and only their user may have that undone.
        let were_signalled = deaths.iter().any(|it| !matches!(it.1, Cause::Exited(Exit::Vanished)));
        let shortage = format!("{cause}, and too few nodes are left for a rollback");
        Some(Event::Protect(if !may_return {
            Protect::Shelve(cause)
        } else if were_signalled {
            Protect::Shelve(shortage)
        } else if now - since >= self.settings.return_timeout {
            Protect::TimeOut(shortage)
        } else if job.undecided().is_some_and(|attempt| attempt.spawn.is_none()) {
            return Some(Event::Abort(cause));
        } else if job.unsafe_snapshot().is_some() {
            Protect::Spoil(cause)
        } else if job.writing_snapshot().is_some() {
            Protect::NotWritten(cause)
        } else if job.stranded_by().is_none() {
            Protect::Strand(Some(shortage))
        } else {
            return None;
        }))
    }

    /// Ends the wait of a job that has no loss, once all its nodes answer.
    pub(super) fn end_stranding(&self, job: &Job, stranding: &mut Stranding) -> Option<Event> {
        if job.stranded_by().is_none() {
            *stranding = Stranding::default();
            return None;
        }
        let answers = |&node| self.domains.node(node, self.clock.now()).is_some();
        job.hosts().iter().all(answers).then_some(Event::Protect(Protect::Strand(None)))
    }
}

impl Coordinator {
    /// Gives up the jobs whose nodes no longer keep their images.
    pub(super) fn expire_shelves(&mut self) {
        let now = self.cluster.wall_time();
        let is_expired = |job: &&Arc<Job>| {
            !job.shelved().is_empty()
                && self
                    .cluster
                    .registry
                    .account(job, now)
                    .is_some_and(|it| now.since(it.until()) > SHELF_LIFE)
        };
        for job in Vec::from_iter(self.cluster.registry.ended().filter(is_expired).cloned()) {
            let reason = format!("it was not resumed within {} hours", SHELF_LIFE.as_secs() / 3600);
            self.append(&job, Event::Protect(Protect::Forfeit(reason)));
        }
    }
}
