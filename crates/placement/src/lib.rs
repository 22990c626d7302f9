//! The placement crate.
