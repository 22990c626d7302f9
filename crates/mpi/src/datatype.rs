//! The handles of datatypes.

use crate::{Datatype, Result};

/// The datatype behind a handle, if it may be used to communicate.
pub fn committed(handle: i32) -> Result<Datatype> {
    Datatype::predefined(handle).ok_or_else(|| error!(Type, "handle {handle:#x} is not a datatype"))
}
