//! Works out which pids this node may give to a job's ranks, and tells the console which they have.

use std::io;

use causeway_keeper::PidRule;
use causeway_membership::{CopyId, Job, PID_CLASSES, PidGrant};
use causeway_wire::{AttemptId, NodeId};

use super::Launcher;
use crate::console::PIDS_SERVICE;

/// What the console said for the latest attempt that starts ranks here.
pub type TakenPids = tokio::sync::Mutex<Option<(AttemptId, PidGrant)>>;

impl Launcher {
    pub async fn pid_rule(&self, job: &Job, copy: CopyId, node: NodeId) -> io::Result<PidRule> {
        let is_joiner = job.joiners().iter().any(|seat| seat.member == copy.member);
        let starting = if is_joiner { job.joiners() } else { job.map().seats() };
        let before = starting.iter().filter(|seat| seat.node < node).count() as u32;
        let here = starting.iter().filter(|seat| seat.node == node).count() as u32;
        let PidGrant { taken, class } = self.taken_pids(copy.made_by).await?;
        Ok(PidRule {
            places: before..before + here,
            ranks: starting.len() as u32,
            class: class.unwrap_or(self.scope.id.0),
            classes: PID_CLASSES,
            taken,
        })
    }

    async fn taken_pids(&self, attempt: AttemptId) -> io::Result<PidGrant> {
        let mut cached = self.taken_pids.lock().await;
        if let Some((_, taken)) = cached.as_ref().filter(|(cached_for, _)| *cached_for == attempt) {
            return Ok(taken.clone());
        }
        let taken: PidGrant = self
            .scope
            .with_console(async |console| self.scope.ask_console(console, PIDS_SERVICE).await)
            .await?;
        Ok(cached.insert((attempt, taken)).1.clone())
    }
}
