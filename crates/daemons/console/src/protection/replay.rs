//! Ends a job whose replay may have had other answers from the file system than the course that it repeats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::Job;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{AUDIT_PERIOD_MIN, PERIOD_PER_AUDIT, Protector};

/// Nothing shows when a replay has caught up, and it may have fewer nodes. All inputs are watched for so many times
/// as long as the lost course took, and a little more. Those that have changed by then are watched for longer.
const SLOWNESS_USUAL: u32 = 3;
const SLOWNESS_MAX: u32 = 30;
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
            let (began, mut delay, mut slowness) =
                (Instant::now(), AUDIT_PERIOD_MIN, SLOWNESS_USUAL);
            loop {
                sleep(delay).await;
                let (this, job, now) = (self.clone(), versions.borrow().clone(), Instant::now());
                if job.timeline() != timeline || job.is_doomed() {
                    break;
                }
                let next = spawn_blocking(move || {
                    let span = this.journal.lost_span().ok()??;
                    let is_over = began.elapsed() > span * slowness + MARGIN;
                    this.check_replay(&job).then_some(())?;
                    if !is_over {
                        return Some(slowness);
                    }
                    // If either fails, more is watched and kept than need be.
                    let _held = this.is_closed.lock().unwrap();
                    if slowness == SLOWNESS_MAX {
                        let _ = this.journal.end_replay(timeline);
                        return None;
                    }
                    let _ = this.journal_of(&job).narrow_replay(timeline);
                    Some(SLOWNESS_MAX)
                });
                let Ok(Some(next)) = next.await else { break };
                slowness = next;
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
        self.book.fail_files(format!(
            "the job's results since its rollback cannot be trusted: another process has changed {} while the \
             job was repeating the work that used it; if the result may depend on when the job sees that, \
             give it or its directory to --feed",
            name.display()
        ));
        false
    }
}
