//! The endpoint crate.
