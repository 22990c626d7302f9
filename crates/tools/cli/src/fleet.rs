//! The commands that take nodes out of service.

mod drain;
mod own;
pub mod rent;
mod restart;
mod spot;
pub mod supply;

use std::process::ExitCode;
use std::time::Duration;

use causeway_fleet::{Fleets, watchdog};
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;
use causeway_resize::seconds;
use tokio::runtime::{Builder, Runtime};

use crate::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move every job's ranks off nodes, and keep those nodes empty
    Drain(Drain),
    /// Let drained nodes take ranks again
    Undrain {
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Run the cluster file's stop command for those of these nodes that no job holds
    Stop {
        #[arg(required = true, value_name = "DOMAIN|NODE")]
        nodes: Vec<String>,
    },
    /// Start and stop nodes for a job's standing offer, until that ends. `grow` leaves one running
    Supply(supply::Arguments),
    /// Wait for this cloud machine's notice of eviction, and then drain it
    WatchSpot(spot::Arguments),
    #[command(hide = true)]
    Rent(rent::Arguments),
    #[command(hide = true)]
    Watchdog { limit_ms: u64 },
}

#[derive(clap::Args)]
pub struct Drain {
    #[arg(required_unless_present = "own", value_name = "NODE")]
    nodes: Vec<String>,
    /// Drain this machine, until it next boots. It needs no operator's credentials
    #[arg(long = "self", conflicts_with_all = ["nodes", "dry_run", "no_stop"])]
    own: bool,
    /// Show each job's plan, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Leave the nodes running, although the cluster file has a command that stops them
    #[arg(long)]
    no_stop: bool,
    /// Give up this long after the command began [default: as for each job's `shrink`; 120 with --self]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    deadline: Option<Duration>,
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    let json = globals.json;
    match command {
        Command::WatchSpot(arguments) => spot::watch(&arguments, json),
        Command::Watchdog { limit_ms } => watchdog::serve(Duration::from_millis(limit_ms)),
        Command::Drain(Drain { own: true, deadline, .. }) => own::drain(deadline, json),
        Command::Drain(arguments) => as_operator(globals, async |client, fleets| {
            drain::drain(client, fleets, &arguments, json).await
        }),
        Command::Undrain { nodes } => as_operator(globals, async |client, fleets| {
            drain::undrain(client, fleets, &nodes, json).await
        }),
        Command::Supply(arguments) => {
            // Gathering a job blocks in place, which needs a worker.
            let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            as_operator_on(runtime, globals, async |client, fleets| {
                supply::serve(client, fleets, &arguments).await
            })
        }
        Command::Rent(arguments) => as_operator(globals, async |client, fleets| {
            rent::serve(client, fleets, &arguments).await
        }),
        Command::Stop { nodes } => as_operator(globals, async |client, fleets| {
            drain::stop_named(client, fleets, &nodes, json).await
        }),
    }
}

/// Runs a command that talks to the registrars.
pub fn as_operator(
    globals: &Globals,
    command: impl AsyncFnOnce(&Client, &Fleets) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    as_operator_on(Builder::new_current_thread().enable_all().build()?, globals, command)
}

fn as_operator_on(
    runtime: Runtime,
    globals: &Globals,
    command: impl AsyncFnOnce(&Client, &Fleets) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let fleets = Fleets::load(&cluster)?;
    runtime.block_on(async {
        let client = Client::connect(&cluster).await?;
        let status = command(&client, &fleets).await;
        client.mesh().close().await;
        status
    })
}
