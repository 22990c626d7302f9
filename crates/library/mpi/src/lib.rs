//! MPI's semantics, in safe Rust, on top of an endpoint that moves tagged messages between members.
//!
//! To follow a message, start at [`point`], which checks a call and turns ranks into members. It
//! posts a request in [`engine`], and [`request`] waits for it.

#[macro_use]
pub mod error;

pub mod attribute;
pub mod buffered;
mod callback;
mod carrier;
pub mod collective;
pub mod communicator;
pub mod construct;
pub mod datatype;
pub mod dynamic;
pub mod elastic;
pub mod ending;
pub mod engine;
pub mod file;
pub mod group;
pub mod handle;
pub mod handler;
pub mod info;
mod letter;
pub mod lifecycle;
mod listener;
mod name;
pub mod op;
pub mod partitioned;
pub mod point;
pub mod request;
pub mod returned;
pub mod runtime;
mod status;
pub mod task;
pub mod topology;
pub mod window;

pub use causeway_datatype::{Buffer, Datatype};
pub use communicator::Communicator;
pub use error::{Class, Error, Result};
pub use group::Group;
pub use name::Name;
pub use status::Status;

pub const PROC_NULL: i32 = -1;
pub const ANY_SOURCE: i32 = -2;
pub const ROOT: i32 = -3;
pub const ANY_TAG: i32 = -1;
pub const UNDEFINED: i32 = -32766;

/// The value of `MPI_TAG_UB`: the same as stock MPICH's.
pub const TAG_MAX: i32 = (1 << 28) - 1;
