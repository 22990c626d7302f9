//! Sets aside the temporary files of a timeline that was rolled back, when no list of them is left.
//!
//! A node that is lost takes its ranks' ledgers with it, and its temporary directory may outlast it. A file
//! there that was made and last written after the snapshot and before the rollback, and that the rank
//! now means to create, is taken to be one that it made the first time round.

use std::ffi::CStr;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicI64, Ordering};

use rustix::fs::{self, AtFlags, StatxFlags, StatxTimestamp};
use rustix::io::Errno;
use rustix::time::{ClockId, Timespec, clock_gettime};

/// Files are stamped by a clock that lags by up to a tick.
const TICK_NANOSECONDS: i64 = 10_000_000;

/// Each adds 12 bytes to a name, which may have 255.
const NAMES_TRIED_MAX: usize = 20;

/// The time that the last rollback undid, in nanoseconds. Both are zero if there was none.
static UNDONE: [AtomicI64; 2] = [const { AtomicI64::new(0) }; 2];

fn nanoseconds(seconds: i64, more: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(more)
}

pub fn note_rollback(to: Timespec) {
    let now = clock_gettime(ClockId::Realtime);
    UNDONE[0].store(nanoseconds(to.tv_sec, to.tv_nsec), Ordering::Relaxed);
    UNDONE[1].store(nanoseconds(now.tv_sec, now.tv_nsec) - TICK_NANOSECONDS, Ordering::Relaxed);
}

/// Call this before a call that creates a file, directory or link unless it is there.
pub fn clear_way(directory: RawFd, name: &CStr) {
    let [start, end] = UNDONE.each_ref().map(|time| time.load(Ordering::Relaxed));
    let Some(path) = (end > 0).then(|| super::resolve(directory, name)).flatten() else { return };
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    let Ok(found) = fs::statx(fs::CWD, path.as_c_str(), AtFlags::SYMLINK_NOFOLLOW, wanted) else {
        return;
    };
    let is_undone = |time: StatxTimestamp| {
        (start + 1..end).contains(&nanoseconds(time.tv_sec, time.tv_nsec.into()))
    };
    let is_own = found.stx_uid == rustix::process::geteuid().as_raw();
    if is_own && is_undone(found.stx_btime) && is_undone(found.stx_mtime) {
        // A directory from an earlier rollback cannot be replaced, so the name grows until it is free.
        let mut aside = path;
        for _ in 0..NAMES_TRIED_MAX {
            aside.push(b".rolled-back");
            if fs::rename(path.as_c_str(), aside.as_c_str()) != Err(Errno::NOTEMPTY) {
                break;
            }
        }
    }
}
