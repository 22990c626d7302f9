//! The registrar crate.
