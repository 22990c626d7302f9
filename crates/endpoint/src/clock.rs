//! The job clock.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The machine's monotonic clock, less the job clock.
static OFFSET_NANOS: AtomicI64 = AtomicI64::new(0);
/// Odd from just before a freeze until the offset fits the new machine.
static MOVES: AtomicU64 = AtomicU64::new(0);

fn nanos(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn duration(nanos: i64) -> Duration {
    Duration::from_nanos(nanos.max(0) as u64)
}

/// The job clock: time since this rank started. It needs no lock, and never goes back, even in a move.
#[inline]
pub fn now() -> Duration {
    loop {
        // A thread may be frozen between any two of these reads.
        let moves = MOVES.load(SeqCst);
        let time = nanos(ClockId::Monotonic) - OFFSET_NANOS.load(SeqCst);
        if moves.is_multiple_of(2) && MOVES.load(SeqCst) == moves {
            return duration(time);
        }
        std::thread::sleep(Duration::from_micros(200));
    }
}

pub(crate) fn start() {
    OFFSET_NANOS.store(nanos(ClockId::Monotonic), SeqCst);
}

pub(crate) fn processor() -> Duration {
    duration(nanos(ClockId::ProcessCPUTime))
}

/// How long the main thread has been ready to run with no core to run on, where the kernel counts that.
pub(crate) fn queued() -> Duration {
    let counts = std::fs::read_to_string("/proc/self/schedstat").unwrap_or_default();
    duration(counts.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

/// Runs `freeze`, which gives `Some` on another machine. The time that a move took is then known only
/// from the two wall clocks, which may disagree, so it counts as zero at the least.
pub(crate) fn across_move<T>(freeze: impl FnOnce() -> Option<T>) -> Option<T> {
    MOVES.fetch_add(1, SeqCst);
    let before = nanos(ClockId::Monotonic) - OFFSET_NANOS.load(SeqCst);
    let wall_before = nanos(ClockId::Realtime);
    let moved = freeze();
    if moved.is_some() {
        let took = (nanos(ClockId::Realtime) - wall_before).max(0);
        OFFSET_NANOS.store(nanos(ClockId::Monotonic) - (before + took), SeqCst);
    }
    MOVES.fetch_add(1, SeqCst);
    moved
}
