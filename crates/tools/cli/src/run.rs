//! `run`, `resume` and `attach`, and the process of a detached job's console.

mod hydra;
mod srun;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;
use std::time::Duration;

use causeway_console::{
    Duty, KeptJob, Launch, Options, OutputMode, ResumeOptions, Returned, attach,
};
use causeway_membership_driver::Client;
use causeway_mesh::{Cluster, Delegated, Mesh};
use causeway_wire::environment::{BATCH_VARIABLES, UNSAID_STEPS};
use clap::Parser;
pub use hydra::as_mpiexec;

use crate::batch::announce_console;
use crate::fleet::rent::Renter;
use crate::{Arguments, Globals};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a job, print its output, and exit with its status (also as `mpiexec`, `mpirun` and `srun`)
    Run(Box<Options>),
    /// Run a suspended or kept job on, as `run` does
    Resume {
        #[command(flatten)]
        options: Box<ResumeOptions>,
        /// Standard input begins again at its first byte, as it must if a lost `run` was reading a pipe
        #[arg(long)]
        same_input: bool,
    },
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
    // `resume` changes the working directory and the environment.
    let variables = Vec::from_iter(std::env::vars_os());
    let cluster_file = globals.cluster_file().and_then(|file| Ok(std::path::absolute(file)?));
    let returned = match perform(command, globals, &variables) {
        Ok(status) => return Ok(status),
        Err(error) => error.downcast::<Returned>()?,
    };
    eprintln!("causeway: {returned}");
    let words = ["resume", "--as-before", "--cluster"];
    let mut resume = own_program();
    resume.args(words).args([cluster_file?, returned.0]).env_clear().envs(variables);
    Err(resume.exec().into())
}

/// `variables` are those with which this process began.
fn perform(
    command: Command,
    globals: &Globals,
    variables: &[(OsString, OsString)],
) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(mut options) => {
            options.placement.read_host_file()?;
            // Nodes pass over an interface that they lack, so a misspelt one must be caught here.
            options.interface.as_deref().map(causeway_wire::interface::address_of).transpose()?;
            if options.has_unsaid_steps() {
                eprintln!("causeway: {UNSAID_STEPS}");
            }
            start(&options, globals, None, variables)
        }
        Command::Resume { options: mut resuming, same_input } => {
            resuming.placement.read_host_file()?;
            let cluster = Cluster::load(&std::path::absolute(globals.cluster_file()?)?)?;
            if let Some(shelved) = resuming.find_shelved()? {
                with_client(&cluster, None, async |client| {
                    if !resuming.unattended {
                        shelved.bar_restart(client).await;
                    }
                    shelved.gather_within(client, resuming.placement.wait).await.map(|()| 0)
                })?;
                // Only a process with one thread may take on the job's environment.
                return Err(own_program().args(std::env::args_os().skip(1)).exec().into());
            }
            let mut kept = KeptJob::open(&resuming)?;
            kept.take_input(same_input)?;
            let (_, mut options) = parse_run(kept.assume()?)?;
            keep_own_allocation(variables);
            let bar_restart = (!resuming.unattended).then(|| kept.restart_bar());
            kept.adapt(&mut options, *resuming)?;
            let launch = Launch::resume(&options, options.parts()?, kept);
            with_client(&cluster, None, async |client| {
                if let Some(bar_restart) = bar_restart {
                    bar_restart(client).await;
                }
                rent_and_launch(launch, client, &cluster, Vec::new(), globals, variables).await
            })
        }
        Command::Attach { job, label, output } => {
            let cluster = Cluster::load(globals.cluster_file()?)?;
            with_client(&cluster, None, async |client| attach(client, &job, label, output).await)
        }
        Command::Console => {
            rustix::process::setsid()?;
            let duty = Duty::assume()?;
            let (globals, mut options) = parse_run(&duty.arguments)?;
            options.placement.hosts.clone_from(&duty.hosts);
            duty.resumption.iter().for_each(|resumption| resumption.adapt(&mut options));
            start(&options, &globals, Some(duty), &[])
        }
    }
}

pub fn own_program() -> std::process::Command {
    let mut command = std::process::Command::new("/proc/self/exe");
    command.arg0("causeway");
    command
}

/// A batch system's rules for signals hold if `resume` is in an allocation, wherever the first `run` was.
#[allow(unsafe_code)]
fn keep_own_allocation(variables: &[(OsString, OsString)]) {
    // SAFETY: no thread exists yet when a command starts.
    unsafe {
        for wanted in BATCH_VARIABLES {
            match variables.iter().find(|(name, _)| name == wanted) {
                Some((name, value)) => std::env::set_var(name, value),
                None => std::env::remove_var(wanted),
            }
        }
    }
}

fn parse_run(arguments: &[OsString]) -> anyhow::Result<(Globals, Box<Options>)> {
    match Arguments::try_parse_from(arguments)? {
        Arguments { globals, command: crate::Command::Run(Command::Run(options)) } => {
            Ok((globals, options))
        }
        _ => anyhow::bail!("a console takes the command line of `run`"),
    }
}

fn start(
    options: &Options,
    globals: &Globals,
    duty: Option<Duty>,
    variables: &[(OsString, OsString)],
) -> anyhow::Result<ExitCode> {
    let parts = options.parts().unwrap_or_else(|error| error.exit());
    let cluster = match duty.as_ref().and_then(|duty| duty.resumption.as_ref()) {
        Some(resumption) => Cluster::load(std::path::Path::new(&resumption.cluster_file))?,
        None => Cluster::load(globals.cluster_file()?)?,
    };
    let delegated = duty.as_ref().map(|duty| duty.credentials.clone());
    let launch = Launch::prepare(options, parts, duty)?;
    let arguments = as_mpiexec(std::env::args_os().collect());
    with_client(&cluster, delegated, async |client| {
        rent_and_launch(launch, client, &cluster, arguments, globals, variables).await
    })
}

async fn rent_and_launch(
    launch: Launch<'_>,
    client: &Client,
    cluster: &Cluster,
    arguments: Vec<OsString>,
    globals: &Globals,
    variables: &[(OsString, OsString)],
) -> anyhow::Result<u8> {
    announce_console(variables, client.mesh().id())?;
    let renter = Renter::start(client, cluster, &launch, variables).await?;
    let status = launch.start(client, cluster, arguments, globals.json).await;
    if let Some(renter) = renter {
        renter.finish().await;
    }
    status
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
