//! Notices a rank that opens another process's POSIX segment or semaphore.
//!
//! The mapping ties them while it lasts. This is for a program that makes and removes one in every step, which
//! a move would part between two steps, only for the job to be stopped in the next.

use std::ffi::{CStr, CString, c_char, c_int};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use causeway_wire::local::{Shared, TieAnswer};

use crate::ties;

/// Hashes of the latest names that this process has made. OpenMP's runtime opens its own again, for one.
static MADE: [AtomicU64; 256] = [const { AtomicU64::new(0) }; 256];
static MADE_COUNT: AtomicUsize = AtomicUsize::new(0);
static IS_TIED: AtomicBool = AtomicBool::new(false);

/// The C library keeps the object in /dev/shm, with `prefix` before its name.
///
/// # Safety
/// `name` must be a C string.
pub unsafe fn before_opening(prefix: &str, name: *const c_char, flags: c_int) {
    // SAFETY: the caller vouches for it.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    let name = &name[name.iter().take_while(|&&byte| byte == b'/').count()..];
    let path = CString::new([b"/dev/shm/", prefix.as_bytes(), name].concat());
    let path = path.expect("no part has a zero");
    // No descriptor shows a semaphore's file.
    if !prefix.is_empty() {
        causeway_checkpoint::note_named(libc::AT_FDCWD, &path);
    }
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&path);
    if causeway_watch::lstat_unwatched(&path).is_err() {
        if flags & libc::O_CREAT != 0 {
            MADE[MADE_COUNT.fetch_add(1, Relaxed) % MADE.len()].store(hash, Relaxed);
        }
    } else if !IS_TIED.load(Relaxed) && MADE.iter().all(|made| made.load(Relaxed) != hash) {
        // Ranks that are parted already are stopped by the rule for temporary names.
        IS_TIED.store(ties::tie(Shared::Segment) == TieAnswer::Tied, Relaxed);
    }
}
