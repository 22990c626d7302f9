//! The binding of `mpif.h` and `use mpi`, with MPICH's handles and constants.
//!
//! Each call is exported once, under a private name. Its public names are jumps in a second library,
//! which stands in for another maker's, so a program that does not ask for that one never meets them.

#[macro_use]
pub mod binding;
mod intel;
pub mod markers;
mod procedures;
mod text;

pub use procedures::is_predefined;
