//! Works out which pids this node may give to a job's ranks, and tells the console which they have.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use causeway_keeper::PidRule;
use causeway_membership::{CopyId, Job};
use causeway_wire::{AttemptId, HostId, Lane, NodeId};

use crate::console::{PIDS_SERVICE, ToConsole};
use crate::job::LocalJob;

/// What the console said for the latest attempt that starts ranks here.
pub type TakenPids = tokio::sync::Mutex<Option<(AttemptId, BTreeSet<u32>)>>;

impl LocalJob {
    pub async fn pid_rule(&self, job: &Job, copy: CopyId, node: NodeId) -> io::Result<PidRule> {
        let mut ranks = BTreeMap::<NodeId, u32>::new();
        for seat in job.map().seats().iter().chain(job.joiners()) {
            *ranks.entry(seat.node).or_default() += 1;
        }
        Ok(PidRule {
            job: self.id.0,
            position: ranks.range(..node).count() as u32,
            nodes: ranks.len() as u32,
            ranks: ranks.into_values().max().unwrap_or(1),
            taken: self.taken_pids(copy.made_by).await?,
        })
    }

    async fn taken_pids(&self, attempt: AttemptId) -> io::Result<BTreeSet<u32>> {
        let mut cached = self.taken_pids.lock().await;
        if let Some((_, taken)) = cached.as_ref().filter(|(cached_for, _)| *cached_for == attempt) {
            return Ok(taken.clone());
        }
        let taken = self.with_console(async |console| self.fetch_pids(console).await).await?;
        Ok(cached.insert((attempt, taken)).1.clone())
    }

    async fn fetch_pids(&self, console: HostId) -> io::Result<BTreeSet<u32>> {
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
