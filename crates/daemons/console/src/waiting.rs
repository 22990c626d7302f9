//! `run --wait`: one time limit for the nodes to come up and the job's name to come free.

use std::time::{Duration, Instant};

use causeway_membership::{Job, name_taken};
use causeway_membership_driver::{Client, NoLeader};
use causeway_wire::local::{HOST_VARIABLE, TICKET_VARIABLE, Ticket};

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

/// Fails until the last job with this name is closed: its ranks write their restart files after `MPI_Finalize` too.
pub async fn check_name(client: &Client, name: &str) -> anyhow::Result<()> {
    match client.job(name).await {
        Ok(job) if job.spec().name == name && !job.is_closed() => {
            anyhow::ensure!(job.ending().is_some() && may_wait_for_us(&job), name_taken(name));
            Ok(())
        }
        Err(error) if error.is::<NoLeader>() => Err(error),
        _ => Ok(()),
    }
}

/// A segment that queues its successor cannot close before that command has returned.
fn may_wait_for_us(job: &Job) -> bool {
    // `MPI_Init` takes the ticket from a rank's own commands.
    let ticket = std::env::var(TICKET_VARIABLE).ok().and_then(|text| Ticket::from_text(&text));
    std::env::var_os(HOST_VARIABLE).is_some() && ticket.is_none_or(|ticket| ticket.job == job.id())
}
