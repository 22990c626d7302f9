//! The datatype crate.
