//! What `top` adds to the status: each job's speed in the last minute, and where its time went.

use causeway_console::{Recent, TimeSpent, ask_recent};
use causeway_membership::Life;
use causeway_membership_driver::Client;
use futures::future::join_all;

use super::report::first_rate;
use super::status::Status;
use super::table::{plain, table};

/// A shorter silence may be one step.
const STILL_SECONDS_MIN: f64 = 10.0;

struct Minute {
    job: String,
    /// The calls a second that `report` takes for a speed of 1.
    first_rate: Option<f64>,
    recent: Option<Recent>,
}

pub async fn render(client: &Client, status: &Status) -> String {
    let ask = async |id: &str| {
        let job = client
            .job(id)
            .await
            .ok()
            .filter(|it| it.id().to_string() == id && it.life() == Life::Running)?;
        let (recent, account) = tokio::join!(ask_recent(client, &job), client.account(job.id()));
        let first_rate = account.ok().flatten().as_ref().and_then(first_rate);
        Some(Minute { job: job.spec().name.clone(), first_rate, recent })
    };
    let minutes = join_all(status.jobs.iter().map(|job| ask(&job.id))).await;
    let minutes = Vec::from_iter(minutes.into_iter().flatten());
    let head = "LATELY|OVER|SPEED|CALLS/S|COMPUTING|MESSAGES|FILES|SNAPSHOTS";
    let notes = minutes
        .iter()
        .flat_map(|it| it.notes().map(|note| plain(&format!("{}: {note}", it.job)) + "\n"));
    let text = table(head, minutes.iter().filter_map(Minute::row)) + &String::from_iter(notes);
    if text.is_empty() { text } else { format!("\n{text}") }
}

fn percent(ratio: f64) -> String {
    format!("{:.0}%", ratio * 100.0)
}

impl Minute {
    fn time(&self) -> Option<&TimeSpent> {
        self.recent.as_ref()?.time.as_ref()
    }

    fn row(&self) -> Option<Vec<String>> {
        let time = self.time()?;
        let speed = self
            .first_rate
            .map_or("-".into(), |first| format!("{:.2}", time.calls_per_second / first));
        let head = [
            self.job.clone(),
            format!("{:.0} s", time.seconds),
            speed,
            format!("{:.1}", time.calls_per_second),
        ];
        let shares =
            [time.computing_ratio, time.messages_ratio, time.files_ratio, time.snapshots_ratio];
        Some([head, shares.map(percent)].concat())
    }

    fn notes(&self) -> impl Iterator<Item = String> {
        let silent = self.recent.is_none().then(|| "its console does not answer".into());
        let still = self
            .recent
            .as_ref()
            .and_then(|it| it.still_seconds)
            .filter(|&it| it >= STILL_SECONDS_MIN);
        let still = still
            .map(|seconds| format!("it has not been seen to make an MPI call for {seconds:.0} s"));
        let file = self.time().and_then(|time| {
            Some(format!(
                "a rank waited up to {} of its time for files, most often for {} ({} calls)",
                percent(time.files_max_ratio),
                time.worst_file.as_ref()?,
                time.worst_file_calls
            ))
        });
        [silent, still, file].into_iter().flatten()
    }
}
