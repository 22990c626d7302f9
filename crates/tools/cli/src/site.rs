//! The commands that set up a site and run its relays.

mod doctor;
mod init;
mod metrics;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use causeway_mesh::Cluster;
use causeway_relay::Relay;
use tokio::signal::unix::{SignalKind, signal};

pub use self::metrics::MetricsOption;
use crate::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a cluster file and each domain's credentials
    Init(init::Init),
    /// Add a domain to the cluster file, and write its credentials
    AddDomain(init::Relays),
    /// End a domain's credentials, and write new ones for its next use
    Revoke { domain: String },
    /// Test this host, the cluster and a program, and say what to fix
    Doctor(doctor::Arguments),
    /// Run a relay, which joins its domain to the others
    Relay(RelayArguments),
}

#[derive(clap::Args)]
pub struct RelayArguments {
    /// The relay's domain
    #[arg(long)]
    domain: String,
    /// The relay's name in the cluster file
    #[arg(long)]
    name: String,
    /// A directory of its own, where it remembers revocations
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Never use UDP between relays. TCP is chosen without this where UDP is blocked
    #[arg(long)]
    tcp_only: bool,
    #[command(flatten)]
    metrics: MetricsOption,
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    match command {
        Command::Init(arguments) => init::init(arguments, globals)?,
        Command::AddDomain(relays) => init::add_domain(relays, globals)?,
        Command::Revoke { domain } => init::revoke(&domain, globals)?,
        Command::Doctor(arguments) => return doctor::examine(arguments, globals),
        Command::Relay(arguments) => relay(arguments, globals)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn relay(arguments: RelayArguments, globals: &Globals) -> anyhow::Result<()> {
    let RelayArguments { domain, name, state, tcp_only, metrics } = arguments;
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let domain = cluster.domain_named(&domain)?.id;
    std::fs::create_dir_all(&state).with_context(|| format!("cannot make {}", state.display()))?;
    crate::raise_descriptor_limit()?;
    crate::heap::trim_when_large()?;
    causeway_relay::runtime()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let relay = Relay::start(&cluster, domain, &name, &state, tcp_only).await?;
        metrics.serve(relay.mesh(), &state, || std::future::ready(Default::default())).await?;
        tokio::select! {
            error = relay.serve() => Err(error),
            _ = terminate.recv() => Ok(()),
        }
    })
}
