//! The resize commands. Each looks at the job, makes a plan, asks for one epoch and reports the outcome.

pub mod advice;
mod drain;
mod interruptions;
mod node_list;
mod plan;
mod pool;
mod progress;
mod ranks;
mod recovery;
mod report;
mod reunion;
pub mod review;
mod scene;
mod start;
mod turn;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use causeway_history::ResizeOutcome;
use causeway_membership::{Job, Outcome, Resize};
use causeway_membership_driver::{Client, NoLeader};
use causeway_placement::{Leaver, Relocation, Share};
use causeway_wire::WorldId;

pub use self::drain::{drain, heed_warnings};
use self::interruptions::Interruptions;
pub use self::node_list::NodeList;
use self::plan::Plan;
pub use self::pool::{pool, pool_of_names};
pub use self::progress::LINKS_WAIT;
pub use self::recovery::{OBSTACLE_SERVICE, snapshot};
pub use self::report::{PENDING, REFUSED, Report, UNSTOPPED};
pub use self::reunion::reunite_on_request;
use self::review::Review;
use self::scene::Scene;
pub use self::scene::{ask_agent, inquire};
use crate::Globals;
use crate::fleet::{self, Fleets, Stopped};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Offer nodes to a job, and move ranks there as far as that helps
    Grow(Grow),
    /// Move a job's ranks off nodes, and release those nodes
    Shrink {
        #[command(flatten)]
        options: Options,
        /// All of a domain's nodes, or that many of those in use, or one node
        #[arg(required = true, value_name = "DOMAIN[:NODES]|NODE")]
        nodes: Vec<Share>,
        /// Leave the nodes running, although the cluster file has a command that stops them
        #[arg(long)]
        no_stop: bool,
        /// Give up domains that are gone or cannot be emptied in time, and go back to home's snapshot
        #[arg(long)]
        abandon: bool,
    },
    /// Move exactly these ranks
    Move {
        #[command(flatten)]
        options: Options,
        /// Such as 8-15:east, or 0,2:east-1 for one node
        #[arg(required = true, value_name = "RANKS:DOMAIN")]
        moves: Vec<Relocation>,
    },
    /// Add ranks to an elastic job
    #[command(mut_args(hide_if_for_moves))]
    Join {
        #[command(flatten)]
        options: Options,
        #[arg(required = true, value_name = "DOMAIN:RANKS")]
        ranks: Vec<Share>,
    },
    /// Remove ranks from an elastic job
    #[command(mut_args(hide_if_for_moves))]
    Leave {
        #[command(flatten)]
        options: Options,
        /// A domain's ranks (east), its last few (east:4), or these ranks (8-15)
        #[arg(required = true, value_name = "DOMAIN|RANKS")]
        leavers: Vec<Leaver>,
    },
}

#[derive(Clone, clap::Args)]
pub struct Grow {
    #[command(flatten)]
    options: Options,
    /// All of a domain's nodes, or that many more of them, or one node
    #[arg(required = true, value_name = "DOMAIN[:NODES]|NODE")]
    nodes: Vec<Share>,
    /// Spread the ranks evenly over all the nodes, whether or not that helps
    #[arg(long)]
    spread: bool,
    /// Wait this long for nodes that are starting, and go on with those that came [default: only for
    /// those that it starts itself, as the cluster file says]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    wait: Option<Duration>,
    /// How long the burst will last, in seconds or as 90m or 2h. The plan gives the most steps in that time [default: 4h]
    #[arg(long = "for", value_name = "DURATION", value_parser = duration)]
    burst: Option<Duration>,
    /// Keep the new placement even if the job turns out slower there [default: it goes back by itself]
    #[arg(long)]
    stay: bool,
}

#[derive(Clone, Default, clap::Args)]
pub struct Options {
    job: String,
    /// Show the plan, with the stall and gain of any moves, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Give up if the resize is not decided this long after the command began [default: 30, and
    /// more if there is memory to move]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    deadline: Option<Duration>,
    /// Watch the job for this long before planning [default: until it repeats itself; at most 8, or 60
    /// if its ranks are only seen computing]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    watch: Option<Duration>,
    /// Plan for links of this rate [default: as measured; at least 1000 if they have never been full]
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
}

impl Options {
    pub fn for_drain(job: &str, deadline: Option<Duration>, dry_run: bool) -> Self {
        Self { job: job.into(), deadline, dry_run, ..Self::default() }
    }
}

impl Command {
    fn options(&self) -> &Options {
        let (Self::Grow(Grow { options, .. })
        | Self::Shrink { options, .. }
        | Self::Move { options, .. }
        | Self::Join { options, .. }
        | Self::Leave { options, .. }) = self;
        options
    }

    /// The names of the places that are to take ranks.
    fn targets(&self) -> Vec<&str> {
        match self {
            Self::Grow(Grow { nodes: shares, .. }) | Self::Join { ranks: shares, .. } => {
                shares.iter().map(|share| share.domain.as_str()).collect()
            }
            Self::Move { moves, .. } => moves.iter().map(|each| each.target.as_str()).collect(),
            Self::Shrink { .. } | Self::Leave { .. } => Vec::new(),
        }
    }

    /// Whether it names ranks by number, and so would mean others after a join or a leave.
    fn names_ranks(&self) -> bool {
        match self {
            Self::Move { .. } => true,
            Self::Leave { leavers, .. } => leavers.iter().any(|at| matches!(at, Leaver::Ranks(_))),
            Self::Grow(_) | Self::Shrink { .. } | Self::Join { .. } => false,
        }
    }
}

/// Nothing is watched or copied for a join or a leave.
fn hide_if_for_moves(option: clap::Arg) -> clap::Arg {
    let for_moves = ["watch", "link_mbit"].contains(&option.get_id().as_str());
    option.hide(for_moves)
}

fn duration(text: &str) -> Result<Duration, String> {
    let spelt = humantime::parse_duration(text).ok().filter(|time| !time.is_zero());
    spelt
        .map_or_else(|| seconds(text), Ok)
        .map_err(|cause| format!("{cause}, or a time such as 90m"))
}

pub fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds @ 0.001..=1e6) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err("expected a number of seconds from 0.001 to 1000000".into()),
    }
}

/// A reason not to ask the registrars at all. Unlike other errors it may pass, and it exits with 3.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

fn refuse<T>(reason: impl Into<String>) -> anyhow::Result<T> {
    Err(Refusal(reason.into()).into())
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    let stops =
        matches!(&command, Command::Shrink { no_stop: false, options, .. } if !options.dry_run);
    conclude(globals, stops, async |client, fleets, began, report| {
        perform(&command, client, fleets, began, report).await
    })
}

/// Runs a request that ends in an outcome, and reports that.
fn conclude(
    globals: &Globals,
    stops_released: bool,
    request: impl AsyncFnOnce(&Client, &Fleets, Instant, &mut Report) -> anyhow::Result<Option<Outcome>>,
) -> anyhow::Result<ExitCode> {
    let began = Instant::now();
    fleet::as_operator(globals, async |client, fleets| {
        let mut report = Report::new(globals.json, began);
        let mut interruptions =
            if fleets.can_start() { Interruptions::catch()? } else { Interruptions::default() };
        let performed = tokio::select! {
            performed = request(client, fleets, began, &mut report) => performed,
            () = interruptions.next() => {
                Err(anyhow!("interrupted; `causeway status` tells whether the resize had begun"))
            }
        };
        report.ended();
        let outcome = refusal_as_outcome(performed);
        let is_done = matches!(outcome, Ok(Some(Outcome::Done { .. })));
        // Whatever became of the resize, no node that it started may be left running in vain.
        let mut idle = report.started_nodes.clone();
        if stops_released && is_done {
            idle.append(report.released());
        }
        if !matches!(outcome, Ok(None)) {
            confirm_vacancies(client, &mut report, is_done).await;
        }
        let status = outcome.and_then(|outcome| report.conclude(outcome));
        let has_started_nodes = !report.started_nodes.is_empty();
        report.stopped = tokio::select! {
            stopped = std::mem::take(&mut report.starts).finish(client, fleets, &idle) => stopped,
            () = interruptions.during_stop(has_started_nodes) => {
                Stopped::interrupted(client, fleets, &idle).await
            }
        };
        report.close(status?)
    })
}

fn refusal_as_outcome(result: anyhow::Result<Option<Outcome>>) -> anyhow::Result<Option<Outcome>> {
    match result {
        Err(error) if error.is::<Refusal>() || error.is::<NoLeader>() => {
            Ok(Some(Outcome::Refused(error.to_string())))
        }
        result => result,
    }
}

/// Another job may have taken a node since the plan was made, and a resize that is not done frees none.
async fn confirm_vacancies(client: &Client, report: &mut Report, is_done: bool) {
    let mut domains = Vec::new();
    if is_done && report.vacancies().any(|nodes| !nodes.is_empty()) {
        match client.domains(&[]).await {
            Ok(now) => domains = now,
            Err(error) => eprintln!("causeway: cannot tell which nodes are free now: {error}"),
        }
    }
    report.vacancies().for_each(|nodes| nodes.keep_free(&domains));
}

/// There is no outcome in a dry run.
async fn perform(
    command: &Command,
    client: &Client,
    fleets: &Fleets,
    began: Instant,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let options = command.options();
    let mut first = client.job(&options.job).await?;
    anyhow::ensure!(!first.is_closed(), "job {:?} has ended", options.job);
    if let Command::Shrink { nodes, abandon: true, .. } = command {
        return recovery::abandon(client, &first, nodes, options.dry_run, report).await;
    }
    let (mut command, mut turn_began, grown) = (command, began, std::cell::OnceCell::new());
    if let Command::Grow(grow) = command {
        let Some(nodes) = start::gather(client, fleets, &first, grow, report).await? else {
            return Ok(None);
        };
        command = grown.get_or_init(|| Command::Grow(Grow { nodes, ..grow.clone() }));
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
        let scene = Scene::look(client, job, options, &command.targets()).await?;
        let mut attempt =
            async |scene: &Scene<'_>| carry_out(command, scene, client, began, report).await;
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
    began: Instant,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let plan = Plan::make(command, scene).await?;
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

async fn submit(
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
    let history = scene.job.spec().settings.history.as_ref().map(|directory| {
        causeway_history::command::Resize::asked(directory, map, &plan.map)
            .with_context(|| format!("cannot add to the job's history in {}", directory.display()))
    });
    let history = history.transpose()?;
    let Plan { change, offer, release, .. } = plan;
    let request = Resize { base: map.epoch(), change, offer, release, deadline };
    let outcome = tokio::select! {
        outcome = client.resize(scene.job.id(), request) => outcome,
        never = async { progress::show(mesh, &scene.links().await, plan.transfer.wide_area_bytes).await } => match never {},
    };
    report.ended();
    if let Some(history) = history
        && let Err(error) = record(history, &outcome, &scene.job, client).await
    {
        eprintln!("causeway: the outcome is missing from the job's history: {error}");
    }
    report.wide_area_bytes = progress::bytes_since(mesh, &scene.links().await).await;
    Ok(Some(outcome))
}

/// Adds the outcome of a request that was planned from `base` to the job's history.
async fn record(
    mut history: causeway_history::command::Resize,
    outcome: &Outcome,
    base: &Job,
    client: &Client,
) -> anyhow::Result<()> {
    if let Outcome::Done { epoch, .. } = *outcome
        && epoch > base.epoch().next()
    {
        let made = client.job_by_id(base.id()).await?.map_in(epoch);
        history.omit_ended_worlds(&made.context("the registrars have forgotten its epoch")?)?;
    }
    Ok(history.ended(match *outcome {
        Outcome::Done { epoch, .. } => ResizeOutcome::Done(epoch),
        Outcome::Refused(_) => ResizeOutcome::Refused,
        Outcome::Pending { .. } | Outcome::JobEnded(_) => ResizeOutcome::Pending,
    })?)
}
