//! A rank that has had a stray `SIGTERM`, one that did not come through the job, has not succeeded.
//!
//! A keeper's `SIGTERM` is stray unless the job has one at about the same time, as when a batch system signals every
//! process. One that reaches only the rank counts if the rank ends in its handler, and the job has had none.
//!
//! The signal may be its node's shutdown. So a rank's failure is then held back for a while, and if the node
//! does go, the job outlives that like any other loss. A rank that finalises and exits with 0 is not held for
//! that, since a rollback would undo what it has saved.

use std::time::{Duration, Instant};

use causeway_keeper::ECHO_DELAY_MAX;
use causeway_membership::timing::SHUTDOWN_TIME_MAX;
use causeway_membership::{CopyId, Exit, Job};
use causeway_wire::local::Stage;

use super::{Process, Processes};

/// A rank may tell of its abort before its keeper has told of the signal that caused it.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);

/// A batch system signals `run` too, which passes that on after a second. The signal is then no stray one.
const LOGGING_TIME: Duration = Duration::from_secs(3);

/// How long a shutdown may wait for a process that runs on. systemd allows 90 s.
const LINGER_TIME_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default)]
pub struct JobsSigterms {
    /// Nothing, before the first review.
    count: Option<usize>,
    /// Known only for one that came after that.
    last_at: Option<Instant>,
}

#[derive(Default)]
pub struct Shutdown {
    /// When the rank last had a stray `SIGTERM`.
    pub signalled_at: Option<Instant>,
    /// When this agent heard of its first.
    stray_since: Option<Instant>,
    pub is_in_handler: bool,
    /// A handler has had the signal and raised it again, so the rank may have saved its work.
    pub has_reraised: bool,
    pub holds_failure: bool,
    failed_at: Option<Instant>,
}

impl Shutdown {
    pub fn review(&mut self, job: &Job, stage: Option<Stage>, exit: Option<&Exit>) {
        let (is_elastic, is_protected) =
            (job.spec().settings.elastic, job.newest_snapshot().is_some());
        let patience = match (self.signalled_at, stage, exit) {
            _ if job.is_doomed() => None,
            (Some(at), _, Some(Exit::Code(0))) if stage.is_none_or(Stage::may_exit) => {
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

impl Process {
    fn note_stray_sigterm(&mut self) {
        self.shutdown.signalled_at = Some(Instant::now());
        self.retag(|tag| tag.is_terminated = true);
    }

    fn has_ended_in_handler(&self) -> bool {
        let has_aborted = self.tag().state.is_some_and(|it| matches!(it.stage, Stage::Aborted(_)));
        self.shutdown.is_in_handler && (self.has_ended() || self.is_outlived || has_aborted)
    }
}

impl Processes {
    /// A keeper has had `count` in all. It tells each life of the agent.
    pub fn hear_sigterms(&self, copy: CopyId, count: u32) {
        let is_jobs =
            self.jobs_sigterms.get().last_at.is_some_and(|at| at.elapsed() < ECHO_DELAY_MAX);
        self.with(copy, |process| {
            if process.tag().is_terminated || process.tag().sigterms < count && !is_jobs {
                process.note_stray_sigterm();
            }
            process.retag(|tag| tag.sigterms = count);
        });
    }

    /// `secret` is the number in the rank's ticket.
    pub fn note_handler(&self, secret: u64, is_in_handler: bool) {
        for process in self.table_mut().values_mut().filter(|it| it.tag().secret == secret) {
            process.shutdown.is_in_handler = is_in_handler;
        }
        self.scope.touch();
    }

    /// Says whether a process here has that `secret`.
    pub fn note_failure(&self, secret: u64) -> bool {
        let mut table = self.table_mut();
        let process = table.values_mut().find(|it| it.tag().secret == secret);
        process.map(|it| it.retag(|tag| tag.has_failed = true)).is_some()
    }

    /// Sorts the ranks' `SIGTERM`s into the job's and stray ones.
    pub fn review_sigterms(&self, job: &Job) {
        let count = job.signals().filter(|&signal| signal == libc::SIGTERM).count();
        let before = self.jobs_sigterms.get();
        let is_new = before.count.is_some_and(|before| before < count);
        let last_at = is_new.then(Instant::now).or(before.last_at);
        self.jobs_sigterms.set(JobsSigterms { count: Some(count), last_at });
        for process in self.table_mut().values_mut() {
            if count == 0 && process.has_ended_in_handler() {
                process.shutdown.is_in_handler = false;
                process.note_stray_sigterm();
            }
            if !process.tag().is_terminated {
                continue;
            }
            let since = process.shutdown.stray_since.get_or_insert_with(Instant::now);
            if is_new && since.elapsed() < ECHO_DELAY_MAX {
                (process.shutdown.signalled_at, process.shutdown.stray_since) = (None, None);
                process.retag(|tag| tag.is_terminated = false);
            }
        }
    }

    /// A rank's image would keep what its handler has done, and replace one from before the signal.
    pub fn check_not_shutting_down(&self, job: &Job, copy: CopyId) -> Result<(), String> {
        let signalled = self.table().get(&copy).and_then(|it| it.shutdown.signalled_at);
        let is_recent = signalled.is_some_and(|at| at.elapsed() < LINGER_TIME_MAX);
        if is_recent && job.newest_snapshot().is_some() && !job.is_doomed() {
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
            processes.is_empty() || has_failed && (is_over || job.newest_snapshot().is_some())
        })
    }
}

fn is_ending(job: &Job) -> bool {
    job.is_doomed() || job.was_sent_sigterm()
}
