//! `run --detach`: leaving a job to a console on one of home's nodes.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{File, Permissions};
use std::io::{self, IsTerminal, Seek, SeekFrom};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use causeway_keeper::Limits;
use causeway_membership::{Cause, Exit, Job};
use causeway_membership_driver::{Client, JOB_FORGOTTEN};
use causeway_mesh::Credentials;
use causeway_mover::Landmark;
use causeway_wire::local::Question;
use causeway_wire::{NodeId, Program, Role};
use futures::future::join_all;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::daemon::{Duty, home_nodes};
use super::kept::{KeptJob, Resumption};
use super::options::Options;
use super::{primary, sponsor, spool};

/// If this many nodes do not see the job's directory, home has no shared storage for it.
const NODES_TRIED_MAX: usize = 3;

/// How long to wait for a node that has fallen silent since it was listed.
const CONSOLE_START_TIME_MAX: Duration = Duration::from_secs(120);

/// A program that has neither failed to start nor reached `MPI_Init` by then is taken to run.
const RANK_START_TIME_MAX: Duration = Duration::from_secs(5);

/// After this long with no input, the user is told what `run` waits for.
const INPUT_WAIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

const POLL_PERIOD: Duration = Duration::from_millis(50);

/// Makes the directory for the job's streams, with its input. A resumed job's is in its undo journal, which may
/// itself be the spool of an earlier run.
pub fn make_spool(program: &Program, resumed: Option<&KeptJob>) -> anyhow::Result<TempDir> {
    let parent =
        resumed.map_or(Ok(Path::new(&program.directory)), |it| it.invocation().journal())?;
    let name = primary::new_store_name();
    let spool = tempfile::Builder::new()
        .prefix(&name)
        .rand_bytes(0)
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(parent)
        .with_context(|| {
            format!("cannot make {}, for the job's output", parent.join(&name).display())
        })?;
    save_input(&spool::input_path(spool.path()), resumed)
        .context("cannot store the job's input")?;
    if let Some(earlier) = resumed.and_then(|it| it.job().console_site()?.spool.as_ref()) {
        spool::follow(spool.path(), earlier.as_ref()).context("cannot store the job's output")?;
    }
    Ok(spool)
}

/// Returns the exit status of `run`.
pub async fn start(
    client: &Client,
    arguments: Vec<OsString>,
    (spool, resumption): (TempDir, Option<Resumption>),
    options: &Options,
    allocation: &BTreeSet<NodeId>,
    limits: Limits,
    json: bool,
) -> anyhow::Result<u8> {
    let (cluster, delegation) = (client.mesh().cluster(), sponsor::draw_delegation(client).await?);
    let credentials =
        Credentials::load(&cluster, cluster.home(), Role::Operator)?.delegate(delegation)?;
    let placement = &options.placement;
    let named = options.files.iter().filter(|_| resumption.is_none());
    let duty = Duty {
        arguments,
        hosts: placement.hosts.clone(),
        limits,
        credentials,
        sponsor: client.mesh().id(),
        spool: spool.path().into(),
        named: named.flat_map(|path| Landmark::at(path)).collect(),
        job: None,
        node: None,
        served: None,
        resumption,
    };
    let (listener, created) = (client.mesh().listen(sponsor::SERVICE), OnceLock::new());
    let started = tokio::select! {
        started = start_console(client, &duty, allocation, placement.wait) => started,
        never = sponsor::serve(client, listener, delegation, placement.is_unattended, &created) => match never {},
    };
    let Some(job) = created.into_inner() else {
        return Err(started.err().unwrap_or_else(|| anyhow!("its console has created no job")));
    };
    // From here on the job may run, and a script that took an error for a refusal would start it twice.
    let _ = spool.keep();
    if let Err(error) = started {
        eprintln!("causeway: job {} is created, and may be running: {error:#}", job.spec().name);
        print_name(&job, json);
        return Ok(causeway_resize::PENDING);
    }
    let mut versions = client.watch(job);
    let is_settled = |job: &Arc<Job>| job.is_past_resuming() || job.is_closed();
    let job = versions.wait_for(is_settled).await.ok().context(JOB_FORGOTTEN)?.clone();
    if !job.is_past_resuming() {
        return Ok(super::supervise::conclude(&job));
    }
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
    print_name(&job, json);
    Ok(0)
}

fn print_name(job: &Job, json: bool) {
    let name = &job.spec().name;
    match json {
        true => println!("{}", serde_json::json!({ "job": name, "id": job.id().to_string() })),
        false => println!("{name}"),
    }
}

async fn start_console(
    client: &Client,
    duty: &Duty,
    allocation: &BTreeSet<NodeId>,
    wait: Option<Duration>,
) -> anyhow::Result<()> {
    // A console that loses the race for the name waits for it again.
    let limit = CONSOLE_START_TIME_MAX.saturating_add(wait.unwrap_or_default());
    let spool = Path::new(&duty.spool);
    let mut refusal = "home has no node".to_owned();
    for node in home_nodes(client, None, allocation).await?.iter().rev().take(NODES_TRIED_MAX) {
        let outcome = timeout(limit, duty.assign(client, node)).await;
        let outcome = outcome.map_err(io::Error::from).flatten();
        let outcome = outcome.with_context(|| {
            format!("{} did not say whether it has started the job; see `causeway status`", node.1)
        })?;
        if !outcome.answer.is_empty() {
            eprint!("{}", outcome.complaint);
            return Ok(());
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
fn save_input(path: &Path, resumed: Option<&KeptJob>) -> io::Result<()> {
    let (mut copy, input) = (File::create_new(path)?, io::stdin());
    if let Some((mut earlier, saved)) = resumed.map(KeptJob::input).transpose()? {
        copy.set_len(saved.start)?;
        copy.seek(SeekFrom::End(0))?;
        io::copy(&mut earlier, &mut copy)?;
        if saved.is_whole {
            return copy.sync_all();
        }
    }
    if !input.is_terminal() {
        if poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&INPUT_WAIT))? == 0 {
            eprintln!(
                "causeway: waiting for the end of standard input; for none, add `</dev/null`"
            );
        }
        match io::copy(&mut primary::own(input)?, &mut copy) {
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
