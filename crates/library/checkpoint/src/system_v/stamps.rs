//! Keeps an object's maker and times, and a segment's last user, through a move. No call sets those, so the library
//! shows the old value for as long as the kernel has one that the move left.

use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use super::{OBJECTS_MAX, SystemV};
use crate::descriptors::write_all;
use crate::shared::sys::{self, Errno};

const POLL: Duration = Duration::from_millis(5);
/// How far apart a host's copies may hear their verdict. A carrier lets a removed segment go only then.
const SKEW_MILLISECONDS: i64 = 250;

/// The time of the last change, and a set's time of the last operation or a segment's maker. A segment's times of
/// attachment and detachment follow, and its last user.
pub type Stamps = [i64; 5];

struct Correction {
    object: AtomicU64,
    /// The first two stamps, which only the carrier's making of the object changes.
    left: [AtomicI64; 2],
    shown: [AtomicI64; 5],
}

/// These change only while all other threads stand still. The first with no object ends the list.
static CORRECTIONS: [Correction; OBJECTS_MAX] = [const {
    Correction {
        object: AtomicU64::new(0),
        left: [const { AtomicI64::new(0) }; _],
        shown: [const { AtomicI64::new(0) }; _],
    }
}; _];

/// Attachments and detachments up to this second are the move's. Each of the host's copies makes some.
static LAST_SECOND: AtomicI64 = AtomicI64::new(0);

fn corrections() -> impl Iterator<Item = &'static Correction> {
    CORRECTIONS.iter().take_while(|it| it.object.load(Relaxed) != 0)
}

/// For a new copy, before it gets its objects.
pub fn forget_all() {
    corrections().for_each(|it| it.object.store(0, Relaxed));
}

/// Only the carrier has seen the stamps before its own attachment, so it tells the object's other users.
pub fn write(stamps: &Stamps, file: BorrowedFd) -> Result<(), Errno> {
    write_all(file, stamps.map(i64::to_ne_bytes).as_flattened())
}

/// For a chosen copy, before its program goes on. Times count in seconds, so this returns in a later one than any
/// copy takes for the move's.
pub fn settle() {
    if corrections().next().is_none() {
        return;
    }
    let now = || sys::clock_nanoseconds(libc::CLOCK_REALTIME_COARSE as usize) / 1_000_000;
    let verdict = now();
    LAST_SECOND.store((verdict + SKEW_MILLISECONDS) / 1000, Relaxed);
    while (verdict / 1000..=(verdict + 2 * SKEW_MILLISECONDS) / 1000).contains(&(now() / 1000)) {
        std::thread::sleep(POLL);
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

    /// What the program would be shown.
    pub(super) fn shown_stamps(self, id: i32) -> Option<Stamps> {
        self.stamps(id).map(|stamps| self.correct(id, stamps))
    }

    /// For a new copy whose object is there again, with the file that its carrier has [written](write).
    pub(crate) fn keep_stamps(self, id: i32, file: BorrowedFd) -> Result<(), Errno> {
        let mut shown = Stamps::default().map(i64::to_ne_bytes);
        rustix::io::pread(file, shown.as_flattened_mut(), 0)?;
        let left = self.stamps(id).ok_or(Errno(libc::EIDRM))?;
        let correction = CORRECTIONS.get(corrections().count()).ok_or(Errno(libc::ENOSPC))?;
        correction.object.store(self.object(id), Relaxed);
        let stamps = correction.shown.iter().zip(shown.map(i64::from_ne_bytes));
        stamps
            .chain(correction.left.iter().zip(left))
            .for_each(|(it, value)| it.store(value, Relaxed));
        Ok(())
    }

    fn correct(self, id: i32, stamps: Stamps) -> Stamps {
        let found = corrections().find(|it| it.object.load(Relaxed) == self.object(id));
        let Some(Correction { left, shown, .. }) = found else { return stamps };
        let [changed, other] = [0, 1].map(|at| stamps[at] == left[at].load(Relaxed));
        let [attached, detached] = [2, 3].map(|at| stamps[at] <= LAST_SECOND.load(Relaxed));
        let is_moves = [changed, other, attached, detached, attached && detached];
        std::array::from_fn(|at| if is_moves[at] { shown[at].load(Relaxed) } else { stamps[at] })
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
                let stamps = change([set.sem_ctime, set.sem_otime, 0, 0, 0]);
                [set.sem_ctime, set.sem_otime, ..] = stamps;
                stamps
            }
            SystemV::Segment => {
                // SAFETY: as above.
                let it = unsafe { &mut *(status as *mut libc::shmid_ds) };
                let (maker, user) = (it.shm_cpid.into(), it.shm_lpid.into());
                let stamps = change([it.shm_ctime, maker, it.shm_atime, it.shm_dtime, user]);
                [it.shm_ctime, _, it.shm_atime, it.shm_dtime, _] = stamps;
                (it.shm_cpid, it.shm_lpid) = (stamps[1] as i32, stamps[4] as i32);
                stamps
            }
            // No queue moves.
            SystemV::Queue => Stamps::default(),
        }
    }
}
