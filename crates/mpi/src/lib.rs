//! The mpi crate.
