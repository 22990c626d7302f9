//! Short scenarios on the protocol's parts. Long ones, with faults, are the simulator's.

mod age;
mod bench;
mod endings;
mod feeds;
mod fuzz;
mod life;
mod nodes;
mod requests;
mod restarts;
mod spawns;
mod switching;
mod witnesses;
