//! Collective algorithms, with no I/O.
//!
//! A [`Hierarchy`] groups a communicator's members by domain and node, as they were in one epoch.
//! From it each member builds its own [`Plan`] for a call: a few strands of sends, receives, copies
//! and combinations. A [`Run`] carries any plan out over a [`Transport`].
//!
//! Every plan crosses the wide area once, and sends each piece of data over each link at most once.
//! Every reduction follows the fixed tree of the `tree` module, so its bits depend on the number of
//! ranks alone.

mod hierarchy;
mod plan;
mod reduce;
mod run;
mod spread;
#[cfg(test)]
mod tests;
mod tree;

pub use hierarchy::Hierarchy;
pub use plan::{Area, Plan, STRAND_BITS, Span};
pub use reduce::{Operands, Order};
pub use run::{Fault, Immediate, Run, StepId, Transport};

/// The longest vector that is always reduced in one piece, on one strand.
pub const UNSLICED_BYTES_MAX: usize = 2 * hierarchy::SLICE_BYTES_MIN - 1;
