//! The exit of a leaver, in the middle of its program, and the library's part in any exit.

mod file_buffers;

use std::ffi::CStr;

use causeway_endpoint::abort::exit;
use causeway_mpi::{ending, lifecycle, runtime};

use crate::call_site::python;

const PYTHON_CLEAN_UP: &CStr =
    match CStr::from_bytes_with_nul(concat!(include_str!("clean_up.py"), "\0").as_bytes()) {
        Ok(script) => script,
        Err(_) => panic!("the script holds a null byte"),
    };

/// The loader runs this after the program's exit handlers and destructors, which may all use MPI.
#[used]
#[unsafe(link_section = ".fini_array")]
static AT_EXIT: extern "C" fn() = at_exit;

extern "C" fn at_exit() {
    let _ = std::panic::catch_unwind(lifecycle::at_exit);
}

/// Goes after each call that may have made this rank a leaver. C's `exit` knows nothing of what other
/// languages have buffered.
pub fn exit_if_left() {
    if !ending::must_exit() {
        return;
    }
    let is_saved = python::run_last(PYTHON_CLEAN_UP) & file_buffers::flush_all();
    if !is_saved {
        runtime::report("a rank that was leaving could not write out all its files");
    }
    if let Err(error) = lifecycle::tell_libraries() {
        runtime::report(&format!("a rank that was leaving could not clean up: {error}"));
    }
    exit((!is_saved).into())
}
