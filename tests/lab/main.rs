//! The lab itself, with no daemons: if it lies, no other test means anything.

mod hosts;
mod network;
