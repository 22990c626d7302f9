//! The replicated log of jobs and epochs.
//!
//! [`Registrar`] is Raft (from raft-rs), the restart rule and, while it leads, a coordinator. It
//! reads no clock and touches nothing but its [`Disk`], so the simulator runs it as it is. [`serve`]
//! runs it on the mesh.

// The standard macros panic when a pipe is closed or a disk is full.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod adoption;
mod catch_up;
mod daemon;
mod disk;
mod format;
mod gauges;
mod log;
mod member;
mod recordings;
mod registrar;
#[cfg(test)]
mod sample;
mod step_down;

pub use daemon::{Timeouts, serve};
pub use disk::{Directory, Disk};
pub use gauges::Gauges;
pub use registrar::{Config, Output, PeerMessage, RAFT_TICK, Registrar};
