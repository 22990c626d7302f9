//! `run --detach` and `attach`: leaving a job to a console on one of home's nodes, and coming back.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File};
use std::io::{self, IsTerminal};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use causeway_keeper::Limits;
use causeway_membership::{Cause, Exit, Job};
use causeway_membership_driver::{Client, JOB_FORGOTTEN};
use causeway_wire::local::Question;
use causeway_wire::{JobId, NodeId, Program, codec};
use futures::future::join_all;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::daemon::{Duty, home_nodes};
use super::supervise::Signals;
use super::{spool, supervise, tenure};

/// If this many nodes do not see the job's directory, home has no shared storage for it.
const NODES_TRIED_MAX: usize = 3;

/// How long to wait for a node that has fallen silent since it was listed. It covers `--wait`'s last look too.
const CONSOLE_START_TIME_MAX: Duration = Duration::from_secs(120);

/// A program that has neither failed to start nor reached `MPI_Init` by then is taken to run.
const RANK_START_TIME_MAX: Duration = Duration::from_secs(5);

/// A pipe that gives nothing for this long is taken for one that was only inherited, as under `ssh`.
const INPUT_WAIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// How often `attach` looks for new output. No shared file system tells of it.
const POLL_PERIOD: Duration = Duration::from_millis(50);

/// By then a standby has finished the transcript of a closed job, if there is one left.
const FINISH_TIME_MAX: Duration = Duration::from_secs(15);

/// Returns the exit status of `run`.
pub async fn start(
    client: &Client,
    program: &Program,
    allocation: &BTreeSet<NodeId>,
    limits: Limits,
    json: bool,
) -> anyhow::Result<u8> {
    let spool = Path::new(&program.directory).join(tenure::new_store_name());
    let made = DirBuilder::new().mode(0o700).create(&spool);
    made.with_context(|| format!("cannot make {}, for the job's output", spool.display()))?;
    let arguments = super::as_mpiexec(std::env::args_os().collect());
    let duty = Duty { arguments, limits, spool: spool.clone().into(), job: None, node: None };
    let started = start_console(client, &duty, allocation).await;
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
        "no node at home can be the job's console ({refusal}). With --detach, home's nodes must see \
         the job's directory, the cluster file and its credentials"
    )
}

/// The job outlives whatever feeds this process, so it gets all of its input now.
fn save_input(path: &Path) -> io::Result<()> {
    let (mut copy, input) = (File::create_new(path)?, io::stdin());
    let has_input = !input.is_terminal()
        && poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&INPUT_WAIT))? > 0;
    if has_input {
        io::copy(&mut input.lock(), &mut copy)?;
    } else if !input.is_terminal() {
        eprintln!(
            "causeway: note: standard input gave nothing for a second, so the job's is empty"
        );
    }
    copy.sync_all()
}

async fn until_ranks_answer(client: &Client, job: &Job) {
    let nodes: BTreeSet<_> = job.map().seats().iter().map(|seat| seat.node).collect();
    let answers = async |&node: &NodeId| {
        let ask = || crate::resize::inquire(client.mesh(), job.id(), node, Question::Waits);
        while !ask().await.is_ok_and(|answers| !answers.is_empty()) {
            sleep(POLL_PERIOD).await;
        }
    };
    join_all(nodes.iter().map(answers)).await;
}

/// Prints a job's output from its start, and returns its exit status.
pub async fn attach(client: &Client, name: &str, label: bool) -> anyhow::Result<u8> {
    let mut versions = client.watch(client.job(name).await?);
    let is_known = |job: &Arc<Job>| job.console_site().is_some() || job.is_closed();
    let job = versions.wait_for(is_known).await.ok().context(JOB_FORGOTTEN)?.clone();
    // A machine that shuts down sends the others, and the job is to outlive this one.
    let signals = Signals::catch(&[libc::SIGINT, libc::SIGQUIT, libc::SIGUSR1, libc::SIGUSR2])?;
    let follow = async {
        if let Some(spool) = job.console_site().and_then(|site| site.spool.clone()) {
            let (versions, spool) = (versions.clone(), PathBuf::from(spool));
            match tokio::task::spawn_blocking(move || print(&spool, label, &versions)).await? {
                Ok(Some(status)) => return Ok(status),
                Ok(None) => {}
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                    return Ok(128 | libc::SIGPIPE as u8);
                }
                Err(error) => eprintln!("causeway: warning: cannot show the job's output: {error}"),
            }
        } else {
            eprintln!(
                "causeway: note: job {name} was not detached, so its output goes to its `run` command"
            );
        }
        let job = versions.wait_for(|job| job.is_closed()).await.ok().context(JOB_FORGOTTEN)?;
        Ok(supervise::conclude(&job))
    };
    tokio::select! {
        status = follow => status,
        status = supervise::pass_signals(client, job.id(), signals) => Ok(status),
    }
}

/// Returns the status at the transcript's end, unless no console has lived to write it.
fn print(
    spool: &Path,
    label: bool,
    versions: &watch::Receiver<Arc<Job>>,
) -> io::Result<Option<u8>> {
    let (mut transcript, mut reader) =
        (tenure::printing_transcript(label)?, spool::Reader::new(spool));
    let mut closed_since = None;
    loop {
        let read = reader.read(|entry| transcript.apply(&entry));
        read.map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", spool.display()))
        })?;
        let is_over = versions.borrow().is_closed() || versions.has_changed().is_err();
        let is_abandoned =
            is_over && closed_since.get_or_insert_with(Instant::now).elapsed() > FINISH_TIME_MAX;
        if transcript.exit_status.is_some() || is_abandoned {
            return transcript.printer.release().map(|()| transcript.exit_status);
        }
        std::thread::sleep(POLL_PERIOD);
    }
}
