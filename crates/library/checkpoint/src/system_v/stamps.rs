//! Keeps an object's maker and times, and a segment's last user, through snapshots and moves. No call sets those, so
//! the library reports each use to its keeper, and shows what the object's [history](super::history) says.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use super::SystemV;
use super::history::{Answer, Event, INHERITED, Report, STAMPS, Stamps, USER, Words};
use crate::shared::sys::{self, Errno};
use crate::temporary::tell;

const POLL: Duration = Duration::from_millis(5);

/// This process, or one that it is a fork of, has attached a segment.
static HAS_ATTACHED: AtomicBool = AtomicBool::new(false);

/// For the child of a `fork`. Its exit runs no code of the library's, and then no keeper could look up its pid.
pub fn report_inheritance() {
    if HAS_ATTACHED.load(Ordering::Relaxed) {
        let _ = tell(INHERITED, 0, &[]);
    }
}

/// A carrier's use of an object. The program sees no attachment that comes before this is dropped.
pub struct Loan {
    kind: SystemV,
    id: i32,
    stamps: Stamps,
}

impl Loan {
    pub fn begin(kind: SystemV, id: i32) -> Result<Self, Errno> {
        let real = kind.stamps(id).ok_or(Errno(libc::EIDRM))?;
        Ok(Self { kind, id, stamps: kind.report(id, Event::Borrowed, real, real).shown })
    }

    /// For a new copy that has made the object anew.
    pub fn renew(&self) -> Result<(), Errno> {
        let real = self.kind.stamps(self.id).ok_or(Errno(libc::EIDRM))?;
        self.kind.report(self.id, Event::Rebuilt, self.stamps, real);
        Ok(())
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.kind.report_outcome(self.id, Event::Returned, None);
    }
}

/// For a carrier that has made objects anew. Times count in seconds, so an operation of the program's in this one would
/// pass for the move's.
pub fn await_next_second() {
    let now = || sys::clock_nanoseconds(libc::CLOCK_REALTIME_COARSE as usize) / 1_000_000_000;
    let second = now();
    while now() == second {
        std::thread::sleep(POLL);
    }
}

impl SystemV {
    /// Runs `ask`, an `IPC_STAT`, and corrects the `status` that it gives. No stop comes between the two.
    /// A rank may run on before the carrier has let a segment go, so this waits for that.
    ///
    /// # Safety
    /// If `ask` returns zero, `status` must point to this kind's.
    pub unsafe fn describe(self, id: i32, status: usize, ask: impl FnOnce() -> i32) -> i32 {
        let (mask, shown) = loop {
            let mask = sys::set_signal_mask(!0);
            let answer = self.stamps(id).map(|real| self.report(id, Event::Asked, real, real));
            if answer.as_ref().is_none_or(|it| !it.is_lent) {
                break (mask, answer.map(|it| it.shown));
            }
            sys::set_signal_mask(mask);
            std::thread::sleep(POLL);
        };
        let outcome = ask();
        if outcome == 0 {
            // SAFETY: the caller vouches for it.
            unsafe { self.rewrite(status, |real| shown.unwrap_or(real)) };
        }
        sys::set_signal_mask(mask);
        outcome
    }

    /// Runs `call`, which gives -1 if it fails, and reports it as this `event`. No stop comes between the two.
    pub fn record(self, id: i32, event: Event, call: impl FnOnce() -> isize) -> isize {
        let mask = sys::set_signal_mask(!0);
        let (before, outcome) = (self.stamps(id), call());
        if outcome != -1 {
            HAS_ATTACHED.fetch_or(event == Event::Attached, Ordering::Relaxed);
            self.report_outcome(id, event, before);
        }
        sys::set_signal_mask(mask);
        outcome
    }

    pub(super) fn report_outcome(self, id: i32, event: Event, before: Option<Stamps>) {
        match self.stamps(id) {
            Some(after) => self.report(id, event, before.unwrap_or(after), after),
            None => self.report(id, Event::Gone, Stamps::default(), Stamps::default()),
        };
    }

    /// With no keeper to answer, nothing has been copied, and the kernel's stamps are right.
    fn report(self, id: i32, event: Event, before: Stamps, after: Stamps) -> Answer {
        let answer = || {
            let report = Report { kind: self, event, before, after }.encode();
            let file = tell(STAMPS, id as u32, &[report.as_flattened()]).ok()?;
            let mut words = Words::default();
            let read = rustix::io::pread(file, words.as_flattened_mut(), size_of::<Words>() as u64);
            (read == Ok(size_of::<Words>())).then(|| Answer::decode(&words))
        };
        let kernels = Answer { shown: after, is_lent: false };
        (self != SystemV::Queue).then(answer).flatten().unwrap_or(kernels)
    }

    /// A segment's last user, by its pid in the caller's namespace.
    pub fn last_user(id: i32) -> Option<u32> {
        Some(Self::Segment.stamps(id)?[USER] as u32)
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
