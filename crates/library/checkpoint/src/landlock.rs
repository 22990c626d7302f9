//! Finds out whether the process is in a Landlock sandbox. The kernel shows neither that nor its rules.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use crate::shared::sys::{Errno, File, PASS, syscall};
use crate::tracer;

/// So many sandboxes can lie inside each other.
const LAYERS_MAX: usize = 16;

const UNKNOWN: u8 = 0;
const FREE: u8 = 1;
const CONFINED: u8 = 2;

static STATE: AtomicU8 = AtomicU8::new(UNKNOWN);

/// Says that a thread has entered one.
pub fn note_landlock() {
    STATE.store(CONFINED, SeqCst);
}

/// This needs no heap.
pub fn is_in_force() -> bool {
    // If no child can be started, the process cannot be stopped either, and that is the refusal.
    if STATE.load(SeqCst) == UNKNOWN
        && let Ok(is_confined) = tracer::in_child(|| Ok(enter_all() == Err(Errno(libc::E2BIG))))
    {
        STATE.fetch_max(if is_confined { CONFINED } else { FREE }, SeqCst);
    }
    STATE.load(SeqCst) == CONFINED
}

/// Only a process that has inherited none has room for them all.
fn enter_all() -> Result<(), Errno> {
    const MAKING_BLOCK_DEVICES: u64 = 1 << 11;
    let forbidden = MAKING_BLOCK_DEVICES;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: the first call reads eight bytes, and the second takes no pointer.
    unsafe {
        let rules = syscall!(libc::SYS_landlock_create_ruleset, &raw const forbidden, 8, 0)?;
        let rules = File(rules as i32);
        (0..LAYERS_MAX).try_for_each(|_| {
            syscall!(libc::SYS_landlock_restrict_self, rules.0, 0, 0, 0, 0, PASS).map(drop)
        })
    }
}
