//! Lets a program write to a served file from memory that a driver has mapped, as `perf record` does.
//!
//! A disk copies a write's bytes. Our mount has no page cache, so the kernel pins their pages instead, and
//! fails with `EFAULT` for those that it cannot pin. Such a write is made again from a copy.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;

use crate::next::find;

/// A thread's cancellation unwinds through it. `write` ignores the offset.
type Write = unsafe extern "C-unwind" fn(c_int, *const c_void, usize, i64) -> isize;

macro_rules! writes {
    ($($name:ident($($offset:ident)?);)*) => {
        mod next {
            use super::*;
            $(pub fn $name() -> Write {
                static FOUND: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
                // SAFETY: this is the C library's function of that name.
                unsafe { std::mem::transmute::<*mut c_void, Write>(find(&FOUND, concat!(stringify!($name), "\0"))) }
            })*
        }

        /// Signal handlers write too, and must not look a function up.
        pub fn prepare() {
            $(next::$name();)*
        }

        $(#[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name(file: c_int, start: *const c_void, bytes: usize $(, $offset: i64)?) -> isize {
            // SAFETY: these are the caller's arguments, or a copy of its bytes.
            from_any_memory(start, bytes, |start| unsafe { next::$name()(file, start, bytes, $($offset +)? 0) })
        })*
    };
}

writes! {
    write();
    pwrite(offset);
    pwrite64(offset);
}

/// The kernel makes the copy, so a bad address still fails with `EFAULT`.
#[inline(always)]
fn from_any_memory(
    start: *const c_void,
    bytes: usize,
    write: impl Fn(*const c_void) -> isize,
) -> isize {
    let mut written = write(start);
    // SAFETY: `errno` is the thread's own, and so are the file and its mapping.
    unsafe {
        if written >= 0 || *libc::__errno_location() != libc::EFAULT {
            return written;
        }
        let (file, mut error) =
            (libc::memfd_create(c"copy".as_ptr(), libc::MFD_CLOEXEC), libc::EFAULT);
        if next::write()(file, start, bytes, 0) == bytes as isize {
            let copy = libc::mmap(null_mut(), bytes, libc::PROT_READ, libc::MAP_PRIVATE, file, 0);
            if copy != libc::MAP_FAILED {
                written = write(copy);
                error = *libc::__errno_location();
                libc::munmap(copy, bytes);
            }
        }
        libc::close(file);
        *libc::__errno_location() = error;
    }
    written
}
