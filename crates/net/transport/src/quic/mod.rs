//! Encrypted datagrams between two relays (RFC 9221).

mod connection;
mod halves;
mod offload;
mod socket;
mod timer;

pub use connection::{Connection, session_of};
pub use socket::{bind, receive_buffer_bytes};
pub use timer::Timer;
