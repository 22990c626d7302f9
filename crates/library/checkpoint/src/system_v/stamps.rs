//! Keeps an object's maker, and the times of its last change and operation, through a move. No call sets those, so
//! the library shows the old value for as long as the kernel has the one that the move left.
//!
//! A segment's last user and its times of attachment cannot be kept so: see [`SystemV::note_asking_status`].

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use super::{OBJECTS_MAX, SystemV, objects};
use crate::list::List;
use crate::shared::sys;
use crate::shared::text::Failure;

const POLL: Duration = Duration::from_millis(5);

/// The time of the last change, and then a set's time of the last operation or a segment's maker.
type Stamps = [i64; 2];

struct Correction {
    object: AtomicU64,
    left: [AtomicI64; 2],
    shown: [AtomicI64; 2],
}

/// These change only while all other threads stand still. The first with no object ends the list.
static CORRECTIONS: [Correction; OBJECTS_MAX] = [const {
    Correction {
        object: AtomicU64::new(0),
        left: [const { AtomicI64::new(0) }; _],
        shown: [const { AtomicI64::new(0) }; _],
    }
}; _];

fn corrections() -> impl Iterator<Item = &'static Correction> {
    CORRECTIONS.iter().take_while(|it| it.object.load(Relaxed) != 0)
}

/// What a stopped process would be shown of each of its objects.
pub struct Shown(List<(SystemV, i32, Stamps)>);

impl Shown {
    pub fn save() -> Result<Shown, Failure> {
        let mut all = List::new();
        for (kind, id, _) in objects() {
            if let Some(stamps) = kind.stamps(id) {
                all.push((kind, id, kind.correct(id, stamps)))?;
            }
        }
        Ok(Shown(all))
    }

    /// For a new copy whose objects are all there. Times count in seconds, so this returns in a later one than
    /// the move's. The program's next change then gives a value that the move has not left.
    pub fn restore(&self) {
        corrections().for_each(|it| it.object.store(0, Relaxed));
        let mut last_change = 0;
        for (&(kind, id, shown), correction) in self.0.iter().zip(&CORRECTIONS) {
            let left = kind.stamps(id);
            last_change = last_change.max(left.map_or(0, |[changed, _]| changed));
            correction.object.store(kind.object(id), Relaxed);
            for (places, values) in
                [(&correction.left, left.unwrap_or(shown)), (&correction.shown, shown)]
            {
                places.iter().zip(values).for_each(|(place, value)| place.store(value, Relaxed));
            }
        }
        while sys::clock_nanoseconds(libc::CLOCK_REALTIME_COARSE as usize) / 1_000_000_000
            == last_change
        {
            std::thread::sleep(POLL);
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
            unsafe { self.rewrite(status, |stamps| self.correct(id, stamps)) };
        }
        sys::set_signal_mask(mask);
        outcome
    }

    /// Whether the process has brought this object along.
    pub(super) fn has_moved(self, id: i32) -> bool {
        self.correction(id).is_some()
    }

    fn correction(self, id: i32) -> Option<&'static Correction> {
        corrections().find(|it| it.object.load(Relaxed) == self.object(id))
    }

    fn correct(self, id: i32, stamps: Stamps) -> Stamps {
        let Some(Correction { left, shown, .. }) = self.correction(id) else { return stamps };
        std::array::from_fn(|at| match stamps[at] == left[at].load(Relaxed) {
            true => shown[at].load(Relaxed),
            false => stamps[at],
        })
    }

    /// As the kernel has them.
    fn stamps(self, id: i32) -> Option<Stamps> {
        let mut status = self.status(id)?;
        // SAFETY: this is the kind's status.
        Some(unsafe { self.rewrite(status.as_mut_ptr() as usize, |stamps| stamps) })
    }

    /// # Safety
    /// `status` must point to this kind's.
    unsafe fn rewrite(self, status: usize, change: impl FnOnce(Stamps) -> Stamps) -> Stamps {
        match self {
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
            // No queue moves.
            SystemV::Queue => Stamps::default(),
        }
    }
}
