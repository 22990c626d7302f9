//! A rank that handles the `SIGTERM` of its node's shutdown seems to fail by itself, which would end its job.
//!
//! So its failure is held back for a while. If the node does go, the job outlives that like any other loss.
//! A rank that dies of the signal is waited for by the leader, which can see the cause.

use std::time::{Duration, Instant};

use causeway_membership::timing::SHUTDOWN_TIME_MAX;
use causeway_membership::{Exit, Job};
use causeway_wire::local::Stage;

use super::LocalJob;

/// A rank tells of its abort before it exits, and only its exit shows whether it was in the signal's handler.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Shutdown {
    /// The rank has had a `SIGTERM`.
    pub is_suspected: bool,
    pub holds_failure: bool,
    failed_at: Option<Instant>,
}

impl Shutdown {
    pub fn review(&mut self, job: &Job, stage: Option<Stage>, exit: Option<&Exit>) {
        let is_elastic = job.spec().settings.elastic;
        let has_failed = match (stage, exit) {
            (Some(Stage::Aborted(_)), _) => true,
            (
                _,
                None | Some(Exit::Vanished | Exit::NotStarted(_) | Exit::Signal(libc::SIGTERM)),
            ) => false,
            (_, Some(Exit::Signal(libc::SIGKILL))) => !is_elastic,
            (None | Some(Stage::Finalizing | Stage::Drained), Some(Exit::Code(0))) => false,
            _ => true,
        };
        let patience = match (self.is_suspected, exit) {
            (true, _) => SHUTDOWN_TIME_MAX,
            (false, None) => EXIT_TIME_MAX,
            (false, Some(_)) => Duration::ZERO,
        };
        self.holds_failure = has_failed
            && (is_elastic || job.safe_snapshot().is_some())
            && !is_ending(job)
            && self.failed_at.get_or_insert_with(Instant::now).elapsed() < patience;
    }
}

impl LocalJob {
    /// Whether the job loses nothing if this node goes now: it has no rank here, or would end if the node stayed.
    pub fn awaits_shutdown(&self) -> bool {
        let processes = self.processes.borrow();
        self.replica.borrow().as_deref().filter(|job| !is_ending(job)).is_some_and(|job| {
            processes.is_empty() || processes.values().any(|process| process.awaits_shutdown(job))
        })
    }
}

fn is_ending(job: &Job) -> bool {
    job.is_doomed() || job.signals().any(|signal| signal == libc::SIGTERM)
}
