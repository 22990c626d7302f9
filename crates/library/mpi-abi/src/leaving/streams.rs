//! Flushes a leaver's C streams and Fortran units. `exit` would do that too, but it ignores errors.

use std::ffi::c_void;

unsafe extern "C" {
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut libc::FILE;
    fn _IO_iter_next(file: *mut libc::FILE) -> *mut libc::FILE;
    fn __fpending(file: *mut libc::FILE) -> usize;
    fn ftrylockfile(file: *mut libc::FILE) -> i32;
    fn funlockfile(file: *mut libc::FILE);
}

/// Visits the C library's open streams.
pub fn for_each(mut visit: impl FnMut(*mut libc::FILE)) {
    // SAFETY: no stream is closed while the list is locked, and an iterator is its stream.
    unsafe {
        _IO_list_lock();
        let mut file = _IO_iter_begin();
        while !file.is_null() {
            visit(file);
            file = _IO_iter_next(file);
        }
        _IO_list_unlock();
    }
}

/// Says whether no write failed. A stream that another thread has locked, perhaps for ever, is left to `exit`.
pub fn flush_c() -> bool {
    let mut is_written = true;
    // SAFETY: the stream is open.
    for_each(|file| unsafe {
        if __fpending(file) > 0 && ftrylockfile(file) == 0 {
            is_written &= libc::fflush(file) == 0 || !has_disk_failed();
            funlockfile(file);
        }
    });
    is_written
}

/// Says whether no write failed, which gfortran's `FLUSH` shows only in `errno`.
pub fn flush_fortran() -> bool {
    type Flush = unsafe extern "C" fn(unit: *const i32);
    // SAFETY: that is the function's type, no unit means all, and `errno` is the thread's own.
    unsafe {
        let flush = libc::dlsym(libc::RTLD_DEFAULT, c"_gfortran_flush_i4".as_ptr());
        flush.is_null() || {
            *libc::__errno_location() = 0;
            std::mem::transmute::<*mut c_void, Flush>(flush)(std::ptr::null());
            !has_disk_failed()
        }
    }
}

/// A pipe whose reader has ended, or a descriptor that the program has closed, is no loss.
fn has_disk_failed() -> bool {
    use libc::{EDQUOT, EFBIG, EIO, ENOSPC, ENOTCONN, EROFS, ESTALE};
    let error = std::io::Error::last_os_error().raw_os_error();
    matches!(error, Some(EDQUOT | EFBIG | EIO | ENOSPC | ENOTCONN | EROFS | ESTALE))
}
