//! The console's look at a job after a `grow`: it tells the real speed, and undoes a `grow` that did harm.
//!
//! `grow` hands its forecast to the console and ends, since a fair look takes longer than anyone would wait.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Life, Outcome};
use causeway_membership_driver::Client;
use causeway_mesh::{Listener, Mesh, Reach};
use causeway_placement::{Availability, Expectation, Observation, Profile, Speed};
use causeway_wire::{DomainId, Epoch, Lane};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::plan::{Moves, Plan};
use super::survey::JobSurvey;
use super::{Options, Report, Scene, refusal_as_outcome, refuse, submit, turn};

/// `grow` sends a [`Review`], and gets `()`.
pub const SERVICE: &str = "review";
const HANDOVER_WAIT: Duration = Duration::from_secs(2);

/// The first steps after a move fill caches and open paths, and a snapshot is taken.
const SETTLING: Duration = Duration::from_secs(2);

/// The time since then doubles from one reading to the next. After the last, a change of speed is more
/// likely to be the program's own.
const READING_FIRST: Duration = Duration::from_secs(5);
const READINGS: u32 = 7;

/// The first reading alone decides nothing, and the job has this many stalls' time to show its speed.
const STALLS_WATCHED_MIN: u32 = 2;

/// The speed is told again if it turns out to differ by this factor.
const NEWS: f64 = 1.2;

#[derive(Clone, Serialize, Deserialize)]
pub struct Review {
    pub epoch: Epoch,
    pub expectation: Expectation,
    /// The moves that undo the `grow`. None are given with `--stay`.
    pub way_back: Moves,
}

impl Review {
    pub async fn hand_over(&self, mesh: &Mesh, job: &Job) {
        let (mut reader, mut writer) =
            mesh.connect(job.console(), SERVICE, Lane::Control).messages();
        let exchange = async {
            writer.send(self).await?;
            reader.expect().await
        };
        if !matches!(timeout(HANDOVER_WAIT, exchange).await, Ok(Ok(()))) {
            eprintln!(
                "causeway: the job's console did not answer, so it will not check the forecast"
            );
        }
    }

    /// Starts afresh after each cut, in which the job's speed says nothing about the `grow`.
    async fn conduct_between_cuts(
        &self,
        client: &Client,
        job: watch::Receiver<Arc<Job>>,
    ) -> Option<()> {
        let mut reach = client.mesh().reach();
        let is_cut = |reach: &Reach| job.borrow().domains().iter().any(|&it| reach.is_cut_from(it));
        loop {
            reach.wait_for(|reach| !is_cut(reach)).await.ok()?;
            tokio::select! {
                harmed = self.conduct(client, job.clone()) => {
                    break self.go_back(client, harmed?).await;
                }
                is_open = async { reach.wait_for(is_cut).await.is_ok() } => is_open.then_some(())?,
            }
        }
        Some(())
    }

    /// Gives the job if it should go back. Ends early if the job's epoch changes, or a rank gives no profile.
    async fn conduct(
        &self,
        client: &Client,
        mut watch: watch::Receiver<Arc<Job>>,
    ) -> Option<Arc<Job>> {
        let expectation = &self.expectation;
        sleep(SETTLING).await;
        let job = watch.wait_for(|job| job.epoch() >= self.epoch).await.ok()?.clone();
        let read = async || {
            let profiles = profiles(client.mesh(), &job).await;
            let now = watch.borrow();
            profiles.filter(|_| now.epoch() == self.epoch && now.life() == Life::Running)
        };
        let (first, began) = (read().await?, Instant::now());
        let (mut latest, mut told) = (first.clone(), None::<f64>);
        for reading in 0..READINGS {
            sleep((READING_FIRST * (1 << reading)).saturating_sub(began.elapsed())).await;
            let now = read().await?;
            let (whole, lately) = (speed(&first, &now), speed(&latest, &now));
            latest = now;
            if reading == 0 {
                continue;
            }
            let (gain, elapsed) = (expectation.real_gain(whole), began.elapsed());
            if told.is_none_or(|told| gain > told * NEWS || told > gain * NEWS) {
                told = Some(gain);
                eprintln!(
                    "causeway: note: in the {elapsed:.0?} since `grow` the job has run {gain:.2} times as fast as before; the forecast was {:.2}",
                    expectation.gain
                );
            }
            let may_go_back =
                !self.way_back.is_empty() && elapsed >= expectation.stall * STALLS_WATCHED_MIN;
            if may_go_back && expectation.is_worth_undoing(elapsed, whole, lately) {
                return Some(job.clone());
            }
        }
        None
    }

    async fn go_back(&self, client: &Client, job: Arc<Job>) {
        let (began, options) = (Instant::now(), Options::for_drain(&job.spec().name, None, false));
        let mut report = Report::new(true, began);
        let attempt = async |job: Arc<Job>| {
            if job.epoch() != self.epoch {
                return refuse("another resize came first");
            }
            let mut scene = Scene::look(client, job, &options, &[]).await?;
            // `grow` has called the nodes that it emptied in a cloud free.
            let used = scene.nodes_in_use();
            scene.pool =
                scene.pool.only(|at| at.availability == Availability::Own || used.contains(&at.id));
            submit(self.plan(&scene).await?, &scene, client, began, &mut report).await
        };
        let trouble = match refusal_as_outcome(
            turn::in_turn(client, job, &options, began, attempt).await,
        ) {
            Ok(Some(Outcome::Done { epoch, .. })) => {
                let released = report.released();
                let idle = match released.is_empty() {
                    true => String::new(),
                    false => format!(". It releases {}, which still run", released.describe()),
                };
                return eprintln!(
                    "causeway: epoch {epoch} takes the job back, because `grow` made it slower{idle}"
                );
            }
            Ok(Some(Outcome::Refused(reason) | Outcome::Pending { reason, .. })) => reason,
            Ok(Some(Outcome::JobEnded(_)) | None) => return,
            Err(error) => format!("{error:#}"),
        };
        eprintln!("causeway: cannot take the job back, though `grow` made it slower: {trouble}");
    }

    /// A rank whose old node is gone or full takes another of those that the job had.
    async fn plan(&self, scene: &Scene<'_>) -> anyhow::Result<Plan> {
        let map = scene.job.map();
        let before = map.apply(&causeway_wire::Change::Move(self.way_back.clone()))?;
        let usable = scene.pool.usable(&before, &[], &[]);
        let ranks = JobSurvey::ask(scene, &scene.nodes_in_use(), &usable, false).await?;
        let Some(moves) = ranks.consider(|planner| planner.refit(&self.way_back, |_| &usable))
        else {
            return refuse("its earlier nodes are gone or released, or lack the free memory");
        };
        let offered = Vec::from_iter(usable.iter().map(|node| node.id));
        let plan = ranks.plan(moves)?.offering(&offered);
        let mut release = plan.vacated(map);
        release.retain(|node| node.domain() != DomainId::HOME);
        let amendment = Some(crate::standing::fix_all(scene));
        Ok(Plan { release: release.into_iter().collect(), amendment, unused: Vec::new(), ..plan })
    }
}

/// The console's part, which lasts until it is dropped. A new `grow` ends the review of the last.
pub async fn review_grows(client: &Client, mut listener: Listener, job: watch::Receiver<Arc<Job>>) {
    let mut review = next_review(&mut listener).await;
    loop {
        let conducted = async {
            review.conduct_between_cuts(client, job.clone()).await;
            std::future::pending().await
        };
        review = tokio::select! {
            next = next_review(&mut listener) => next,
            never = conducted => never,
        };
    }
}

async fn next_review(listener: &mut Listener) -> Review {
    loop {
        let stream = listener.accept().await;
        if !stream.peer().commands_all_jobs() {
            stream.abort();
            continue;
        }
        let (mut reader, mut writer) = stream.messages();
        if let Ok(Ok(review)) = timeout(HANDOVER_WAIT, reader.expect()).await {
            writer.send(&()).await.ok();
            return review;
        }
    }
}

/// The profiles of the ranks that stand for the job, if all of them answer.
async fn profiles(mesh: &Mesh, job: &Job) -> Option<Vec<Profile>> {
    let sample = || Speed::sample(job.map().seats());
    let nodes = Vec::from_iter(BTreeSet::from_iter(sample().map(|seat| seat.node)));
    let mut profiles = super::profiles(mesh, job, &nodes).await;
    sample().map(|seat| profiles.remove(&seat.member)).collect()
}

fn speed(before: &[Profile], after: &[Profile]) -> Speed {
    let pairs = before.iter().cloned().zip(after.iter().cloned());
    Speed::of(&Vec::from_iter(pairs.map(|(before, after)| Observation { before, after })))
}
