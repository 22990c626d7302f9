//! Stops a job whose replay may have had other answers from the file system than the course that it repeats.

use std::sync::Arc;
use std::time::Instant;

use causeway_membership::Job;
use causeway_membership::messages::ConsoleRequest;
use causeway_membership_driver::Client;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{PERIOD_PER_AUDIT, Protector, RETRY_DELAY};

pub(super) enum Replay {
    Behind,
    CaughtUp,
    /// It may have seen a change too soon, as these words say.
    Departed(String),
}

impl Protector {
    pub(super) async fn watch_replays(
        self: Arc<Self>,
        client: Client,
        mut versions: watch::Receiver<Arc<Job>>,
    ) {
        let mut watched = causeway_wire::Timeline::default();
        loop {
            let is_replay = |job: &Arc<Job>| job.rollback().is_none() && job.timeline() > watched;
            let Ok(timeline) = versions.wait_for(is_replay).await.map(|job| job.timeline()) else {
                return;
            };
            watched = timeline;
            loop {
                let (this, job, began) = (self.clone(), versions.borrow().clone(), Instant::now());
                if job.timeline() != timeline || job.is_doomed() {
                    break;
                }
                let id = job.id();
                let replay = spawn_blocking(move || this.follow_replay(&job)).await;
                let delay = RETRY_DELAY.max(began.elapsed() * PERIOD_PER_AUDIT);
                match replay {
                    Ok(Replay::Behind) => {}
                    // The journal will refuse that rollback, and so the job is kept.
                    Ok(Replay::Departed(cause)) => {
                        _ = client.console(id, ConsoleRequest::LeaveTimeline(timeline, cause)).await
                    }
                    Ok(Replay::CaughtUp) | Err(_) => break,
                }
                sleep(delay).await;
            }
        }
    }

    /// Ends the watch over a replay that has caught up. A journal that cannot be read is the audit's to report.
    pub(super) fn follow_replay(&self, job: &Job) -> Replay {
        let is_closed = self.is_closed.lock().unwrap();
        let journal = self.journal_of(job);
        if *is_closed || !journal.is_replaying() {
            return Replay::CaughtUp;
        }
        // This is asked first, so that no answer from before it came true is missed.
        let has_reprinted = self.book.open().printer.has_caught_up();
        let has_caught_up = has_reprinted && journal.has_caught_up().unwrap_or(false);
        match journal.departure() {
            Ok(Some(name)) => Replay::Departed(describe(&name)),
            Ok(None) if has_caught_up && journal.end_replay(job.timeline()).is_ok() => {
                Replay::CaughtUp
            }
            _ => Replay::Behind,
        }
    }

    /// For a job that has ended or has no snapshot left, and so cannot be kept. Fails it if its replay has departed.
    pub fn check_replay(&self, job: &Job) {
        let is_closed = self.is_closed.lock().unwrap();
        let is_judged = *is_closed || job.rollback().is_some() || job.kept().is_some();
        if is_judged || self.book.open().have_files_failed {
            return;
        }
        if let Ok(Some(name)) = self.journal_of(job).departure() {
            self.book.fail_files(format!(
                "{}; if the result may depend on when the job sees that, give it or its directory to --feed",
                describe(&name)
            ));
        }
    }
}

fn describe(name: &std::path::Path) -> String {
    format!(
        "the job's results since its rollback cannot be trusted: another process has made or changed {} while the \
         job was repeating the work that looked for it",
        name.display()
    )
}
