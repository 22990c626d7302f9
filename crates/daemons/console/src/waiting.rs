//! `run --wait`: one time limit for the nodes to come up and the job's name to come free.

use std::time::{Duration, Instant};

/// After this long it says what it waits for.
const QUIET_TIME: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub struct Waiting {
    limit: Option<Duration>,
    began: Instant,
    has_told: bool,
}

impl Waiting {
    pub fn begin(limit: Option<Duration>) -> Self {
        Self { limit, began: Instant::now(), has_told: false }
    }

    /// Repeats `attempt` while there is time, if it gives an inner error: an obstacle that may pass.
    pub async fn retry<T>(
        &mut self,
        mut attempt: impl AsyncFnMut() -> anyhow::Result<anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        loop {
            let outcome = attempt().await?;
            let limit = self.limit.filter(|&limit| self.began.elapsed() <= limit);
            let (Err(obstacle), Some(limit)) = (&outcome, limit) else { return outcome };
            if !self.has_told && self.began.elapsed() > QUIET_TIME {
                eprintln!("causeway: waiting up to {limit:.0?}, since {obstacle:#}");
                self.has_told = true;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
