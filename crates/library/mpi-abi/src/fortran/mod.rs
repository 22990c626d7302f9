//! Fortran.

mod intel;
pub mod markers;
