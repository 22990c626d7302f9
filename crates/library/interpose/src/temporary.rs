//! Reports the files that a program opens, makes and closes, so that its temporary ones can follow it,
//! and a planner can tell what the others would cost far from home.
//!
//! On x86-64 a variadic call passes its arguments as a plain one does, so `open` is declared with its mode.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::sync::atomic::AtomicPtr;

use causeway_checkpoint::file_trips::Call;
use causeway_checkpoint::temporary::{
    before_closing, note_closed, note_cost, note_links, note_pipe_made,
};
use causeway_checkpoint::{note_named, note_opened, note_renamed};
use causeway_watch::Permit;
use libc::{AT_FDCWD, FILE, mode_t, off_t};

use crate::clocks::proc_stat::edited_stream;
use crate::raw::errno;
use crate::segments::before_opening;

type Path = *const c_char;

const REWRITE: c_int = libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC;

/// Defines functions that run `before`, call the C library's, and pass its result to `after`, which may
/// give another. A thread may be cancelled in these calls, which unwinds through them.
macro_rules! wrap {
    ($([$($name:ident)+] $parameters:tt -> $result:ty { $before:expr; $after:expr })*) => {
        $($(wrap!(@one $name $parameters -> $result { $before; $after });)+)*

        /// Looking a function up takes locks, and some of these are called in signal handlers.
        pub fn prepare() {
            // An older C library lacks the first, and keeps the other in a part that may not be loaded.
            $($(if !matches!(stringify!($name), "renameat2" | "shm_open") {
                $name::hidden();
            })+)*
        }
    };
    (@one $name:ident ($($argument:ident: $type:ty),*) -> $result:ty { $before:expr; $after:expr }) => {
        mod $name {
            use super::*;

            pub fn hidden() -> *mut c_void {
                static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
                crate::next::find(&FOUND, concat!(stringify!($name), "\0"))
            }

            #[unsafe(no_mangle)]
            unsafe extern "C-unwind" fn $name($($argument: $type),*) -> $result {
                type Function = unsafe extern "C-unwind" fn($($type),*) -> $result;
                // SAFETY: these are the caller's arguments, for the C library's function of this type.
                unsafe {
                    $before;
                    let after = $after;
                    let result = std::mem::transmute::<*mut c_void, Function>(hidden())($($argument),*);
                    after(result).or(result)
                }
            }
        }
    };
}

wrap! {
    [open open64] (path: Path, flags: c_int, mode: mode_t) -> c_int { filled(path); |number| opened(number, AT_FDCWD, path, flags) }
    [shm_open] (name: Path, flags: c_int, mode: mode_t) -> c_int { before_opening("", name, flags); note_opened }
    [openat openat64] (at: c_int, path: Path, flags: c_int, mode: mode_t) -> c_int { filled(path); |number| opened(number, at, path, flags) }
    [__open_2 __open64_2] (path: Path, flags: c_int) -> c_int { filled(path); |number| opened(number, AT_FDCWD, path, flags) }
    [creat creat64] (path: Path, mode: mode_t) -> c_int { filled(path); |number| opened(number, AT_FDCWD, path, REWRITE) }
    [__openat_2 __openat64_2] (at: c_int, path: Path, flags: c_int) -> c_int { filled(path); |number| opened(number, at, path, flags) }
    [mkstemp mkstemp64] (template: Path) -> c_int { {}; |number| made_unique(number, template) }
    [mkostemp mkostemp64 mkstemps mkstemps64] (template: Path, how: c_int) -> c_int { {}; |number| made_unique(number, template) }
    [mkostemps mkostemps64] (template: Path, suffix: c_int, flags: c_int) -> c_int { {}; |number| made_unique(number, template) }
    [fopen fopen64] (path: Path, mode: Path) -> *mut FILE { filled(path); |stream| { opened_stream(stream, path, mode); Instead(edited_stream(stream, path)) } }
    [freopen freopen64] (path: Path, mode: Path, old: *mut FILE) -> *mut FILE { filled(path); |stream| opened_stream(stream, path, mode) }
    [posix_spawn_file_actions_addopen] (actions: *mut c_void, number: c_int, path: Path, flags: c_int, mode: mode_t) -> c_int { to_be_opened(path, flags); ignore }
    [close] (number: c_int) -> c_int { {}; closing(number) }
    [fclose] (stream: *mut FILE) -> c_int { {}; closing(descriptor_of(stream)) }
    [mkdtemp] (template: Path) -> Path { {}; |made| named(AT_FDCWD, made) }
    [mkdir] (path: Path, mode: mode_t) -> c_int { named(AT_FDCWD, path); |result| count(Call::MakeDirectory, result, AT_FDCWD, path) }
    [mkdirat] (at: c_int, path: Path, mode: mode_t) -> c_int { named(at, path); |result| count(Call::MakeDirectory, result, at, path) }
    [mkfifo] (path: Path, mode: mode_t) -> c_int { named(AT_FDCWD, path); |result| made_pipe(result, AT_FDCWD, path) }
    [mkfifoat] (at: c_int, path: Path, mode: mode_t) -> c_int { named(at, path); |result| made_pipe(result, at, path) }
    [truncate truncate64] (path: Path, size: off_t) -> c_int { named(AT_FDCWD, path); ignore }
    [link symlink] (old: Path, new: Path) -> c_int { named(AT_FDCWD, new); ignore }
    [symlinkat] (old: Path, at: c_int, new: Path) -> c_int { named(at, new); ignore }
    [linkat] (from: c_int, old: Path, at: c_int, new: Path, flags: c_int) -> c_int { named(at, new); ignore }
    [rename] (old: Path, new: Path) -> c_int { renamed(AT_FDCWD, old, AT_FDCWD, new); |result| count(Call::Remove, result, AT_FDCWD, old) }
    [renameat] (from: c_int, old: Path, at: c_int, new: Path) -> c_int { renamed(from, old, at, new); |result| count(Call::Remove, result, from, old) }
    [renameat2] (from: c_int, old: Path, at: c_int, new: Path, flags: c_uint) -> c_int { renamed(from, old, at, new); |result| count(Call::Remove, result, from, old) }
    [unlink remove] (path: Path) -> c_int { {}; |result| count(Call::Remove, result, AT_FDCWD, path) }
    [access] (path: Path, mode: c_int) -> c_int { {}; |result| looked(result, AT_FDCWD, path) }
    [fsync fdatasync] (number: c_int) -> c_int { {}; |result| count(Call::Sync, result, number, c"".as_ptr()) }
    [flock] (number: c_int, how: c_int) -> c_int { {}; |result| if how & libc::LOCK_UN == 0 { count(Call::Lock, result, number, c"".as_ptr()) } }
    [opendir] (path: Path) -> *mut libc::DIR { {}; |list: *mut libc::DIR| count(Call::List, -c_int::from(list.is_null()), AT_FDCWD, path) }
}

/// What an `after` gives: nothing, or a result [`Instead`] of the call's.
trait Outcome<T> {
    fn or(self, result: T) -> T;
}

struct Instead<T>(T);

impl<T> Outcome<T> for () {
    fn or(self, result: T) -> T {
        result
    }
}

impl<T> Outcome<T> for Instead<T> {
    fn or(self, _: T) -> T {
        self.0
    }
}

fn ignore<T>(_: T) {}

/// Comes before the call, after which the number may be another file's. Gives what is to follow it.
fn closing(number: c_int) -> impl Fn(c_int) + Copy {
    let is_temporary = before_closing(number);
    move |_| {
        if is_temporary {
            note_closed()
        }
    }
}

/// It is negative for a stream that has none, and keeps `errno`.
///
/// # Safety
/// `stream` must be open.
unsafe fn descriptor_of(stream: *mut FILE) -> c_int {
    // SAFETY: the caller vouches for the stream, and `errno` is the thread's own.
    unsafe {
        let (error, number) = (*libc::__errno_location(), libc::fileno(stream));
        *libc::__errno_location() = error;
        number
    }
}

/// # Safety
/// `path` must be null or a C string, unless the call has failed.
unsafe fn opened(number: c_int, directory: c_int, path: Path, flags: c_int) {
    note_opened(number);
    // SAFETY: the caller vouches for it.
    unsafe { count(Call::Open(flags), number, directory, path) };
    if number >= 0 && !path.is_null() {
        // SAFETY: the kernel has just read it as one.
        note_links(number, directory, unsafe { CStr::from_ptr(path) });
    }
}

/// # Safety
/// `stream` must be null or open, `path` as for [`opened`], and `mode` a C string.
unsafe fn opened_stream(stream: *mut FILE, path: Path, mode: Path) {
    // SAFETY: the caller vouches for all three.
    unsafe {
        let number = if stream.is_null() { -1 } else { libc::fileno(stream) };
        opened(number, AT_FDCWD, path, flags_of(CStr::from_ptr(mode).to_bytes()));
    }
}

fn flags_of(mode: &[u8]) -> c_int {
    let add = |flags: c_int, letter: &u8| match letter {
        b'w' => flags | REWRITE,
        b'a' => flags | libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND,
        b'+' => flags & !libc::O_ACCMODE | libc::O_RDWR,
        b'x' => flags | libc::O_EXCL,
        _ => flags,
    };
    mode.iter().take_while(|&&letter| letter != b',').fold(0, add)
}

/// # Safety
/// As for [`count`].
unsafe fn made_unique(number: c_int, path: Path) {
    note_opened(number);
    // SAFETY: the caller vouches for it.
    unsafe { count(Call::Open(REWRITE | libc::O_EXCL), number, AT_FDCWD, path) };
}

/// # Safety
/// As for [`count`].
pub unsafe fn looked(result: c_int, directory: c_int, path: Path) {
    // SAFETY: the caller vouches for it.
    unsafe { count(Call::Look, result, directory, path) }
}

/// Counts the round trips of a call that has succeeded, or has found no file. It keeps `errno`.
///
/// # Safety
/// `result` and `errno` must be those of a call that was given `path`.
unsafe fn count(call: Call, result: c_int, directory: c_int, path: Path) {
    let error = *errno();
    if !path.is_null() && (result >= 0 || error == libc::ENOENT) {
        // SAFETY: the kernel has read the path in either of these outcomes.
        let path = unsafe { CStr::from_ptr(path) };
        note_cost(if result >= 0 { call } else { Call::Miss }, directory, path);
        *errno() = error;
    }
}

/// # Safety
/// `path` must be null or a C string.
unsafe fn filled(path: Path) {
    if !path.is_null() {
        // SAFETY: it is a C string.
        Permit::note_filled(unsafe { CStr::from_ptr(path) }.to_bytes());
    }
}

/// # Safety
/// `path` must be null or a C string.
unsafe fn named(directory: c_int, path: Path) {
    // SAFETY: the caller vouches for it.
    unsafe { filled(path) };
    if !path.is_null() {
        // SAFETY: it is a C string.
        note_named(directory, unsafe { CStr::from_ptr(path) });
    }
}

/// The child of a `posix_spawn` opens its files without passing through `open`. It may never get so far,
/// so a file that is there already is not taken for the rank's.
///
/// # Safety
/// `path` must be null or a C string.
unsafe fn to_be_opened(path: Path, flags: c_int) {
    // SAFETY: the caller vouches for it.
    let is_free = || causeway_watch::lstat_unwatched(unsafe { CStr::from_ptr(path) }).is_err();
    if flags & libc::O_CREAT != 0 && !path.is_null() && is_free() {
        // SAFETY: the caller vouches for it.
        unsafe { named(AT_FDCWD, path) }
    }
}

/// # Safety
/// `path` must be a C string, unless the call has failed.
unsafe fn made_pipe(result: c_int, directory: c_int, path: Path) {
    if result == 0 {
        // SAFETY: the kernel has just read it as one.
        note_pipe_made(directory, unsafe { CStr::from_ptr(path) });
    }
}

/// # Safety
/// Each path must be null or a C string.
unsafe fn renamed(from: c_int, old: Path, to: c_int, new: Path) {
    if !old.is_null() && !new.is_null() {
        // SAFETY: both are C strings.
        unsafe {
            filled(new);
            note_renamed((from, CStr::from_ptr(old)), to, CStr::from_ptr(new))
        };
    }
}
