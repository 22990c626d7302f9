//! Ends a job whose replay may have had other answers from the file system than the course that it repeats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::Job;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{AUDIT_PERIOD_MIN, PERIOD_PER_AUDIT, Protector};

/// Nothing shows when a replay has caught up, and it may have fewer nodes. It is given this many times as long
/// as the lost course took, and a little more.
const SLOWNESS_MAX: u32 = 3;
const MARGIN: Duration = Duration::from_secs(10);

impl Protector {
    pub(super) async fn watch_replays(self: Arc<Self>, mut versions: watch::Receiver<Arc<Job>>) {
        let mut watched = causeway_wire::Timeline::default();
        loop {
            let is_replay = |job: &Arc<Job>| job.rollback().is_none() && job.timeline() > watched;
            let Ok(timeline) = versions.wait_for(is_replay).await.map(|job| job.timeline()) else {
                return;
            };
            watched = timeline;
            let (began, mut delay) = (Instant::now(), AUDIT_PERIOD_MIN);
            loop {
                sleep(delay).await;
                let (this, job, now) = (self.clone(), versions.borrow().clone(), Instant::now());
                if job.timeline() != timeline || job.is_doomed() {
                    break;
                }
                let goes_on = spawn_blocking(move || {
                    let Ok(Some(span)) = this.journal.lost_span() else { return false };
                    let is_over = began.elapsed() > span * SLOWNESS_MAX + MARGIN;
                    let is_true = this.check_replay(&job);
                    // If this fails, the journal only keeps more than it needs.
                    _ = (is_over && is_true).then(|| this.journal.end_replay(timeline));
                    is_true && !is_over
                });
                if !goes_on.await.unwrap_or(false) {
                    break;
                }
                delay = AUDIT_PERIOD_MIN.max(now.elapsed() * PERIOD_PER_AUDIT);
            }
        }
    }

    /// Fails the job unless this returns true. A journal that cannot be read is the audit's to report.
    pub fn check_replay(&self, job: &Job) -> bool {
        let is_closed = self.is_closed.lock().unwrap();
        if *is_closed || job.rollback().is_some() || self.book.open().have_files_failed {
            return true;
        }
        let Ok(Some(name)) = self.journal_of(job).departure() else { return true };
        drop(is_closed);
        self.book.fail_files(format!(
            "the job's results since its rollback cannot be trusted: another process has changed {} while the \
             job was repeating the work that used it; if the result may depend on when the job sees that, \
             give it or its directory to --feed",
            name.display()
        ));
        false
    }
}
