//! The mover crate.
