//! Clocks that are steady across moves, also where there are no time namespaces.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use crate::shared::image::Handoff;
use crate::shared::sys;

static OFFSET_NANOSECONDS: AtomicI64 = AtomicI64::new(0);
static LIBRARY_OFFSET_NANOSECONDS: AtomicI64 = AtomicI64::new(0);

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

/// How far the raw clock that the program sees is ahead of its steady one.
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

/// A new copy calls this after [`resume`].
pub(crate) fn keep_raw_lead(lead: i64) {
    RAW_OFFSET_NANOSECONDS.fetch_add(lead - raw_lead(), Ordering::AcqRel);
}

/// The program's clock. It never goes back, and after a rollback it has gone on, as after a pause.
pub fn program_time() -> Duration {
    monotonic_plus(&OFFSET_NANOSECONDS)
}

/// The library's clock. It leaves out what a rollback undid, so that no time-out or rate counts that.
pub fn now() -> Duration {
    monotonic_plus(&LIBRARY_OFFSET_NANOSECONDS)
}

/// The processor time of this copy of the process. The vDSO does not have this clock, and to look for it there,
/// rustix would follow the kernel's pointer, which leads nowhere under Valgrind.
pub fn process_time() -> Duration {
    Duration::from_nanos(sys::clock_nanoseconds(libc::CLOCK_PROCESS_CPUTIME_ID as usize) as u64)
}

fn monotonic_plus(offset_nanoseconds: &AtomicI64) -> Duration {
    loop {
        let offset = offset_nanoseconds.load(Ordering::Acquire);
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is valid for the call.
        unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
        // A move may come between the two readings.
        if offset == offset_nanoseconds.load(Ordering::Acquire) {
            let nanoseconds = time.tv_sec * 1_000_000_000 + time.tv_nsec + offset;
            return Duration::from_nanos(nanoseconds as u64);
        }
    }
}

/// A new copy calls this before it reads a clock.
pub(crate) fn resume(handoff: &Handoff) {
    let step = handoff.clock_step_nanoseconds;
    OFFSET_NANOSECONDS.fetch_add(step, Ordering::AcqRel);
    LIBRARY_OFFSET_NANOSECONDS.fetch_add(step - handoff.age_nanoseconds, Ordering::AcqRel);
}
