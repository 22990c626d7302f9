//! `run` and `attach`, and the process of a detached job's console.

mod hydra;

use std::process::ExitCode;
use std::time::Duration;

use causeway_console::{Duty, Launch, Options, OutputMode, attach, read_host_file};
use causeway_membership_driver::Client;
use causeway_mesh::{Cluster, Delegated, Mesh};
use clap::Parser;
pub use hydra::as_mpiexec;

use crate::{Arguments, Globals};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a job, print its output, and exit with its status (also as `mpiexec` and `mpirun`)
    Run(Box<Options>),
    /// Print a detached job's output from its start, and exit with its status
    Attach {
        /// The job's name or id
        job: String,
        /// Start each line of output with its rank's member number [default: as the job was started]
        #[arg(long)]
        label: bool,
        /// When standard output gets its lines, if it is a pipe of its own [default: as the job was started]
        #[arg(long, env = "CAUSEWAY_OUTPUT", value_enum)]
        output: Option<OutputMode>,
    },
    #[command(hide = true)]
    Console,
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(mut options) => {
            if let Some(file) = &options.hostfile {
                options.hosts = read_host_file(file)?;
            }
            start(&options, globals, None)
        }
        Command::Attach { job, label, output } => {
            let cluster = Cluster::load(globals.cluster_file()?)?;
            with_client(&cluster, None, async |client| attach(client, &job, label, output).await)
        }
        Command::Console => {
            rustix::process::setsid()?;
            let duty = Duty::assume()?;
            let Arguments { globals, command } = Arguments::try_parse_from(&duty.arguments)?;
            let crate::Command::Run(Command::Run(mut options)) = command else {
                anyhow::bail!("a console takes the command line of `run`");
            };
            options.hosts.clone_from(&duty.hosts);
            start(&options, &globals, Some(duty))
        }
    }
}

fn start(options: &Options, globals: &Globals, duty: Option<Duty>) -> anyhow::Result<ExitCode> {
    let parts = options.parts().unwrap_or_else(|error| error.exit());
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let delegated = duty.as_ref().map(|duty| duty.credentials.clone());
    let launch = Launch::prepare(options, parts, duty)?;
    let arguments = as_mpiexec(std::env::args_os().collect());
    with_client(&cluster, delegated, async |client| {
        launch.start(client, &cluster, arguments, globals.json).await
    })
}

/// Connects with the `delegated` credentials of a detached job, or else as the operator.
fn with_client(
    cluster: &Cluster,
    delegated: Option<Delegated>,
    work: impl AsyncFnOnce(&Client) -> anyhow::Result<u8>,
) -> anyhow::Result<ExitCode> {
    // Every file that a remote rank has open is open in the console.
    crate::raise_descriptor_limit()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let status = runtime.block_on(async {
        let client = match delegated {
            Some(delegated) => Client::new(&Mesh::visitor(cluster, &delegated.into()).await?),
            None => Client::connect(cluster).await?,
        };
        let status = work(&client).await;
        client.mesh().close().await;
        status
    });
    // Removes the markers, and does not wait for a write that nobody reads.
    runtime.shutdown_timeout(Duration::from_millis(200));
    status.map(ExitCode::from)
}
