//! The console's errands for a burst's bounds: it forecasts the way home, takes the job there once the leader
//! has recalled it, and gives up a cloud that stays cut off.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use causeway_controller::{Homing, HomingTask, forsaken};
use causeway_fleet::Fleets;
use causeway_membership::{BurstEvent, Job, OfferEvent, Outcome};
use causeway_membership_driver::Client;
use causeway_placement::Share;
use causeway_wire::{DomainId, Epoch};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::plan::Plan;
use crate::standing::{amendment, note};
use crate::{Command, Options, Report, Scene, bounds, recovery, submit, turn};

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// Lasts until the job ends.
pub async fn keep_bounds(client: &Client, mut watch: watch::Receiver<Arc<Job>>) {
    let (clock, mut homing, mut told) = (Instant::now(), Homing::default(), None);
    loop {
        sleep(POLL_PERIOD).await;
        let job = watch.borrow_and_update().clone();
        if job.is_closed() {
            return;
        }
        let Ok(view) = client.offer(job.id(), None).await else { continue };
        let Some(view) = view.filter(|view| view.offer.burst.is_under_way()) else {
            // A job that is at home leaves only by a resize.
            let is_away = job.domains().iter().any(|&domain| domain != DomainId::HOME);
            if !is_away && watch.wait_for(|now| now.epoch() != job.epoch()).await.is_err() {
                return;
            }
            continue;
        };
        let Some(errand) = homing.poll(&job, &view, clock.elapsed()) else { continue };
        let news = match run(client, &job, &errand).await {
            Ok(news) => {
                homing.succeeded(&errand, &view, clock.elapsed());
                news
            }
            Err(error) => {
                homing.failed(&errand, &view, clock.elapsed());
                Some(match &errand {
                    HomingTask::Abandon(clouds) => format!(
                        "cannot give up {} for --abandon-after, and will try on: {error:#}",
                        names(client, clouds).join(" and ")
                    ),
                    HomingTask::Forecast(_) if watch.borrow().epoch() != job.epoch() => continue,
                    HomingTask::Forecast(_) => format!("the job could not go home now: {error:#}"),
                    _ => format!("cannot take the job home, and will try on: {error:#}"),
                })
            }
        };
        if let Some(text) = news.clone().filter(|_| news != told) {
            note(client, job.id(), text).await;
        }
        told = news;
    }
}

fn names(client: &Client, clouds: &BTreeSet<DomainId>) -> Vec<String> {
    clouds.iter().map(|&cloud| client.mesh().cluster().domain_name(cloud)).collect()
}

/// Gives what the operator is to be told.
async fn run(
    client: &Client,
    job: &Arc<Job>,
    errand: &HomingTask,
) -> anyhow::Result<Option<String>> {
    let (HomingTask::Forecast(clouds)
    | HomingTask::Leave(clouds)
    | HomingTask::Await(clouds)
    | HomingTask::Abandon(clouds)) = errand;
    let names = names(client, clouds);
    let nodes =
        Vec::from_iter(names.iter().map(|name| Share { domain: name.clone(), count: None }));
    let (names, began) = (names.join(" and "), Instant::now());
    let options = Options::for_drain(&job.spec().name, None, false);
    let shrink = Command::Shrink {
        options: options.clone(),
        nodes: nodes.clone(),
        no_stop: false,
        abandon: false,
    };
    let mut report = Report::new(true, began);
    Ok(Some(match errand {
        HomingTask::Forecast(_) => {
            let scene = Scene::look(client, job.clone(), &options, &[]).await?;
            let way_home = bounds::way(&Plan::make(&shrink, &scene).await?);
            client.offer(job.id(), Some(OfferEvent::Burst(BurstEvent::Forecast(way_home)))).await?;
            return Ok(None);
        }
        HomingTask::Leave(_) => {
            let attempt = async |job: Arc<Job>| {
                let scene = Scene::look(client, job, &options, &[]).await?;
                let attempt = async |scene: &Scene<'_>| {
                    let mut plan = Plan::make(&shrink, scene).await?;
                    plan.amendment = amendment(&shrink, &plan, scene, &Fleets::default());
                    submit(plan, scene, client, began, &mut report).await
                };
                turn::around_faulty_targets(scene, attempt).await
            };
            let epoch = done(turn::in_turn(client, job.clone(), &options, began, attempt).await?)?;
            format!("epoch {epoch} takes the job out of {names}, since its burst has ended")
        }
        HomingTask::Await(_) => {
            format!("the job cannot go home while {names} is cut off, so its machines run on")
        }
        HomingTask::Abandon(_) => {
            recovery::abandon(client, job, &nodes, true, &mut report).await?;
            // That look at the job's files may have outlasted the cut.
            let view = client.offer(job.id(), None).await?;
            if !view.is_some_and(|view| forsaken(&view).is_superset(clouds)) {
                return Ok(None);
            }
            let outcome = client.abandon_domains(report.new_request(), job.id(), clouds.clone());
            let epoch = done(Some(outcome.await))?;
            format!("epoch {epoch} gives up {names}, which was cut off for its --abandon-after")
        }
    }))
}

fn done(outcome: Option<Outcome>) -> anyhow::Result<Epoch> {
    match outcome.expect("it is no dry run") {
        Outcome::Done { epoch, .. } => Ok(epoch),
        Outcome::Refused(reason) | Outcome::Pending { reason, .. } | Outcome::JobEnded(reason) => {
            bail!(reason)
        }
    }
}
