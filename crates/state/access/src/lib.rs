//! Decides what a job's file calls mean for its moves and rollbacks. It does no I/O and reads no clock: callers
//! bring what the disk has said, and carry the verdicts out.

mod classify;

pub use classify::{Class, Classifier};
