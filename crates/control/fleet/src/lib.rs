//! The cluster's machines: their names, who may use them, and the operator's commands that start and stop them.

// The standard macros panic when a pipe is closed or a disk is full.
#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
extern crate causeway_process;

mod demand;
mod file;
mod hostlist;
mod last_copies;
mod names;
mod node_list;
mod pool;
mod power;
pub mod reach;
mod start_output;
mod supplier;
pub mod watchdog;

pub use demand::{Spent, lacking, stopped_nodes};
pub use file::{Fleet, Fleets};
pub use hostlist::expand as expand_hostlist;
pub use last_copies::unlogged_keepers;
pub use names::NodeDirectory;
pub use node_list::NodeList;
pub use pool::{pool, pool_of_names};
pub use power::{Starts, Stopped, stop};
pub use supplier::{NOT_STOPPED, Supplier, adopt, offers, strike_off};
