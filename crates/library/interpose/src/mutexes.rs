//! Notices a mutex that is shared between processes and inherits priorities. The kernel finds its owner by a thread id in
//! the waiter's pid namespace, and each rank that has moved has a namespace of its own.

use std::ffi::c_int;
use std::io::Write;

use libc::pthread_mutexattr_t;

use crate::{host, next};

unsafe extern "C" {
    fn pthread_mutexattr_getprotocol(how: *const pthread_mutexattr_t, value: *mut c_int) -> c_int;
}

/// # Safety
/// The attributes must have been initialised.
unsafe fn examine(how: *const pthread_mutexattr_t) {
    let (mut protocol, mut sharing) = (0, 0);
    // SAFETY: the caller vouches for the attributes.
    unsafe {
        pthread_mutexattr_getprotocol(how, &mut protocol);
        libc::pthread_mutexattr_getpshared(how, &mut sharing);
    }
    let is_such = (protocol, sharing) == (libc::PTHREAD_PRIO_INHERIT, libc::PTHREAD_PROCESS_SHARED);
    let Some(host) = host::card().filter(|host| is_such && host.ranks > 1) else { return };
    // In this order, a move either sees the note or has come before the look.
    causeway_checkpoint::note_inheriting_mutex();
    if causeway_checkpoint::has_moved() {
        let _ = writeln!(
            std::io::stderr(),
            "causeway: a rank of {} is stopped: after a move or rollback it made a shared mutex that \
             inherits priorities; start the job with --ranks-per-host 1",
            host.name
        );
        // SAFETY: the call takes no pointer.
        unsafe { libc::_exit(libc::EXIT_FAILURE) }
    }
}

macro_rules! setters {
    ($($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(how: *mut pthread_mutexattr_t, value: c_int) -> c_int {
            // SAFETY: these are the caller's arguments.
            unsafe {
                let result = next::$name()(how, value);
                examine(how);
                result
            }
        }
    )*};
}

setters!(pthread_mutexattr_setprotocol pthread_mutexattr_setpshared);
