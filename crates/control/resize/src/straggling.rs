//! The console's watch for nodes that stay slow. It names them, and leaves or relieves them.
//! It also names relays that stay slow, which the network avoids by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_controller::{Balancing, Lag, RankLoad, RankTimes, Stragglers, horizon};
use causeway_fleet::NodeList;
use causeway_membership::{Job, Life};
use causeway_membership_driver::Client;
use causeway_mesh::RelayReport;
use causeway_placement::{Forecast, GAIN_MIN, Observation, Profile};
use causeway_wire::local::Question;
use causeway_wire::{DomainId, MemberId, NodeId, Seat};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::balancing::balance;
use crate::plan::{EvacuationScope, Plan, evacuate};
use crate::scene::answers;
use crate::standing::note;
use crate::tending::carry_out;
use crate::{LINKS_WAIT, Options, Scene, refuse};

/// A large job is read less often, so that the console asks at most 200 nodes a second.
const READING_PERIOD_MIN: Duration = Duration::from_secs(4);
const READING_TIME_PER_NODE: Duration = Duration::from_millis(5);

/// How long the job stays on a slow node that it could not leave, before it tries again.
const RETRY_PERIOD: Duration = Duration::from_secs(20);

const RELAYS_PERIOD: Duration = Duration::from_secs(10);

/// Lasts until the job ends.
pub async fn leave_slow_nodes(client: &Client, mut watch: watch::Receiver<Arc<Job>>) {
    let (mut stragglers, mut balancing) = (Stragglers::default(), Balancing::default());
    let mut cores = BTreeMap::new();
    let mut last: Option<(Arc<Job>, _)> = None;
    let (mut named, mut next_try) = (BTreeSet::new(), Instant::now());
    while !watch.borrow().is_closed() {
        let hosts = watch.borrow().hosts().len() as u32;
        sleep(READING_PERIOD_MIN.max(READING_TIME_PER_NODE * hosts)).await;
        // A reading that meets a snapshot is put off. Were it dropped, frequent snapshots could take them all.
        let quiet = watch.wait_for(|job| job.attempt().is_none() || job.is_closed()).await;
        let Ok(job) = quiet.map(|job| job.clone()) else { return };
        let nodes = Vec::from_iter(BTreeSet::from_iter(job.map().seats().iter().map(|at| at.node)));
        let is_steady = job.life() == Life::Running && job.rollback().is_none();
        if !is_steady || nodes.len() < 2 {
            continue;
        } else if !nodes.iter().all(|node| cores.contains_key(node)) {
            cores = crate::tending::cores(client).await;
        }
        let now = answers(client.mesh(), &job, &nodes, Question::Clocks).await;
        let Some((_, before)) = last.as_ref().filter(|(then, _)| then.epoch() == job.epoch())
        else {
            last = Some((job, now));
            continue;
        };
        let seen = observations(&job, before, &now);
        // A step may outlast the period, and a part of one says nothing of who waits for whom.
        if seen.iter().filter(|(_, it)| it.speed().calls_per_second > 0.0).count() * 2 < seen.len()
        {
            continue;
        }
        balancing.observe(&loads(&seen), |node| cores.get(&node).copied().unwrap_or(1));
        let lag = stragglers.observe(&times(&seen, &cores));
        last = Some((job.clone(), now));
        let Some(lag) = lag.filter(|_| Instant::now() >= next_try) else {
            balance(client, job, &mut balancing, &cores).await;
            continue;
        };
        let finding = describe(&job, &lag);
        match leave(client, job.clone(), &lag).await {
            Ok(deed) => {
                let moved = job.map().seats().iter().filter(|at| lag.nodes.contains_key(&at.node));
                stragglers.forget(moved.map(|seat| seat.member));
                note(client, job.id(), format!("{finding}; {deed}")).await;
            }
            Err(error) => {
                next_try = Instant::now() + RETRY_PERIOD;
                if lag.nodes.keys().filter(|&&node| named.insert(node)).count() > 0 {
                    note(client, job.id(), format!("{finding}; the job stays, since {error:#}"))
                        .await;
                }
            }
        }
    }
}

/// Lasts until the job ends.
pub async fn name_slow_relays(client: &Client, watch: watch::Receiver<Arc<Job>>) {
    let mut named = BTreeSet::new();
    while !watch.borrow().is_closed() {
        sleep(RELAYS_PERIOD).await;
        let job = watch.borrow().clone();
        if job.domains().iter().all(|&domain| domain == DomainId::HOME) {
            continue;
        }
        for relay in RelayReport::slow_relays(&client.mesh().relay_reports(LINKS_WAIT).await) {
            let name = client.mesh().cluster().host_name(relay).map(String::from);
            if let Some(name) = name.filter(|_| named.insert(relay)) {
                let text = format!(
                    "relay {name} keeps answering late, so traffic avoids it while another works"
                );
                note(client, job.id(), text).await;
            }
        }
    }
}

fn observations(
    job: &Job,
    before: &BTreeMap<MemberId, Profile>,
    after: &BTreeMap<MemberId, Profile>,
) -> Vec<(Seat, Observation)> {
    let seen = job.map().seats().iter().filter_map(|&seat| {
        let (before, after) = (before.get(&seat.member)?.clone(), after.get(&seat.member)?.clone());
        Some((seat, Observation { before, after }))
    });
    seen.collect()
}

fn loads(seen: &[(Seat, Observation)]) -> Vec<RankLoad> {
    let load = |(seat, seen): &(Seat, Observation)| RankLoad {
        member: seat.member,
        node: seat.node,
        threads: seen.after.cores.max(1),
        cores: seen.speed().cores,
        runnable: seen.busy_share() - seen.blocked_share(),
    };
    seen.iter().map(load).collect()
}

fn times(seen: &[(Seat, Observation)], cores: &BTreeMap<NodeId, u32>) -> Vec<RankTimes> {
    let mut threads: BTreeMap<NodeId, f64> = BTreeMap::new();
    seen.iter().for_each(|(seat, at)| *threads.entry(seat.node).or_default() += at.busy_threads());
    let times = seen.iter().map(|(seat, seen)| {
        let cores = cores.get(&seat.node).map_or(1, |&cores| cores.max(1));
        let crowding = (threads[&seat.node] / f64::from(cores)).max(1.0);
        RankTimes {
            member: seat.member,
            node: seat.node,
            busy: seen.busy_share(),
            starvation: seen.starvation() / crowding,
            calls_per_second: seen.speed().calls_per_second,
            crowding,
        }
    });
    times.collect()
}

fn describe(job: &Job, lag: &Lag) -> String {
    let nodes = NodeList::new(lag.nodes.keys().map(|&node| (node, job.node_name(node).to_owned())));
    let speed = 100.0 / lag.nodes.values().copied().fold(1.0, f64::max);
    format!(
        "{} kept running at {speed:.0}% of the usual speed, which made the job {:.1} times slower",
        nodes.describe(),
        lag.gain
    )
}

/// Says what it has done.
async fn leave(client: &Client, job: Arc<Job>, lag: &Lag) -> anyhow::Result<String> {
    let options = Options::for_drain(&job.spec().name, None, false);
    let mut scene = Scene::look(client, job, &options, &[]).await?;
    let slow = Vec::from_iter(lag.nodes.keys().copied());
    // While one slow node is left, the job is no faster.
    let spares = scene.take_spare_for_each(&slow).await?;
    let view = scene.offer.as_ref().expect("spares come from an offer");
    let plan =
        Plan { is_drain: true, ..evacuate(&scene, slow, EvacuationScope::ReleasedOnly).await? };
    let forecast = Forecast { gain: lag.gain, wide_area_bytes_per_hour: 0.0 };
    if forecast.net_gain(plan.transfer.stall, horizon(view)) < GAIN_MIN {
        return refuse("a move would not repay its stall before the burst ends");
    }
    let taken =
        spares.into_iter().filter(|&at| plan.map.seats().iter().any(|seat| seat.node == at));
    let taken = scene.named(taken);
    let (epoch, stall) = carry_out(plan, &scene, client).await?;
    let place = if taken.is_empty() { "its other nodes".into() } else { taken.describe() };
    Ok(format!(
        "epoch {epoch} moves the ranks to {place}, with a stall of {:.2} s",
        stall.as_secs_f64()
    ))
}
