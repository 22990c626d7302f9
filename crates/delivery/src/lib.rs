//! Exactly-once, in-order messages between ranks, over a network that may drop, repeat and reorder.

mod message;

pub use message::{
    Buffer, Claim, Completion, Envelope, Failure, Label, Mode, Pattern, Returned, Token,
};
