//! The resize commands and `snapshot`: each ends in an outcome, which is reported, and stops the nodes that it leaves idle.

mod interruptions;

use std::process::ExitCode;
use std::time::Instant;

use anyhow::anyhow;
use causeway_fleet::{Fleets, Stopped};
use causeway_membership::Outcome;
use causeway_membership_driver::Client;
use causeway_resize::{Command, Report, perform, refusal_as_outcome};

use self::interruptions::Interruptions;
use crate::{Globals, fleet};

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    conclude(globals, command.stops_released_nodes(), async |client, fleets, began, report| {
        perform(&command, client, fleets, began, report).await
    })
}

pub fn snapshot(job: &str, globals: &Globals) -> anyhow::Result<ExitCode> {
    conclude(globals, false, async |client, _, _, _| {
        Ok(Some(client.snapshot(client.job(job).await?.id()).await))
    })
}

/// Runs a request that ends in an outcome, and reports that.
fn conclude(
    globals: &Globals,
    stops_released: bool,
    request: impl AsyncFnOnce(&Client, &Fleets, Instant, &mut Report) -> anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<ExitCode> {
    let began = Instant::now();
    fleet::as_operator(globals, async |client, fleets| {
        let mut report = Report::new(globals.json, began);
        let mut interruptions =
            if fleets.can_start() { Interruptions::catch()? } else { Interruptions::default() };
        let performed = tokio::select! {
            performed = request(client, fleets, began, &mut report) => performed,
            () = interruptions.next() => {
                Err(anyhow!("interrupted; `causeway status` tells whether the resize had begun"))
            }
        };
        report.ended();
        let outcome = refusal_as_outcome(performed);
        let is_done = matches!(outcome, Ok(Some(Outcome::Done { .. })));
        // Whatever became of the resize, no node that it started may be left running in vain.
        let mut idle = report.started_nodes.clone();
        if stops_released && is_done {
            idle.append(report.released());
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
        report.close(status?)
    })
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
