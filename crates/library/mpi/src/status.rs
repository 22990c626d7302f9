//! `MPI_Status`, in MPICH's layout.

use crate::{ANY_SOURCE, ANY_TAG, PROC_NULL};

#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    bytes_low: u32,
    /// The lowest bit says whether the operation was cancelled.
    bytes_high: u32,
    pub source: i32,
    pub tag: i32,
    pub error: i32,
}

impl Status {
    pub const EMPTY: Status = Status::new(ANY_SOURCE, ANY_TAG, 0);
    pub const FROM_NOBODY: Status = Status::new(PROC_NULL, ANY_TAG, 0);

    pub const fn new(source: i32, tag: i32, bytes: usize) -> Self {
        Self {
            bytes_low: bytes as u32,
            bytes_high: ((bytes >> 32) as u32) << 1,
            source,
            tag,
            error: 0,
        }
    }

    /// The packed bytes that were transferred.
    pub fn bytes(&self) -> usize {
        (self.bytes_high as usize >> 1) << 32 | self.bytes_low as usize
    }

    pub fn set_bytes(&mut self, bytes: usize) {
        let counted = Status::new(0, 0, bytes);
        self.bytes_low = counted.bytes_low;
        self.bytes_high = counted.bytes_high | self.bytes_high & 1;
    }

    pub fn cancelled(&self) -> bool {
        self.bytes_high & 1 == 1
    }

    pub fn set_cancelled(&mut self, cancelled: bool) {
        self.bytes_high = self.bytes_high & !1 | u32::from(cancelled);
    }
}
