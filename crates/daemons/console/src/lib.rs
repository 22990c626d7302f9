//! A job's console. It starts the job, and holds its streams, environment and files until the end.
//!
//! It runs in `causeway run`, or for a detached job as a daemon on a home node, with standbys on others.

// The standard macros panic when a pipe is closed or a disk is full.
#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
extern crate causeway_process;

mod advice;
mod allowed;
mod attach;
mod attendant;
mod claims;
mod console;
mod contacts;
mod cuts;
mod daemon;
mod detach;
mod effects;
mod hosts;
mod input;
mod journal_lock;
mod kept;
mod libraries;
mod meter;
mod options;
mod outlook;
mod output;
mod patient;
mod pids;
mod primary;
mod programs;
mod progress;
mod protection;
mod recent;
mod record;
mod scope;
mod scratch;
mod sponsor;
mod spool;
mod start;
mod supervise;
mod transcriber;
mod transcript;
mod waiting;

pub use allowed::Allowed;
pub use attach::attach;
pub use cuts::CUT_TIME_MIN;
pub use daemon::Duty;
pub use kept::{
    KeptJob, ResumeOptions, Returned, SUSPEND_SERVICE, ShelvedJob, SuspendOrder,
    find_lost_snapshots,
};
pub use options::{Options, Sends, snapshot_policy};
pub use output::OutputMode;
pub use programs::{loaded_files, locate_program};
pub use recent::{Recent, TimeSpent, ask_recent};
pub use start::{Demand, Launch};
