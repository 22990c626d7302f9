//! The console's part when ranks that a move has parted want a shared window: it puts them on one node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use causeway_membership::Outcome;
use causeway_membership_driver::Client;
use causeway_placement::Availability;
use causeway_wire::{DomainId, JobId};
use tokio::sync::Notify;

use super::plan::Plan;
use super::survey::JobSurvey;
use super::{Options, Report, Scene, refusal_as_outcome, refuse, submit, turn};

/// Lasts until it is dropped. The ranks ask again for as long as they wait.
pub async fn reunite_on_request(client: &Client, job: JobId, requests: &Notify) {
    let mut told = None;
    loop {
        requests.notified().await;
        let reason = match refusal_as_outcome(reunite(client, job).await) {
            Ok(Some(Outcome::Done { epoch, .. })) => {
                eprintln!(
                    "causeway: epoch {epoch} puts ranks that make a shared window on one node"
                );
                told = None;
                continue;
            }
            Ok(Some(Outcome::JobEnded(_)) | None) => continue,
            Ok(Some(Outcome::Refused(reason) | Outcome::Pending { reason, .. })) => reason,
            Err(error) => format!("{error:#}"),
        };
        if told.as_ref() != Some(&reason) {
            eprintln!("causeway: ranks wait to be put on one node for a shared window: {reason}");
            told = Some(reason);
        }
    }
}

/// There is no outcome if no tied ranks are apart.
async fn reunite(client: &Client, id: JobId) -> anyhow::Result<Option<Outcome>> {
    let job = client.job_by_id(id).await?;
    let (began, options) = (Instant::now(), Options::for_drain(&job.spec().name, None, false));
    let mut report = Report::new(true, began);
    let attempt = async |job| {
        let scene = Scene::look(client, job, &options, &[]).await?;
        let Some(plan) = plan(&scene).await? else { return Ok(None) };
        submit(plan, &scene, client, began, &mut report).await
    };
    turn::in_turn(client, job, &options, began, attempt).await
}

async fn plan(scene: &Scene<'_>) -> anyhow::Result<Option<Plan>> {
    let seats = scene.job.map().seats();
    let usable = scene.pool.usable(scene.job.map(), &[], &[]);
    let ranks = JobSurvey::ask(scene, &scene.nodes_in_use(), &usable, false).await?;
    let mut groups: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    for (rank, tie) in ranks.ties().into_iter().enumerate() {
        tie.inspect(|&tie| groups.entry(tie).or_default().push(rank));
    }
    let mut moves = Vec::new();
    for group in groups.values() {
        let nodes = BTreeSet::from_iter(group.iter().map(|&rank| seats[rank].node));
        // A rank that cannot move decides. Otherwise the fewest ranks move, and home wins a draw.
        let merit = |&node: &_| {
            let there = || group.iter().filter(|&&rank| seats[rank].node == node);
            let is_stuck = there().any(|&rank| !ranks.surveys[rank].obstacles.is_empty());
            let is_open =
                scene.pool.node(node).is_some_and(|at| at.availability != Availability::Drained);
            (is_stuck, is_open, there().count(), node.domain() == DomainId::HOME)
        };
        if let Some(target) = nodes.iter().copied().max_by_key(merit).filter(|_| nodes.len() > 1) {
            moves.extend(group.iter().map(|&rank| (seats[rank].member, target)));
        }
    }
    if moves.is_empty() {
        return Ok(None);
    }
    match ranks.consider(|planner| planner.refit(&moves, |_| &usable)) {
        Some(moves) => ranks.plan(moves).map(Some),
        None => {
            refuse("none of the job's nodes has the free memory and processor features for all")
        }
    }
}
