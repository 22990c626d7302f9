//! `run --detach`: leaving a job to a console on one of home's nodes.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{DirBuilder, File};
use std::io::{self, IsTerminal};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use causeway_keeper::Limits;
use causeway_membership::{Cause, Exit, Job};
use causeway_membership_driver::Client;
use causeway_mesh::Credentials;
use causeway_wire::local::Question;
use causeway_wire::{Delegation, JobId, NodeId, Program, Role, codec};
use futures::future::join_all;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::{sleep, timeout};

use super::daemon::{Duty, home_nodes};
use super::hosts::Host;
use super::{sponsor, spool, tenure};

/// If this many nodes do not see the job's directory, home has no shared storage for it.
const NODES_TRIED_MAX: usize = 3;

/// How long to wait for a node that has fallen silent since it was listed. It covers `--wait`'s last look too.
const CONSOLE_START_TIME_MAX: Duration = Duration::from_secs(120);

/// A program that has neither failed to start nor reached `MPI_Init` by then is taken to run.
const RANK_START_TIME_MAX: Duration = Duration::from_secs(5);

/// After this long with no input, the user is told what `run` waits for.
const INPUT_WAIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

const POLL_PERIOD: Duration = Duration::from_millis(50);

/// Returns the exit status of `run`.
pub async fn start(
    client: &Client,
    arguments: Vec<OsString>,
    program: &Program,
    hosts: &[Host],
    allocation: &BTreeSet<NodeId>,
    limits: Limits,
    json: bool,
) -> anyhow::Result<u8> {
    let (cluster, delegation) =
        (client.mesh().cluster(), Delegation(rand::random_range(0..Delegation::COUNT)));
    let credentials =
        Credentials::load(&cluster, cluster.home(), Role::Operator)?.delegate(delegation)?;
    let spool = Path::new(&program.directory).join(tenure::new_store_name());
    let made = DirBuilder::new().mode(0o700).create(&spool);
    made.with_context(|| format!("cannot make {}, for the job's output", spool.display()))?;
    let duty = Duty {
        arguments,
        hosts: hosts.into(),
        limits,
        credentials,
        sponsor: client.mesh().id(),
        spool: spool.clone().into(),
        job: None,
        node: None,
        served: None,
    };
    let listener = client.mesh().listen(sponsor::SERVICE);
    let started = tokio::select! {
        started = start_console(client, &duty, allocation) => started,
        never = sponsor::serve(client, listener, delegation) => match never {},
    };
    let id = started.inspect_err(|_| drop(std::fs::remove_dir_all(&spool)))?;

    let mut versions = client.watch(client.job_by_id(id).await?);
    let job = versions.borrow().clone();
    let ending =
        async { versions.wait_for(|job| job.ending().is_some()).await.map(|job| job.clone()) };
    let ended = tokio::select! {
        _ = timeout(RANK_START_TIME_MAX, until_ranks_answer(client, &job)) => None,
        ended = ending => ended.ok(),
    };
    let never_ran = |job: &Arc<Job>| {
        job.deaths().any(|death| matches!(death.cause, Cause::Exited(Exit::NotStarted(_))))
    };
    let name = &job.spec().name;
    if let Some(job) = ended.filter(never_ran) {
        eprintln!("causeway: job {name} failed: {}", job.failure().unwrap_or_default());
        return Ok(job.exit_code());
    }
    match json {
        true => println!("{}", serde_json::json!({ "job": name, "id": id.to_string() })),
        false => println!("{name}"),
    }
    Ok(0)
}

async fn start_console(
    client: &Client,
    duty: &Duty,
    allocation: &BTreeSet<NodeId>,
) -> anyhow::Result<JobId> {
    let spool = Path::new(&duty.spool);
    save_input(&spool::input_path(spool)).context("cannot store the job's input")?;
    let mut refusal = "home has no node".to_owned();
    for node in home_nodes(client, None, allocation).await?.iter().rev().take(NODES_TRIED_MAX) {
        let outcome = timeout(CONSOLE_START_TIME_MAX, duty.assign(client, node)).await;
        let outcome = outcome.map_err(io::Error::from).flatten();
        let outcome = outcome.with_context(|| {
            format!("{} did not say whether it has started the job; see `causeway status`", node.1)
        })?;
        if !outcome.answer.is_empty() {
            eprint!("{}", outcome.complaint);
            return Ok(codec::decode(&outcome.answer)?);
        }
        let cause = outcome.complaint.trim().trim_start_matches("causeway: ");
        if spool::is_begun(spool) {
            bail!("{cause}");
        }
        refusal = format!("{}: {cause}", node.1);
    }
    bail!(
        "no node at home can be the job's console ({refusal}). With --detach, home's agents must run as you, \
         and see the job's directory and the cluster file"
    )
}

/// The job outlives whatever feeds this process, so it gets all of its input now.
fn save_input(path: &Path) -> io::Result<()> {
    let (mut copy, input) = (File::create_new(path)?, io::stdin());
    if !input.is_terminal() {
        if poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&INPUT_WAIT))? == 0 {
            eprintln!(
                "causeway: waiting for the end of standard input; for none, add `</dev/null`"
            );
        }
        match io::copy(&mut tenure::own(input)?, &mut copy) {
            // `nohup` leaves standard input open for writing only.
            Err(error) if error.raw_os_error() != Some(libc::EBADF) => return Err(error),
            _ => {}
        }
    }
    copy.sync_all()
}

async fn until_ranks_answer(client: &Client, job: &Job) {
    let nodes: BTreeSet<_> = job.map().seats().iter().map(|seat| seat.node).collect();
    let answers = async |&node: &NodeId| {
        let ask = || causeway_resize::inquire(client.mesh(), job.id(), node, Question::Waits);
        while !ask().await.is_ok_and(|answers| !answers.is_empty()) {
            sleep(POLL_PERIOD).await;
        }
    };
    join_all(nodes.iter().map(answers)).await;
}
