//! All that `status`, `top` and `report` know, as the leading registrar gives it to Prometheus.

use std::time::Duration;

use causeway_console::ask_recent;
use causeway_fleet::Fleets;
use causeway_membership::{Job, Life};
use causeway_membership_driver::Client;
use causeway_mesh::metrics::Metrics;
use futures::future::join_all;
use serde_json::{Value, json};

use super::report::Report;
use super::status::Status;
use super::{series, waits};

/// Older jobs' reports are in Prometheus already, and `status` has their exit codes.
const ENDED_REPORTS_MAX: usize = 16;

/// A wait that is this long is worth a look.
const STUCK_AFTER: Duration = Duration::from_secs(5);

pub async fn gather(client: &Client, fleets: &Fleets) -> anyhow::Result<Metrics> {
    let overview = client.overview().await?;
    let ended = overview.ended.iter().rev().take(ENDED_REPORTS_MAX).map(|job| job.id);
    let reported = overview.jobs.iter().map(|view| view.job.id()).chain(ended);
    let report = async |id| {
        let report =
            Report::gather(client, &*client.job_by_id(id).await.ok()?, fleets).await.ok()?;
        serde_json::to_value(report).ok().map(with_last_phase)
    };
    let running =
        overview.jobs.iter().map(|view| &view.job).filter(|job| job.life() == Life::Running);
    let (status, reports, lives) = tokio::join!(
        Status::gather(client, None),
        join_all(reported.map(report)),
        join_all(running.map(async |job| (job, ask_job(client, job).await)))
    );
    let mut metrics = Metrics::default();
    let mut status = serde_json::to_value(status?)?;
    for job in status["jobs"].as_array_mut().into_iter().flatten().filter_map(Value::as_object_mut)
    {
        // Only `status JOB` fills it, and `ask_job` sums it up.
        job.remove("rank_waits");
    }
    series::add(&mut metrics, "status", &[], &status);
    series::add(&mut metrics, "reports", &[], &reports.into_iter().flatten().collect());
    for (job, life) in lives {
        let id = job.id().to_string();
        series::add(&mut metrics, "top", &[("id", &id), ("name", &job.spec().name)], &life);
    }
    Ok(metrics)
}

/// A job may have thousands of phases, and Prometheus has the earlier ones.
fn with_last_phase(mut report: Value) -> Value {
    report["phase"] =
        report["phases"].as_array().and_then(|it| it.last()).cloned().unwrap_or_default();
    report
}

/// What only its console and its ranks know. A large job has too many ranks for a series each.
async fn ask_job(client: &Client, job: &Job) -> Value {
    let reach = client.mesh().reach().borrow().clone();
    let ranks = waits::ask(client.mesh(), job, |domain| !reach.is_cut_from(domain));
    let (recent, ranks) = tokio::join!(ask_recent(client, job), ranks);
    let waits = || ranks.iter().filter_map(|rank| rank.waiting_seconds);
    let queues = || ranks.iter().filter_map(|rank| rank.queues);
    json!({
        "console_answers": recent.is_some(),
        "still_seconds": recent.as_ref().map(|it| it.still_seconds),
        "minute": recent.map(|it| it.time),
        "ranks_silent": ranks.len() - waits().count(),
        "ranks_stuck": waits().filter(|&seconds| seconds >= STUCK_AFTER.as_secs_f64()).count(),
        "longest_wait_seconds": waits().reduce(f64::max),
        "messages_unreceived": queues().map(|it| it.unreceived).sum::<u64>(),
        "messages_unsent": queues().map(|it| it.unsent).sum::<u64>(),
        "messages_congested": queues().map(|it| it.congested).sum::<u64>(),
    })
}
