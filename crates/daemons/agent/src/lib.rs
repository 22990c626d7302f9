//! The daemon on each node: it starts, watches and moves ranks, and carries their frames.
//!
//! The agent decides nothing. It gathers the facts about its processes, lets
//! [`causeway_membership::review`] compare them with the job's log, and does what that says. All of
//! it runs on one thread. It may be killed at any time: its ranks stay with their keepers, and its
//! successor finds them there.

pub mod console;
pub mod consoles;
mod copying;
mod cores;
mod fence;
mod gauges;
mod images;
mod inquiry;
mod job;
mod launch;
mod leases;
mod mount;
mod moving;
mod node;
mod process;
mod rank;
mod recovery;
mod setting;
mod state;
mod switch;
mod terminal;
mod turns;
mod view;
mod watching;

pub use gauges::Gauges;
pub use node::{Options, run};
pub use state::default_library_directory;
