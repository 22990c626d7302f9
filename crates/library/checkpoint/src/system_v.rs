//! The System V objects that a process has asked for. They are its node's, and no descriptor shows them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::shared::sys::syscall;
use crate::shared::text::{Failure, failure};

#[derive(Clone, Copy)]
pub enum SystemV {
    Semaphores = 1,
    Queue,
    Segment,
}

/// Each is zero, or a kind above an id.
static OBJECTS: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; 1024];
/// One did not fit, and may still exist.
static HAS_OVERFLOWED: AtomicBool = AtomicBool::new(false);

/// The kind's name, if the object in a slot still exists.
fn living(object: u64) -> Option<&'static str> {
    let (id, mut status) = (object as u32, [0u64; 16]);
    let status = status.as_mut_ptr();
    // SAFETY: each kind's status fits.
    let (name, found) = unsafe {
        match object >> u32::BITS {
            0 => return None,
            1 => ("semaphore set", syscall!(libc::SYS_semctl, id, 0, libc::IPC_STAT, status)),
            2 => ("message queue", syscall!(libc::SYS_msgctl, id, libc::IPC_STAT, status)),
            _ => ("memory segment", syscall!(libc::SYS_shmctl, id, libc::IPC_STAT, status)),
        }
    };
    found.ok().map(|_| name)
}

impl SystemV {
    fn object(self, id: i32) -> u64 {
        (self as u64) << u32::BITS | id as u64
    }

    pub fn is_noted(self, id: i32) -> bool {
        OBJECTS.iter().any(|slot| slot.load(Ordering::Relaxed) == self.object(id))
    }

    pub fn remove(self, id: i32) {
        // SAFETY: this request takes no pointer.
        let _ = unsafe {
            match self {
                Self::Semaphores => syscall!(libc::SYS_semctl, id, 0, libc::IPC_RMID),
                Self::Queue => syscall!(libc::SYS_msgctl, id, libc::IPC_RMID),
                Self::Segment => syscall!(libc::SYS_shmctl, id, libc::IPC_RMID),
            }
        };
    }

    /// Reports an object that the process has asked for or used.
    pub fn note(self, id: i32) {
        let object = self.object(id);
        let takes = |slot: &AtomicU64| {
            let is_free = |old| old == object || living(old).is_none();
            slot.try_update(Ordering::Relaxed, Ordering::Relaxed, |old| {
                is_free(old).then_some(object)
            })
            .is_ok()
        };
        if id >= 0 && !OBJECTS.iter().any(takes) {
            HAS_OVERFLOWED.store(true, Ordering::Relaxed);
        }
    }
}

pub fn check() -> Result<(), Failure> {
    for slot in &OBJECTS {
        let object = slot.load(Ordering::Relaxed);
        if let Some(name) = living(object) {
            return Err(failure!("it uses a System V {name} ({})", object as u32));
        }
        // On another node the id would mean something else.
        let _ = slot.compare_exchange(object, 0, Ordering::Relaxed, Ordering::Relaxed);
    }
    if HAS_OVERFLOWED.load(Ordering::Relaxed) {
        return Err(failure!("it has used more than {} System V objects at once", OBJECTS.len()));
    }
    Ok(())
}
