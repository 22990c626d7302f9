//! Fails a job whose replay has chosen other inputs, or other numbers for its output, than its first course.

use std::sync::Arc;
use std::time::Duration;

use causeway_membership::Job;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::Protector;

/// How far one rank of a replay may be ahead of another that had read first.
const LEAD_MAX: Duration = Duration::from_secs(2 * 3600);

/// Misnumbered output must be found before the user archives it.
const LOOK_PERIOD: Duration = Duration::from_secs(5);

impl Protector {
    pub(super) async fn watch_replays(self: Arc<Self>, versions: watch::Receiver<Arc<Job>>) {
        loop {
            tokio::time::sleep(LOOK_PERIOD).await;
            let (this, job) = (self.clone(), versions.borrow().clone());
            if let Ok(Ok(Some(cause))) =
                spawn_blocking(move || this.departure(&job, LEAD_MAX)).await
            {
                return self.book.fail_files(cause);
            }
        }
    }

    /// For a job whose ranks have ended, and so will read no more.
    pub fn judge_replays(&self, job: &Job) {
        let cause = match self.departure(job, Duration::ZERO) {
            Ok(None) => return,
            Ok(Some(cause)) => cause,
            Err(error) => format!(
                "its replay may have read other inputs than the job did before the rollback, \
                 and that cannot be checked: {error}"
            ),
        };
        self.book.fail_files(cause.clone());
        self.book.say(format!("job {} failed: {cause}", job.spec().name));
    }

    fn departure(&self, job: &Job, patience: Duration) -> std::io::Result<Option<String>> {
        if job.recoveries().is_empty() || job.failure().is_some() {
            return Ok(None);
        }
        let _no_merge = self.is_closed.lock().unwrap();
        self.journal.departure(patience)
    }
}
