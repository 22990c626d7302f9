//! Stops a job whose replay may have had other answers from the file system than the course that it repeats.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use causeway_membership::Job;
use causeway_membership::messages::ConsoleRequest;
use causeway_membership_driver::Client;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Protector, RETRY_DELAY};

/// The watch takes at most one part in this many of the time. Until it sees that a replay has caught up, a `STOP` file
/// stops the job, so it is far more eager than an audit.
const PERIOD_PER_LOOK: u32 = 4;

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
                let delay = RETRY_DELAY.max(began.elapsed() * PERIOD_PER_LOOK);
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

    /// Ends the watch over a replay that has caught up. While its journal cannot be read, the watch goes on.
    pub(super) fn follow_replay(&self, job: &Job) -> Replay {
        let is_closed = self.is_closed.lock().unwrap();
        let journal = self.journal_of(job);
        if *is_closed || !journal.is_replaying() {
            return Replay::CaughtUp;
        }
        // This is asked first, so that no answer from before it came true is missed.
        let has_reprinted = self.book.open().printer.has_caught_up();
        let has_caught_up = has_reprinted && journal.has_caught_up().unwrap_or(false);
        match journal.return_deferred().and_then(|()| journal.departure()) {
            Ok(Some(name)) => Replay::Departed(describe(&name)),
            Ok(None) if has_caught_up && journal.end_replay(job.timeline()).is_ok() => {
                Replay::CaughtUp
            }
            _ => Replay::Behind,
        }
    }

    /// For a job that has ended, and so cannot be kept. Fails it unless its replay is known to have had the same answers.
    pub fn check_replay(&self, job: &Job) {
        let is_closed = self.is_closed.lock().unwrap();
        let is_judged = *is_closed || job.rollback().is_some() || job.kept().is_some();
        if is_judged || self.book.open().have_files_failed {
            return;
        }
        if let Some(cause) = distrust(self.journal_of(job).departure()) {
            self.book.fail_files(cause);
        }
    }
}

fn distrust(departure: io::Result<Option<PathBuf>>) -> Option<String> {
    match departure {
        Ok(name) => Some(format!(
            "{}; if the result may depend on when the job sees that, give it or its directory to --feed",
            describe(&name?)
        )),
        Err(error) => Some(format!(
            "the job's results since its rollback cannot be trusted: the records that would show a changed input \
             are unreadable ({error}); its files are as it left them, and are right if no input has changed since"
        )),
    }
}

fn describe(name: &Path) -> String {
    format!(
        "the job's results since its rollback cannot be trusted: another process has made or changed {} while the \
         job was repeating the work that looked for it",
        name.display()
    )
}

#[cfg(test)]
mod tests {
    use causeway_undo::{Journal, Places, STORE_PREFIX};
    use causeway_wire::{SnapshotId, Timeline};

    #[test]
    fn a_replay_whose_records_are_gone_is_not_trusted() {
        let directory = tempfile::tempdir().unwrap();
        let journal = Journal::new(&Places::new(
            format!("{STORE_PREFIX}test"),
            vec![directory.path().into()],
        ));
        journal.mark(Timeline(0), SnapshotId(1)).unwrap();
        journal.roll_back(Timeline(1), SnapshotId(1)).unwrap();
        assert_eq!(super::distrust(journal.departure()), None);
        std::fs::remove_file(journal.directories().next().unwrap().join("1-1/canary")).unwrap();
        assert!(
            super::distrust(journal.departure()).unwrap().contains("deleted some of its records")
        );
    }
}
