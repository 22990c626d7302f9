//! Starts loads early, so that the cache misses of one message overlap.
//!
//! A rank with hundreds of peers finds none of their state in its cache, and a miss costs as much as
//! all the instructions of a send.
#![allow(unsafe_code)]

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

const LINE_BYTES: usize = 64;

/// Fetches the lines of `bytes` bytes. Any address will do, since nothing is read.
#[inline(always)]
pub fn prefetch<T>(start: *const T, bytes: usize) {
    for offset in (0..bytes + LINE_BYTES - 1).step_by(LINE_BYTES) {
        // SAFETY: every x86-64 processor has this instruction, and it cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.cast::<i8>().wrapping_add(offset)) };
    }
}
