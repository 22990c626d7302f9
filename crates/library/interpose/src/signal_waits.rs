//! Tells the keeper of the signals that a watched process takes by waiting, as the handlers' wrapper does of the others.

use std::ffi::{c_int, c_long};

use libc::{siginfo_t, sigset_t, timespec};

use crate::next;

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigtimedwait(
    set: *const sigset_t,
    information: *mut siginfo_t,
    timeout: *const timespec,
) -> c_int {
    type Wait =
        unsafe extern "C-unwind" fn(*const sigset_t, *mut siginfo_t, *const timespec) -> c_int;
    // SAFETY: these are the caller's arguments. A thread that is cancelled in the wait unwinds through this.
    unsafe {
        let wait = std::mem::transmute::<*const (), Wait>(next::sigtimedwait() as *const ());
        reporting(information, |information| wait(set, information, timeout))
    }
}

/// For `syscall`.
pub unsafe extern "C" fn by_number(
    number: c_long,
    set: usize,
    information: *mut siginfo_t,
    timeout: usize,
    set_bytes: usize,
) -> c_long {
    // SAFETY: these are the caller's arguments.
    unsafe {
        let wait = |information| {
            crate::raw::call(number, set, information as usize, timeout, set_bytes, 0, 0) as c_int
        };
        reporting(information, wait).into()
    }
}

/// # Safety
/// `wait` must fill its argument if it gives a signal.
unsafe fn reporting(
    information: *mut siginfo_t,
    wait: impl FnOnce(*mut siginfo_t) -> c_int,
) -> c_int {
    // SAFETY: a `siginfo_t` is plain data.
    unsafe {
        let mut own: siginfo_t = std::mem::zeroed();
        let information = if information.is_null() { &raw mut own } else { information };
        let signal = wait(information);
        if signal > 0 && causeway_watch::is_shielded() {
            causeway_watch::report_signal(&*information);
        }
        signal
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigwaitinfo(
    set: *const sigset_t,
    information: *mut siginfo_t,
) -> c_int {
    // SAFETY: these are the caller's arguments.
    unsafe { sigtimedwait(set, information, std::ptr::null()) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn sigwait(set: *const sigset_t, signal: *mut c_int) -> c_int {
    // SAFETY: these are the caller's arguments, and `errno` is the thread's own.
    unsafe {
        loop {
            match (sigwaitinfo(set, std::ptr::null_mut()), *libc::__errno_location()) {
                (..0, libc::EINTR) => {}
                (..0, error) => return error,
                (taken, _) => {
                    *signal = taken;
                    return 0;
                }
            }
        }
    }
}
