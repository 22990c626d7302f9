//! How processes and jobs end, and what `run` exits with.

use std::collections::BTreeSet;
use std::fmt;

use causeway_wire::{MemberId, NodeId, Rank};
use serde::{Deserialize, Serialize};

use crate::{Job, KEPT_STATUS, Life};

const SIGHUP: i32 = 1;
const SIGINT: i32 = 2;
const SIGKILL: i32 = 9;
pub(crate) const SIGTERM: i32 = 15;

/// The most deaths that one message spells out.
pub(crate) const DEATHS_NAMED_MAX: usize = 8;

/// How a process ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exit {
    Code(i32),
    Signal(i32),
    /// The process could not be started, for this reason.
    NotStarted(String),
    /// The process is gone and so is its status: its keeper was killed, or its node restarted.
    Vanished,
    /// The process exited with 0, but a stray `SIGTERM` may have cut its work or its commands' short.
    Terminated,
    /// The process exited with 0, but left commands running that had to be killed.
    KilledLeftovers,
    /// One of Causeway's guards killed it, and has said why.
    Stopped,
}

/// Why a member counts as dead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    Aborted(i32),
    Exited(Exit),
    SkippedFinalize,
    /// The process exited with zero before `MPI_Init`, where other ranks wait for it.
    SkippedInit,
    NodeLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Death {
    pub member: MemberId,
    /// The member's rank when it died. A leaver has none.
    pub rank: Option<Rank>,
    pub node: NodeId,
    pub cause: Cause,
    /// Whether the job can still succeed: it is elastic, and the death was not the program's doing.
    pub forgiven: bool,
}

/// Why a job stops running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    /// Every rank reached `MPI_Finalize`, or exited without using MPI.
    Finished,
    /// See the job's deaths.
    Failed,
    Cancelled,
    ConsoleLost,
}

impl Cause {
    /// Whether the death came from outside the program.
    pub(crate) fn is_external(&self) -> bool {
        matches!(
            self,
            Self::NodeLost
                | Self::Exited(
                    Exit::Vanished
                        | Exit::Terminated
                        | Exit::Stopped
                        | Exit::Signal(SIGKILL | SIGTERM)
                )
        )
    }

    /// The status that a shell would report. It is never zero, which says that the job finished.
    fn exit_code(&self) -> u8 {
        match *self {
            Self::Aborted(code) | Self::Exited(Exit::Code(code)) => (code as u8).max(1),
            Self::Exited(Exit::Signal(signal)) => 128 | signal as u8,
            Self::Exited(Exit::Terminated) => 128 | SIGTERM as u8,
            Self::Exited(Exit::Stopped) => 128 | SIGKILL as u8,
            Self::Exited(Exit::NotStarted(_)) => 127,
            _ => 1,
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Aborted(code) => write!(f, "aborted the job with code {code}"),
            Self::Exited(Exit::Code(code)) => write!(f, "exited with status {code}"),
            Self::Exited(Exit::Signal(signal)) => write!(f, "was killed by signal {signal}"),
            Self::Exited(Exit::NotStarted(reason)) => write!(f, "could not start: {reason}"),
            Self::Exited(Exit::Vanished) => {
                write!(f, "is gone: its node or agent restarted, or its keeper was killed")
            }
            Self::Exited(Exit::Terminated) => write!(
                f,
                "exited after a SIGTERM that did not come through `run`, so its work may be incomplete"
            ),
            Self::Exited(Exit::KilledLeftovers) => write!(
                f,
                "left a command running that had to be killed (wait for it, or use --kill-leftovers)"
            ),
            Self::Exited(Exit::Stopped) => write!(f, "was stopped by Causeway"),
            Self::SkippedFinalize => write!(f, "exited without calling MPI_Finalize"),
            Self::SkippedInit => {
                write!(f, "exited without calling MPI_Init, which other ranks did")
            }
            Self::NodeLost => write!(f, "was lost with its node, which stopped answering"),
        }
    }
}

impl Job {
    /// Whether a `SIGTERM` came through the job. If not, one that a rank has had may be its node's shutdown.
    pub fn was_sent_sigterm(&self) -> bool {
        self.signals().any(|signal| signal == SIGTERM)
    }

    /// Whether this signal of the job's has cost it a rank. Many a runtime turns a request to end into an abort.
    /// An exit is the program's own answer, and often means "saved", unless a terminal has only hung up.
    pub(crate) fn has_died_of(&self, signal: i32) -> bool {
        self.deaths().filter(|death| !death.forgiven).any(|death| match death.cause {
            Cause::Exited(Exit::Signal(it)) => it == signal,
            Cause::Aborted(_) => [SIGHUP, SIGINT, SIGTERM].contains(&signal),
            Cause::Exited(Exit::Code(_)) => signal == SIGHUP,
            _ => false,
        })
    }

    fn has_died_of_a_signal(&self) -> bool {
        BTreeSet::from_iter(self.signals()).into_iter().any(|signal| self.has_died_of(signal))
    }

    /// Whether the job has failed, and neither by its program's doing nor by `cancel`.
    pub(crate) fn was_cut_short(&self) -> bool {
        let is_imposed = |death: &Death| match death.cause {
            // Many a runtime turns SIGTERM into an exit code or an abort.
            _ if self.is_evicted() => true,
            Cause::Exited(Exit::KilledLeftovers) => true,
            ref cause => cause.is_external(),
        };
        match self.ending() {
            Some(Ending::Cancelled) => false,
            Some(Ending::ConsoleLost) => true,
            _ if self.fault.is_some() || self.recovery_failure().is_some() => true,
            _ => self.deaths().any(is_imposed) || self.has_died_of_a_signal(),
        }
    }

    /// What `run` exits with. It is final once the job is closed.
    pub fn exit_code(&self) -> u8 {
        let fatal = self.deaths().filter(|death| !death.forgiven);
        let code = fatal.map(|death| death.cause.exit_code()).find(|&code| code != 0);
        // As with MPICH. A script that resumed such a job at once might, say, run out of memory for ever.
        let was_killed = self.deaths().any(|it| match it.cause {
            Cause::Exited(Exit::Signal(SIGKILL | SIGTERM) | Exit::Terminated) => true,
            Cause::Exited(Exit::Code(_)) | Cause::Aborted(_) => self.is_evicted(),
            _ => false,
        });
        let is_signalled =
            self.recovery_failure().is_none() && (was_killed || self.has_died_of_a_signal());
        let is_kept = self.kept().is_some() || !self.shelved().is_empty();
        match self.ending() {
            Some(Ending::Cancelled) => 128 | SIGTERM as u8,
            Some(Ending::ConsoleLost) if is_kept => KEPT_STATUS,
            _ if is_kept && !is_signalled => KEPT_STATUS,
            Some(Ending::ConsoleLost) => 1,
            _ if self.recovery_failure().is_some() || self.has_lost_work() => 1,
            _ => code.unwrap_or(self.fault.is_some().into()),
        }
    }

    /// Why the job failed, for its user. A job that has not failed has nothing to say.
    pub fn failure(&self) -> Option<String> {
        let cause = self.first_failure()?;
        Some(match self.incomplete_nodes() {
            Some(nodes) => {
                format!("{cause}; what ranks last wrote or printed on {nodes} may be missing")
            }
            None => cause,
        })
    }

    fn first_failure(&self) -> Option<String> {
        match self.ending() {
            Some(Ending::Cancelled) => return Some("it was cancelled".into()),
            Some(Ending::ConsoleLost) => return Some("its `run` command stopped answering".into()),
            _ if let Some(reason) = self.recovery_failure() => return Some(reason.into()),
            _ => {}
        }
        let fatal: Vec<_> = self.deaths().filter(|death| !death.forgiven).collect();
        let mut parts: Vec<_> =
            fatal.iter().take(DEATHS_NAMED_MAX).map(|death| self.describe(death)).collect();
        if fatal.len() > DEATHS_NAMED_MAX {
            let bound = if self.deaths.is_whole() { "" } else { "at least " };
            parts.push(format!("and {bound}{} more", fatal.len() - DEATHS_NAMED_MAX));
        }
        parts.extend(self.fault.clone());
        (!parts.is_empty()).then(|| parts.join("; "))
    }

    /// A sentence such as `rank 3 (m3) on east-0 was killed by signal 9`.
    pub fn describe(&self, death: &Death) -> String {
        let (member, node, cause) = (death.member, self.node_name(death.node), &death.cause);
        match death.rank {
            Some(rank) => format!("rank {rank} ({member}) on {node} {cause}"),
            None => format!("departing member {member} on {node} {cause}"),
        }
    }

    pub fn ending(&self) -> Option<Ending> {
        match self.life {
            Life::Running => None,
            Life::Ending(ending) | Life::Closed(ending) => Some(ending),
        }
    }

    /// Whether every process of the job is to be killed.
    pub fn is_doomed(&self) -> bool {
        !matches!(self.life, Life::Running | Life::Ending(Ending::Finished))
    }
}
