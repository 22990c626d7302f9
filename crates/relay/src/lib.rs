//! The relay crate.
