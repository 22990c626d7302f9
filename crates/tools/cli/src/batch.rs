//! `causeway batch`, which `slurm.sbatch` and `pbs.sh` call: takes a job through the allocations of one batch job.
//!
//! A batch system runs a script from its first line whenever it has queued it again. A [`Record`] says what has begun, and
//! that is resumed or refused, and never started anew. See `journal/outlasting-allocations.md`.

mod allocation;
mod attend;
mod node;
mod pbs;
mod programs;
mod record;
mod results;
mod seen;
mod slurm;
mod steps;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
pub use attend::announce_console;
use causeway_console::{Options, ShelvedJob};
use causeway_membership::{Batch, Job};
use causeway_membership_driver::{Client, NoLeader};
use causeway_mesh::Cluster;
use clap::Parser;
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};

use self::allocation::{Allocation, System};
use self::attend::{BatchSupervisor, Ended};
use self::record::{Begun, Identity, Record, Turn};
use self::steps::Agents;
use crate::signals::Caught;
use crate::{Arguments, Globals, run};

/// The last job's agents had the same names, and may count as alive for 4 s yet. A rank that is placed on one is lost.
const OLD_AGENTS_TIME: Duration = Duration::from_secs(5);
/// How long the allocation's agents may take to answer.
const AGENTS_TIME_MAX: Duration = Duration::from_secs(120);
/// How long the batch system may take to end an allocation whose job it has cancelled or queued again.
const REQUEUE_TIME_MAX: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);

const NOT_AGAIN: &str =
    "It is not started again, since it would overwrite its output; to do that, submit it anew";

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(hide = true, disable_help_flag = true)]
    Batch {
        /// Those of `run`, or `resume` and its own
        #[arg(last = true)]
        arguments: Vec<OsString>,
    },
    #[command(hide = true)]
    BatchNode(node::Options),
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let status = runtime.block_on(async {
        match command {
            Command::Batch { arguments } => batch(arguments, globals).await,
            Command::BatchNode(options) => node::keep_agent(options).await.map(|()| 0),
        }
    });
    runtime.shutdown_background();
    status.map(ExitCode::from)
}

/// What the script has asked for.
struct Request {
    /// `run` or `resume`.
    verb: OsString,
    /// What follows the verb and the placement.
    arguments: Vec<OsString>,
    /// Those of a `run` that may have lost a colon.
    doubtful: Option<Box<Options>>,
    ranks_per_node: Option<String>,
    identity: Identity,
    /// The nodes that have the images of the job that it resumes.
    holders: BTreeSet<String>,
}

impl Request {
    fn parse(mut given: Vec<OsString>, allocation: &Allocation) -> anyhow::Result<Self> {
        let is_resume = given.first().is_some_and(|word| word == "resume");
        let verb = if is_resume { given.remove(0) } else { "run".into() };
        let (arguments, has_all_colons) = programs::for_run(&given);
        let mut doubtful = None;
        let line = [&["causeway".into(), verb.clone()], &placement(allocation, "")[..], &arguments];
        let (name, ppn, detach, shelved) = match Arguments::parse_from(line.concat()).command {
            crate::Command::Run(run::Command::Run(options)) => {
                let found = (options.name.clone(), options.placement.ppn, options.detach, None);
                doubtful =
                    (allocation.system == System::Slurm && !has_all_colons).then_some(options);
                found
            }
            crate::Command::Run(run::Command::Resume { mut options, .. }) => {
                // The console reports a failure.
                (None, options.placement.ppn, options.detach, options.find_shelved().ok().flatten())
            }
            _ => unreachable!("the verb is one of these"),
        };
        ensure!(
            !detach,
            "`{}` takes no --detach, since {} would end the job as soon as it had returned",
            allocation.system.script(),
            allocation.system.name()
        );
        let identity =
            Identity { directory: std::env::current_dir()?.into(), name, arguments: given };
        let holders = shelved.and_then(|it| it.holders().ok()).unwrap_or_default();
        Ok(Self {
            verb,
            arguments,
            doubtful,
            ranks_per_node: ppn.map(|ranks| format!("--ppn={ranks}")),
            identity,
            holders,
        })
    }
}

/// The options that put a job on the allocation's nodes.
fn placement(allocation: &Allocation, suffix: &str) -> Vec<OsString> {
    vec![
        format!("--hosts={}", allocation.hosts(suffix)).into(),
        format!("--wait={}", AGENTS_TIME_MAX.as_secs()).into(),
    ]
}

async fn batch(arguments: Vec<OsString>, globals: &Globals) -> anyhow::Result<u8> {
    let mut signals = Caught::new(attend::SIGNALS)?;
    let allocation = Allocation::find()?;
    let request = Request::parse(arguments, &allocation)?;
    let cluster = Cluster::load(&std::path::absolute(globals.cluster_file()?)?)?;
    let mut record = Record::open(&allocation)?;
    let turn = record.take_turn(request.identity.clone())?;
    if let Some(cause) = obstacle(turn, &mut record, &allocation) {
        eprintln!("causeway: {cause}");
        // The script's next lines would take another call's files for this one's, whatever its status.
        allocation.cancel()?;
        timeout(REQUEUE_TIME_MAX, async { while signals.next().await != libc::SIGTERM {} })
            .await
            .ok();
        return Ok(1);
    }
    if turn == Turn::Finished {
        eprintln!(
            "causeway: this call has succeeded in an earlier allocation, and does not run again"
        );
        return Ok(0);
    }
    // A job that has begun goes on with the programs that it has.
    if let Some(options) = request.doubtful.as_ref().filter(|_| turn == Turn::New) {
        programs::check(options, || slurm::script(&allocation))?;
    }
    if allocation.system == System::Pbs
        && let Some(delay) = pbs::time_until_warning()?
    {
        tokio::spawn(
            sleep(delay).map(|()| crate::signals::send(std::process::id(), libc::SIGALRM)),
        );
    }
    let suffix = record.choose_suffix(|| allocation.suffix_for(&request.holders))?;
    let mut agents = Agents::start(&allocation, &suffix)?;
    let first_limit = agents.first_limit;
    let is_all_of_script = allocation.is_all_of_script;
    let may_prepare = turn == Turn::New && !is_all_of_script;
    let work = async {
        let client = Client::connect(&cluster).await?;
        let mut attendant = BatchSupervisor::new(&client, signals, first_limit);
        let line = prepare(&client, &mut record, turn, request, &allocation, &suffix);
        let ended = match attendant.unless_ended(line).await {
            Ok(line) => attendant.attend(&line?, &mut record, may_prepare).await?,
            Err(status) => Ended { status, is_kept: false },
        };
        client.mesh().close().await;
        anyhow::Ok((ended, attendant))
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        never = agents.outlast_crashes() => match never {},
    };
    agents.end(record.may_be_on_nodes()).await;
    let (Ended { status, is_kept }, mut attendant) = outcome?;
    if (is_kept || !is_all_of_script)
        && let Err(error) = results::store(&mut record)
    {
        eprintln!("causeway: cannot record this call's results for another allocation: {error:#}");
    }
    if is_kept && attendant.wants_another_allocation() {
        allocation.requeue(&record)?;
        // The rest of the job's script must not run now.
        timeout(REQUEUE_TIME_MAX, attendant.unless_ended(std::future::pending::<()>())).await.ok();
    }
    Ok(status)
}

/// Why the script cannot go on at all.
fn obstacle(turn: Turn, record: &mut Record, allocation: &Allocation) -> Option<String> {
    if turn == Turn::Finished {
        let cause = results::pass_over(record).err()?;
        return Some(format!(
            "this call has finished in an earlier allocation, and another of the script's has not. It can neither run \
             again nor give its results again ({cause:#}), so the {} job is cancelled. Go on with \
             `{} resume NAME` for the unfinished one, and let the script skip what it has finished",
            allocation.system.name(),
            allocation.system.script()
        ));
    }
    let kept = record::kept_by_former_script(allocation)?;
    Some(format!(
        "an earlier release has suspended this job, so the Slurm job is cancelled. Resume {0} on a cluster of that \
         release, which is {0}/causeway",
        kept.display()
    ))
}

/// Gives the command line for the job's console, and enters the directory for it.
async fn prepare(
    client: &Client,
    record: &mut Record,
    turn: Turn,
    Request { verb, arguments, ranks_per_node, .. }: Request,
    allocation: &Allocation,
    suffix: &str,
) -> anyhow::Result<Vec<OsString>> {
    let mut placement = placement(allocation, suffix);
    let line = [&[verb], &placement[..], &arguments].concat();
    placement.extend(ranks_per_node.map(Into::into));
    sleep(OLD_AGENTS_TIME).await;
    if turn == Turn::New {
        return Ok(line);
    }
    if let Some(job) = settle(client, record).await?
        && job.is_past_resuming()
        && job.keeping_advice().is_none()
    {
        let cause = job.failure().unwrap_or_else(|| "it finished".into());
        bail!("the job has ended in an earlier allocation, and was not kept: {cause}. {NOT_AGAIN}");
    }
    results::continue_output(record, allocation.system)?;
    match record.begun() {
        Some(Begun { name, directory, source: Some(source), .. }) => {
            std::env::set_current_dir(directory).with_context(|| {
                format!("cannot enter the job's directory {}", directory.display())
            })?;
            let own = ["resume".into(), "--same-input".into(), format!("--name={name}").into()];
            let cluster = ["--cluster".into(), client.mesh().cluster().file.clone().into()];
            Ok([&own[..], &cluster, &placement, &["--".into(), source.clone()]].concat())
        }
        // A kept job is refused once it has run on.
        _ if line[0] == "resume" => Ok(line),
        _ => bail!("an earlier allocation ended as the job began. {NOT_AGAIN}"),
    }
}

/// Waits for the end of a job whose console has gone, and takes its images off the nodes. Gives nothing if the
/// registrars know of no such job.
async fn settle(client: &Client, record: &mut Record) -> anyhow::Result<Option<Arc<Job>>> {
    let Some(begun) = record.begun().cloned() else { return Ok(None) };
    let deadline = Instant::now() + AGENTS_TIME_MAX;
    let job = loop {
        match client.job_by_id(begun.job).await {
            Ok(job) if job.spec().console == begun.console => break job,
            Err(error) if error.is::<NoLeader>() && Instant::now() > deadline => return Err(error),
            Err(error) if error.is::<NoLeader>() => sleep(RETRY_DELAY).await,
            _ => return Ok(None),
        }
    };
    // Its allocation may have ended in a pause.
    attend::tell(client, &job, Batch::Running).await;
    let closed = client.watch(job).wait_for(|job| job.is_closed()).await.map(|job| job.clone());
    let Ok(job) = closed else { return Ok(None) };
    record.follow(&job)?;
    if !job.shelved().is_empty() {
        gather(client, &job).await.context("the job is kept on its nodes only")?;
        // Once it has left its nodes, the registrars may forget it.
        if let Ok(gathered) = client.job_by_id(job.id()).await {
            record.follow(&gathered)?;
        }
    }
    Ok(Some(job))
}

async fn gather(client: &Client, job: &Job) -> anyhow::Result<()> {
    let Some(shelved) = ShelvedJob::of(job)? else { return Ok(()) };
    let deadline = Instant::now() + AGENTS_TIME_MAX;
    loop {
        match shelved.gather(client).await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
            outcome => return outcome,
        }
    }
}
