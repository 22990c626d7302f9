//! A clock that is steady across moves, also where there are no time namespaces.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use crate::shared::sys;

static OFFSET_NANOSECONDS: AtomicI64 = AtomicI64::new(0);

/// No namespace makes up for the drift of `CLOCK_MONOTONIC_RAW`, which differs from node to node.
static RAW_OFFSET_NANOSECONDS: AtomicI64 = AtomicI64::new(0);

/// Runs `read`, which asks the kernel for the raw clock, and gives the nanoseconds to add to that.
pub fn with_raw_offset<T>(mut read: impl FnMut() -> T) -> (T, i64) {
    loop {
        let (offset, reading) = (RAW_OFFSET_NANOSECONDS.load(Ordering::Acquire), read());
        if offset == RAW_OFFSET_NANOSECONDS.load(Ordering::Acquire) {
            return (reading, offset);
        }
    }
}

/// How far the raw clock that the program sees is ahead of the steady one.
pub(crate) fn raw_lead() -> i64 {
    // A thread may lose its core between two readings, so the closest pair counts.
    let read = |_| {
        let clocks = [sys::MONOTONIC, libc::CLOCK_MONOTONIC_RAW as usize, sys::MONOTONIC];
        let [before, raw, after] = clocks.map(sys::clock_nanoseconds);
        (after - before, raw - before)
    };
    let (_, lead) = (0..3).map(read).min().unwrap_or_default();
    lead + RAW_OFFSET_NANOSECONDS.load(Ordering::Acquire)
        - OFFSET_NANOSECONDS.load(Ordering::Acquire)
}

/// A new copy calls this after [`step`].
pub(crate) fn keep_raw_lead(lead: i64) {
    RAW_OFFSET_NANOSECONDS.fetch_add(lead - raw_lead(), Ordering::AcqRel);
}

/// A clock that never goes back and never leaps, also across a move.
pub fn now() -> Duration {
    loop {
        let offset = OFFSET_NANOSECONDS.load(Ordering::Acquire);
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is valid for the call.
        unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
        // A move may come between the two readings.
        if offset == OFFSET_NANOSECONDS.load(Ordering::Acquire) {
            let nanoseconds = time.tv_sec * 1_000_000_000 + time.tv_nsec + offset;
            return Duration::from_nanos(nanoseconds as u64);
        }
    }
}

pub(crate) fn step(nanoseconds: i64) {
    OFFSET_NANOSECONDS.fetch_add(nanoseconds, Ordering::AcqRel);
}
