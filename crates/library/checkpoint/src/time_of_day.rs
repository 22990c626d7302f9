//! The POSIX timers that were set for a time and not for a span. The kernel tells only what is left of either.

use std::sync::atomic::{AtomicIsize, Ordering::SeqCst};

const FREE: isize = -1;

/// The C library's handles. Signal handlers may set timers, so it has no lock.
static ABSOLUTE: [AtomicIsize; 256] = [const { AtomicIsize::new(FREE) }; 256];

/// Call this before a timer is set or deleted.
pub fn forget_absolute_timer(handle: libc::timer_t) {
    for slot in ABSOLUTE.iter().filter(|slot| slot.load(SeqCst) == handle as isize) {
        let _ = slot.compare_exchange(handle as isize, FREE, SeqCst, SeqCst);
    }
}

/// Call this once it has been set. A stop in between can then make it late, but never early.
pub fn note_absolute_timer(handle: libc::timer_t) {
    let take = |slot: &AtomicIsize| slot.compare_exchange(FREE, handle as isize, SeqCst, SeqCst);
    ABSOLUTE.iter().find_map(|slot| take(slot).ok());
}

/// Takes the kernel's id of a timer, and the value that its signal carries.
///
/// From glibc 2.33 a handle is that id. For `SIGEV_THREAD` it is half of that value, with the sign bit set.
pub(crate) fn is_set_for_time_of_day(clock: i32, id: i32, value: u64) -> bool {
    let is_its =
        |handle| if handle < FREE { (handle as u64) << 1 == value } else { handle == id as isize };
    matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_ALARM | libc::CLOCK_TAI)
        && ABSOLUTE.iter().any(|slot| is_its(slot.load(SeqCst)))
}
