//! What the process inherits of signals, and must not die of.

#![allow(unsafe_code)]

use std::ffi::c_int;

use causeway_keeper::is_ignored;

/// Makes a write past the limit on file size fail, and not kill. Unlike an ignored signal, a caught
/// one is back at its default in the programs that this process starts.
pub fn survive_file_size_limit() {
    extern "C" fn pass(_: c_int) {}
    if !is_ignored(libc::SIGXFSZ) {
        // SAFETY: the handler does nothing.
        unsafe { libc::signal(libc::SIGXFSZ, pass as extern "C" fn(c_int) as libc::sighandler_t) };
    }
}
