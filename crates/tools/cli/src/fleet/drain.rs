//! `drain`, `undrain` and `stop`, as the operator runs them.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use causeway_fleet::{
    Fleets, NodeDirectory, NodeList, Stopped, stop, strike_off, unlogged_keepers,
};
use causeway_membership::{DomainView, Job, Life, Outcome};
use causeway_membership_driver::{Client, NoLeader, ask_agent};
use causeway_resize::{PENDING, REFUSED, Report, UNSTOPPED};
use causeway_wire::inquiry::NodeQuestion;
use causeway_wire::{JobId, NodeId};
use serde::Serialize;
use tokio::time::{sleep, timeout};

/// How long a job that is ending may keep a node, which is as long as `cancel` waits.
const ENDING_WAIT: Duration = Duration::from_secs(20);
/// A new copy for home may have to cross a link.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(600);
const UNDRAIN_WAIT: Duration = Duration::from_secs(10);
const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Serialize)]
struct Drained {
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    jobs: Vec<JobDrained>,
    released_nodes: NodeList,
    #[serde(flatten)]
    stopped: Stopped,
}

#[derive(Serialize)]
struct JobDrained {
    job: String,
    #[serde(flatten)]
    report: Report,
}

fn holders(domains: &[DomainView], nodes: &NodeList) -> BTreeSet<JobId> {
    let uses =
        nodes.ids().filter_map(|node| domains.iter().find_map(|domain| domain.uses.get(&node)));
    uses.flat_map(|node| &node.held_by).copied().collect()
}

fn kept_on(domains: &[DomainView], node: NodeId) -> impl Iterator<Item = &JobId> {
    domains.iter().filter_map(move |domain| domain.uses.get(&node)).flat_map(|used| &used.keeps)
}

pub async fn drain(
    client: &Client,
    fleets: &Fleets,
    arguments: &super::Drain,
    json: bool,
) -> anyhow::Result<ExitCode> {
    let began = Instant::now();
    let find =
        |domains: &[DomainView]| NodeDirectory::new(domains, fleets).find_all(&arguments.nodes);
    let mut domains = client.domains(&[]).await?;
    let mut nodes = find(&domains)?;
    let mut unmarked = if arguments.dry_run { NodeList::default() } else { nodes.clone() };
    while !unmarked.is_empty() {
        client.drain(unmarked.to_vec()).await?;
        domains = client.domains(&[]).await?;
        // A machine may have booted under another name meanwhile, and taken ranks.
        unmarked = find(&domains)?.only(|node| !nodes.contains(node));
        nodes.append(unmarked.clone());
    }
    let (mut jobs, mut status) = (Vec::new(), 0);
    // One job at a time, so that each plan sees the memory that the last one took.
    for job in holders(&domains, &nodes) {
        match drain_job(client, job, &nodes, arguments, (began, json), &mut jobs).await {
            Ok(own) => status = status.max(own),
            Err(error) if error.is::<NoLeader>() => return Err(error),
            Err(error) => {
                eprintln!("causeway: cannot take job {job} off the nodes: {error:#}");
                status = status.max(if arguments.dry_run { REFUSED } else { PENDING });
            }
        }
    }

    let mut released_nodes = nodes.clone();
    if !arguments.dry_run {
        domains = client.domains(&[]).await?;
        released_nodes.keep_free(&domains);
    } else {
        released_nodes = nodes.only(|node| status == 0 && kept_on(&domains, node).next().is_none());
    }
    released_nodes.remove(&unlogged_keepers(client, &domains, &released_nodes).await?);
    if status == 0 && released_nodes.len() < nodes.len() {
        status = if arguments.dry_run { REFUSED } else { PENDING };
    }
    for job in BTreeSet::from_iter(nodes.ids().flat_map(|node| kept_on(&domains, node))) {
        eprintln!("causeway: job {job} is kept on these nodes; `resume` or `cancel` it first");
    }
    let held = nodes.only(|node| !released_nodes.contains(node));
    let is_kept =
        if arguments.dry_run { "" } else { "; they stay drained until `causeway undrain`" };
    let reason = (status != 0).then(|| format!("jobs still hold {}{is_kept}", held.describe()));
    let outcome = match status {
        0 if arguments.dry_run => "planned",
        0 => "done",
        REFUSED => "refused",
        _ => "pending",
    };
    reason.iter().for_each(|reason| eprintln!("causeway: {outcome}: {reason}"));
    let mut stopped = Stopped::default();
    if !arguments.dry_run && !arguments.no_stop {
        stopped = stop(client, fleets, &released_nodes).await;
    }
    let status =
        if status == 0 && !stopped.unstopped_nodes.is_empty() { UNSTOPPED } else { status };
    if json {
        println!(
            "{}",
            serde_json::to_string(&Drained { outcome, reason, jobs, released_nodes, stopped })?
        );
    } else if !arguments.dry_run {
        stopped.print(&released_nodes);
    }
    Ok(ExitCode::from(status))
}

/// Resizes a job until it holds none of the nodes, or is refused, and gives the last exit status.
async fn drain_job(
    client: &Client,
    id: JobId,
    nodes: &NodeList,
    arguments: &super::Drain,
    (began, json): (Instant, bool),
    reports: &mut Vec<JobDrained>,
) -> anyhow::Result<u8> {
    // With no deadline, each job has the time that its own `shrink` would.
    let began = if arguments.deadline.is_some() { began } else { Instant::now() };
    let mut held_before = None;
    loop {
        let job = client.job_by_id(id).await?;
        let held = Vec::from_iter(job.hosts().iter().copied().filter(|&node| nodes.contains(node)));
        if held.is_empty() && job.life() == Life::Running {
            return Ok(await_consoles(client, job, nodes, arguments).await);
        } else if job.needs_images_of(&held.iter().copied().collect()) && held_before.is_some() {
            let wait = arguments
                .deadline
                .map_or(SUCCESSOR_WAIT, |all| all.saturating_sub(began.elapsed()));
            if !await_successor(client, job, held.into_iter().collect(), wait).await {
                return Ok(PENDING);
            }
            held_before = None;
            continue;
        } else if held_before.replace(held.len()).is_some_and(|before| before <= held.len()) {
            return Ok(0);
        } else if job.life() != Life::Running {
            let mut watch = client.watch(job);
            let wait =
                arguments.deadline.map_or(ENDING_WAIT, |all| all.saturating_sub(began.elapsed()));
            let closed = timeout(wait, watch.wait_for(|job| job.is_closed())).await;
            return Ok(if closed.is_ok() { 0 } else { PENDING });
        }
        let name = job.spec().name.clone();
        if !json {
            println!("job {name}:");
        }
        let mut report = Report::new(json, began);
        let options =
            causeway_resize::Options::for_drain(&name, arguments.deadline, arguments.dry_run);
        let outcome =
            causeway_resize::drain(client, job, &held, &options, began, &mut report).await?;
        let is_planned = outcome.is_none();
        if matches!(outcome, Some(Outcome::JobEnded(_)))
            || client.job_by_id(id).await?.life() != Life::Running
        {
            held_before = None;
            continue;
        }
        let status = report.conclude(outcome)?;
        reports.push(JobDrained { job: name, report });
        if status != 0 {
            return Ok(status);
        } else if is_planned {
            return Ok(await_consoles(client, client.job_by_id(id).await?, nodes, arguments).await);
        }
    }
}

/// Says whether the job could do without the images on these nodes in time.
async fn await_successor(
    client: &Client,
    job: Arc<Job>,
    nodes: BTreeSet<NodeId>,
    wait: Duration,
) -> bool {
    let name = &job.spec().name;
    eprintln!("causeway: job {name} needs the images on these nodes until a newer copy is safe");
    let mut watch = client.watch(job);
    let is_over = |job: &Arc<Job>| !job.needs_images_of(&nodes) || job.snapshot_trouble().is_some();
    matches!(timeout(wait, watch.wait_for(is_over)).await, Ok(Ok(job)) if !job.needs_images_of(&nodes))
}

/// A detached job's console and standbys leave drained nodes by themselves, if the job can bear that.
async fn await_consoles(
    client: &Client,
    job: Arc<Job>,
    nodes: &NodeList,
    arguments: &super::Drain,
) -> u8 {
    let has_console = |job: &Job| job.console_node().is_some_and(|node| nodes.contains(node));
    let name = job.spec().name.clone();
    if has_console(&job) && !job.is_detached() {
        eprintln!(
            "causeway: job {name} has its `run` command on one of the nodes, and would end without it"
        );
        return REFUSED;
    }
    let mut watch = client.watch(job);
    let has_left = watch.wait_for(|job| !job.held_nodes().into_iter().any(|at| nodes.contains(at)));
    if arguments.dry_run || timeout(ENDING_WAIT, has_left).await.is_ok() {
        return 0;
    } else if has_console(&watch.borrow()) {
        eprintln!(
            "causeway: the console of job {name} stays until it has a standby and no node mounts its files"
        );
    }
    PENDING
}

pub async fn undrain(
    client: &Client,
    fleets: &Fleets,
    names: &[String],
    json: bool,
) -> anyhow::Result<ExitCode> {
    let directory = NodeDirectory::new(&client.domains(&[]).await?, fleets);
    let nodes = directory.find_all(names)?;
    let own = client.undrain(directory.with_listed_names(&nodes)).await?;
    let own = nodes.only(|node| own.contains(&node));
    let is_open = async || {
        let domains = client.domains(&[]).await?;
        let open = domains.iter().flat_map(|domain| &domain.nodes).filter(|node| !node.is_drained);
        anyhow::Ok(open.filter(|node| own.contains(node.id)).count() == own.len())
    };
    let forget = async {
        for node in own.ids() {
            let answer: Result<(), String> =
                ask_agent(client.mesh(), node, NodeQuestion::Undrain).await?;
            answer.map_err(anyhow::Error::msg)?;
        }
        while !is_open().await? {
            sleep(POLL_PERIOD).await;
        }
        anyhow::Ok(())
    };
    let forgotten = timeout(UNDRAIN_WAIT, forget).await.context("no answer came").flatten();
    forgotten.with_context(|| {
        format!("cannot undrain {}, which drained themselves until they next boot", own.describe())
    })?;
    if json {
        println!("{}", serde_json::json!({ "outcome": "done", "nodes": nodes }));
    } else {
        println!("may take ranks: {}", nodes.names().join(" "));
    }
    Ok(ExitCode::SUCCESS)
}

pub async fn stop_named(
    client: &Client,
    fleets: &Fleets,
    names: &[String],
    json: bool,
) -> anyhow::Result<ExitCode> {
    let domains = client.domains(&[]).await?;
    let directory = NodeDirectory::new(&domains, fleets);
    let mut nodes = NodeList::default();
    for name in names {
        let stoppable = |domain| fleets.of(domain).filter(|fleet| fleet.stop.is_some());
        let named = match directory.pool().domain(name) {
            Ok(domain) => Vec::from_iter(stoppable(domain).flat_map(|fleet| fleet.names.clone())),
            Err(_) => vec![directory.find(name)?],
        };
        let named = NodeList::new(named);
        let domain = named.ids().next().map(|node| node.domain());
        let mut pools = domain.into_iter().flat_map(stoppable);
        ensure!(
            pools.any(|fleet| !fleet.among(&named).is_empty()),
            "the cluster file has no `stop` command for {name}"
        );
        nodes.append(named);
    }
    let stopped = stop(client, fleets, &nodes).await;
    if let Err(error) = strike_off(client, fleets, &stopped.stopped_nodes).await {
        eprintln!("causeway: `status` may still say that these machines run: {error:#}");
    }
    let held = nodes.only(|node| {
        !stopped.stopped_nodes.contains(node) && !stopped.unstopped_nodes.contains(node)
    });
    if json {
        let Stopped { stopped_nodes, unstopped_nodes } = &stopped;
        println!(
            "{}",
            serde_json::json!({ "stopped_nodes": stopped_nodes, "unstopped_nodes": unstopped_nodes, "held_nodes": held })
        );
    } else {
        stopped.print(&NodeList::default());
        if !held.is_empty() {
            println!("left running, since jobs hold them: {}", held.names().join(" "));
        }
    }
    Ok(ExitCode::from(if stopped.unstopped_nodes.is_empty() { 0 } else { UNSTOPPED }))
}
