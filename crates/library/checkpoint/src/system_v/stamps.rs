//! Keeps an object's maker, and the times of its last change and operation, through a move. No call sets those, so
//! the library shows the old value for as long as the kernel has the one that the move left.
//!
//! The last attachment's time and pid are left alone. A move does attach, and any `fork` changes them too.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use super::{OBJECTS_MAX, SystemV, objects, split};
use crate::list::List;
use crate::shared::sys;
use crate::shared::text::Failure;

type Stamps = [i64; 2];

struct Correction {
    object: AtomicU64,
    /// For each stamp, what the move left and what to show instead.
    values: [[AtomicI64; 2]; 2],
}

/// These change only while all other threads stand still.
static CORRECTIONS: [Correction; OBJECTS_MAX] = [const {
    Correction {
        object: AtomicU64::new(0),
        values: [const { [const { AtomicI64::new(0) }; _] }; _],
    }
}; _];

/// What a stopped process would be shown of each of its objects.
pub struct Shown(List<(u64, Stamps)>);

impl Shown {
    pub fn none() -> Shown {
        Shown(List::new())
    }

    pub fn save() -> Result<Shown, Failure> {
        let mut all = List::new();
        for (kind, id, _) in objects() {
            if let Some(stamps) = read(kind, id) {
                all.push((kind.object(id), correct(kind.object(id), stamps)))?;
            }
        }
        Ok(Shown(all))
    }

    /// Times count in seconds. This returns in a later one than the move's, so that the program's next change shows.
    pub fn restore(&self) {
        let used = CORRECTIONS.iter().take_while(|it| it.object.load(Ordering::Relaxed) != 0);
        used.for_each(|it| it.object.store(0, Ordering::Relaxed));
        for (&(object, shown), correction) in self.0.iter().zip(&CORRECTIONS) {
            let (kind, id) = split(object);
            let left = kind.and_then(|kind| read(kind, id)).unwrap_or(shown);
            correction.object.store(object, Ordering::Relaxed);
            for (at, [from, to]) in correction.values.iter().enumerate() {
                from.store(left[at], Ordering::Relaxed);
                to.store(shown[at], Ordering::Relaxed);
            }
        }
        let second =
            || sys::clock_nanoseconds(libc::CLOCK_REALTIME_COARSE as usize) / 1_000_000_000;
        let moves = second();
        while !self.0.is_empty() && second() == moves {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

impl SystemV {
    /// Runs `ask`, an `IPC_STAT`, and corrects the `status` that it gives. No stop comes between the two.
    ///
    /// # Safety
    /// If `ask` returns zero, `status` must point to this kind's.
    pub unsafe fn describe(self, id: i32, status: usize, ask: impl FnOnce() -> i32) -> i32 {
        let mask = sys::set_signal_mask(!0);
        let outcome = ask();
        if outcome == 0 {
            // SAFETY: the caller vouches for it.
            unsafe { rewrite(self, status, |stamps| correct(self.object(id), stamps)) };
        }
        sys::set_signal_mask(mask);
        outcome
    }
}

pub fn has_moved(object: u64) -> bool {
    CORRECTIONS.iter().any(|it| it.object.load(Ordering::Relaxed) == object)
}

fn correct(object: u64, mut stamps: Stamps) -> Stamps {
    let found = CORRECTIONS.iter().find(|it| it.object.load(Ordering::Relaxed) == object);
    for (stamp, [from, to]) in stamps.iter_mut().zip(found.iter().flat_map(|it| &it.values)) {
        if *stamp == from.load(Ordering::Relaxed) {
            *stamp = to.load(Ordering::Relaxed);
        }
    }
    stamps
}

fn read(kind: SystemV, id: i32) -> Option<Stamps> {
    let mut status = super::status(kind, id)?;
    // SAFETY: this is the kind's status.
    Some(unsafe { rewrite(kind, status.as_mut_ptr() as usize, |stamps| stamps) })
}

/// # Safety
/// `status` must point to this kind's.
unsafe fn rewrite(kind: SystemV, status: usize, change: impl FnOnce(Stamps) -> Stamps) -> Stamps {
    match kind {
        SystemV::Semaphores => {
            // SAFETY: the caller vouches for it.
            let set = unsafe { &mut *(status as *mut libc::semid_ds) };
            let stamps = change([set.sem_ctime, set.sem_otime]);
            [set.sem_ctime, set.sem_otime] = stamps;
            stamps
        }
        SystemV::Segment => {
            // SAFETY: as above.
            let segment = unsafe { &mut *(status as *mut libc::shmid_ds) };
            let stamps = change([segment.shm_ctime, segment.shm_cpid.into()]);
            (segment.shm_ctime, segment.shm_cpid) = (stamps[0], stamps[1] as i32);
            stamps
        }
        SystemV::Queue => Stamps::default(),
    }
}
