//! The exit of a leaver, in the middle of its program, and the library's part in any exit.

mod file_buffers;
mod streams;

use std::ffi::CStr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use causeway_endpoint::abort;
use causeway_mpi::{ending, lifecycle, runtime};

use crate::call_site::python;

/// These run as one module, so they import from each other only for the type checker.
const PYTHON_PARTS: &str = concat!(
    include_str!("python/activity.py"),
    include_str!("python/pools.py"),
    include_str!("python/threads.py"),
    include_str!("python/exit_handlers.py"),
    include_str!("python/closing.py"),
    include_str!("python/stages.py"),
    "\0"
);

const PYTHON_CLEAN_UP: &CStr = match CStr::from_bytes_with_nul(PYTHON_PARTS.as_bytes()) {
    Ok(script) => script,
    Err(_) => panic!("the script holds a null byte"),
};

/// The loader runs this after the program's exit handlers and destructors, which may all use MPI.
#[used]
#[unsafe(link_section = ".fini_array")]
static AT_EXIT: extern "C" fn() = at_exit;

extern "C" fn at_exit() {
    let has_left = STAGES_DONE.load(SeqCst) == STAGES.len();
    // A leaver's exit handlers may have written more.
    if has_left && !flush_all() {
        note_loss();
        abort::fail_this_exit();
    }
    let _ = std::panic::catch_unwind(lifecycle::at_exit);
    if ending::must_fail() {
        abort::fail_this_exit();
    }
    if has_left {
        streams::check_fortran_at_close();
    }
}

/// What a leaver does before C's `exit`, which knows nothing of other languages. Whatever may write comes
/// before the flushing. Each stage says whether all is saved. One that is cut short is run again, and goes
/// on after the part that it was in.
const STAGES: [fn() -> bool; 5] = [
    || python::run_last(PYTHON_CLEAN_UP),
    || python::run_last(c"finish_work()"),
    || lifecycle::tell_libraries().is_ok(),
    || python::run_last(c"write_out()"),
    flush_all,
];

static STAGES_DONE: AtomicUsize = AtomicUsize::new(0);
static HAS_LOST_DATA: AtomicBool = AtomicBool::new(false);

/// Whether a pool of `multiprocessing` has tasks that have not ended, or may have. Each pool lists them in a cache, and
/// runs a thread that holds it. Unlike the collector's list, the threads include those of frozen objects.
pub fn has_pool_tasks() -> bool {
    const CACHES_IN_USE: &CStr = c"sum(bool(it._args[-1]) for it in __import__('threading').enumerate() \
        if getattr(it, '_target', None) is __import__('multiprocessing.pool').pool.Pool._handle_results)";
    python::has_imported(c"multiprocessing.pool") && python::evaluate(CACHES_IN_USE) != Some(0)
}

/// Goes after each call that may have made this rank a leaver.
pub fn exit_if_left() {
    ending::exit_if_left(go_on_exiting);
}

fn go_on_exiting() -> ! {
    while let Some(stage) = STAGES.get(STAGES_DONE.load(SeqCst)) {
        if !stage() {
            note_loss();
        }
        STAGES_DONE.fetch_add(1, SeqCst);
    }
    abort::exit(HAS_LOST_DATA.load(SeqCst).into())
}

fn flush_all() -> bool {
    file_buffers::flush_all() & streams::flush_c()
}

fn note_loss() {
    if !HAS_LOST_DATA.swap(true, SeqCst) {
        runtime::report("a rank that was leaving could not write out all its files");
    }
}
