//! Processor time, and the other counts of `getrusage`, from before the last move.
//!
//! The kernel starts them at zero in a new copy, and no namespace covers them. So the copy notes
//! what is missing, for whoever reads them to add.

pub mod bequest;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicU32, AtomicUsize};

use crate::shared::image::{PROCESSES_MAX, Record};
use crate::shared::sys::{self, syscall};
use crate::signals::Action;

pub(crate) const THREADS_MAX: usize = 16_384;

/// A field of `/proc/PID/stat`.
const START_TIME: usize = 22;

/// A `rusage` is two times of two words each, and then counts.
type Words = [i64; 18];
const TIME_WORDS: usize = 4;
const MICROSECONDS: i64 = 1_000_000;

// Places in a `Spent`. The user and system times come first, in microseconds.
const CLOCK: usize = 2;
const PEAK_MEMORY: usize = 4;

/// The kernel names another's clock by the complement of its id, above three bits for the kind. This is a process's.
const PROCESS_CLOCK: i32 = 2;

/// Goes up in each new copy.
static GENERATION: AtomicU32 = AtomicU32::new(0);
static COUNT: AtomicUsize = AtomicUsize::new(0);
/// It is written only while the program's threads are parked. It never changes place, because one
/// of them may be parked in the middle of reading it.
static ENTRIES: [Entry; THREADS_MAX + 2] = [const { Entry::empty() }; THREADS_MAX + 2];

/// The clock of each process of the tree at the last stop, and what a child had spent, with all that was below it.
static STOPPED_TREE: [Entry; PROCESSES_MAX] = [const { Entry::empty() }; _];
/// The same at the stop that this copy comes from, so this kernel has not seen it.
static MOVED_TREE: [Entry; PROCESSES_MAX] = [const { Entry::empty() }; _];

/// The process's pid, which a forked child's is not, and the start time that `/proc` showed before its first copy.
static START: [AtomicI64; 2] = [const { AtomicI64::new(0) }; _];

/// In ticks since boot. Programs tell a process from a later one with its pid by this.
fn first_start() -> Option<i64> {
    let [pid, ticks] = START.each_ref().map(|it| it.load(SeqCst));
    (pid == i64::from(std::process::id())).then_some(ticks)
}

/// For a process that is about to be copied.
pub(crate) fn note_start() {
    let pid = std::process::id();
    if first_start().is_none()
        && let Some([ticks]) = crate::procfs::stat(pid, [START_TIME])
    {
        START
            .iter()
            .zip([pid.into(), ticks as i64])
            .for_each(|(it, value)| it.store(value, SeqCst));
    }
}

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

    fn load(&self) -> Spent {
        Spent(self.missing.each_ref().map(|at| at.load(SeqCst)))
    }

    fn store(&self, id: i32, missing: Spent) {
        self.id.store(id, SeqCst);
        self.missing.iter().zip(missing.0).for_each(|(place, value)| place.store(value, SeqCst));
    }
}

pub(crate) fn note_tree(processes: impl Iterator<Item = (u32, Spent)>) {
    let timed = processes.map(|(pid, mut spent)| {
        spent.0[CLOCK] = Account::Relative(pid as i32).total().0[CLOCK];
        (pid as i32, spent)
    });
    let all = timed.chain(std::iter::repeat(Default::default()));
    STOPPED_TREE.iter().zip(all).for_each(|(entry, (pid, spent))| entry.store(pid, spent));
}

/// The process has waited for the end of this child. Gives what the kernel has not counted of it.
pub fn note_collected(child: i32) -> Spent {
    let is_taken = |entry: &&Entry| entry.id.compare_exchange(child, 0, SeqCst, SeqCst).is_ok();
    let Some(sum) = Account::Children.entry() else { return Spent::default() };
    let missing = MOVED_TREE.iter().find(is_taken).map(Entry::load).unwrap_or_default();
    for (at, (place, value)) in sum.missing.iter().zip(missing.0).enumerate() {
        match at {
            PEAK_MEMORY => place.fetch_max(value, SeqCst),
            _ => place.fetch_add(value, SeqCst),
        };
    }
    missing
}

/// The same for all moved children that have been waited for in another way, as by `waitid`, `pclose` or `system`.
fn collected_unseen() -> Spent {
    let how = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: the call takes no pointer but null ones, and reaps nothing.
    let look = |pid: i32| unsafe { syscall!(libc::SYS_waitid, libc::P_PID, pid, 0, how, 0) };
    let is_collected = |pid| {
        pid != 0
            && look(pid) == Err(sys::Errno(libc::ECHILD))
            // The kernel does not count a child that nobody has waited for.
            && Action::get(libc::SIGCHLD).handler != libc::SIG_IGN
    };
    let collected = MOVED_TREE.iter().filter(|entry| is_collected(entry.id.load(SeqCst)));
    collected.map(Entry::load).fold(Spent::default(), Spent::plus)
}

/// Whose usage is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    Process,
    /// Those that have been waited for.
    Children,
    /// Zero stands for the calling thread.
    Thread(i32),
    /// A process of the tree, of which only the clock can be read.
    Relative(i32),
}

impl Account {
    /// The argument of `getrusage`.
    fn who(self) -> i32 {
        match self {
            Account::Process | Account::Relative(_) => libc::RUSAGE_SELF,
            Account::Children => libc::RUSAGE_CHILDREN,
            Account::Thread(_) => libc::RUSAGE_THREAD,
        }
    }

    fn id(self) -> i32 {
        match self {
            Account::Process | Account::Children => std::process::id() as i32,
            Account::Thread(0) => rustix::thread::gettid().as_raw_nonzero().get(),
            Account::Thread(id) | Account::Relative(id) => id,
        }
    }

    fn entry(self) -> Option<&'static Entry> {
        if let Account::Relative(pid) = self {
            return MOVED_TREE.iter().find(|entry| entry.id.load(SeqCst) == pid);
        }
        let entries = Some(&ENTRIES[..COUNT.load(SeqCst)]).filter(|all| !all.is_empty())?;
        let key = (self.who(), self.id());
        entries.iter().find(|entry| (entry.who.load(SeqCst), entry.id.load(SeqCst)) == key)
    }

    fn missing(self) -> Spent {
        match self.entry() {
            Some(entry) if self == Account::Children => entry.load().plus(collected_unseen()),
            entry => entry.map(Entry::load).unwrap_or_default(),
        }
    }

    /// Runs `read`, which asks the kernel, and gives what that same kernel has not seen.
    pub fn with_missing<T>(self, mut read: impl FnMut() -> T) -> (T, Spent) {
        loop {
            let generation = GENERATION.load(SeqCst);
            let both = (read(), self.missing());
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
            Account::Relative(pid) => sys::clock_nanoseconds((!pid << 3 | PROCESS_CLOCK) as usize),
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
        entry.store(self.id(), total.combine(self.here(), -1));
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
    for (moved, stopped) in MOVED_TREE.iter().zip(&STOPPED_TREE) {
        moved.store(stopped.id.load(SeqCst), stopped.load());
    }
}

/// The fields of a `rusage`, and the CPU-time clock.
#[derive(Clone, Copy, Debug, Default)]
#[repr(transparent)]
pub struct Spent(Words);

// SAFETY: eight-byte integers only.
unsafe impl Record for Spent {}

impl Spent {
    /// What a parent would count for this process, which is the caller or has ended.
    pub(crate) fn of_self_or_zombie(pid: u32) -> Spent {
        const TICK_MICROSECONDS: u64 = 10_000;
        if pid == std::process::id() {
            return Account::Process.total().plus(Account::Children.total());
        }
        let [user, system, childrens_user, childrens_system] =
            crate::procfs::stat(pid, [14, 15, 16, 17]).unwrap_or_default();
        let (mut spent, ticks) =
            (Spent::default(), [user + childrens_user, system + childrens_system]);
        spent.0[..2].copy_from_slice(&ticks.map(|ticks| (ticks * TICK_MICROSECONDS) as i64));
        spent
    }

    pub(crate) fn plus(self, other: Spent) -> Spent {
        self.combine(other, 1)
    }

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
