//! A whole snapshot is never lost, and a node that is called free is never needed. Both are judged by what the
//! disks and memories hold, and not by the log's lists of holders.

use causeway_membership::{Event, ImageId, Job, Protect, Snapshot};
use causeway_wire::{DomainId, NodeId};

use crate::world::Context;

impl Context {
    /// What a fault has taken counts as present, so that only the protocol can be to blame.
    pub fn judge_disks(&mut self, job: &Job) {
        let id = job.id();
        let is_excused = |node| self.checks.was_out(node);
        let fatal_losses = |snapshot: &Snapshot, counts: fn(NodeId) -> bool| {
            let members = snapshot.members().filter(|_| !snapshot.is_with_console);
            let losses = members.map(|member| {
                let key = (id, ImageId { snapshot: snapshot.id, member });
                self.archives.fatal_losses(key, !snapshot.is_safe(), |node, is_there| {
                    counts(node) && (is_excused(node) || is_there && job.hosts().contains(&node))
                })
            });
            losses.min()
        };
        let anywhere = job.safe_snapshot().and_then(|it| fatal_losses(it, |_| true));
        let is_home = |node: NodeId| node.domain() == DomainId::HOME;
        let at_home = job.home_copy().and_then(|it| fatal_losses(it, is_home));
        let mut in_memory = job.snapshots().iter().filter(|it| it.is_complete() && !it.is_safe());
        if in_memory.any(|it| fatal_losses(it, |_| true) == Some(0)) {
            self.checks.fail(format!("the memories of {id}'s hosts cannot rebuild its snapshot"));
        } else if anywhere == Some(0) || at_home == Some(0) {
            self.checks.fail(format!("the disks of {id}'s hosts cannot rebuild its snapshots"));
        } else if anywhere == Some(1) && self.scenario.is_measured() {
            // With no fault, the snapshot that a drain waits for never fails.
            self.checks.fail(format!("{id}'s safe snapshot can lose no further node"));
        }
    }

    pub fn judge_free(&mut self, node: NodeId) {
        self.archives.give_up(node);
        for job in Vec::from_iter(self.checks.jobs().cloned()) {
            self.judge_disks(&job);
            let needs = |it: &Snapshot| self.archives.inputs.contains(&(job.id(), it.id, node));
            if job.safe_snapshot().is_some_and(needs) && !self.checks.was_out(node) {
                self.checks.fail(format!("{node:?} is free, and a snapshot needs a file of it"));
            }
            // A rollback may fail at any moment.
            let mut failed = Job::clone(&job);
            if job.rollback().is_some()
                && failed.apply(&Event::Protect(Protect::Shelve(String::new()))).is_ok()
                && failed.shelved().iter().flat_map(Snapshot::holders).any(|it| it == node)
            {
                self.checks.fail(format!("{node:?} is free, and the job may be shelved on it"));
            }
        }
    }
}
