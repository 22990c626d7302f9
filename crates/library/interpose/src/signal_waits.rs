//! Tells the keeper of the signals that a watched process takes by waiting, as the handlers' wrapper does of the others.

use std::ffi::c_int;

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
    // SAFETY: these are the caller's arguments, and a `siginfo_t` is plain data. A thread that is cancelled
    // in the wait unwinds through this.
    unsafe {
        let wait = std::mem::transmute::<*const (), Wait>(next::sigtimedwait() as *const ());
        let mut own: siginfo_t = std::mem::zeroed();
        let information = if information.is_null() { &raw mut own } else { information };
        let signal = wait(set, information, timeout);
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
