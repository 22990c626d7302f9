//! Takes a job off drained nodes: for the operator's `drain`, and by itself when nodes drain themselves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_fleet::NodeList;
use causeway_membership::{Job, Life, Outcome};
use causeway_membership_driver::Client;
use causeway_wire::{JobId, NodeId};
use tokio::time::sleep;

use super::plan::{Extent, Plan, evacuate};
use super::{Options, Report, Scene, refusal_as_outcome, submit, turn};

/// A cloud evicts many machines together, and each hears of it within a second. So warnings are gathered
/// until none has come for a little longer, but not for so long that a notice of 30 s runs out.
const GATHER_QUIET: Duration = Duration::from_millis(1500);
const GATHER_MAX: Duration = Duration::from_secs(5);
const GATHER_POLL: Duration = Duration::from_millis(250);

/// The pause after a refusal doubles from the first to the longest.
const RETRY_FIRST: Duration = Duration::from_millis(500);
const RETRY_MAX: Duration = Duration::from_secs(8);

/// One resize that moves only the ranks of `nodes`. It passes over a node with a rank that cannot move,
/// unless all have one. There is no outcome in a dry run.
pub async fn drain(
    client: &Client,
    job: Arc<Job>,
    nodes: &[NodeId],
    options: &Options,
    began: Instant,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let attempt = async |job| {
        let mut scene = Scene::look(client, job, options, &[]).await?;
        scene.take_spares(nodes).await?;
        turn::around_faulty_targets(scene, async |scene| {
            let plan = evacuate(scene, nodes.to_vec(), Extent::WhatCanMove).await?;
            submit(Plan { is_drain: true, ..plan }, scene, client, began, report).await
        })
        .await
    };
    refusal_as_outcome(turn::in_turn(client, job, options, began, attempt).await)
}

/// The console's part in `drain --self`, which lasts until the job ends.
pub async fn heed_warnings(client: &Client, job: JobId) {
    let (mut pause, mut told) = (RETRY_FIRST, None);
    loop {
        let trouble = match heed_warning(client, job).await {
            Ok(Heeded::JobEnded) => return,
            Ok(Heeded::Done) => {
                (pause, told) = (RETRY_FIRST, None);
                continue;
            }
            Ok(Heeded::Refused(reason)) => Some(reason),
            // The job's own supervision tells of registrars that do not answer.
            Err(error) => {
                tracing::info!("cannot look for drained nodes: {error:#}");
                None
            }
        };
        if let Some(reason) = trouble.filter(|reason| told.as_ref() != Some(reason)) {
            eprintln!("causeway: cannot leave nodes that are draining, and will try on: {reason}");
            told = Some(reason);
        }
        sleep(pause).await;
        pause = RETRY_MAX.min(2 * pause);
    }
}

enum Heeded {
    Done,
    Refused(String),
    JobEnded,
}

async fn heed_warning(client: &Client, id: JobId) -> anyhow::Result<Heeded> {
    client.await_warning(id).await?;
    let nodes = gather(client, id).await?;
    let job = client.job_by_id(id).await?;
    if job.is_doomed() {
        return Ok(Heeded::JobEnded);
    } else if nodes.is_empty() || job.life() != Life::Running {
        sleep(GATHER_POLL).await;
        return Ok(Heeded::Done);
    }
    let (began, options) = (Instant::now(), Options::for_drain(&job.spec().name, None, false));
    let mut report = Report::new(true, began);
    Ok(match drain(client, job, &Vec::from_iter(nodes.ids()), &options, began, &mut report).await {
        Ok(Some(Outcome::Done { epoch, .. })) => {
            let left = report.released().describe();
            eprintln!(
                "causeway: epoch {epoch} takes the job off {left}, which asked to be drained"
            );
            Heeded::Done
        }
        Ok(Some(Outcome::Refused(reason) | Outcome::Pending { reason, .. })) => {
            Heeded::Refused(reason)
        }
        Ok(Some(Outcome::JobEnded(_)) | None) => Heeded::JobEnded,
        Err(error) => Heeded::Refused(format!("{error:#}")),
    })
}

/// The job's nodes that have drained themselves, once no more are doing so.
async fn gather(client: &Client, job: JobId) -> anyhow::Result<NodeList> {
    let began = Instant::now();
    let (mut seen, mut grew) = (BTreeSet::new(), began);
    loop {
        let domains = client.domains(&[]).await?;
        let warned = domains.iter().flat_map(|domain| {
            domain.nodes.iter().filter(|node| {
                let used = domain.uses.get(&node.id);
                node.is_drained && used.is_some_and(|used| used.held_by.contains(&job))
            })
        });
        let warned = NodeList::new(warned.map(|node| (node.id, node.name.clone())));
        if warned.ids().filter(|&node| seen.insert(node)).count() > 0 {
            grew = Instant::now();
        }
        if warned.is_empty() || grew.elapsed() >= GATHER_QUIET || began.elapsed() >= GATHER_MAX {
            return Ok(warned);
        }
        sleep(GATHER_POLL).await;
    }
}
