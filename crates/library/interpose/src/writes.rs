//! Lets a program write to a served file from memory that a driver has mapped, such as `perf`'s ring.
//!
//! A disk's file system copies the bytes. FUSE pins their pages, which fails with `EFAULT` for such memory. So a write
//! that has failed in that way, and has written nothing, is made again from a copy.

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicPtr;

use libc::off_t;

use crate::{next, raw};

const PAGE_BYTES: usize = 4096;

// A thread may be cancelled in either.
type Write = unsafe extern "C-unwind" fn(c_int, *const u8, usize) -> isize;
type WriteAt = unsafe extern "C-unwind" fn(c_int, *const u8, usize, off_t) -> isize;

fn next_write() -> Write {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    // SAFETY: this is the C library's function of that name and type.
    unsafe { std::mem::transmute(next::find(&FOUND, "write\0")) }
}

fn next_write_at() -> WriteAt {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    // SAFETY: as above.
    unsafe { std::mem::transmute(next::find(&FOUND, "pwrite64\0")) }
}

pub fn prepare() {
    next_write();
    next_write_at();
}

/// The kernel copies a signal set in before it rejects the operation.
fn is_readable(page: usize) -> bool {
    // SAFETY: the call fails either way.
    let result = unsafe { raw::call(libc::SYS_rt_sigprocmask, usize::MAX, page, 0, 8, 0, 0) };
    result < 0 && *raw::errno() == libc::EINVAL
}

/// `call` writes `count` bytes from the address that it is given.
unsafe fn with_copy(bytes: *const u8, count: usize, call: impl Fn(*const u8) -> isize) -> isize {
    let (before, result) = (*raw::errno(), call(bytes));
    if result >= 0 || *raw::errno() != libc::EFAULT {
        return result;
    }
    let span = bytes.addr() & !(PAGE_BYTES - 1)..bytes.addr().saturating_add(count);
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: every page of the source can be read, and the copy is this call's own.
    unsafe {
        if span.step_by(PAGE_BYTES).all(is_readable)
            && let copy = libc::mmap(std::ptr::null_mut(), count, access, flags, -1, 0)
            && copy != libc::MAP_FAILED
        {
            bytes.copy_to_nonoverlapping(copy.cast(), count);
            *raw::errno() = before;
            let result = call(copy.cast());
            libc::munmap(copy, count);
            return result;
        }
    }
    *raw::errno() = libc::EFAULT;
    result
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn write(file: c_int, bytes: *const u8, count: usize) -> isize {
    // SAFETY: these are the caller's arguments.
    unsafe { with_copy(bytes, count, |from| next_write()(file, from, count)) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn pwrite(
    file: c_int,
    bytes: *const u8,
    count: usize,
    at: off_t,
) -> isize {
    // SAFETY: these are the caller's arguments.
    unsafe { with_copy(bytes, count, |from| next_write_at()(file, from, count, at)) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn pwrite64(
    file: c_int,
    bytes: *const u8,
    count: usize,
    at: off_t,
) -> isize {
    // SAFETY: these are the caller's arguments.
    unsafe { pwrite(file, bytes, count, at) }
}
