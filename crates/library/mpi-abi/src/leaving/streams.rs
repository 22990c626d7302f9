//! Checks the last writes of a leaver's C streams and Fortran units, whose errors `exit` ignores.

use causeway_endpoint::abort;

unsafe extern "C" {
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut libc::FILE;
    fn _IO_iter_next(file: *mut libc::FILE) -> *mut libc::FILE;
    fn __fpending(file: *mut libc::FILE) -> usize;
    fn ftrylockfile(file: *mut libc::FILE) -> i32;
    fn funlockfile(file: *mut libc::FILE);
    fn on_exit(handler: extern "C" fn(i32, usize), argument: usize) -> i32;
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

/// For the end of this library's destructor, which comes before gfortran's. That closes all units, and shows a
/// failed write only in `errno`. `FLUSH` would wait for ever if the rank has left inside a `WRITE` statement.
pub fn check_fortran_at_close() {
    extern "C" fn check(_: i32, _: usize) {
        if has_disk_failed() {
            super::note_loss();
            abort::exit(1);
        }
    }
    // SAFETY: the library is never unloaded, and `errno` is the thread's own.
    unsafe {
        if !libc::dlsym(libc::RTLD_DEFAULT, c"_gfortran_st_write".as_ptr()).is_null() {
            on_exit(check, 0);
            *libc::__errno_location() = 0;
        }
    }
}

/// A pipe whose reader has ended, or a descriptor that the program has closed, is no loss.
fn has_disk_failed() -> bool {
    use libc::{EDQUOT, EFBIG, EIO, ENOSPC, ENOTCONN, EROFS, ESTALE};
    let error = std::io::Error::last_os_error().raw_os_error();
    matches!(error, Some(EDQUOT | EFBIG | EIO | ENOSPC | ENOTCONN | EROFS | ESTALE))
}
