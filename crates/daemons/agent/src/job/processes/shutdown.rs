//! A rank that handles the `SIGTERM` of its node's shutdown seems to fail by itself, which would end its job.
//!
//! So its failure is held back for a while. If the node does go, the job outlives that like any other loss.
//! A rank that dies of the signal is waited for by the leader, which can see the cause.
//! One that exits with 0 after `MPI_Finalize` may have left its work half done, so that is held back too.

use std::time::{Duration, Instant};

use causeway_membership::timing::SHUTDOWN_TIME_MAX;
use causeway_membership::{CopyId, Exit, Job};
use causeway_wire::local::Stage;

use super::Processes;

/// A rank tells of its abort before it exits, and only its exit shows whether it was in the signal's handler.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);

/// How long a shutdown may wait for a rank that runs on. systemd allows 90 s.
const LINGER_TIME_MAX: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Shutdown {
    /// When the rank had a `SIGTERM`.
    pub signalled_at: Option<Instant>,
    pub holds_failure: bool,
    failed_at: Option<Instant>,
    /// Whether the job had finished by then. A rank that calls `MPI_Finalize` after the signal has dealt with it.
    was_signalled_late: Option<bool>,
    ended_after_late_signal: bool,
    /// Its commands have ended too. Its keeper may have a signal later, which says nothing of their work.
    has_finished: bool,
}

impl Shutdown {
    pub fn review(
        &mut self,
        job: &Job,
        stage: Option<Stage>,
        exit: Option<&Exit>,
        has_finished: bool,
    ) {
        if self.signalled_at.is_some() {
            self.was_signalled_late.get_or_insert(job.ending().is_some());
        }
        if exit.is_some() && !std::mem::replace(&mut self.has_finished, has_finished) {
            self.ended_after_late_signal = self.was_signalled_late == Some(true);
        }
        let is_elastic = job.spec().settings.elastic;
        let has_failed = match (stage, exit) {
            (Some(Stage::Aborted(_)), _) => true,
            (
                _,
                None | Some(Exit::Vanished | Exit::NotStarted(_) | Exit::Signal(libc::SIGTERM)),
            ) => false,
            (_, Some(Exit::Signal(libc::SIGKILL))) => !is_elastic,
            (None | Some(Stage::Finalizing | Stage::Drained), Some(Exit::Code(0))) => {
                self.may_be_cut_short(job) && job.safe_snapshot().is_some()
            }
            _ => true,
        };
        let patience = match (self.signalled_at.is_some(), exit) {
            (true, _) => SHUTDOWN_TIME_MAX,
            (false, None) => EXIT_TIME_MAX,
            (false, Some(_)) => Duration::ZERO,
        };
        self.holds_failure = has_failed
            && (is_elastic || job.safe_snapshot().is_some())
            && !is_ending(job)
            && self.failed_at.get_or_insert_with(Instant::now).elapsed() < patience;
    }

    /// Whether a stray `SIGTERM` may have ended what the rank did after the job had finished.
    pub fn may_be_cut_short(&self, job: &Job) -> bool {
        self.ended_after_late_signal && !is_ending(job)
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
