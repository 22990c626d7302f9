//! The console's part in `drain --self`. It plans as soon as a node has notice, and then gives each node a drain of
//! its own. `journal/overlapping-drains.md` has the reasons.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use causeway_membership::{Job, Life, Outcome};
use causeway_membership_driver::Client;
use causeway_wire::{JobId, NodeId};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::drain::{self, drain};
use super::{Options, Report, submit};

/// Between two looks at warned nodes that cannot be left yet.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How long the next plan waits for the log to show which targets the last has taken.
const TURN_MAX: Duration = Duration::from_secs(1);

/// The pause after a refusal doubles from the first to the longest.
const RETRY_FIRST: Duration = Duration::from_millis(500);
const RETRY_MAX: Duration = Duration::from_secs(8);

/// Lasts until the job ends.
pub async fn heed_warnings(client: &Client, job: JobId) {
    let handler =
        NoticeHandler { client, job, planning: Default::default(), state: Default::default() };
    let (mut next, mut waves) = (Box::pin(handler.next_wave()), FuturesUnordered::new());
    loop {
        tokio::select! {
            wave = &mut next => {
                let Some(wave) = wave else { return };
                waves.push(handler.leave(wave));
                next.set(handler.next_wave());
            }
            Some(()) = waves.next() => {}
        }
    }
}

struct NoticeHandler<'a> {
    client: &'a Client,
    job: JobId,
    /// Two plans that were made at once would take the same spares.
    planning: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The nodes that are being left, or wait to be tried again.
    taken: BTreeSet<NodeId>,
    /// The last refusal and the pause after it, unless a drain has been done since.
    trouble: Option<(String, Duration)>,
}

/// The nodes that have had notice since the last plan.
struct Wave<'a> {
    job: Arc<Job>,
    nodes: Vec<NodeId>,
    turn: tokio::sync::MutexGuard<'a, ()>,
}

impl NoticeHandler<'_> {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the lock")
    }

    /// Nothing, once the job has ended.
    async fn next_wave(&self) -> Option<Wave<'_>> {
        let turn = self.planning.lock().await;
        loop {
            match self.await_warned().await {
                Ok((job, _)) if job.is_doomed() => return None,
                Ok((job, nodes)) if !nodes.is_empty() => {
                    self.state().taken.extend(&nodes);
                    return Some(Wave { job, nodes, turn });
                }
                Ok(_) => sleep(POLL_PERIOD).await,
                // The job's own supervision tells of registrars that do not answer.
                Err(error) => {
                    tracing::info!("cannot look for drained nodes: {error:#}");
                    sleep(RETRY_FIRST).await;
                }
            }
        }
    }

    /// Gives those of the warned nodes for which a drain could begin now.
    async fn await_warned(&self) -> anyhow::Result<(Arc<Job>, Vec<NodeId>)> {
        self.client.await_warning(self.job).await?;
        let (domains, job) =
            tokio::join!(self.client.domains(&[]), self.client.job_by_id(self.job));
        let (domains, job) = (domains?, job?);
        // Notices that come during another resize gather until it is over. A drain holds spawns back by itself.
        let is_in_the_way =
            job.attempt().is_some_and(|it| it.spawn.is_none()) && !job.is_draining();
        if is_in_the_way || job.life() != Life::Running {
            return Ok((job, Vec::new()));
        }
        let nodes = domains.iter().flat_map(|domain| &domain.nodes);
        let drained = nodes.filter(|node| node.is_drained).map(|node| node.id);
        let warned = &BTreeSet::from_iter(drained) & job.hosts();
        let due = &(&warned - &job.draining_nodes()) - &self.state().taken;
        let nodes = if job.needs_images_of(&due) { Vec::new() } else { Vec::from_iter(due) };
        Ok((job, nodes))
    }

    async fn leave(&self, Wave { job, nodes, turn }: Wave<'_>) {
        let (began, options) = (Instant::now(), Options::for_drain(&job.spec().name, None, false));
        let planned = async {
            let scene = drain::look(self.client, job.clone(), &nodes, &options).await?;
            let parts = drain::plan(&scene, &nodes).await?.split(&scene)?;
            anyhow::Ok((scene, parts))
        };
        let Ok((scene, parts)) = planned.await else {
            drop(turn);
            return self.leave_together(job, &nodes, &options).await;
        };
        let planned = BTreeSet::from_iter(parts.iter().flat_map(|part| &part.release).copied());
        let passed_over = Vec::from_iter(nodes.into_iter().filter(|it| !planned.contains(it)));
        let pass_turn = async {
            let mut watch = self.client.watch(job.clone());
            let has_begun = |now: &Arc<Job>| {
                planned.is_subset(&now.draining_nodes()) || planned.is_disjoint(now.hosts())
            };
            _ = timeout(TURN_MAX, watch.wait_for(has_begun)).await;
            drop(turn);
            if !passed_over.is_empty() {
                self.leave_together(job.clone(), &passed_over, &options).await;
            }
        };
        let drains = parts.into_iter().map(async |part| {
            let (nodes, mut report) = (part.release.clone(), Report::new(true, began));
            match submit(part, &scene, self.client, began, &mut report).await {
                Ok(Some(Outcome::Refused(_))) => {
                    self.leave_together(job.clone(), &nodes, &options).await
                }
                outcome => self.conclude(&nodes, outcome, &report).await,
            }
        });
        tokio::join!(pass_turn, join_all(drains));
    }

    /// By one resize, which waits for its turn and plans around targets that fail.
    async fn leave_together(&self, job: Arc<Job>, nodes: &[NodeId], options: &Options) {
        let (began, job) = (Instant::now(), self.client.job_by_id(self.job).await.unwrap_or(job));
        let mut report = Report::new(true, began);
        let outcome = drain(self.client, job, nodes, options, began, &mut report).await;
        self.conclude(nodes, outcome, &report).await;
    }

    async fn conclude(
        &self,
        nodes: &[NodeId],
        outcome: anyhow::Result<Option<Outcome>>,
        report: &Report,
    ) {
        let pause = match outcome {
            Ok(Some(Outcome::Done { epoch, .. })) => {
                let left = report.left_nodes.describe();
                eprintln!(
                    "causeway: epoch {epoch} takes the job off {left}, which asked to be drained"
                );
                self.state().trouble = None;
                Duration::ZERO
            }
            Ok(Some(Outcome::Refused(reason) | Outcome::Pending { reason, .. })) => {
                self.note_trouble(reason)
            }
            Ok(Some(Outcome::JobEnded(_)) | None) => RETRY_FIRST,
            Err(error) => self.note_trouble(format!("{error:#}")),
        };
        sleep(pause).await;
        self.state().taken.retain(|node| !nodes.contains(node));
    }

    /// Gives the pause before the next try.
    fn note_trouble(&self, reason: String) -> Duration {
        let trouble = &mut self.state().trouble;
        if trouble.as_ref().is_none_or(|(told, _)| *told != reason) {
            eprintln!("causeway: cannot leave nodes that are draining, and will try on: {reason}");
        }
        let pause = trouble.as_ref().map_or(RETRY_FIRST, |&(_, last)| RETRY_MAX.min(2 * last));
        *trouble = Some((reason, pause));
        pause
    }
}
