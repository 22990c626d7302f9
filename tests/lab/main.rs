//! The lab itself, with no daemons: if it lies, no other test means anything.

mod disks;
mod hosts;
mod network;
