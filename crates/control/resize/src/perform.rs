//! From a request to its outcome: a look at the job, a plan, and one epoch.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use causeway_fleet::Fleets;
use causeway_history::ResizeOutcome;
use causeway_membership::{Job, Outcome, Resize};
use causeway_membership_driver::Client;
use causeway_wire::{Change, Epoch, JobId, MemberId, WorldId};

use crate::plan::Plan;
use crate::review::Review;
use crate::{Command, Grow, Report, Scene, progress, recovery, refuse, standing, start, turn};

/// There is no outcome in a dry run. `leave_supplier` is called before a `grow` starts machines for an offer.
pub async fn perform(
    command: &Command,
    client: &Client,
    fleets: &Fleets,
    began: Instant,
    report: &mut Report,
    leave_supplier: impl AsyncFnOnce(JobId),
) -> anyhow::Result<Option<Outcome>> {
    let options = command.options();
    let mut first = client.job(&options.job).await?;
    anyhow::ensure!(!first.is_closed(), "job {:?} has ended", options.job);
    report.job = Some(first.id());
    if let Command::Shrink { nodes, abandon: true, .. } = command {
        return recovery::abandon(client, &first, nodes, options.dry_run, report).await;
    }
    let (mut command, mut turn_began, grown) = (command, began, std::cell::OnceCell::new());
    if let Command::Grow(grow) = command {
        let grow = &crate::bounds::resolve(client, fleets, &first, grow).await?;
        let Some(gathered) =
            start::gather(client, fleets, &first, grow, report, leave_supplier).await?
        else {
            return Ok(None);
        };
        command = grown.get_or_init(|| Command::Grow(Grow { gathered, ..grow.clone() }));
        if grow.wait.is_some() || fleets.can_start() {
            first = client.job_by_id(first.id()).await?;
            turn_began = if options.deadline.is_some() { began } else { Instant::now() };
        }
    }
    let members = |job: &Job| Vec::from_iter(job.map().world(WorldId(0)).map(|seat| seat.member));
    let attempt = async |job: Arc<Job>| {
        if command.names_ranks() && members(&job) != members(&first) {
            return refuse("ranks joined or left meanwhile, so their numbers changed; try again");
        }
        let scene = Scene::look(client, job, options, &command.targets()).await?.priced(fleets);
        let mut attempt = async |scene: &Scene<'_>| {
            carry_out(command, scene, client, fleets, began, report).await
        };
        match command {
            Command::Grow(_) | Command::Shrink { .. } => {
                turn::around_faulty_targets(scene, attempt).await
            }
            _ => attempt(&scene).await,
        }
    };
    turn::in_turn(client, first.clone(), options, turn_began, attempt).await
}

async fn carry_out(
    command: &Command,
    scene: &Scene<'_>,
    client: &Client,
    fleets: &Fleets,
    began: Instant,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let mut plan = Plan::make(command, scene).await?;
    plan.amendment = standing::amendment(command, &plan, scene, fleets);
    if let Command::Grow(grow) = command {
        report.quote = crate::bounds::quote(&mut plan, grow, scene, client, fleets).await?;
    }
    let may_go_back = matches!(command, Command::Grow(Grow { stay: false, .. }));
    let way_back = if may_go_back { plan.way_back(scene.job.map()) } else { Vec::new() };
    let expectation = plan.expectation;
    let outcome = submit(plan, scene, client, began, report).await?;
    if let (Some(Outcome::Done { epoch, stall }), Some(mut expectation)) = (&outcome, expectation) {
        expectation.stall = stall.unwrap_or(expectation.stall);
        Review { epoch: *epoch, expectation, way_back }.hand_over(client.mesh(), &scene.job).await;
    }
    Ok(outcome)
}

pub async fn submit(
    plan: Plan,
    scene: &Scene<'_>,
    client: &Client,
    began: Instant,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let (options, mesh) = (scene.options, client.mesh());
    report.plan(&plan, scene);
    let deadline = plan.time_allowed(options.deadline, began.elapsed(), scene)?;
    if options.dry_run {
        return Ok(None);
    }

    let map = scene.job.map();
    let request = plan.resize(map.epoch(), deadline);
    // Any operator may resize a job, and only its user may be able to write there.
    let history = scene.job.spec().settings.history.as_ref().and_then(|directory| {
        let tell = |error| {
            let place = directory.display();
            eprintln!("causeway: this resize is missing from the job's history in {place}: {error}")
        };
        let asked = causeway_history::command::Resize::asked(directory, map, &plan.map);
        let mut history = asked.map_err(tell).ok()?;
        if request.can_overlap() {
            history.drain_asked(request.moves()).map_err(tell).ok()?;
        }
        Some(history)
    });
    let leavers =
        if let Change::Leave(leavers) = &plan.change { leavers.clone() } else { Vec::new() };
    let token = report.new_request();
    let outcome = tokio::select! {
        outcome = client.resize(token, scene.job.id(), request.clone()) => outcome,
        never = async { progress::show(mesh, &scene.links().await, plan.transfer.wide_area_bytes).await } => match never {},
    };
    report.ended();
    if let Some(history) = history
        && let Err(error) = record(history, &outcome, &scene.job, &request, client).await
    {
        eprintln!("causeway: the outcome is missing from the job's history: {error}");
    }
    report.wide_area_bytes = progress::bytes_since(mesh, &scene.links().await).await;
    if let (Outcome::Done { epoch, .. }, false) = (&outcome, leavers.is_empty()) {
        match client.job_by_id(scene.job.id()).await {
            Ok(job) => {
                report.shortfall = describe_failures(&job, &leavers).map(|failure| {
                    format!("the ranks have left, but their last writes may be missing: {failure}")
                });
            }
            Err(error) => {
                let reason = format!("how the leavers ended is not known: {error}");
                return Ok(Some(Outcome::Pending { epoch: Some(*epoch), reason }));
            }
        }
    }
    Ok(Some(outcome))
}

/// Describes the ranks that left in `epoch`, and did not end in order.
pub async fn failed_leavers(
    client: &Client,
    job: &Job,
    epoch: Epoch,
) -> anyhow::Result<Option<String>> {
    if job.deaths().all(|death| death.rank.is_some()) {
        return Ok(None);
    }
    let history = client.history(job.id()).await?;
    match history.epochs().find(|(map, _)| map.epoch() == epoch) {
        Some((_, Some(Change::Leave(leavers)))) => Ok(describe_failures(job, leavers)),
        Some((_, change)) if change.is_some() || epoch == Epoch(0) => Ok(None),
        _ => anyhow::bail!(
            "the request took effect, but the registrars no longer know whether a leaver that failed was one of its own"
        ),
    }
}

/// Names the first of the `leavers` that did not end in order, and counts the others.
fn describe_failures(job: &Job, leavers: &[MemberId]) -> Option<String> {
    let mut deaths = job.deaths().filter(|death| leavers.contains(&death.member));
    let first = job.describe(deaths.next()?);
    Some(match deaths.count() {
        0 => first,
        more => format!("{first}, and {more} more failed"),
    })
}

/// Adds the outcome of a request that was planned from `base` to the job's history.
async fn record(
    mut history: causeway_history::command::Resize,
    outcome: &Outcome,
    base: &Job,
    request: &Resize,
    client: &Client,
) -> anyhow::Result<()> {
    if let Outcome::Done { epoch, .. } = *outcome
        && (request.by_snapshot || request.can_overlap() || epoch > base.epoch().next())
    {
        let mut made = client.job_by_id(base.id()).await?.map_in(epoch);
        if made.is_none() {
            let past = client.history(base.id()).await?;
            made = past.epochs().map(|(map, _)| map).find(|map| map.epoch() == epoch);
        }
        let made = made.context("the registrars have forgotten its epoch")?;
        if request.can_overlap() {
            history.keep_own_moves(&made, request.moves())?;
        } else if request.by_snapshot && !base.spec().settings.elastic {
            history.follow_spares(&made)?;
        } else {
            history.omit_ended_worlds(&made)?;
        }
    }
    Ok(history.ended(match *outcome {
        Outcome::Done { epoch, .. } => ResizeOutcome::Done(epoch),
        Outcome::Refused(_) => ResizeOutcome::Refused,
        Outcome::Pending { .. } | Outcome::JobEnded(_) => ResizeOutcome::Pending,
    })?)
}
