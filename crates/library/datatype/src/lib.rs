//! MPI datatypes: their bounds, their packed form, and the predefined reductions on it.
//!
//! Everything that travels between ranks is *packed*: the bytes of a type's elements, in order,
//! with no gaps. A [`Buffer`] presents any memory in that form, so nothing above this crate
//! knows about strides or displacements.

mod arithmetic;
mod array;
mod bounds;
mod buffer;
mod datatype;
mod external;
mod layout;
mod predefined;
mod reduce;
#[cfg(test)]
mod tests;

pub use arithmetic::Rounding;
pub use array::{ArrayOrder, DistributedAxis, Distribution, SubarrayAxis};
pub use buffer::Buffer;
pub use datatype::{Block, Datatype, DatatypeError};
pub use layout::Runs;
pub use predefined::{Family, Predefined, Scalar};
pub use reduce::{Kernel, Reduction};
