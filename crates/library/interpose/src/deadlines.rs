//! Sleeps and timers that end at a given processor time. The kernel knows only the time since the last move, so it is
//! given what is left.

use std::ffi::c_int;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicUsize};

use libc::{TIMER_ABSTIME, clockid_t, itimerspec, sigevent, timer_t, timespec};

use crate::clocks::{NANOSECONDS, account};
use crate::next;

/// One for each thread that a rank may have, and as many again.
const TIMERS_MAX: usize = 32_768;

/// The complement of the handle, which is never zero, and the clock of each timer on processor time. Signal handlers may
/// set timers, so it has no lock.
static TIMERS: [(AtomicUsize, AtomicI32); TIMERS_MAX] =
    [const { (AtomicUsize::new(0), AtomicI32::new(0)) }; TIMERS_MAX];
/// No slot beyond so many has been used.
static USED: AtomicUsize = AtomicUsize::new(0);

fn slot_of(timer: timer_t) -> Option<&'static AtomicI32> {
    let mut used = TIMERS[..USED.load(SeqCst)].iter();
    used.find(|(handle, _)| handle.load(SeqCst) == !timer.addr()).map(|(_, clock)| clock)
}

/// The time until a deadline, and at least a nanosecond, since zero would stop a timer. Nothing if the kernel is to judge
/// the deadline as it is.
fn left_until(clock: clockid_t, deadline: timespec) -> Option<timespec> {
    account(clock)?;
    let is_valid = deadline.tv_sec >= 0 && (0..NANOSECONDS).contains(&deadline.tv_nsec);
    let count = |time: timespec| time.tv_sec.checked_mul(NANOSECONDS)?.checked_add(time.tv_nsec);
    let (due, mut now) = (count(deadline).filter(|&due| is_valid && due > 0)?, deadline);
    // SAFETY: `now` is valid for the call.
    (unsafe { crate::clocks::clock_gettime(clock, &mut now) } == 0).then_some(())?;
    let left = (due - count(now)?).max(1);
    Some(timespec { tv_sec: left / NANOSECONDS, tv_nsec: left % NANOSECONDS })
}

/// A thread that is cancelled unwinds through it.
type Sleep = unsafe extern "C-unwind" fn(clockid_t, c_int, *const timespec, *mut timespec) -> c_int;

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    remainder: *mut timespec,
) -> c_int {
    // SAFETY: these are the caller's arguments. A relative sleep with a remainder goes on from that after a move.
    unsafe {
        let deadline = time.as_ref().filter(|_| flags & TIMER_ABSTIME != 0);
        let sleep = std::mem::transmute::<*const (), Sleep>(next::clock_nanosleep() as *const ());
        match deadline.and_then(|&deadline| left_until(clock, deadline)) {
            Some(mut left) => sleep(clock, 0, &raw const left, &raw mut left),
            None => sleep(clock, flags, time, remainder),
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn timer_create(
    clock: clockid_t,
    event: *mut sigevent,
    timer: *mut timer_t,
) -> c_int {
    // SAFETY: these are the caller's arguments, and the handle is read only once it has been written.
    let handle = unsafe {
        match next::timer_create()(clock, event, timer) {
            0 => timer.read(),
            failure => return failure,
        }
    };
    // A handle is used again once its timer has been deleted, and so is its slot.
    if let Some(slot) = slot_of(handle) {
        slot.store(clock, SeqCst);
    } else if account(clock).is_some() {
        let take = |used| (used < TIMERS_MAX).then_some(used + 1);
        if let Ok(at) = USED.try_update(SeqCst, SeqCst, take) {
            TIMERS[at].1.store(clock, SeqCst);
            TIMERS[at].0.store(!handle.addr(), SeqCst);
        }
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn timer_settime(
    timer: timer_t,
    flags: c_int,
    new: *const itimerspec,
    old: *mut itimerspec,
) -> c_int {
    // SAFETY: these are the caller's arguments.
    unsafe {
        let relative = new.as_ref().filter(|_| flags & TIMER_ABSTIME != 0).and_then(|new| {
            let it_value = left_until(slot_of(timer)?.load(SeqCst), new.it_value)?;
            Some(itimerspec { it_value, ..*new })
        });
        match relative {
            Some(relative) => next::timer_settime()(timer, 0, &relative, old),
            None => next::timer_settime()(timer, flags, new, old),
        }
    }
}
