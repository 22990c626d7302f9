//! A clock that is steady across moves, also where there are no time namespaces.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

static OFFSET_NANOSECONDS: AtomicI64 = AtomicI64::new(0);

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
