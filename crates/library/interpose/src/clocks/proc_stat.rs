//! Puts the processor time from before a move, and the first start time, into what a process reads of itself or a relative
//! in `/proc/PID/stat`.
//!
//! The file stays the kernel's, and each line is edited as it is read, so a program that keeps it open sees the time go on.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};

use causeway_checkpoint::{Account, TimesBefore, has_moved, is_among_moved};
use libc::FILE;

use super::TICK_MICROSECONDS;
use crate::next::find;

/// Its 52 fields have at most 20 digits each.
const LINE_BYTES_MAX: usize = 1200;
/// The process's own user and system times are fields 14 and 15, and its children's follow.
const FIRST_TIME: usize = 14;
const START_TIME: usize = 22;

/// Whether the process began as a moved rank's command.
static IS_AMONG_MOVED: AtomicBool = AtomicBool::new(false);

fn is_away() -> bool {
    has_moved() || IS_AMONG_MOVED.load(Ordering::Relaxed)
}

/// A thread may be cancelled in it. Each function ignores the arguments that it lacks.
type Read = unsafe extern "C-unwind" fn(c_int, *mut u8, usize, usize, usize) -> isize;

macro_rules! reads {
    ($($name:ident)*) => {
        mod hidden {
            use super::*;
            $(pub fn $name() -> Read {
                static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
                // SAFETY: this is the C library's function of that name.
                unsafe { std::mem::transmute::<*mut c_void, Read>(find(&FOUND, concat!(stringify!($name), "\0"))) }
            })*
        }

        /// Looking a function up takes locks, and these are also called in signal handlers.
        extern "C" fn at_load() {
            $(hidden::$name();)*
            IS_AMONG_MOVED.store(is_among_moved(), Ordering::Relaxed);
        }

        $(#[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name(file: c_int, start: *mut u8, room: usize, a: usize, b: usize) -> isize {
            // SAFETY: these are the caller's arguments, and the call has filled so many bytes.
            unsafe {
                let outcome = hidden::$name()(file, start, room, a, b);
                match usize::try_from(outcome) {
                    Ok(length @ 1..=LINE_BYTES_MAX) if is_away() && may_be_line(std::slice::from_raw_parts(start, length)) => {
                        edit(file, std::slice::from_raw_parts_mut(start, room.min(LINE_BYTES_MAX)), length) as isize
                    }
                    _ => outcome,
                }
            }
        })*
    };
}

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

reads!(read __read_chk pread pread64 __pread_chk __pread64_chk);

/// A whole line begins with a pid and a bracket.
fn may_be_line(bytes: &[u8]) -> bool {
    let digits = bytes.iter().take(8).take_while(|byte| byte.is_ascii_digit()).count();
    digits > 0 && bytes[digits..].starts_with(b" (") && bytes.ends_with(b"\n")
}

/// Gives the new length of the first `length` bytes. They stay as they are unless the file is a moved process's.
#[inline(never)]
fn edit(file: c_int, buffer: &mut [u8], length: usize) -> usize {
    let line = &buffer[..length];
    let mut edited = [0; LINE_BYTES_MAX];
    match subject(file).and_then(|times| with_totals(line, times, &mut edited)) {
        Some(new) if new <= buffer.len() => {
            buffer[..new].copy_from_slice(&edited[..new]);
            new
        }
        _ => length,
    }
}

/// What this file lacks, if it is the `stat` of the process, of one of its threads or of a moved relative.
fn subject(file: c_int) -> Option<TimesBefore> {
    let (mut link, mut target) = ([0; 32], [0; 64]);
    write!(&mut link[..], "/proc/self/fd/{file}").ok()?;
    let length =
        causeway_watch::read_link_unwatched(CStr::from_bytes_until_nul(&link).ok()?, &mut target)
            .ok()?;
    let ids =
        str::from_utf8(&target[..length]).ok()?.strip_prefix("/proc/")?.strip_suffix("/stat")?;
    let (pid, account) = match ids.split_once("/task/") {
        Some((pid, thread)) => (pid, Account::Thread(thread.parse().ok()?)),
        None => (ids, Account::Process),
    };
    match pid.parse().ok()? {
        pid if pid == std::process::id() => has_moved().then(|| TimesBefore::of(account)),
        pid => (account == Account::Process).then(|| TimesBefore::of_relative(pid))?,
    }
}

fn with_totals(line: &[u8], times: TimesBefore, edited: &mut [u8]) -> Option<usize> {
    // The second field is the name, in brackets, and may hold anything.
    let (head, rest) = line.split_at(line.iter().rposition(|&byte| byte == b')')? + 1);
    let TimesBefore { microseconds: missing, first_start: start } = times;
    let (room, mut out) = (edited.len(), edited);
    out.write_all(head).ok()?;
    for (field, word) in (3usize..).zip(str::from_utf8(rest).ok()?.split(' ').skip(1)) {
        match field.checked_sub(FIRST_TIME).and_then(|at| missing.as_flattened().get(at)) {
            // The kernel has rounded its part down.
            Some(missing) => {
                let ticks = (missing + TICK_MICROSECONDS - 1).div_euclid(TICK_MICROSECONDS);
                write!(out, " {}", (word.parse::<i64>().ok()? + ticks).max(0))
            }
            None if field == START_TIME
                && let Some(start) = start =>
            {
                write!(out, " {start}")
            }
            None => write!(out, " {word}"),
        }
        .ok()?;
    }
    Some(room - out.len())
}

#[repr(C)]
struct StreamFunctions {
    read: unsafe extern "C-unwind" fn(*mut FILE, *mut u8, usize) -> isize,
    write: usize,
    seek: unsafe extern "C" fn(*mut FILE, *mut i64, c_int) -> c_int,
    close: unsafe extern "C" fn(*mut FILE) -> c_int,
}

unsafe extern "C" {
    fn fopencookie(inner: *mut FILE, mode: *const c_char, functions: StreamFunctions) -> *mut FILE;
}

/// A stream reads past `read`. So one on such a file is wrapped in another, which does not.
///
/// # Safety
/// `stream` must be null, or just have been opened by this `path`.
pub unsafe fn edited_stream(stream: *mut FILE, path: *const c_char) -> *mut FILE {
    /// Where glibc's `FILE` has `_fileno`. C++ streams ask for that, and read by themselves.
    const DESCRIPTOR_AT: usize = 112;
    /// Where it has `_wide_data`. `fopencookie` leaves a wild pointer there, which `freopen` follows unless it is null.
    const WIDE_DATA_AT: usize = 160;

    unsafe extern "C-unwind" fn fill(inner: *mut FILE, start: *mut u8, room: usize) -> isize {
        // SAFETY: the inner stream is open, and the rest is the C library's buffer.
        unsafe { read(libc::fileno(inner), start, room, 0, 0) }
    }

    unsafe extern "C" fn seek(inner: *mut FILE, offset: *mut i64, whence: c_int) -> c_int {
        // SAFETY: as above.
        unsafe {
            *offset = libc::lseek(libc::fileno(inner), *offset, whence);
            (*offset).min(0) as c_int
        }
    }

    // SAFETY: the caller vouches for both, and the outer stream owns the inner.
    unsafe {
        if stream.is_null()
            || !is_away()
            || !CStr::from_ptr(path).to_bytes().ends_with(b"/stat")
            || subject(libc::fileno(stream)).is_none()
        {
            return stream;
        }
        let functions = StreamFunctions { read: fill, write: 0, seek, close: libc::fclose };
        let outer = fopencookie(stream, c"r".as_ptr(), functions);
        if outer.is_null() {
            return stream;
        }
        outer.byte_add(DESCRIPTOR_AT).cast::<c_int>().write(libc::fileno(stream));
        outer.byte_add(WIDE_DATA_AT).cast::<usize>().write(0);
        outer
    }
}
