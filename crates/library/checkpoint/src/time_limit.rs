//! The signals at the limits on processor time, of which a new copy's kernel has counted nothing.
//!
//! Timers send them. The limits themselves stay as they are, for `getrlimit` and for commands to inherit.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU32};

use rustix::process::Resource;

use crate::shared::sys::{Errno, syscall};
use crate::timers::Event;
use crate::usage::Account;

const SECOND: i64 = 1_000_000_000;

/// The moved process. A child of `fork` has counted its own time, and has no timers.
static PID: AtomicU32 = AtomicU32::new(0);
static SOFT_TIMER: AtomicI32 = AtomicI32::new(-1);
static HARD_TIMER: AtomicI32 = AtomicI32::new(-1);

/// Call this once the limit may have changed. It is safe in a signal handler.
pub fn follow_time_limit() {
    if PID.load(SeqCst) == std::process::id() {
        // The kernel's own signal then comes late, which is all that is lost.
        let _ = arm(Account::Process.total().clock_nanoseconds());
    }
}

/// In a new copy, which has used so much time before.
pub(crate) fn resume(spent_nanoseconds: i64) -> Result<(), Errno> {
    PID.store(std::process::id(), SeqCst);
    arm(spent_nanoseconds)
}

fn arm(spent_nanoseconds: i64) -> Result<(), Errno> {
    let limit = rustix::process::getrlimit(Resource::Cpu);
    // At the hard limit there is no warning.
    let soft = limit.current.filter(|_| limit.current != limit.maximum);
    arm_one(&SOFT_TIMER, libc::SIGXCPU, soft, spent_nanoseconds)?;
    arm_one(&HARD_TIMER, libc::SIGKILL, limit.maximum, spent_nanoseconds)
}

fn arm_one(
    timer: &AtomicI32,
    signal: i32,
    limit_seconds: Option<u64>,
    spent_nanoseconds: i64,
) -> Result<(), Errno> {
    let end = limit_seconds.and_then(|seconds| i64::try_from(seconds).ok()?.checked_mul(SECOND));
    let left = end.map(|end| (end - spent_nanoseconds).max(1));
    let (event, mut id) = (Event::sending(signal), timer.load(SeqCst));
    // SAFETY: the event, the id and the setting have the kernel's layouts.
    unsafe {
        if id < 0 && left.is_some() {
            let clock = libc::CLOCK_PROCESS_CPUTIME_ID;
            syscall!(libc::SYS_timer_create, clock, &raw const event, &raw mut id)?;
            timer.store(id, SeqCst);
        }
        // As the kernel's, it comes again each second.
        let setting = left.map_or([0; 4], |left| [1, 0, left / SECOND, left % SECOND]);
        if id >= 0 {
            syscall!(libc::SYS_timer_settime, id, 0, setting.as_ptr(), 0)?;
        }
    }
    Ok(())
}
