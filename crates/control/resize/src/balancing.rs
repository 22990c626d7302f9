//! Carries out the moves that [`Balancing`] proposes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_controller::{BALANCE_GAIN_MIN, BalanceTargets, Balancing, Rebalance, horizon};
use causeway_membership::{Job, OfferView};
use causeway_membership_driver::Client;
use causeway_placement::Forecast;
use causeway_wire::NodeId;

use crate::plan::Plan;
use crate::standing::note;
use crate::survey::{JobSurvey, can_move_alone};
use crate::tending::carry_out;
use crate::{Options, Scene, refuse};

/// Moves ranks off the nodes that the job waits for, if its offer allows any that help. `cores` has those of its nodes.
pub async fn balance(
    client: &Client,
    job: Arc<Job>,
    balancing: &mut Balancing,
    cores: &BTreeMap<NodeId, u32>,
) {
    if !balancing.is_ready() {
        return;
    }
    let Ok(Some(view)) = client.offer(job.id(), None).await else { return };
    let idle = view.stocks.values().flat_map(|stock| &stock.idle);
    let idle = BTreeMap::from_iter(idle.map(|node| (node.id, node.cores)));
    let cores = |node| cores.get(&node).or(idle.get(&node)).copied().unwrap_or(1);
    let room = Some(BalanceTargets::of(&view)).filter(|room| !room.open.is_empty());
    let room = room.filter(|_| view.is_calm && view.epoch == job.epoch());
    let Some(relief) = room.and_then(|room| balancing.propose(job.map(), &room, cores)) else {
        return;
    };
    match relieve(client, job.clone(), &view, &relief, balancing).await {
        Ok(None) => return,
        Ok(Some(deed)) => note(client, job.id(), deed).await,
        // A notice or a loss that came first says nothing against the readings.
        Err(_) if client.job_by_id(job.id()).await.is_ok_and(|now| now.epoch() != job.epoch()) => {
            return;
        }
        Err(error) => tracing::info!("cannot balance the job's nodes: {error:#}"),
    }
    balancing.start_over();
}

/// Says what it has done. It does nothing if a mover turns out to be tied, which the next proposal will know.
async fn relieve(
    client: &Client,
    job: Arc<Job>,
    view: &OfferView,
    Rebalance { moves, replaced, gain }: &Rebalance,
    balancing: &mut Balancing,
) -> anyhow::Result<Option<String>> {
    let options = Options::for_drain(&job.spec().name, None, false);
    let (scene, map) = (Scene::look(client, job.clone(), &options, &[]).await?, job.map());
    let seats = || moves.iter().filter_map(|&(member, _)| map.seat(member));
    let sources = BTreeSet::from_iter(seats().map(|seat| seat.node));
    let targets = BTreeSet::from_iter(moves.iter().map(|&(_, target)| target));
    let new = Vec::from_iter(&targets - &scene.nodes_in_use());
    let targets = Vec::from_iter(targets.iter().filter_map(|&node| scene.pool.node(node)));
    let ranks = JobSurvey::ask(&scene, &sources, &targets, false).await?;

    let surveyed = map.seats().iter().zip(&ranks.surveys).zip(ranks.ties());
    let tied = surveyed.filter(|((_, survey), tie)| tie.is_some() || !can_move_alone(survey));
    let tied = BTreeSet::from_iter(tied.map(|((seat, _), _)| seat.member));
    if seats().any(|seat| tied.contains(&seat.member) && !replaced.contains(&seat.node)) {
        balancing.note_tied(tied);
        return Ok(None);
    }
    if ranks.consider(|planner| planner.refit(moves, |_| &[])).is_none() {
        return refuse("a target lacks the free memory or processor features for its ranks");
    }
    let is_drain = sources.len() == replaced.len();
    let plan = ranks.plan(moves.clone())?.offering(&new);
    let plan = Plan { release: replaced.clone(), is_drain, ..plan };
    let forecast = Forecast { gain: *gain, wide_area_bytes_per_hour: 0.0 };
    if forecast.net_gain(plan.transfer.stall, horizon(view)) < BALANCE_GAIN_MIN.sqrt() {
        return refuse("a move would not repay its stall before the burst ends");
    } else if !scene.reserve(&new).await?.is_empty() {
        return refuse("another job is taking the idle nodes");
    }
    let (epoch, stall) = carry_out(plan, &scene, client).await?;
    Ok(Some(format!(
        "the job kept waiting for {}; epoch {epoch} moves {} of the ranks there, with a stall of {:.2} s, \
         and should run {gain:.2} times as fast",
        scene.named(sources).describe(),
        moves.len(),
        stall.as_secs_f64()
    )))
}
