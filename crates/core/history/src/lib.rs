//! What a job's processes did, as they saw it, and a checker that judges it against the promises.
//!
//! Records are taken where a program meets the library. They hold no number that the delivery
//! protocol made, so a mistake in that protocol cannot hide itself. A history is a directory with
//! one file for each writer: [`rank`] writes a member's, and [`command`] those of `run` and of
//! the resize commands. [`History`] reads them back, and [`check`] judges them.

pub mod check;
pub mod command;
pub mod rank;
mod read;
mod record;
mod recorder;

pub use read::{History, ReadError};
pub use record::{
    Envelope, Event, Fingerprint, Fingerprinter, Operation, Record, ResizeOutcome, SendOutcome,
};
pub use recorder::Recorder;
