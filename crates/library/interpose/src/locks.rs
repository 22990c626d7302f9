//! `fcntl`, since the kernel does not say whose an open file description's lock is.

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicPtr;

use crate::{next, raw};

/// Cancellation unwinds through a wait for a lock.
type Control = unsafe extern "C-unwind" fn(c_int, c_int, ...) -> c_int;

/// On x86-64 a variadic call passes its arguments as a plain one does.
#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn fcntl(descriptor: c_int, command: c_int, argument: usize) -> c_int {
    static HIDDEN: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    if matches!(command, libc::F_OFD_SETLK | libc::F_OFD_SETLKW) {
        causeway_checkpoint::note_ownerless_lock();
    }
    // SAFETY: these are the caller's arguments, and this is the C library's function of that type.
    unsafe {
        // The C library adds to only these. An allocator may make the others as it starts, and `dlsym` allocates.
        if matches!(command, libc::F_SETLKW | libc::F_OFD_SETLKW | libc::F_GETOWN) {
            let hidden = next::find(&HIDDEN, "fcntl\0");
            std::mem::transmute::<*mut c_void, Control>(hidden)(descriptor, command, argument)
        } else {
            let (descriptor, command) = (descriptor as usize, command as usize);
            raw::call(libc::SYS_fcntl, descriptor, command, argument, 0, 0, 0) as c_int
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn fcntl64(descriptor: c_int, command: c_int, argument: usize) -> c_int {
    // SAFETY: these are the caller's arguments.
    unsafe { fcntl(descriptor, command, argument) }
}
