//! A rank's runtime: the library's one lock, its background thread, and its link to the agent.
//!
//! A thread inside an MPI call drives progress itself. The background thread does so while the program
//! computes, and alone talks to the agent. A new agent, after a restart or a move, is one case:
//! say hello, attach to its segment, and probe for what was lost.

pub mod abort;
mod activity;
mod aside;
mod background;
mod clock;
mod closed_streams;
mod connection;
mod conversation;
mod direct;
mod endpoint;
mod loan;
mod membership;
mod moving;
mod paths;
mod runtime;
mod turn;
mod waiting;

pub use aside::{tell_of_failure, tell_of_sigterm};
pub use causeway_checkpoint::file_trips;
pub use causeway_delivery::{
    Buffer, Completion, Envelope, Failure, Label, Mode, Pattern, Placement, ProbedMessage,
    Returned, Token, Undelivered, Wait, Whereabouts,
};
pub use clock::{now, program_time};
pub use endpoint::Endpoint;
pub use membership::Adopted;
pub use moving::{keep_together, node_name, with_passing_sockets};
pub use runtime::{Guard, Layer, Locked, Runtime, StartError};

fn random<const N: usize>() -> std::io::Result<[u8; N]> {
    let mut bytes = [0; N];
    let filled = rustix::rand::getrandom(&mut bytes[..], rustix::rand::GetRandomFlags::empty())?;
    if filled == N { Ok(bytes) } else { Err(std::io::ErrorKind::Interrupted.into()) }
}
