//! Lets a rank's short commands end before it is copied, and holds new ones meanwhile.
//!
//! A command that is under way could be copied too. But it may have what cannot be, and the target would not yet have
//! its program. Nothing here needs the heap.

use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use rustix::process::{WaitId, WaitIdOptions, waitid};

use crate::list::List;
use crate::shared::image::PROCESSES_MAX;
use crate::{clock, procfs};

/// Other ranks may stand still meanwhile, and a planner waits 3 s for a survey.
const PATIENCE: Duration = Duration::from_secs(2);
/// A held thread may have a lock that the holder needs.
const HOLD_MAX: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(1);

/// The children for which a wait last ran out. They are not waited for again.
static LASTING: Mutex<[u32; PROCESSES_MAX]> = Mutex::new([0; _]);

/// The process whose commands are held, which a forked child is not, or zero.
static HELD: AtomicU32 = AtomicU32::new(0);
static HELD_UNTIL_MILLISECONDS: AtomicU64 = AtomicU64::new(0);

/// The threads that are inside a `fork`.
static FORKS: AtomicU32 = AtomicU32::new(0);

fn is_held() -> bool {
    HELD.load(SeqCst) != 0
        && HELD.load(SeqCst) == std::process::id()
        && clock::now() < Duration::from_millis(HELD_UNTIL_MILLISECONDS.load(SeqCst))
}

/// A `fork` that is under way. Its child would keep the descriptors that a survey has open for a moment.
pub struct Fork(());

impl Fork {
    pub fn begin() -> Self {
        loop {
            before_command();
            FORKS.fetch_add(1, SeqCst);
            let fork = Self(());
            if !is_held() {
                return fork;
            }
        }
    }
}

impl Drop for Fork {
    fn drop(&mut self) {
        FORKS.fetch_sub(1, SeqCst);
    }
}

/// Returns once the calling thread may start a process. This keeps `errno`.
pub extern "C" fn before_command() {
    while is_held() {
        let _ = rustix::thread::nanosleep(&POLL.try_into().expect("it is short"));
    }
}

/// One that has ended counts until it has been waited for.
fn children() -> List<u32> {
    let any = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let listed =
        waitid(WaitId::All, any).ok().and_then(|_| procfs::children(std::process::id()).ok());
    listed.unwrap_or(List::new())
}

/// For work that opens descriptors, while the caller does not have the lock of MPI.
pub fn without_forks<T>(work: impl FnOnce() -> T) -> T {
    let hold = CommandBar::begin();
    hold.await_forks();
    work()
}

/// The program starts no command while this lasts.
pub struct CommandBar {
    deadline: Duration,
}

impl CommandBar {
    pub fn begin() -> Self {
        let now = clock::now();
        HELD_UNTIL_MILLISECONDS.store((now + HOLD_MAX).as_millis() as u64, SeqCst);
        HELD.store(std::process::id(), SeqCst);
        Self { deadline: now + PATIENCE }
    }

    /// The caller must not have the lock of MPI, for which a `fork` waits.
    pub fn await_forks(&self) {
        while FORKS.load(SeqCst) > 0 && clock::now() < self.deadline {
            std::thread::sleep(POLL);
        }
    }

    /// Whether there is a child that is still worth waiting for.
    pub fn is_due(&self) -> bool {
        let lasting = *LASTING.lock().unwrap();
        children().iter().any(|child| !lasting.contains(child)) && clock::now() < self.deadline
    }

    /// The program's threads must run meanwhile.
    pub fn await_commands(&self) {
        while self.is_due() {
            std::thread::sleep(POLL);
        }
        if clock::now() >= self.deadline {
            let children = children();
            *LASTING.lock().unwrap() =
                std::array::from_fn(|at| children.get(at).copied().unwrap_or(0));
        }
    }
}

impl Drop for CommandBar {
    fn drop(&mut self) {
        HELD.store(0, SeqCst);
    }
}
