//! `mmap`, for a file that another node has made longer.
//!
//! The kernel sends `SIGBUS` for a page past the size that it last heard from a mount, and does not ask first.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    address: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    if flags & libc::MAP_ANONYMOUS == 0 {
        let mut status = MaybeUninit::<libc::stat>::uninit();
        // SAFETY: `status` is valid for the call. If this fails, so does the next.
        let _ = unsafe {
            causeway_watch::unwatched(
                libc::SYS_fstat,
                [descriptor as usize, status.as_mut_ptr() as usize, 0, 0, 0],
            )
        };
    }
    let words = [access, flags, descriptor].map(i64::from);
    // SAFETY: these are the caller's arguments. A failure gives -1, which is `MAP_FAILED`.
    let start = unsafe {
        libc::syscall(libc::SYS_mmap, address, length, words[0], words[1], words[2], offset)
    };
    std::ptr::with_exposed_provenance_mut(start as usize)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    address: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    // SAFETY: these are the caller's arguments.
    unsafe { mmap(address, length, access, flags, descriptor, offset) }
}
