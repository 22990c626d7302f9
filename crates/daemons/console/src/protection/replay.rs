//! Stops a job whose replay may have had other answers from the file system than the course that it repeats.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use causeway_membership::Job;
use causeway_membership::messages::ConsoleRequest;
use causeway_membership_driver::Client;
use causeway_wire::{MemberId, Timeline};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Protector, RETRY_DELAY};

/// The watch takes at most one part in this many of the time. Ranks may be waiting for its verdict.
const PERIOD_PER_LOOK: u32 = 4;

/// The job's own calls can upset one look at the journal.
const FAILED_LOOKS_MAX: u32 = 15;

/// An archiver cannot tell a file that the replay has half written from the finished one that it saw before.
const REWRITING: &str =
    "the job is writing its undone output again; copy or pack that only once it has caught up";

pub(super) enum Replay {
    Behind {
        writes_files: bool,
    },
    CaughtUp,
    /// The job has ended.
    Closed,
    /// It may have seen a change too soon, as these words say.
    Departed(String),
    Unreadable(io::Error),
}

impl Protector {
    pub(super) async fn watch_replays(
        self: Arc<Self>,
        client: Client,
        mut versions: watch::Receiver<Arc<Job>>,
    ) {
        let (mut watched, is_announced) = (Timeline::default(), &self.is_replay_announced);
        loop {
            let is_replay = |job: &Arc<Job>| job.rollback().is_none() && job.timeline() > watched;
            let Ok(timeline) = versions.wait_for(is_replay).await.map(|job| job.timeline()) else {
                return;
            };
            watched = timeline;
            let (newest, mut failures) = (newest_member(&versions.borrow()), 0);
            // A replay is furthest behind as it begins, so one look tells whether it writes files.
            let mut asks_of_files = !is_announced.load(Relaxed);
            loop {
                let (this, job, began) = (self.clone(), versions.borrow().clone(), Instant::now());
                if job.timeline() != timeline || job.is_doomed() {
                    break;
                }
                let id = job.id();
                let replay = spawn_blocking(move || {
                    // Without this, a rank is only held for longer, or not at all.
                    let _ = this.journal.note_look();
                    this.follow_replay(&job, newest, asks_of_files)
                })
                .await;
                let delay = RETRY_DELAY.max(began.elapsed() * PERIOD_PER_LOOK);
                failures =
                    if matches!(replay, Ok(Replay::Unreadable(_))) { failures + 1 } else { 0 };
                let cause = match replay {
                    Ok(Replay::Behind { writes_files }) => {
                        asks_of_files = false;
                        if writes_files && !is_announced.swap(true, Relaxed) {
                            self.transcriber.say(REWRITING.into());
                        }
                        None
                    }
                    Ok(Replay::Departed(cause)) => Some(cause),
                    Ok(Replay::Unreadable(error)) => {
                        (failures > FAILED_LOOKS_MAX).then(|| describe_failure(&error))
                    }
                    Ok(Replay::CaughtUp) => {
                        if is_announced.swap(false, Relaxed) {
                            self.transcriber.say("the job has caught up".into());
                        }
                        break;
                    }
                    Ok(Replay::Closed) | Err(_) => break,
                };
                if let Some(cause) = cause {
                    // The journal will refuse that rollback, and so the job is kept.
                    _ = client.console(id, ConsoleRequest::LeaveTimeline(timeline, cause)).await
                }
                sleep(delay).await;
            }
        }
    }

    /// Ends the watch over a replay that has caught up. It began with no member after the `newest`.
    /// Until its output has, the files are surveyed only for a caller that `asks_of_files`.
    pub(super) fn follow_replay(&self, job: &Job, newest: MemberId, asks_of_files: bool) -> Replay {
        let is_closed = self.is_closed.lock().unwrap();
        let journal = self.journal_of(job);
        if *is_closed || !journal.is_replaying() {
            return if *is_closed { Replay::Closed } else { Replay::CaughtUp };
        }
        // This is asked first, so that no answer from before it came true is missed.
        let has_reprinted = self.transcriber.open().printer.has_caught_up(newest);
        let writes_files =
            (has_reprinted || asks_of_files) && !journal.has_caught_up().unwrap_or(false);
        let has_caught_up = has_reprinted && !writes_files;
        match journal.departure() {
            Ok(Some(name)) => Replay::Departed(describe(&name)),
            Ok(None) if has_caught_up && journal.end_replay(job.timeline()).is_ok() => {
                Replay::CaughtUp
            }
            Ok(None) => Replay::Behind { writes_files },
            Err(error) => Replay::Unreadable(error),
        }
    }

    /// For a job that has run to its end, which may come before the watch's next look, or before it has caught up.
    pub fn tell_of_ended_replay(&self) {
        if self.is_replay_announced.swap(false, Relaxed) {
            self.transcriber.say("the job has ended, and so has its replay".into());
        }
    }

    /// For a job that has ended or has no snapshot left, and so cannot be kept. Fails it if its replay has departed.
    pub fn check_replay(&self, job: &Job) {
        let is_closed = self.is_closed.lock().unwrap();
        let is_judged = *is_closed || job.rollback().is_some() || job.kept().is_some();
        if is_judged || self.transcriber.open().have_files_failed {
            return;
        }
        let journal = self.journal_of(job);
        match journal.departure().or_else(|_| journal.departure()) {
            Ok(None) => {}
            Err(error) => self.transcriber.fail_files(describe_failure(&error)),
            Ok(Some(name)) => self.transcriber.fail_files(format!(
                "{}; if the result may depend on when the job sees that, give it or its directory to --feed",
                describe(&name)
            )),
        }
    }
}

pub(super) fn newest_member(job: &Job) -> MemberId {
    job.map().seats().iter().map(|seat| seat.member).max().unwrap_or(MemberId(0))
}

fn describe_failure(error: &io::Error) -> String {
    format!(
        "the job's results since its rollback are right only if no input has changed since, which its journal can no \
         longer show: {error}"
    )
}

fn describe(name: &std::path::Path) -> String {
    format!(
        "the job's results since its rollback cannot be trusted: another process has made or changed {} while the \
         job was repeating the work that looked for it",
        name.display()
    )
}
