//! Notes which timers are set for a time, so that a move or a rollback does not make them late.

use std::ffi::c_int;

use causeway_checkpoint::{forget_absolute_timer, note_absolute_timer};
use libc::{itimerspec, timer_t};

use crate::next;

#[unsafe(no_mangle)]
unsafe extern "C" fn timer_settime(
    timer: timer_t,
    flags: c_int,
    new: *const itimerspec,
    old: *mut itimerspec,
) -> c_int {
    forget_absolute_timer(timer);
    // SAFETY: these are the caller's arguments.
    let result = unsafe { next::timer_settime()(timer, flags, new, old) };
    if result == 0 && flags & libc::TIMER_ABSTIME != 0 {
        note_absolute_timer(timer);
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn timer_delete(timer: timer_t) -> c_int {
    forget_absolute_timer(timer);
    // SAFETY: this is the caller's argument.
    unsafe { next::timer_delete()(timer) }
}
