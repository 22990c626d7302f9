//! Works out which pids this node may give to a job's ranks, and tells the console which they have.

use std::io;
use std::rc::Rc;

use causeway_keeper::PidRule;
use causeway_membership::{CopyId, Job, PID_CLASSES, PidGrant};
use causeway_wire::{AttemptId, HostId, Lane, NodeId};

use crate::console::{PIDS_SERVICE, ToConsole};
use crate::job::LocalJob;

/// What the console said for the latest attempt that starts ranks here.
pub type TakenPids = tokio::sync::Mutex<Option<(AttemptId, PidGrant)>>;

impl LocalJob {
    pub async fn pid_rule(&self, job: &Job, copy: CopyId, node: NodeId) -> io::Result<PidRule> {
        let is_joiner = job.joiners().iter().any(|seat| seat.member == copy.member);
        let starting = if is_joiner { job.joiners() } else { job.map().seats() };
        let before = starting.iter().filter(|seat| seat.node < node).count() as u32;
        let here = starting.iter().filter(|seat| seat.node == node).count() as u32;
        let PidGrant { taken, class } = self.taken_pids(copy.made_by).await?;
        Ok(PidRule {
            places: before..before + here,
            ranks: starting.len() as u32,
            class: class.unwrap_or(self.id.0),
            classes: PID_CLASSES,
            taken,
        })
    }

    async fn taken_pids(&self, attempt: AttemptId) -> io::Result<PidGrant> {
        let mut cached = self.taken_pids.lock().await;
        if let Some((_, taken)) = cached.as_ref().filter(|(cached_for, _)| *cached_for == attempt) {
            return Ok(taken.clone());
        }
        let taken = self.with_console(async |console| self.fetch_pids(console).await).await?;
        Ok(cached.insert((attempt, taken)).1.clone())
    }

    async fn fetch_pids(&self, console: HostId) -> io::Result<PidGrant> {
        let (mut reader, mut writer) =
            self.node.mesh.connect(console, PIDS_SERVICE, Lane::Control).messages();
        writer.send(&()).await?;
        reader.expect().await
    }

    /// The pid that a copy sees as its own.
    pub fn own_pid(&self, copy: CopyId) -> Option<u32> {
        self.processes.borrow().get(&copy)?.tag().own_pid
    }

    /// The copies that live here, with those pids.
    pub fn own_pids(&self) -> Vec<(CopyId, u32)> {
        let processes = self.processes.borrow();
        let living = processes.iter().filter(|(_, process)| !process.has_ended());
        living.filter_map(|(&copy, process)| Some((copy, process.tag().own_pid?))).collect()
    }

    pub fn report_pid(self: &Rc<Self>, copy: CopyId) {
        self.own_pid(copy).inspect(|&pid| self.tell_console(ToConsole::Pid(copy, pid)));
    }
}
