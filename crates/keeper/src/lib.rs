//! The keeper crate.
