//! `causeway run`: starts a job, and stays as its console until it has ended.

mod console;
mod hosts;
mod hydra;
mod input;
mod options;
mod output;
mod patient;
mod programs;
mod supervise;

use std::collections::BTreeSet;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use causeway_agent::console::Context;
use causeway_control::Client;
use causeway_files::{MountTable, Scope, Server, Trouble};
use causeway_history::command::Run;
use causeway_keeper::Limits;
use causeway_membership::Job;
use causeway_mesh::Cluster;
use causeway_wire::{DomainId, JobSpec, NodeId, Program, RankSettings, Seat, SendMode};
pub use hydra::as_mpiexec;

use crate::Globals;
use console::Console;
use options::{Options, Part, Sends};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a job, print its output, and exit with its status (also as `mpiexec` and `mpirun`)
    Run(Box<Options>),
}

pub fn execute(Command::Run(options): Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    let parts = options.parts().unwrap_or_else(|error| error.exit());
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let programs = (0..).zip(&parts).map(|(number, part)| programs::find(part, number));
    let programs = programs.collect::<anyhow::Result<Vec<_>>>()?;
    let limits = Limits::current();
    // Every file that a remote rank has open is open here.
    crate::raise_descriptor_limit()?;

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let status = runtime.block_on(async {
        let client = Client::connect(&cluster).await?;
        let status = run(&client, &cluster, &options, &parts, programs, limits).await;
        client.mesh().close().await;
        status
    });
    // Removes the markers, and does not wait for a write that nobody reads.
    runtime.shutdown_timeout(Duration::from_millis(200));
    status.map(ExitCode::from)
}

async fn run(
    client: &Client,
    cluster: &Cluster,
    options: &Options,
    parts: &[Part],
    programs: Vec<Program>,
    limits: Limits,
) -> anyhow::Result<u8> {
    let (seats, allocation) = place(client, cluster, options, parts).await?;
    let mut roots = options
        .files
        .iter()
        .map(|path| programs::directory(path))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let record = options
        .history
        .as_deref()
        .map(Run::start)
        .transpose()
        .context("cannot record a history")?;
    let history = options.history.as_deref().map(programs::directory).transpose()?;
    roots.extend(
        programs.iter().map(|program| program.directory.clone().into()).chain(history.clone()),
    );

    let files_failed = Arc::new(AtomicBool::new(false));
    let noted = files_failed.clone();
    let secrets = [cluster.file.clone(), cluster.file.with_file_name("credentials")];
    let scope = Scope {
        directories: roots,
        secrets: secrets.iter().filter_map(|path| path.canonicalize().ok()).collect(),
        home: std::env::home_dir().and_then(|home| home.canonicalize().ok()),
    };
    let files = Server::new(scope, move |trouble| {
        noted.fetch_or(!matches!(trouble, Trouble::Warning(_)), Ordering::Relaxed);
        let (Trouble::FailedWrite(text) | Trouble::Refused(text) | Trouble::Warning(text)) =
            trouble;
        eprintln!("causeway: {text}");
    })?;
    let offer = |(program, part): (_, &Part)| {
        programs::offer(&files, program, [&options.genv[..], &part.env].concat())
    };
    let environment: Vec<_> = std::env::vars_os().chain(options.genv.iter().cloned()).collect();
    let variables = environment.iter().chain(parts.iter().flat_map(|part| &part.env));
    let temporary = variables.filter(|(name, _)| name == "TMPDIR").map(|(_, path)| path.as_ref());
    let scratch = options.scratch.iter().map(|path| path.as_path()).chain(temporary);
    let context = Context {
        scratch: scratch.flat_map(std::path::absolute).map(Into::into).collect(),
        environment,
        limits,
        baseline: options.cpu_baseline,
        shares: Vec::new(),
        mount_table: MountTable::of_this_host()?,
        programs: programs.iter().zip(parts).map(offer).collect::<anyhow::Result<_>>()?,
    };
    let console = Console::start(client.mesh(), context, files.clone(), options.label)?;

    let sends = match options.sends {
        Sends::Confirmed => SendMode::Confirmed,
        Sends::Buffered => SendMode::Buffered,
    };
    let spec = JobSpec {
        snapshots: Default::default(),
        allocation,
        name: options.name.clone().unwrap_or_else(|| default_name(&programs[0])),
        console: client.mesh().id(),
        settings: RankSettings {
            elastic: options.elastic,
            sends,
            send_timeout: options.send_timeout,
            history,
        },
        programs,
    };
    let signals = supervise::Signals::catch()?;
    let job = create(client, spec, seats, options.name.is_none()).await?;
    tokio::spawn(crate::resize::advice::watch(
        client.mesh().clone(),
        client.watch(job.clone()),
        files,
    ));
    let status = match supervise::until_closed(client, job, &console, signals).await? {
        0 if files_failed.load(Ordering::Relaxed) => 1,
        status => status,
    };
    record.map(|record| record.ended(status.into(), options.elastic)).transpose()?;
    Ok(status)
}

/// The seats of the first epoch, and the job's allocation.
async fn place(
    client: &Client,
    cluster: &Cluster,
    options: &Options,
    parts: &[Part],
) -> anyhow::Result<(Vec<Seat>, BTreeSet<NodeId>)> {
    let hosts =
        options.hostfile.as_deref().map_or_else(|| Ok(options.hosts.clone()), hosts::read)?;
    let named = options.on.iter().filter_map(|share| cluster.domain_named(&share.domain).ok());
    let wanted: Vec<_> = named.map(|domain| domain.id).chain([DomainId::HOME]).collect();
    let sizes: Vec<_> = parts.iter().map(|part| part.ranks).collect();
    let began = Instant::now();
    loop {
        let pool = crate::resize::pool(&client.domains(&wanted).await?, None);
        let seats = match hosts.is_empty() && options.ppn.is_none() {
            true => pool.first_seats(&options.on, &sizes).map_err(Into::into),
            false => hosts::deal(&pool, &hosts, options.ppn, &sizes),
        };
        if seats.is_ok() || options.wait.is_none_or(|wait| began.elapsed() > wait) {
            return Ok((seats?, hosts::allocation(&pool, &hosts)));
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

fn default_name(program: &Program) -> String {
    let name = Path::new(&program.path).file_name().unwrap_or_default().to_string_lossy();
    name.chars()
        .map(|letter| if letter.is_ascii_alphanumeric() { letter } else { '_' })
        .take(40)
        .collect()
}

/// A name that the user did not choose gives way to a live job that has it.
async fn create(
    client: &Client,
    spec: JobSpec,
    seats: Vec<Seat>,
    may_rename: bool,
) -> anyhow::Result<Arc<Job>> {
    match client.create(spec.clone(), seats.clone()).await {
        Err(error) if may_rename && !error.is::<causeway_control::NoLeader>() => {
            let name = format!("{}-{:04x}", spec.name, rand::random::<u16>());
            client.create(JobSpec { name, ..spec }, seats).await
        }
        created => created,
    }
}
