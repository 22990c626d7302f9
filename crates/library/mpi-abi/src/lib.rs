//! The C surface of the library, with MPICH's ABI.
//!
//! Each call is one entry in a [`calls!`] table, and each area of MPI has a file of them. The types
//! in [`argument`] carry C's pointers into safe code, so entries seldom need `unsafe` themselves.

#![allow(unsafe_code)]
// MPI fixes the number of each call's arguments.
#![allow(clippy::too_many_arguments)]

#[macro_use]
extern crate causeway_mpi;
#[macro_use]
mod table;

mod absent;
mod argument;
mod attribute;
mod call_site;
mod collective;
mod communicator;
mod conversion;
mod datatype;
mod dynamic;
mod environment;
mod file;
mod fortran;
mod group;
mod hand_over;
mod handler;
mod info;
mod launcher;
mod leaving;
mod op;
mod partitioned;
mod point;
mod request;
mod session;
mod tool;
mod topology;
mod window;
