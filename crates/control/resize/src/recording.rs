//! What a plan needs of a job's ranks, kept for when they cannot be asked: after the job's end, or by a reader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use causeway_checkpoint::Survey;
use causeway_membership::{Job, Life};
use causeway_membership_driver::{Client, recordings};
use causeway_placement::{Node, NodeReading, Workload};
use causeway_wire::{DomainId, NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Options, Scene};

/// Each pause is a multiple of the last. So the latest recording is past the job's start-up, and a long job pays for few.
const PAUSE_FIRST: Duration = Duration::from_secs(10);
const PAUSE_GROWTH: u32 = 4;

/// A recording is read only by the release that made it.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

#[derive(Serialize, Deserialize)]
pub struct Recording {
    pub taken: SystemTime,
    /// As it was then, with all its ranks at home.
    pub job: Arc<Job>,
    /// The job's, which may be gone by now.
    pub nodes: Vec<Node>,
    pub readings: BTreeMap<NodeId, NodeReading>,
    pub surveys: Vec<Survey>,
    pub workload: Workload,
}

impl Recording {
    /// The newest that a registrar has.
    pub async fn fetch(client: &Client, job: &Job) -> Option<Self> {
        let read = |bytes: Vec<u8>| {
            codec::decode::<String>(&bytes).ok().filter(|release| release == RELEASE)?;
            codec::decode::<(String, Self)>(&bytes).ok().map(|(_, recording)| recording)
        };
        let copies = recordings::fetch(client.mesh(), job.id()).await;
        // Registrars whose log was set back give an id out again.
        let own = copies.into_iter().filter_map(read).filter(|it| {
            it.job.spec().name == job.spec().name && it.job.spec().programs == job.spec().programs
        });
        own.max_by_key(|recording| recording.taken)
    }

    async fn take(client: &Client, job: Arc<Job>) -> Option<Self> {
        let options = Options::default();
        let scene = Scene::look(client, job.clone(), &options, &[]).await.ok()?;
        let used = scene.nodes_in_use();
        let nodes =
            used.iter().map(|&node| scene.pool.node(node).cloned()).collect::<Option<_>>()?;
        let readings = scene.readings(&[]).await;
        let workload = scene.watch(&scene.pool.clone().with_readings(&readings)).await.ok()??;
        let essentials = |survey| {
            let Survey { bytes, coded_bytes, needs, obstacles, companions, .. } = survey;
            let kept =
                Survey { bytes, coded_bytes, needs, obstacles, companions, ..Survey::default() };
            (bytes > 0).then_some(kept)
        };
        let surveys = scene.survey(&used).await.ok()?.into_iter().map(essentials);
        let surveys = surveys.collect::<Option<_>>()?;
        Some(Self { taken: SystemTime::now(), job, nodes, readings, surveys, workload })
    }
}

/// Records a job now and then, while it runs undisturbed at home. It returns when the job is ending.
pub async fn record(client: &Client, mut watch: watch::Receiver<Arc<Job>>) {
    let is_calm = |job: &Job| {
        let is_home = job.domains().iter().all(|&domain| domain == DomainId::HOME);
        is_home && job.attempt().is_none() && job.rollback().is_none() && !job.stands_still()
    };
    let mut latest = watch.clone();
    let record = async {
        let mut pause = PAUSE_FIRST;
        loop {
            tokio::time::sleep(pause).await;
            let job = latest.borrow().clone();
            let is_disturbed = |now: &Arc<Job>| !is_calm(now) || now.epoch() != job.epoch();
            let recording = tokio::select! {
                biased;
                _ = latest.wait_for(is_disturbed) => continue,
                recording = Recording::take(client, job.clone()) => recording,
            };
            if let Some(recording) = recording {
                recordings::keep(client.mesh(), job.id(), codec::encode(&(RELEASE, recording)))
                    .await;
            }
            pause = pause.saturating_mul(PAUSE_GROWTH);
        }
    };
    tokio::select! {
        _ = watch.wait_for(|job| job.life() != Life::Running) => {}
        never = record => never,
    }
}
