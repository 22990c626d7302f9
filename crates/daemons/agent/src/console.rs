//! What an agent and a job's console, the `run` command, say to each other.

mod vouching;

use std::collections::BTreeSet;
use std::ffi::OsString;

use causeway_access::{Claimant, Claims, DirectoryId, TemporaryName};
use causeway_files::{CodeFile, MountTable, Share};
use causeway_keeper::{Baseline, ChangedAhead, Chunk, Input, Limits, OpenFile, UndoScope};
use causeway_membership::CopyId;
use causeway_mover::Cpu;
use causeway_temporary::Application;
pub use causeway_temporary::{Scratch, Site};
use causeway_wire::{JobId, SnapshotId, Timeline};
use serde::{Deserialize, Serialize};

pub(crate) use self::vouching::{Askers, Right, is_vouched_for};
pub use self::vouching::{Holdings, vouch_for_nodes};

/// The agent sends `()` and gets the [`Context`]. If it sends a second, it gets one whose shares have
/// markers. Those stay until it closes the stream.
pub const CONTEXT_SERVICE: &str = "context";

/// The agent sends `()` and gets some targets of the links in the job's directories, one for each place.
pub const TARGETS_SERVICE: &str = "targets";

/// The agent sends `()` and gets a [`PidGrant`](causeway_membership::PidGrant) for the ranks that it starts.
pub const PIDS_SERVICE: &str = "pids";

/// The console answers only a node that the job still has.
pub const STANDING_SERVICE: &str = "standing";

/// The agent sends `()` and gets the inode numbers of the files whose names rollbacks have given to copies.
pub const REPLACED_SERVICE: &str = "replaced";

/// The agent sends [`OpenFiles`], and gets whether the console has noted them, or why not.
pub const OPEN_FILES_SERVICE: &str = "open-files";

/// The agent sends the names of its ranks' open inputs, and gets their [`Baseline`], if there can be one.
pub const BASELINE_SERVICE: &str = "baseline";

/// Carries [`ToConsole`] and [`FromConsole`] for all of a node's ranks.
pub const TERMINAL_SERVICE: &str = "terminal";

/// The agent's service. The console sends a [`TemporaryQuestion`], and gets the bytes of its answer.
pub const TEMPORARY_SERVICE: &str = "temporary";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TemporaryQuestion {
    /// The answer is a [`Sight`].
    Sees(Vec<Share>),
    /// The answer has each claimant on the node, with its claims.
    Claims(JobId),
    /// A rank is about to leave these directories. The answer is a `Result<(), String>`.
    Part(JobId, Vec<Site>),
}

/// The agent sends a [`ToTable`], and gets the bytes of its answer.
pub const CLAIMS_SERVICE: &str = "claims";

/// Each may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToTable {
    /// The answer is `()`.
    Restate(Vec<(Claimant, Claims)>),
    /// The answer is that of [`Application::put_to`].
    Apply(Application),
    /// The answer has those of the names that a rank has written in another directory.
    Outdated(Vec<(TemporaryName, DirectoryId)>),
    /// Passes a [`TemporaryQuestion::Part`] to the nodes of the asker's domain.
    Part(Vec<Site>),
    /// Tells the user of files that could not go back to their first node. After a loss the job
    /// runs on, and does not succeed. The answer is `()`.
    Kept { text: String, is_loss: bool },
}

/// Which of the console's directories a node has too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sight {
    pub host_name: Vec<u8>,
    pub seen: Vec<OsString>,
}

pub type Variables = Vec<(OsString, OsString)>;

/// All that ranks take over from the `run` command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Context {
    pub environment: Variables,
    pub limits: Limits,
    pub baseline: Option<Cpu>,
    /// The number of the user who ran `run`, as whom the console makes every file call.
    pub user: u32,
    /// The job began with a rank at home.
    pub began_at_home: bool,
    pub shares: Vec<Share>,
    /// For all of the job's directories. Each node takes out those that it mounts.
    pub undo_scope: UndoScope,
    pub mount_table: MountTable,
    /// Each node's own directories in which ranks may write, as the console's machine resolves them.
    pub scratch: Vec<Scratch>,
    /// One for each program of the command line.
    pub programs: Vec<ProgramContext>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProgramContext {
    /// Set on top of the job's.
    pub environment: Variables,
    /// The program and its libraries, but for those in the job's directories.
    pub program: Option<CodeFile>,
    pub libraries: Vec<CodeFile>,
    /// The others, by the names under which the loader opens them.
    pub served: Vec<OsString>,
}

/// The files that one node's ranks have open or mapped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InUse {
    /// Those that a rollback must find in place.
    pub named: BTreeSet<OpenFile>,
    /// Those from which they can read data at any time, with no call that is seen.
    pub readable: BTreeSet<OsString>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenFiles {
    pub timeline: Timeline,
    pub snapshot: SnapshotId,
    pub files: InUse,
    /// If the ranks have run ahead of the mark: the console's baseline of their inputs, and what their node has found by its own.
    pub baseline: Baseline,
    pub changed: Vec<ChangedAhead>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToConsole {
    /// May repeat chunks, but never skips one.
    Output(CopyId, Chunk),
    InputWanted(CopyId, u64),
    /// The pid that a copy sees as its own.
    Pid(CopyId, u32),
    /// Ranks that are tied to each other wait to be put on one node.
    Parted,
    /// A rank cannot be restored until the user has ended this cause.
    RollbackWaits(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromConsole {
    /// The console has this copy's output before the given chunk.
    Taken(CopyId, u64),
    Input(CopyId, Input),
}
