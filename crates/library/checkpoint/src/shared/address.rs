//! Where the restorer lives.

use core::ops::Range;

/// The kernel puts nothing of its own choosing here, whatever the stack limit.
pub const RESTORER: Range<usize> = 0x0800_0000_0000..0x0800_0200_0000;
