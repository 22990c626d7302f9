//! The bindings of `mpif.h`, `use mpi` and gfortran's `mpi_f08`, with MPICH's handles and constants.
//!
//! Each call is exported once, under a private name. Its public names are jumps in a second library,
//! which stands in for another maker's, so a program that does not ask for that one never meets them.

pub mod attribute;
#[macro_use]
pub mod binding;
mod descriptor;
mod intel;
pub mod markers;
mod procedures;
mod text;

pub use procedures::is_predefined;
