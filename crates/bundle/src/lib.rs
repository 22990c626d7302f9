//! The bundle crate.
