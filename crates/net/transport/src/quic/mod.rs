//! Encrypted datagrams between two relays (RFC 9221).

mod connection;
mod courier;
mod halves;
mod socket;
mod timer;

pub use connection::{Connection, session_of};
pub use socket::{bind, receive_buffer_bytes};
pub use timer::Timer;
