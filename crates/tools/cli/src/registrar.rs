//! The command that runs a registrar.

mod conditions;
mod events;
mod observer;

use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_membership::Redundancy;
use causeway_membership::timing::{CONSOLE_TIMEOUT, NODE_TIMEOUT, RETURN_TIMEOUT};
use causeway_mesh::{Cluster, Mesh};
use causeway_registrar::{Gauges, Timeouts};
use causeway_wire::Role;
use clap::value_parser;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use self::observer::Observer;
use crate::Globals;
use crate::site::MetricsOption;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a registrar, which keeps the log of jobs and epochs
    Registrar {
        /// The home domain, which is the default
        #[arg(long)]
        domain: Option<String>,
        /// The registrar's name in the cluster file
        #[arg(long)]
        name: String,
        /// A directory of its own, for its log
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
        /// A node that no relay of its domain has heard for this long is lost, with its ranks
        #[arg(long, value_name = "SECONDS", default_value_t = NODE_TIMEOUT.as_secs())]
        #[arg(value_parser = value_parser!(u64).range(5..=86_400))]
        node_timeout: u64,
        /// A job whose `run` command is silent for this long is ended, and kept if it has a snapshot
        #[arg(long, value_name = "SECONDS", default_value_t = CONSOLE_TIMEOUT.as_secs())]
        #[arg(value_parser = value_parser!(u64).range(5..=86_400))]
        run_timeout: u64,
        /// A job that has lost too many nodes to roll back waits this long for them, and is then kept for `resume`
        #[arg(long, value_name = "SECONDS", default_value_t = RETURN_TIMEOUT.as_secs())]
        #[arg(env = "CAUSEWAY_RETURN_TIMEOUT", value_parser = value_parser!(u64).range(..=604_800))]
        return_timeout: u64,
        /// Keep snapshots as whole replicas, which need no coding and outlive only two nodes at once
        #[arg(long, env = "CAUSEWAY_SNAPSHOT_REPLICAS")]
        snapshot_replicas: bool,
        /// Send every snapshot home, so that a lost cloud undoes little. That can fill the links
        #[arg(long, env = "CAUSEWAY_SNAPSHOTS_AT_HOME", conflicts_with = "snapshot_replicas")]
        snapshots_at_home: bool,
        #[command(flatten)]
        metrics: MetricsOption,
    },
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    let Command::Registrar {
        domain,
        name,
        state,
        node_timeout,
        run_timeout,
        return_timeout,
        snapshot_replicas,
        snapshots_at_home,
        metrics,
    } = command;
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let home = cluster.home();
    ensure!(
        domain.is_none_or(|domain| domain == home.name),
        "registrars run in the home domain, {:?}",
        home.name
    );
    let [node, console, node_return] =
        [node_timeout, run_timeout, return_timeout].map(Duration::from_secs);
    let redundancy = match (snapshot_replicas, snapshots_at_home) {
        (true, _) => Redundancy::Replicas,
        (_, true) => Redundancy::Home,
        _ => Redundancy::Parity,
    };
    crate::raise_descriptor_limit()?;
    // Whoever can open it can lock the registrar out.
    let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&state);
    made.with_context(|| format!("cannot make {}", state.display()))?;
    // The mesh runs on the worker, so that this thread may wait for the disk.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mesh = Mesh::join(&cluster, Role::Registrar, home.id, &name).await?;
        let (publisher, gauges) = watch::channel(Gauges::default());
        let observer = Observer::start(&mesh, gauges)?;
        metrics.serve(&mesh, &state, move || observer.clone().read()).await?;
        tokio::select! {
            Err(error) = causeway_registrar::serve(mesh, &state, Timeouts { node, console, node_return }, redundancy, publisher) => Err(error),
            _ = terminate.recv() => Ok(ExitCode::SUCCESS),
        }
    })
}
