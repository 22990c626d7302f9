//! The rank's clocks.

use std::sync::OnceLock;
use std::time::Duration;

pub(crate) use causeway_checkpoint::process_time as processor;

/// The job clock: time since this rank first read it. It needs no lock, and never goes back or leaps,
/// even in a move.
#[inline]
pub fn now() -> Duration {
    static START: OnceLock<Duration> = OnceLock::new();
    let start = *START.get_or_init(causeway_checkpoint::now);
    causeway_checkpoint::now().saturating_sub(start)
}

/// The clock of `MPI_Wtime`. Unlike [`now`], it counts the time that a rollback has undone.
pub fn program_time() -> Duration {
    static START: OnceLock<Duration> = OnceLock::new();
    let start = *START.get_or_init(causeway_checkpoint::program_time);
    causeway_checkpoint::program_time().saturating_sub(start)
}

/// How long the main thread has been ready to run with no core to run on, where the kernel counts that.
pub(crate) fn queued() -> Duration {
    let counts = std::fs::read_to_string("/proc/self/schedstat").unwrap_or_default();
    Duration::from_nanos(counts.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}
