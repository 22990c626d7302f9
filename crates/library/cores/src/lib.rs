//! Shares a node's cores among its ranks and their threads.
//!
//! A rank keeps its team of threads for life, since another size would change the bits of its sums. Its
//! cores change instead. The rank states a demand ([`Team`]), the agent [`deal`]s the node's cores out
//! again whenever a rank comes or goes, and the rank binds its threads and tells its OpenMP runtime
//! whether to spin. `journal/teams-and-cores.md` has the measurements.

mod binding;
mod dealing;
mod environment;
mod openmp;
mod team;
mod topology;

pub use binding::bind_new_thread;
pub use dealing::deal;
pub use environment::{BINDING_VARIABLE, CORES_VARIABLE, environment};
pub use openmp::tune_from_program;
pub use team::Team;
pub use topology::Topology;
