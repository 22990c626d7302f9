//! The keeper: a small parent process for each rank, so that an agent can die and come back.
//!
//! A keeper holds what a crash would otherwise lose: the rank's exit status, the output that the
//! console has not confirmed, and a tag in which the agent notes what it knows of the rank. It
//! listens on a socket in the agent's state directory, where a new agent finds it.

// The standard macros panic when a pipe is closed or a disk is full.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod address;
mod bare;
mod call_monitor;
mod changes;
mod child;
mod descendants;
mod handle;
mod late_signals;
mod outsiders;
mod own_queues;
mod pids;
mod pipes;
mod pmi;
mod process;
mod protocol;
mod signals;
mod standing;
mod system_v;
mod unseen_signals;

pub use address::running_keepers;
pub use call_monitor::WatchPlan;
pub use causeway_undo::{
    Baseline, ChangedAhead, OpenFile, Replaced, UndoScope, forget_undone, note_open_on_own_disk,
};
pub use causeway_watch::{PERMIT_LIFETIME, Watched};
pub use descendants::{children_of, kill_session, session_of};
pub use handle::{Keeper, Report, living_tag};
pub use late_signals::LateSignal;
pub use pids::PidRule;
pub use process::keep;
pub use protocol::{
    Channel, Chunk, Ending, FromKeeper, Haste, INPUT_BYTES_IN_FLIGHT_MAX, Input, Launch, Limits,
    RAW_SIGNALS_ADDRESS, SIGNAL_ADDRESS, SIGNALFD_ADDRESS, STATIC_SIGNALS_ADDRESS, ToKeeper,
    UNLESS_FROM, is_own_disk_address, overflow_address,
};
pub use signals::{ECHO_DELAY_MAX, RANKS_SIGNALS, block_ranks_signals, is_ignored};

/// The descriptor under which a kept process finds the one that [`Keeper::start`] was given.
pub const EXTRA_DESCRIPTOR: i32 = 3;
