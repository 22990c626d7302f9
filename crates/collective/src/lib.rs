//! The collective crate.
