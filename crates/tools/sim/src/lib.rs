//! A whole cluster in one thread and in virtual time, where one seed replays one run.
//!
//! The registrars (Raft included), aggregators, followers, participants, commands, each rank's
//! delivery and the links between relays are the real code. The network, disks, processes and MPI programs are models. A run has
//! a phase of faults and then a healed phase, in which a resize must succeed and every job must
//! end. The checks in `checks` see only what hosts do, and share no logic with them.

mod agenda;
pub mod burst;
mod checks;
mod cloud;
mod director;
mod disk;
mod evictions;
mod faults;
mod hosts;
mod kept;
pub mod load;
mod network;
mod scenario;
mod summary;
mod trial;
mod wide_area;
mod world;

pub use evictions::{IMAGE_BYTES, Wave};
pub use scenario::{Scenario, Script, Task};
pub use summary::{Cost, Failure, Summary, Work, sweep};
pub use world::run;
