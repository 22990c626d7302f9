//! Counts the calls in which each rank waited, for home or for a block. The planner and the user read the count.

use std::sync::Arc;
use std::thread::ThreadId;
use std::time::Instant;

use causeway_fence::Fence;

use super::caller::session_of;

/// The extended attribute that tells a rank its own count and seconds, and its node's [`Fence::holds`].
pub const WAITS_ATTRIBUTE: &str = "system.causeway.waits";

/// One call of a rank, from the kernel's request on.
pub struct Stopwatch {
    fence: Arc<Fence>,
    caller: u32,
    begun: Instant,
    taker: ThreadId,
}

impl Stopwatch {
    /// Call this before the reply. A call that needs nobody else is answered by the thread that took it.
    pub fn stop(self) {
        if std::thread::current().id() != self.taker {
            self.fence.count_wait(session_of(self.caller), self.begun.elapsed());
        }
    }
}

pub fn stopwatch(fence: &Arc<Fence>, caller: u32) -> Stopwatch {
    let (fence, taker) = (fence.clone(), std::thread::current().id());
    Stopwatch { fence, caller, begun: Instant::now(), taker }
}

/// Wraps what replies to a call of this thread.
pub fn timed<T, F: FnOnce(T)>(
    fence: &Arc<Fence>,
    caller: u32,
    reply: F,
) -> impl FnOnce(T) + use<T, F> {
    let stopwatch = stopwatch(fence, caller);
    move |answer| {
        stopwatch.stop();
        reply(answer)
    }
}

pub fn describe_waits(fence: &Arc<Fence>, caller: u32) -> Option<String> {
    let waits = fence.waits_of_session(session_of(caller))?;
    Some(format!("{} {:.6} {}", waits.count, waits.time.as_secs_f64(), fence.holds()))
}
