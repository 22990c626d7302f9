//! The command line of `run`.

use std::ffi::OsString;
use std::num::NonZeroU32;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::time::Duration;

use causeway_mover::Cpu;
use causeway_placement::{RANKS_MAX, Share};
use causeway_wire::direct::FABRIC_VARIABLE;
use causeway_wire::environment::{
    LEAVE_UNCLOSED_VARIABLE, ONE_BARRIER_VARIABLE, STEP_BARRIERS_VARIABLE,
};
use causeway_wire::interface::INTERFACE_VARIABLE;
use causeway_wire::{Allowances, SendMode, SnapshotPolicy};
use clap::Parser;
use clap::builder::{OsStringValueParser, TypedValueParser};

use super::allowed::Allowed;
use super::hosts::Host;
use super::output::OutputMode;

/// Verbs take the kernel out of a message's way: a card needs no system call to send or to poll, and a hop on InfiniBand is
/// reported at a quarter of TCP's time. They are off by default because only software RoCE has run them, which shows their
/// logic but not their speed or a driver's habits. Turn them on where nodes have cards, and make `auto` the default once a
/// real card has run `tests/recovery/verbs.rs` and beaten UDP. See `journal/verbs.md`.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
enum Fabric {
    /// Verbs where both ends have an RDMA device, and UDP elsewhere
    Auto,
    /// The same, but the job does not start unless each of its first ranks can open a device
    Verbs,
    /// Never verbs
    #[default]
    Udp,
}

impl Fabric {
    fn for_ranks(self) -> Option<&'static str> {
        match self {
            Self::Auto => Some("auto"),
            Self::Verbs => Some("verbs"),
            Self::Udp => None,
        }
    }
}

#[derive(clap::Args)]
pub struct Options {
    /// The job's name [default: the program's]
    #[arg(long, value_name = "JOB")]
    pub name: Option<String>,
    #[command(flatten)]
    pub placement: Placement,
    /// Cut each node's ranks into hosts of K, which behave as separate machines [default: a host is a node]
    #[arg(long, value_name = "K")]
    pub ranks_per_host: Option<NonZeroU32>,
    /// Let ranks join and leave where a step begins: at every Nth barrier on MPI_COMM_WORLD, or with no N at causeway_pending
    #[arg(long, value_name = "N", num_args = 0..=1, require_equals = true, value_parser = clap::value_parser!(u32).range(1..))]
    pub elastic: Option<Option<u32>>,
    /// Let a rank leave at a barrier while it has a file open for writing, or tasks in a Python pool
    #[arg(long, requires = "elastic")]
    pub leave_unclosed: bool,
    /// Record what every rank sends and receives, for `causeway check`
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    /// When a send to another domain completes
    #[arg(long, value_enum, default_value_t = Sends::Confirmed)]
    pub sends: Sends,
    /// Fail a send that one known cut has held up for this long [default: wait]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub send_timeout: Option<Duration>,
    /// Serve this directory from home too, like the working directory
    #[arg(long, value_name = "DIR")]
    pub files: Vec<PathBuf>,
    /// Treat this as each host's own temporary directory, like /tmp, even if it is a $TMPDIR that all nodes share
    #[arg(long, value_name = "DIR")]
    pub scratch: Vec<PathBuf>,
    /// Hold ranks to these processor features, such as x86-64-v3, so that they can move to older processors
    #[arg(long, value_name = "FEATURES")]
    pub cpu_baseline: Option<Cpu>,
    /// The cores that each rank can keep busy [default: OMP_NUM_THREADS, or what it is seen to use]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1 << 16))]
    cores_per_rank: Option<u32>,
    /// Bind each rank, on every node that it comes to: none, hwthread, core, l2cache, l3cache, numa or socket
    #[arg(long, value_name = "LEVEL[:N]")]
    bind_to: Option<causeway_wire::cores::Binding>,
    /// Send ranks' datagrams over this interface, such as ib0, on each node that has it [default: the agent's]
    #[arg(long, value_name = "NAME")]
    pub interface: Option<String>,
    /// What carries ranks' datagrams inside a domain
    #[arg(long, value_enum, default_value_t)]
    fabric: Fabric,
    /// Set a variable for all programs
    #[arg(long, value_name = "NAME=VALUE", value_parser = variable())]
    pub genv: Vec<(OsString, OsString)>,
    /// When to copy the job, so that it outlives its nodes: from its first rank outside home, never, or at this period
    #[arg(long, value_name = "auto|off|SECONDS", default_value = "auto", value_parser = snapshot_policy)]
    pub snapshots: SnapshotPolicy,
    /// When standard output gets its lines, if it is a pipe that standard error does not share
    #[arg(long, env = "CAUSEWAY_OUTPUT", value_enum, default_value_t = OutputMode::Safe)]
    pub output: OutputMode,
    /// Print the job's name and exit once it runs; `attach` shows its output
    #[arg(long)]
    pub detach: bool,
    /// Start each line of output with its rank's member number
    #[arg(long)]
    pub label: bool,
    #[command(flatten)]
    allowed: Allowed,
    #[command(flatten)]
    first: Part,
}

/// Where a job starts.
#[derive(clap::Args)]
pub struct Placement {
    /// Give ranks to domains in rank order, as in home:8,east:8 [default: all at home]
    #[arg(long, value_name = "DOMAIN:N", value_delimiter = ',')]
    pub on: Vec<Share>,
    /// Deal ranks to these nodes in turn, N at a time
    #[arg(long, value_name = "NODE[:N]", value_delimiter = ',', action = clap::ArgAction::Set, conflicts_with = "on")]
    pub hosts: Vec<Host>,
    /// The same, from a file with one node a line
    #[arg(long, value_name = "FILE", conflicts_with_all = ["on", "hosts"])]
    pub hostfile: Option<PathBuf>,
    /// Deal this many ranks at a time to each node
    #[arg(long, value_name = "N", conflicts_with = "on", value_parser = clap::value_parser!(u32).range(1..))]
    pub ppn: Option<u32>,
    /// Wait this long for the domains or nodes to come up, and not fail at once
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub wait: Option<Duration>,
    /// For a `run` that has come back: the job, which [stays where it was](super::hosts::as_before).
    #[arg(skip)]
    pub(crate) former: Option<Box<causeway_membership::Job>>,
    /// Whether that job is resumed with no user's word.
    #[arg(skip)]
    pub(crate) is_unattended: bool,
}

impl Placement {
    pub fn read_host_file(&mut self) -> anyhow::Result<()> {
        if let Some(file) = &self.hostfile {
            self.hosts = super::hosts::read(file)?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Sends {
    /// Once the message is in the receiver's memory
    Confirmed,
    /// A small one at once, until the link is seen to be down
    Buffered,
}

impl From<Sends> for SendMode {
    fn from(sends: Sends) -> Self {
        match sends {
            Sends::Confirmed => Self::Confirmed,
            Sends::Buffered => Self::Buffered,
        }
    }
}

/// One program of the job.
#[derive(Clone, Debug, Parser)]
#[command(name = "causeway run ... :", no_binary_name = true, about = None)]
pub struct Part {
    /// The number of ranks
    #[arg(short = 'n', value_name = "N", required_unless_present = "every_slot", value_parser = clap::value_parser!(u32).range(1..=i64::from(RANKS_MAX)))]
    pub ranks: Option<u32>,
    /// What `mpiexec` does with no `-n`: a rank for each slot of the hosts, or else one
    #[arg(long, hide = true, conflicts_with = "ranks")]
    every_slot: bool,
    /// This program's working directory [default: the current one]
    #[arg(long, value_name = "DIR")]
    pub wdir: Option<PathBuf>,
    /// Set a variable for this program
    #[arg(long, value_name = "NAME=VALUE", value_parser = variable())]
    pub env: Vec<(OsString, OsString)>,
    /// The program and its arguments. `: -n M PROGRAM ARGS...` adds another program
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    pub command: Vec<OsString>,
}

impl Options {
    pub fn allowances(&self) -> anyhow::Result<Allowances> {
        self.allowed.resolve()
    }

    /// The variables that tell ranks of the options about cores, steps and the network.
    pub fn variables(&self) -> impl Iterator<Item = (OsString, OsString)> {
        let cores =
            self.cores_per_rank.map(|cores| (causeway_cores::CORES_VARIABLE, cores.to_string()));
        let binding =
            self.bind_to.map(|level| (causeway_cores::BINDING_VARIABLE, level.to_string()));
        let barriers =
            self.elastic.flatten().map(|barriers| (STEP_BARRIERS_VARIABLE, barriers.to_string()));
        cores
            .into_iter()
            .chain(binding)
            .chain(barriers)
            .chain(self.leave_unclosed.then(|| (LEAVE_UNCLOSED_VARIABLE, "1".into())))
            .chain(self.interface.clone().map(|name| (INTERFACE_VARIABLE, name)))
            .chain(self.fabric.for_ranks().map(|name| (FABRIC_VARIABLE, name.into())))
            .map(|(name, value)| (name.into(), value.into()))
    }

    /// Whether the job is elastic, and the user has not said where its steps begin.
    pub fn has_unsaid_steps(&self) -> bool {
        let mut variables = std::env::vars_os().chain(self.genv.iter().cloned());
        self.elastic == Some(None)
            && !variables.any(|it| it.0 == ONE_BARRIER_VARIABLE && it.1 == "1")
    }

    /// The programs, split at each colon.
    pub fn parts(&self) -> Result<Vec<Part>, clap::Error> {
        if self.elastic.is_some() && matches!(self.snapshots, SnapshotPolicy::Every(_)) {
            return Err(clap::Error::raw(
                clap::error::ErrorKind::ArgumentConflict,
                "an --elastic job has no snapshots: it goes on without the ranks that it loses\n",
            ));
        }
        let mut pieces = self.first.command.split(|word| word == ":");
        let first =
            Part { command: pieces.next().unwrap_or_default().to_vec(), ..self.first.clone() };
        if first.command.is_empty() {
            return Err(clap::Error::raw(
                clap::error::ErrorKind::TooFewValues,
                "name a program before the colon\n",
            ));
        }
        std::iter::once(Ok(first)).chain(pieces.map(Part::try_parse_from)).collect()
    }
}

/// Reads the value of `--snapshots`.
pub fn snapshot_policy(text: &str) -> Result<SnapshotPolicy, &'static str> {
    match (text, text.parse()) {
        ("auto", _) => Ok(SnapshotPolicy::Auto),
        ("off", _) => Ok(SnapshotPolicy::Off),
        (_, Ok(seconds @ 0.001..=1e6)) => {
            Ok(SnapshotPolicy::Every(Duration::from_secs_f64(seconds)))
        }
        _ => Err("expected auto, off, or a number of seconds from 0.001 to 1000000"),
    }
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let time = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    time.filter(|time| !time.is_zero() && time.as_secs() < 1 << 32)
        .ok_or("expected a number of seconds above zero")
}

fn variable() -> impl TypedValueParser<Value = (OsString, OsString)> {
    OsStringValueParser::new().try_map(|text| {
        let at = text
            .as_bytes()
            .iter()
            .position(|&byte| byte == b'=')
            .filter(|&at| at > 0)
            .ok_or("expected NAME=VALUE")?;
        let part = |bytes: &[u8]| OsString::from_vec(bytes.to_vec());
        Ok::<_, &str>((part(&text.as_bytes()[..at]), part(&text.as_bytes()[at + 1..])))
    })
}
