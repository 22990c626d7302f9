//! Decides whether a rollback may run, and what it would do. It changes none of the job's files.
//!
//! A [`survey`] reads a store's [`past`] and compares that with the [`present`].

pub mod clash;
pub mod clashes;
pub mod inputs;
pub mod layout;
pub mod lock_bridge;
pub mod missing_files;
pub mod other_writers;
pub mod own_names;
pub mod past;
pub mod present;
pub mod progress;
pub mod proof;
pub mod remains;
pub mod renewal;
pub mod replay;
pub mod restored;
pub mod retrieval;
pub mod survey;
pub mod unpacking;
