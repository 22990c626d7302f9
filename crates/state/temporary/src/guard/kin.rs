//! Answers for the pids of a rank's kin. They share its host name, so a lock file may name one of them as its owner.

use std::fs;
use std::path::Path;

use causeway_watch::ProcessStatus;

use super::{Guard, Objection};
use crate::agent::Request;

impl Guard {
    /// `kill` has found no process with this pid. See [`UNSEEN_PID`](causeway_checkpoint::temporary::UNSEEN_PID).
    pub(super) fn answer_for_pid(&mut self, message: &Path, pid: u32) -> Result<(), Objection> {
        let Some(member) = self.kin_with(pid) else { return Ok(()) };
        if !self.plan.agent.ask::<bool>(&Request::Lives(member)) {
            return Ok(());
        }
        let failed =
            |error| Objection::Stop(format!("it cannot be told that pid {pid} lives: {error}"));
        match fs::read(message).map_err(failed)?[..] {
            [0] => fs::write(message, "lives").map_err(failed),
            _ => Err(Objection::Stop(format!(
                "it sent a signal to pid {pid}, a rank that began on its node and that a move has \
                 put out of its reach; send a message instead"
            ))),
        }
    }

    /// A command may get the pid that an absent rank had. Its parent then means the command, also once that has ended.
    pub fn note_command(&mut self, thread: u32) {
        let own_pid = || {
            let status = ProcessStatus::read(thread).ok()?;
            status.field("NStgid")?.split_whitespace().next_back()?.parse().ok()
        };
        if let Some(pid) = self.is_disturbed().then(own_pid).flatten()
            && self.kin_with(pid).is_some()
        {
            self.reused_pids.insert(pid);
        }
    }

    fn kin_with(&mut self, pid: u32) -> Option<u32> {
        let is_known = self.is_disturbed() && !self.reused_pids.contains(&pid);
        self.origin.as_ref().filter(|_| is_known)?.pids.get(&pid).copied()
    }
}
