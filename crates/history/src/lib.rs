//! The history crate.
