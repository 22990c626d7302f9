//! The resize commands and `snapshot`: each ends in an outcome, which is reported, and stops the nodes that it leaves idle.

mod interruptions;

use std::process::ExitCode;
use std::time::Instant;

use anyhow::anyhow;
use causeway_fleet::{Fleets, NodeList, Stopped};
use causeway_membership::{OfferEvent, Outcome};
use causeway_membership_driver::Client;
use causeway_mesh::{Cluster, Credentials, Mesh};
use causeway_resize::{Command, Report, WhatIf, divide, perform, refusal_as_outcome};
use causeway_wire::JobId;

use self::interruptions::Interruptions;
use crate::{Globals, fleet};

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    fleet::as_operator(globals, async |client, fleets| {
        let mut interruptions = Interruptions::of(fleets)?;
        let mut resize = async |command: &Command| {
            let request = async |report: &mut Report, began| {
                let leave_supplier =
                    async |job| fleet::supply::leave_running(client, fleets, job).await;
                perform(command, client, fleets, began, report, leave_supplier).await
            };
            conclude(client, fleets, globals, Some(command), &mut interruptions, request).await
        };
        let parts = match &command {
            Command::Grow(grow) if grow.may_name_several_jobs() => {
                divide(client, fleets, grow).await
            }
            _ => Ok(Vec::new()),
        };
        let parts = match parts {
            Ok(parts) => parts,
            Err(error) => {
                let mut report = Report::new(globals.json, Instant::now());
                let status = report.conclude(refusal_as_outcome(Err(error))?)?;
                return report.close(status);
            }
        };
        if parts.is_empty() {
            let (report, status) = resize(&command).await?;
            return report.close(status);
        }
        let (mut jobs, mut worst) = (serde_json::Map::new(), 0);
        for (job, part) in parts {
            if !globals.json {
                println!("job {job}:");
            }
            let (report, status) = resize(&Command::Grow(part)).await?;
            worst = worst.max(report.status_after_stops(status));
            jobs.insert(job, serde_json::to_value(&report)?);
            if !globals.json {
                report.close(status)?;
            }
        }
        if globals.json {
            println!("{}", serde_json::json!({ "jobs": jobs }));
        }
        Ok(ExitCode::from(worst))
    })
}

/// It only looks, so a reader's credentials will do.
pub fn plan(what_if: &WhatIf, globals: &Globals) -> anyhow::Result<ExitCode> {
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let (fleets, credentials) = (Fleets::load(&cluster)?, Credentials::for_command(&cluster)?);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut report = Report::new(globals.json, Instant::now());
        let client = Client::new(&Mesh::visitor(&cluster, &credentials).await?);
        let planned = what_if.forecast(&client, fleets, &mut report).await;
        client.mesh().close().await;
        let status = report.conclude(refusal_as_outcome(planned.map(|()| None))?)?;
        report.close(status)
    })
}

pub fn snapshot(job: &str, globals: &Globals) -> anyhow::Result<ExitCode> {
    fleet::as_operator(globals, async |client, fleets| {
        let request = async |report: &mut Report, _| {
            let job = *report.job.insert(client.job(job).await?.id());
            let outcome = client.snapshot_as(report.new_request(), job).await;
            if matches!(outcome, Outcome::Done { .. }) {
                report.shortfall = client.job_by_id(job).await?.exposure();
            }
            Ok(Some(outcome))
        };
        let interruptions = &mut Interruptions::of(fleets)?;
        let (report, status) =
            conclude(client, fleets, globals, None, interruptions, request).await?;
        report.close(status)
    })
}

/// Runs a request that ends in an outcome, and gives its report and exit status.
async fn conclude(
    client: &Client,
    fleets: &Fleets,
    globals: &Globals,
    command: Option<&Command>,
    interruptions: &mut Interruptions,
    request: impl AsyncFnOnce(&mut Report, Instant) -> anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<(Report, u8)> {
    let began = Instant::now();
    let mut report = Report::new(globals.json, began);
    let performed = tokio::select! {
        performed = request(&mut report, began) => performed,
        () = interruptions.next() => {
            Err(anyhow!("interrupted; `{}` tells whether the resize had begun", report.inquiry()))
        }
    };
    report.ended();
    let outcome = refusal_as_outcome(performed);
    let is_done = matches!(outcome, Ok(Some(Outcome::Done { .. })));
    // Whatever became of the resize, no node that it started may be left running in vain.
    let mut idle = report.started_nodes.clone();
    if command.is_some_and(Command::stops_released_nodes) && is_done {
        idle.append(report.released());
    }
    let offered_to = report.job.filter(|_| command.is_some_and(Command::makes_standing_offer));
    let is_committed =
        is_done || matches!(outcome, Ok(Some(Outcome::Pending { epoch: Some(_), .. })));
    if let Some(job) = offered_to.filter(|_| is_done) {
        report.spare_nodes = Some(spares(client, job).await.unwrap_or_default());
    }
    if !matches!(outcome, Ok(None)) {
        confirm_vacancies(client, &mut report, is_done).await;
    }
    let status = outcome.and_then(|outcome| report.conclude(outcome));
    let has_started_nodes = !report.started_nodes.is_empty();
    report.stopped = tokio::select! {
        stopped = std::mem::take(&mut report.starts).finish(client, fleets, &idle) => stopped,
        () = interruptions.during_stop(has_started_nodes) => {
            Stopped::interrupted(client, fleets, &idle).await
        }
    };
    if let Some(job) = report.job.filter(|_| !report.stopped.stopped_nodes.is_empty()) {
        let returned = OfferEvent::Return(fleets.listed_ids(&report.stopped.stopped_nodes));
        // If the log does not hear of it, `supply` stops them again.
        client.offer(job, Some(returned)).await.ok();
    }
    if let Some(job) =
        offered_to.filter(|_| is_committed && fleets.have_commands() && !has_started_nodes)
    {
        fleet::supply::leave_running(client, fleets, job).await;
    }
    Ok((report, status?))
}

async fn spares(client: &Client, job: JobId) -> anyhow::Result<NodeList> {
    let spares = client.offer(job, None).await?.map(|view| view.offer.spares).unwrap_or_default();
    Ok(NodeList::live(&client.domains(&[]).await?).only(|node| spares.contains(&node)))
}

/// Another job may have taken a node since the plan was made, and a resize that is not done frees none.
async fn confirm_vacancies(client: &Client, report: &mut Report, is_done: bool) {
    let mut domains = Vec::new();
    if is_done && report.vacancies().any(|nodes| !nodes.is_empty()) {
        match client.domains(&[]).await {
            Ok(now) => domains = now,
            Err(error) => eprintln!("causeway: cannot tell which nodes are free now: {error}"),
        }
    }
    report.vacancies().for_each(|nodes| nodes.keep_free(&domains));
}
