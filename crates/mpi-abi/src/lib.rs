//! The mpi-abi crate.
