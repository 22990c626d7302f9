//! Answers for the pids that a rank names: those of its host's other ranks, and of strangers on its first node.
//!
//! They share its host name, so a lock file may name one as its owner.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use causeway_watch::{ProcessStatus, Receiver, Signal, SignalCall};
use causeway_wire::local::{Shared, TieAnswer};

use super::{Guard, Objection};
use crate::agent::{RETRY_DELAY, Request};
use crate::{AgentPlan, Origin};

#[derive(Default)]
pub struct Pids {
    /// The pids that the rank's commands have had since its host was parted. It means the command by such a pid,
    /// also once that has ended.
    commands: HashSet<u32>,
    /// What it shares with other ranks' processes.
    ties: Vec<Shared>,
}

/// Who has a pid that a rank could have reached, had none moved.
enum Absentee {
    Rank,
    /// This may be chance: the rank may mean a child that has ended, and never ran a program.
    Stranger,
}

impl Guard {
    /// Whether the rank is still being rebuilt from its image.
    pub fn is_arriving(&self) -> bool {
        self.writer.is_arriving()
    }

    pub fn before_signal(&mut self, signal: Signal) -> Result<(), Objection> {
        let Signal { receiver, is_by_descriptor, .. } = signal;
        let (Receiver::Other(pid) | Receiver::Unseen(pid)) = receiver else { return Ok(()) };
        let is_seen = receiver == Receiver::Other(pid);
        let shared = if is_by_descriptor { Shared::Process(pid) } else { Shared::Signals(pid) };
        if self.tie_to(pid, shared)? {
            return Ok(());
        }
        // The pid that a rank has left behind may be another process's by now.
        let origin = self.parted_origin().filter(|it| !is_seen || it.pids.contains_key(&pid));
        match origin.and_then(|origin| self.pids.absentee((&origin, &self.plan.agent), pid)) {
            Some(absentee) => Err(absentee.out_of_reach(pid)),
            None if is_seen => Err(Objection::Irreversible(format!(
                "it sent a signal to pid {pid}, which is outside the job"
            ))),
            None => Ok(()),
        }
    }

    /// Whether a signal to this pid is for a neighbour that has a pid namespace of its own.
    pub fn forwards_to(&self, pid: u32, receiver: Receiver) -> Result<bool, Objection> {
        match receiver {
            _ if !self.pids.ties.contains(&Shared::Signals(pid)) => Ok(false),
            Receiver::Own => Err(Objection::Stop(format!(
                "it sent a signal to pid {pid}, which is both another rank's and its own command's"
            ))),
            _ => Ok(receiver == Receiver::Unseen(pid)),
        }
    }

    pub fn forward(&self, call: SignalCall) -> Result<io::Result<()>, Objection> {
        let (member, made_by, sender) = (self.plan.member, self.plan.made_by, call.sender);
        let error = self.plan.agent.ask::<u8>(&Request::Forward { member, made_by, call });
        match io::Error::from_raw_os_error(error.into()) {
            _ if error == 0 => Ok(Ok(())),
            error if error.kind() == io::ErrorKind::AlreadyExists => Err(Objection::Stop(format!(
                "it sent a signal to a rank whose thread or command has got the sender's pid, {sender}, \
                 since a move; raise kernel.pid_max, or start the job with --ranks-per-host 1"
            ))),
            error => Ok(Err(error)),
        }
    }

    /// See [`NEW_THREAD`](causeway_checkpoint::temporary::NEW_THREAD).
    pub(super) fn judge_thread(&self, answer: &Path, id: u32) -> Result<(), Objection> {
        let failed =
            |error| Objection::Stop(format!("it cannot be told that id {id} is taken: {error}"));
        match self.plan.agent.ask(&Request::IsNeighboursId { member: self.plan.member, id }) {
            true => fs::write(answer, "taken").map_err(failed),
            false => Ok(()),
        }
    }

    /// Says whether this is a process of another rank's. Waits while that is being copied.
    fn tie_to(&mut self, pid: u32, shared: Shared) -> Result<bool, Objection> {
        let request =
            Request::Signal { member: self.plan.member, made_by: self.plan.made_by, shared };
        while !self.pids.ties.contains(&shared) {
            match self.plan.agent.ask(&request) {
                TieAnswer::Alone => return Ok(false),
                TieAnswer::Tied => self.pids.ties.push(shared),
                TieAnswer::Undecided => std::thread::sleep(RETRY_DELAY),
                TieAnswer::Parted => return Err(Absentee::Rank.out_of_reach(pid)),
            }
        }
        Ok(true)
    }
}

impl Pids {
    /// A call has found no process with this pid. See [`UNSEEN_PID`](causeway_checkpoint::temporary::UNSEEN_PID).
    pub fn answer(
        &self,
        host: (&Origin, &AgentPlan),
        message: &Path,
        pid: u32,
    ) -> Result<(), Objection> {
        let Some(absentee) = self.absentee(host, pid) else { return Ok(()) };
        let failed =
            |error| Objection::Stop(format!("it cannot be told that pid {pid} lives: {error}"));
        match (&absentee, &fs::read(message).map_err(failed)?[..]) {
            (Absentee::Rank, [0]) => fs::write(message, "lives").map_err(failed),
            _ => Err(absentee.out_of_reach(pid)),
        }
    }

    fn absentee(&self, (origin, agent): (&Origin, &AgentPlan), pid: u32) -> Option<Absentee> {
        match origin.pids.get(&pid) {
            _ if self.commands.contains(&pid) => None,
            Some(&member) => {
                agent.ask::<bool>(&Request::Lives { member, pid }).then_some(Absentee::Rank)
            }
            None => {
                let request = Request::HasProcess(origin.clone().into(), pid);
                agent.ask::<bool>(&request).then_some(Absentee::Stranger)
            }
        }
    }

    pub fn note_command(&mut self, _: &Origin, thread: u32) {
        self.commands.extend(ProcessStatus::read(thread).ok().and_then(|it| it.inner_id("NStgid")));
    }
}

impl Absentee {
    fn out_of_reach(&self, pid: u32) -> Objection {
        Objection::Stop(match self {
            Self::Rank => format!(
                "it sent a signal to pid {pid} or used its memory, but that is a rank which a move has \
                 put out of its reach; start the job with --ranks-per-host 1"
            ),
            Self::Stranger => format!(
                "it used pid {pid}, a process on its first node that a move or a rollback has put out \
                 of its reach; reach that by a file or a socket, or leave the rank where it starts"
            ),
        })
    }
}
