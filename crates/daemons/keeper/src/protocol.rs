//! What an agent and a keeper say to each other.

use std::ffi::OsString;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use crate::{LateSignal, WatchPlan};

/// The most input that a keeper has been given and its process has not read: one piece, and a full pipe.
pub const INPUT_BYTES_IN_FLIGHT_MAX: usize = 2 << 20;

/// A process to start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    pub program: OsString,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: OsString,
    pub limits: Limits,
    /// A process whose user and mount namespaces to enter.
    pub namespaces_of: Option<u32>,
    /// For a restorer: the name under which keepers meet to share an IPC namespace.
    pub ipc_namespace: Option<String>,
    /// For a restorer: the mounts and user ids that its rank had of its own.
    pub container: Option<Box<causeway_watch::container::Container>>,
    /// Without one, it has the machine's.
    pub host_name: Option<String>,
    /// Whether standard input is a pipe. Otherwise it is empty.
    pub reads_input: bool,
    /// Whether to end it if it loads stock MPICH.
    pub watches_pmi: bool,
    /// Whether it stands still while the keeper has had no agent for as long as a node may be silent.
    pub needs_agent: bool,
    /// Whether a signal that reaches the keeper has reached the process too.
    pub is_under_slurm: bool,
    /// Without one, any pid will do.
    pub pids: Option<Box<crate::PidRule>>,
    pub watch: Option<Box<WatchPlan>>,
    pub tag: Vec<u8>,
    /// A file that the keeper removes before it starts the process. If the file is gone, it starts none.
    pub permit: Option<std::path::PathBuf>,
}

/// The resource limits and file mode mask that a rank takes over from the `run` command.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Limits {
    soft: Vec<Option<u64>>,
    mask: Option<u32>,
}

impl Limits {
    const RESOURCES: [Resource; 8] = [
        Resource::Stack,
        Resource::Core,
        Resource::Nofile,
        Resource::Memlock,
        Resource::Fsize,
        Resource::Cpu,
        Resource::As,
        Resource::Data,
    ];

    /// This process's own. Call it before other threads create files: reading the mask sets it briefly.
    pub fn current() -> Self {
        let mask = rustix::process::umask(rustix::fs::Mode::empty());
        rustix::process::umask(mask);
        Self {
            soft: Self::RESOURCES.map(|resource| getrlimit(resource).current).to_vec(),
            mask: Some(mask.bits()),
        }
    }

    /// Adopts them, as far as this host's hard limits allow.
    pub(crate) fn apply(&self) -> std::io::Result<()> {
        for (resource, &soft) in Self::RESOURCES.into_iter().zip(&self.soft) {
            let maximum = getrlimit(resource).maximum;
            setrlimit(
                resource,
                Rlimit { current: soft.into_iter().chain(maximum).min(), maximum },
            )?;
        }
        if let Some(mask) = self.mask {
            rustix::process::umask(rustix::fs::Mode::from_bits_truncate(mask));
        }
        Ok(())
    }
}

/// See [`Channel::Contact`].
pub const SIGNAL_ADDRESS: &str = "@signal-";
/// Follows such an address, with a position in the job's signals. It is no contact if `run` has that signal from there on.
pub const UNLESS_FROM: char = '?';
/// These stand for whatever a `signalfd` or a static command may have taken, which nobody sees.
pub const SIGNALFD_ADDRESS: &str = "@signalfd";
pub const STATIC_SIGNALS_ADDRESS: &str = "@static-signals";
/// The same for a handler that a program with the library has set by a raw call.
pub const RAW_SIGNALS_ADDRESS: &str = "@raw-signals";

/// The address of a write in a directory of a node's own disk. Only those end in a slash.
pub(crate) fn own_disk_address(directory: &Path) -> String {
    /// Its ancestors cover it, and a chunk's text is cut.
    const BYTES_MAX: usize = 300;
    let fits = |it: &&str| it.len() <= BYTES_MAX;
    let text = directory.ancestors().filter_map(Path::to_str).find(fits).unwrap_or_default();
    format!("{}/", text.trim_end_matches('/'))
}

pub fn is_own_disk_address(address: &str) -> bool {
    address.starts_with('/') && address.ends_with('/')
}

/// What stands for an address for which a list has no room.
pub fn overflow_address(address: &str) -> &'static str {
    if is_own_disk_address(address) { "/" } else { "" }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Channel {
    Output,
    Error,
    /// Each chunk is a command line that the process has run while it was watched.
    Command,
    /// Each chunk says what it has done that no rollback can undo.
    Irreversible,
    /// The process has begun to wait for standard input, at the offset in the chunk's 8 bytes. With none, it has ceased.
    InputAwaited,
    /// Each chunk is an address outside the job that it has sent to. An empty one stands for any address,
    /// and [`SIGNAL_ADDRESS`] with a number for an outsider's signal.
    Contact,
    /// Each chunk is a line of Causeway's own, which no rollback takes back.
    Notice,
    /// The names of the files that it has made or changed, each with a zero byte after it. An empty one ends the list.
    Changed,
}

/// A piece of a process's output. Pieces count from zero, over all channels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub number: u64,
    pub channel: Channel,
    pub bytes: Vec<u8>,
}

/// A piece of standard input. An empty one is the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Exited(i32),
    Signalled(i32),
    NotStarted(String),
    /// A guard has killed it.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToKeeper {
    /// The first message to a new keeper.
    Launch(Box<Launch>),
    Tag(Vec<u8>),
    /// Signals the process that was launched, and its whole process group if `to_group`, as a terminal would.
    Signal {
        number: i32,
        to_group: bool,
        /// A descendant that gets it too.
        also: Option<u32>,
    },
    /// Signals one descendant alone, with one of the job's signals that its wrapper has had.
    SignalDescendant(u32, i32),
    /// How many of the job's signals are behind the process.
    SignalsPassed(usize),
    /// Kills it and all its descendants. Their output is still delivered.
    Kill,
    /// The console has all output before this chunk.
    Taken(u64),
    /// The way to the console is new: say again all that it has not answered.
    Repeat,
    /// Standard input goes on at this offset. No input is asked for until this is known.
    InputFrom(u64),
    Input(Input),
    /// Answer with [`FromKeeper::Flushed`] once the console has all that was written so far.
    Flush,
    /// Kills whatever still runs, drops its output, and ends the keeper.
    Quit,
    /// The job cannot wait long for the commands that the ended process has left running.
    Hurry(Haste),
    /// Whether the node is cut off from home, whose files those commands may be waiting for.
    Cut(bool),
    /// A new agent has found that the job still wants the process. See [`Launch::needs_agent`].
    Resume,
    /// The job still had this node after that [`FromKeeper::Paused`].
    Confirm(u32),
    /// No relay answers this node, which to the job is the same as a pause.
    CutOff,
    /// As [`Self::Kill`], for a copy that a move has replaced. This is the rank or its wrapper.
    Retire(u32),
    /// For the processes from this one down.
    LateSignals(u32, Vec<LateSignal>),
    /// The process stands still for a snapshot, and may run on before the mark. Hold its calls on files, its further
    /// output and its requests for input. [`Self::Flush`] then speaks of this moment. Answer with [`FromKeeper::Holding`].
    Hold(u32),
    /// The mark has come, or the snapshot has failed. It fails with its agent too, which therefore ends a hold.
    LetThrough,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Haste {
    /// More than the job's end waits for them.
    Some,
    /// The user has said that they may be killed, so they get no more than after a failure.
    Great,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromKeeper {
    /// The first message on each connection.
    Hello {
        tag: Vec<u8>,
        pid: Option<u32>,
    },
    Output(Chunk),
    InputWanted(u64),
    /// The process has been given some standard input.
    InputBegun,
    /// Says how much standard input the process has read.
    Flushed {
        input_offset: u64,
    },
    /// The keeper itself has had one of the signals that are meant for ranks.
    Signalled,
    /// It has had this many `SIGTERM`s while the process or its commands ran.
    Terminated(u32),
    /// The commands that the process left running have been killed. This comes before [`Self::Finished`].
    KilledLeftovers,
    /// The launched process has ended. Output may follow.
    Ended(Ending),
    /// No descendant is left, and the console has all output.
    Finished,
    /// The `SIGTERM` that has ended the process was raised by a handler. This comes before [`Self::Ended`].
    Reraised,
    /// The keeper has stood still this many times, and holds changes to files until [`ToKeeper::Confirm`].
    Paused(u32),
    /// What [`ToKeeper::Retire`] has found. This comes before [`Self::Ended`].
    LateSignals(Vec<LateSignal>),
    /// Whatever the process does from now on is held. The number is that of the order.
    Holding(u32),
}
