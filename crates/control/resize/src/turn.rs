//! A job has one resize at a time, apart from drains. A command that meets another waits for it, and then plans again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::timing::REQUEST_HOLD;
use causeway_membership::{Attempt, Job, Life, Misfit, Outcome};
use causeway_membership_driver::Client;
use causeway_wire::Epoch;

use super::plan::DEADLINE_BASE;
use super::{Options, Refusal, Scene, refuse};

/// A cause that is the rank's own would fail every target, and each try may stall the job.
const TARGETS_SHUNNED_MAX: usize = 4;
/// How long a resize that has let a spawn pass waits for that to begin, lest it push it back again.
const SPAWN_WAIT_MAX: Duration = Duration::from_secs(2);

/// A move is begun again this often after a loss or notice that it could not outlive.
const INTERRUPTIONS_MAX: u32 = 8;
/// Without a deadline, it then waits this long for the rollback. A drain gets `DRAIN_WAIT_MAX` to begin.
const RECOVERY_WAIT_MAX: Duration = Duration::from_secs(600);
const DRAIN_WAIT_MAX: Duration = Duration::from_secs(10);

/// Calls `attempt` when no other resize is in progress, and again if another or a spawn got ahead of it.
pub async fn in_turn(
    client: &Client,
    job: Arc<Job>,
    options: &Options,
    began: Instant,
    attempt: impl AsyncFnMut(Arc<Job>) -> anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<Option<Outcome>> {
    when(|job| job.attempt().is_none(), client, job, options, began, attempt).await
}

/// As [`in_turn`], for a resize that `may_begin` beside some others.
pub async fn when(
    may_begin: impl Fn(&Job) -> bool,
    client: &Client,
    mut job: Arc<Job>,
    options: &Options,
    began: Instant,
    mut attempt: impl AsyncFnMut(Arc<Job>) -> anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<Option<Outcome>> {
    let (mut until, mut interruptions) = (began + options.deadline.unwrap_or(DEADLINE_BASE), 0);
    loop {
        let before = when_idle(&may_begin, client, job, until).await?;
        let result = attempt(before.clone()).await;
        let (reason, was_submitted) = match &result {
            Ok(Some(Outcome::Refused(reason))) => (reason.clone(), true),
            Err(error) if error.is::<Refusal>() => (error.to_string(), false),
            _ => return result,
        };
        if reason.ends_with(Attempt::INTERRUPTED) && interruptions < INTERRUPTIONS_MAX {
            eprintln!("causeway: planning again, since {reason}");
            interruptions += 1;
            until = options.deadline.map_or(Instant::now() + RECOVERY_WAIT_MAX, |_| until);
            job = when_recovered(client, &before, until).await?;
            if job.life() != Life::Running || Instant::now() >= until {
                return result;
            }
            continue;
        }
        let gave_up = !may_begin(&before) || Instant::now() >= until;
        let gave_way = reason.ends_with(Attempt::GAVE_WAY);
        if gave_up || was_submitted && !gave_way && !is_overlap(&reason) {
            return result;
        } else if gave_way {
            eprintln!("causeway: trying again, since a spawn came first");
            let (mut watch, own) = (client.watch(before.clone()), before.decided().next());
            let has_begun = |job: &Arc<Job>| job.attempt().map_or(job.decided(), |it| it.id) > own;
            let _ = tokio::time::timeout(SPAWN_WAIT_MAX, watch.wait_for(has_begun)).await;
        }
        job = client.job_by_id(before.id()).await?;
        // Ranks that another resize has stopped answer no question.
        let met_another =
            !may_begin(&job) || job.decided() != before.decided() || job.epoch() != before.epoch();
        if !(was_submitted || met_another) || job.life() != Life::Running {
            return result;
        }
        client.reserve_turn(job.id()).await?;
    }
}

/// Calls `attempt`, and again without each target that turns a rank away, as for a full disk.
pub async fn around_faulty_targets<'a>(
    mut scene: Scene<'a>,
    mut attempt: impl AsyncFnMut(&Scene<'a>) -> anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<Option<Outcome>> {
    let mut outcome = attempt(&scene).await?;
    for _ in 0..TARGETS_SHUNNED_MAX {
        let Some(Outcome::Refused(reason)) = &outcome else { break };
        let target =
            reason.split_once(" cannot move to ").and_then(|(_, rest)| rest.split_once(": "));
        let target = target.and_then(|(name, _)| scene.pool.node_named(name).ok());
        let Some(target) = target.map(|node| node.id) else { break };
        scene.pool = scene.pool.only(|node| node.id != target);
        eprintln!("causeway: planning again, since {reason}");
        // If no plan does without it, the first refusal says more.
        let Ok(next) = attempt(&scene).await else { break };
        outcome = next;
    }
    Ok(outcome)
}

/// The job, once no resize of it is in the way. A cut, which could prolong that without end, ends the wait.
async fn when_idle(
    may_begin: impl Fn(&Job) -> bool,
    client: &Client,
    job: Arc<Job>,
    until: Instant,
) -> anyhow::Result<Arc<Job>> {
    let is_idle = |job: &Arc<Job>| may_begin(job) || job.life() != Life::Running;
    if is_idle(&job) {
        return Ok(job);
    }
    eprintln!("causeway: waiting for another resize of {}", job.spec().name);
    if job.attempt().is_some_and(|attempt| attempt.spawn.is_some()) {
        client.reserve_turn(job.id()).await?;
    }
    let mut watch = client.watch(job);
    loop {
        let wait = until.saturating_duration_since(Instant::now()).min(REQUEST_HOLD);
        if let Ok(idle) = tokio::time::timeout(wait, watch.wait_for(is_idle)).await {
            return Ok(idle?.clone());
        } else if wait == Duration::ZERO {
            return refuse(Misfit::Busy.to_string());
        }
        let job = watch.borrow().clone();
        let domains = client.domains(&[]).await?;
        if domains.iter().any(|domain| job.domains().contains(&domain.id) && !domain.is_reachable())
        {
            return Ok(job);
        }
    }
}

/// The job, once the rollback or drain that interrupted a move of `before` has had its turn.
async fn when_recovered(client: &Client, before: &Job, until: Instant) -> anyhow::Result<Arc<Job>> {
    let mut watch = client.watch(client.job_by_id(before.id()).await?);
    let domains = client.domains(&[]).await?;
    let nodes = domains.iter().flat_map(|domain| &domain.nodes);
    let drained = Vec::from_iter(nodes.filter(|node| node.is_drained).map(|node| node.id));
    let has_left = |job: &Arc<Job>| job.map().seats().iter().all(|at| !drained.contains(&at.node));
    let _ = tokio::time::timeout(DRAIN_WAIT_MAX, watch.wait_for(has_left)).await;
    let _ =
        tokio::time::timeout_at(until.into(), watch.wait_for(|job| job.rollback().is_none())).await;
    Ok(watch.borrow().clone())
}

/// Whether the registrars refused a request only because another came first.
fn is_overlap(reason: &str) -> bool {
    let epoch = reason.split_whitespace().find_map(|word| word.parse().ok());
    let misfit = epoch.map_or(Misfit::Busy, |epoch| Misfit::Stale(Epoch(epoch)));
    reason == misfit.to_string()
}
