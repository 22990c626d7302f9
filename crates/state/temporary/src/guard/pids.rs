//! Answers for the pids of the other ranks of a host. They share its name, so a lock file may name one as its owner.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use causeway_watch::ProcessStatus;

use super::Objection;
use crate::agent::Request;
use crate::{AgentPlan, Origin};

#[derive(Default)]
pub struct Pids {
    /// Those that a command has had since.
    reused: HashSet<u32>,
}

impl Pids {
    /// `kill` has found no process with this pid. See [`UNSEEN_PID`](causeway_checkpoint::temporary::UNSEEN_PID).
    pub fn answer(
        &self,
        (origin, agent): (&Origin, &AgentPlan),
        message: &Path,
        pid: u32,
    ) -> Result<(), Objection> {
        let member = origin.pids.get(&pid).filter(|_| !self.reused.contains(&pid));
        if !member.is_some_and(|&member| agent.ask(&Request::Lives(member))) {
            return Ok(());
        }
        let failed =
            |error| Objection::Stop(format!("it cannot be told that pid {pid} lives: {error}"));
        match fs::read(message).map_err(failed)?[..] {
            [0] => fs::write(message, "lives").map_err(failed),
            _ => Err(Objection::Stop(format!(
                "it sent a signal to pid {pid}, a rank that began on its node and that a move has \
                 put out of its reach; start the job with --ranks-per-host 1"
            ))),
        }
    }

    /// A command may get the pid that an absent rank had. Its parent then means the command, also once that has ended.
    pub fn note_command(&mut self, origin: &Origin, thread: u32) {
        let own_pid = || {
            let status = ProcessStatus::read(thread).ok()?;
            status.field("NStgid")?.split_whitespace().next_back()?.parse().ok()
        };
        self.reused.extend(own_pid().filter(|pid| origin.pids.contains_key(pid)));
    }
}
