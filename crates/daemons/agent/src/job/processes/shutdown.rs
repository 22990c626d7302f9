//! A rank that has had a stray `SIGTERM`, one that did not come through the job, has not succeeded.
//!
//! The signal may be its node's shutdown. So a rank's failure is then held back for a while, and if the node
//! does go, the job outlives that like any other loss. A rank that finalises and exits with 0 is not held for
//! that, since a rollback would undo what it has saved.

use std::time::{Duration, Instant};

use causeway_membership::timing::SHUTDOWN_TIME_MAX;
use causeway_membership::{CopyId, Exit, Job};
use causeway_wire::local::Stage;

use super::Processes;

/// A rank tells of its abort before it exits, and only its exit shows whether it was in the signal's handler.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);

/// A batch system signals `run` too, which passes that on after a second. The signal is then no stray one.
const LOGGING_TIME: Duration = Duration::from_secs(3);

/// How long a shutdown may wait for a process that runs on. systemd allows 90 s.
const LINGER_TIME_MAX: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Shutdown {
    /// When the rank had a `SIGTERM`.
    pub signalled_at: Option<Instant>,
    /// A handler has had the signal and raised it again, so the rank may have saved its work.
    pub has_reraised: bool,
    pub holds_failure: bool,
    failed_at: Option<Instant>,
}

impl Shutdown {
    pub fn review(&mut self, job: &Job, stage: Option<Stage>, exit: Option<&Exit>) {
        let (is_elastic, is_protected) =
            (job.spec().settings.elastic, job.safe_snapshot().is_some());
        let patience = match (self.signalled_at, stage, exit) {
            _ if is_ending(job) => None,
            (Some(at), None | Some(Stage::Finalizing | Stage::Drained), Some(Exit::Code(0))) => {
                self.holds_failure = at.elapsed() < LOGGING_TIME;
                return;
            }
            _ if !is_elastic && !is_protected => None,
            (None, Some(Stage::Aborted(_)), None) => Some(EXIT_TIME_MAX),
            (None, ..) => None,
            (_, Some(Stage::Aborted(_)), _) => Some(SHUTDOWN_TIME_MAX),
            (.., None | Some(Exit::Vanished | Exit::NotStarted(_))) => None,
            (.., Some(Exit::Signal(libc::SIGTERM | libc::SIGKILL))) if is_elastic => None,
            // The leader waits as long for its node as this does for that of a rank which exits.
            (.., Some(Exit::Signal(libc::SIGTERM))) if self.has_reraised => None,
            // It has saved nothing that a rollback could undo, so it can wait for the end of a slow shutdown.
            (.., Some(Exit::Signal(libc::SIGTERM))) => Some(LINGER_TIME_MAX),
            _ => Some(SHUTDOWN_TIME_MAX),
        };
        self.holds_failure = patience
            .is_some_and(|time| self.failed_at.get_or_insert_with(Instant::now).elapsed() < time);
    }
}

impl Processes {
    /// A rank's image would keep what its handler has done, and replace one from before the signal.
    pub fn check_not_shutting_down(&self, job: &Job, copy: CopyId) -> Result<(), String> {
        let signalled = self.table().get(&copy).and_then(|it| it.shutdown.signalled_at);
        let is_recent = signalled.is_some_and(|at| at.elapsed() < LINGER_TIME_MAX);
        if is_recent && job.safe_snapshot().is_some() && !is_ending(job) {
            return Err("it has had a SIGTERM, and its node may be shutting down".into());
        }
        Ok(())
    }

    /// Whether the job loses nothing if this node goes now: it has no rank here, or would end if the node stayed.
    pub fn awaits_shutdown(&self) -> bool {
        let processes = self.table();
        self.scope.known_replica().as_deref().filter(|job| !is_ending(job)).is_some_and(|job| {
            let has_failed = processes.values().any(|process| process.awaits_shutdown(job));
            let is_over = processes.values().all(|process| process.finished);
            processes.is_empty() || has_failed && (is_over || job.safe_snapshot().is_some())
        })
    }
}

fn is_ending(job: &Job) -> bool {
    job.is_doomed() || job.was_sent_sigterm()
}
