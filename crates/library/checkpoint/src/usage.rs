//! Processor time, and the other counts of `getrusage`, from before the last move.
//!
//! The kernel starts them at zero in a new copy, and no namespace covers them. So the copy notes
//! what is missing, for whoever reads them to add.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicU32, AtomicUsize};

use crate::shared::sys::{self, syscall};

pub(crate) const THREADS_MAX: usize = 16_384;

/// A `rusage` is two times of two words each, and then counts.
type Words = [i64; 18];
const TIME_WORDS: usize = 4;
const MICROSECONDS: i64 = 1_000_000;

// Places in a `Spent`. The user and system times come first, in microseconds.
const CLOCK: usize = 2;
const PEAK_MEMORY: usize = 4;

/// Goes up in each new copy.
static GENERATION: AtomicU32 = AtomicU32::new(0);
static COUNT: AtomicUsize = AtomicUsize::new(0);
/// It is written only while the program's threads are parked. It never changes place, because one
/// of them may be parked in the middle of reading it.
static ENTRIES: [Entry; THREADS_MAX + 2] = [const { Entry::empty() }; THREADS_MAX + 2];

struct Entry {
    who: AtomicI32,
    /// That of the process or the thread. A child of `fork` has others, and so starts at zero.
    id: AtomicI32,
    missing: [AtomicI64; 18],
}

impl Entry {
    const fn empty() -> Entry {
        let missing = [const { AtomicI64::new(0) }; 18];
        Entry { who: AtomicI32::new(0), id: AtomicI32::new(0), missing }
    }
}

/// Whose usage is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    Process,
    /// Those that have been waited for.
    Children,
    /// Zero stands for the calling thread.
    Thread(i32),
}

impl Account {
    /// The argument of `getrusage`.
    fn who(self) -> i32 {
        match self {
            Account::Process => libc::RUSAGE_SELF,
            Account::Children => libc::RUSAGE_CHILDREN,
            Account::Thread(_) => libc::RUSAGE_THREAD,
        }
    }

    fn id(self) -> i32 {
        match self {
            Account::Process | Account::Children => std::process::id() as i32,
            Account::Thread(0) => rustix::thread::gettid().as_raw_nonzero().get(),
            Account::Thread(id) => id,
        }
    }

    fn entry(self) -> Option<&'static Entry> {
        let entries = Some(&ENTRIES[..COUNT.load(SeqCst)]).filter(|all| !all.is_empty())?;
        let key = (self.who(), self.id());
        entries.iter().find(|entry| (entry.who.load(SeqCst), entry.id.load(SeqCst)) == key)
    }

    /// Runs `read`, which asks the kernel, and gives what that same kernel has not seen.
    pub fn with_missing<T>(self, mut read: impl FnMut() -> T) -> (T, Spent) {
        loop {
            let generation = GENERATION.load(SeqCst);
            let load = |entry: &Entry| Spent(entry.missing.each_ref().map(|at| at.load(SeqCst)));
            let both = (read(), self.entry().map(load).unwrap_or_default());
            if generation == GENERATION.load(SeqCst) {
                return both;
            }
        }
    }

    /// What this kernel has counted. A thread can only ask for its own.
    fn here(self) -> Spent {
        let mut words: Words = [0; 18];
        // SAFETY: `words` has the layout of a rusage.
        let _ = unsafe { syscall!(libc::SYS_getrusage, self.who(), words.as_mut_ptr()) };
        let mut usage = Spent::from_words(words);
        usage.0[CLOCK] = match self {
            Account::Process => sys::clock_nanoseconds(libc::CLOCK_PROCESS_CPUTIME_ID as usize),
            Account::Thread(_) => sys::clock_nanoseconds(libc::CLOCK_THREAD_CPUTIME_ID as usize),
            Account::Children => 0,
        };
        usage
    }

    /// The usage since the start, on every node.
    pub fn total(self) -> Spent {
        let (here, missing) = self.with_missing(|| self.here());
        here.combine(missing, 1)
    }

    /// In a new copy, makes the total go on from `total`. Being rebuilt does not count.
    pub(crate) fn resume(self, total: Spent) {
        let entry = &ENTRIES[COUNT.fetch_add(1, SeqCst)];
        entry.who.store(self.who(), SeqCst);
        entry.id.store(self.id(), SeqCst);
        for (place, value) in entry.missing.iter().zip(total.combine(self.here(), -1).0) {
            place.store(value, SeqCst);
        }
    }
}

/// A new thread calls this, because it may have the id of one that moved here and has ended.
pub fn start_thread_at_zero() {
    let id = Account::Thread(0).id();
    if let Some(entry) = Account::Thread(id).entry() {
        let _ = entry.id.compare_exchange(id, 0, SeqCst, SeqCst);
    }
}

/// A new copy calls this before any [`Account::resume`].
pub(crate) fn clear() {
    GENERATION.fetch_add(1, SeqCst);
    COUNT.store(0, SeqCst);
}

/// The fields of a `rusage`, and the CPU-time clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent(Words);

impl Spent {
    fn from_words(mut words: Words) -> Spent {
        let times = [0, 2].map(|at| words[at] * MICROSECONDS + words[at + 1]);
        words[..TIME_WORDS].copy_from_slice(&[times[0], times[1], 0, 0]);
        Spent(words)
    }

    fn combine(self, other: Spent, sign: i64) -> Spent {
        Spent(std::array::from_fn(|at| match at {
            PEAK_MEMORY => self.0[at].max(other.0[at]),
            _ => self.0[at] + sign * other.0[at],
        }))
    }

    pub fn clock_nanoseconds(&self) -> i64 {
        self.0[CLOCK]
    }

    /// The user time and the system time.
    pub fn microseconds(&self) -> [i64; 2] {
        [self.0[0], self.0[1]]
    }

    pub fn add_to(self, usage: &mut libc::rusage) {
        // SAFETY: a rusage is these integers.
        let words = unsafe { &mut *(&raw mut *usage).cast::<Words>() };
        let sum = Spent::from_words(*words).combine(self, 1);
        let times = sum.microseconds().map(|time| [time / MICROSECONDS, time % MICROSECONDS]);
        *words = sum.0;
        words[..TIME_WORDS].copy_from_slice(times.as_flattened());
    }
}

const _: () = assert!(size_of::<libc::rusage>() == size_of::<Words>());
