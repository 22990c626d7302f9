//! The `causeway` command: argument parsing, and what each command prints.

// The standard macros panic when a pipe is closed or a disk is full.
#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
extern crate causeway_process;

mod batch;
mod check;
mod fleet;
mod heap;
mod inspect;
mod lab;
mod node;
mod registrar;
mod resize;
mod run;
mod set;
mod signals;
mod site;
mod suspend;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Run an unmodified MPI job across firewalled clusters, and grow or shrink it while it runs.
#[derive(Parser)]
#[command(name = "causeway", version)]
struct Arguments {
    #[command(flatten)]
    globals: Globals,
    #[command(subcommand)]
    command: Command,
}

/// Options that every command takes.
#[derive(clap::Args)]
pub struct Globals {
    /// The cluster file
    #[arg(long, global = true, env = "CAUSEWAY_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Print one JSON value on standard output
    #[arg(long, global = true)]
    pub json: bool,
}

impl Globals {
    /// The cluster file that the user named.
    pub fn cluster_file(&self) -> anyhow::Result<&Path> {
        self.cluster
            .as_deref()
            .context("no cluster file: pass --cluster FILE or set CAUSEWAY_CLUSTER")
    }
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Run(run::Command),
    #[command(flatten)]
    Batch(batch::Command),
    #[command(flatten)]
    Resize(causeway_resize::Command),
    /// Forecast the gain, stalls and cost of a burst into clouds that need not exist yet, and start nothing
    Plan(causeway_resize::WhatIf),
    /// Take a snapshot of a job now, and return when it is safe
    Snapshot { job: String },
    /// Write a job to a directory, end its processes and free its nodes; `resume` runs it on
    Suspend(suspend::Options),
    /// Change a running job's options
    Set(set::Options),
    #[command(flatten)]
    Fleet(fleet::Command),
    #[command(flatten)]
    Inspect(inspect::Command),
    #[command(flatten)]
    Check(check::Command),
    #[command(flatten)]
    Site(site::Command),
    #[command(flatten)]
    Node(node::Command),
    #[command(flatten)]
    Registrar(registrar::Command),
    #[command(flatten)]
    Lab(lab::Command),
    /// Print a shell's completions for this command
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn is_daemon(&self) -> bool {
        matches!(
            self,
            Self::Node(node::Command::Agent(_))
                | Self::Site(site::Command::Relay(_))
                | Self::Registrar(_)
        )
    }
}

/// Runs the command that the process's arguments name. No thread exists yet when a command starts,
/// so it may still change namespaces, and it builds the runtime that suits it.
pub fn main() -> ExitCode {
    let Arguments { globals, command } =
        Arguments::parse_from(run::as_mpiexec(std::env::args_os().collect()));
    start_logging(command.is_daemon());
    exit_on_panic();
    signals::survive_file_size_limit();
    heap::keep_freed_memory();
    let result = match command {
        Command::Run(command) => run::execute(command, &globals),
        Command::Batch(command) => batch::execute(command, &globals),
        Command::Resize(command) => resize::execute(command, &globals),
        Command::Plan(what_if) => resize::plan(&what_if, &globals),
        Command::Snapshot { job } => resize::snapshot(&job, &globals),
        Command::Suspend(options) => suspend::execute(options, &globals),
        Command::Set(options) => set::execute(options, &globals),
        Command::Fleet(command) => fleet::execute(command, &globals),
        Command::Inspect(command) => inspect::execute(command, &globals),
        Command::Check(command) => check::execute(command, &globals),
        Command::Site(command) => site::execute(command, &globals),
        Command::Node(command) => node::execute(command, &globals),
        Command::Registrar(command) => registrar::execute(command, &globals),
        Command::Lab(command) => lab::execute(command, &globals),
        Command::Completions { shell } => print_completions(shell),
    };
    let status = result.unwrap_or_else(|error| {
        eprintln!("causeway: {error:#}");
        match error.downcast_ref() {
            Some(causeway_membership_driver::NoLeader { may_have_acted: true }) => {
                causeway_resize::PENDING.into()
            }
            _ => ExitCode::FAILURE,
        }
    });
    let Some(error) = causeway_process::print::failure() else { return status };
    eprintln!("causeway: the command has ended, but its output could not be written: {error}");
    if status == ExitCode::SUCCESS { ExitCode::FAILURE } else { status }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "causeway", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}

/// For a process that holds a socket or file for each of many others. The usual limit is 1,024.
fn raise_descriptor_limit() -> rustix::io::Result<()> {
    raise_limit(Resource::Nofile)
}

fn raise_limit(resource: Resource) -> rustix::io::Result<()> {
    let maximum = getrlimit(resource).maximum;
    setrlimit(resource, Rlimit { current: maximum, maximum })
}

/// A runtime outlives the panic of a task, and a daemon without one of its tasks would look healthy
/// while its jobs hang. Every daemon may be killed at any time, and its successor carries on.
fn exit_on_panic() {
    /// What Rust exits with after a panic of the main thread.
    const STATUS: i32 = 101;
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(STATUS);
    }));
}

/// A daemon also keeps its latest lines for `causeway logs`, by default with more of them.
fn start_logging(is_daemon: bool) {
    use tracing_subscriber::prelude::*;
    let filter = |default: &str| {
        let chosen = std::env::var("CAUSEWAY_LOG").ok().filter(|it| !it.is_empty());
        let filter = tracing_subscriber::EnvFilter::builder()
            .with_default_directive(tracing::Level::WARN.into());
        filter.parse_lossy(chosen.as_deref().unwrap_or(default))
    };
    let layer = || tracing_subscriber::fmt::layer().with_ansi(false).log_internal_errors(false);
    let mut layers = vec![layer().with_writer(std::io::stderr).with_filter(filter("warn")).boxed()];
    if is_daemon {
        let recent = layer().with_writer(|| causeway_mesh::recent_log::Recorder);
        layers.push(recent.with_filter(filter("info")).boxed());
    }
    tracing_subscriber::registry().with(layers).init();
}
