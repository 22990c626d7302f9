//! Signal handlers and pending signals.

use std::arch::naked_asm;
use std::ffi::{c_int, c_void};

use crate::list::List;
use crate::parking::STOP_SIGNAL;
use crate::procfs;
use crate::shared::sys::{self, Attempt, Errno, SignalInfo, signal_bit, syscall};
use crate::shared::text::{Failure, failure};
use crate::timers::Timer;

/// A signal below this is pending once at most, and once more for each timer.
const FIRST_QUEUED_SIGNAL: i32 = 32;
/// A timer starts again when its signal is taken, and a fast one would never let its queue run empty.
const REPEATS_MAX: u8 = 3;

pub type Handler = extern "C" fn(c_int, *mut SignalInfo, *mut c_void);

/// Where our own handlers return to.
#[unsafe(naked)]
pub extern "C" fn sigreturn() {
    naked_asm!("mov rax, 15", "syscall")
}

/// The kernel's `sigaction`. The C library's call refuses the signals that it reserves.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Action {
    pub handler: usize,
    flags: u64,
    restorer: usize,
    mask: u64,
}

impl Action {
    /// Runs `handler` with every signal blocked, on the thread's alternate stack if it has one.
    pub fn calling(handler: Handler) -> Action {
        const SA_RESTORER: i32 = 0x0400_0000;
        Action {
            handler: handler as usize,
            flags: (libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART | SA_RESTORER) as u64,
            restorer: sigreturn as extern "C" fn() as usize,
            mask: !0,
        }
    }

    pub fn get(signal: i32) -> Action {
        let mut action = Action::default();
        // SAFETY: `action` has the kernel's layout.
        let _ = unsafe { syscall!(libc::SYS_rt_sigaction, signal, 0, &raw mut action, 8) };
        action
    }

    pub fn set(&self, signal: i32) -> Result<(), Errno> {
        // SAFETY: an action comes from the kernel or from `calling`, so its functions are real.
        unsafe { syscall!(libc::SYS_rt_sigaction, signal, &raw const *self, 0, 8) }.map(drop)
    }
}

/// The action of every signal.
pub struct Actions([Action; 64]);

impl Actions {
    pub fn save() -> Actions {
        Actions(std::array::from_fn(|at| Action::get(at as i32 + 1)))
    }

    pub fn any_leaves_its_signal_unblocked(&self) -> bool {
        self.0.iter().any(|action| action.flags & libc::SA_NODEFER as u64 != 0)
    }

    pub fn restore(&self) -> Result<(), Failure> {
        let all = (1..).zip(&self.0);
        all.filter(|&(signal, _)| !matches!(signal, libc::SIGKILL | libc::SIGSTOP))
            .try_for_each(|(signal, action)| action.set(signal))
            .or_cannot("set a signal's handler")
    }
}

/// The signals that wait for one thread and, if that is the leader, for the whole process. Only
/// their receiver can read their details, or queue them again under the sender's name.
pub struct Pending {
    for_thread: List<Taken>,
    for_process: List<Taken>,
}

/// A signal that has been taken from its queue.
pub struct Taken {
    pub info: SignalInfo,
    /// The timer that sends it again. The kernel would merge a copy with its like, would not count the timer's overruns
    /// in it, and would not withdraw it when the timer is set anew.
    pub timer: Option<Timer>,
}

impl Taken {
    fn new(mut info: SignalInfo, timers: &[Timer]) -> Taken {
        info.mark_as_copied();
        Taken { info, timer: Timer::behind(&info, timers) }
    }

    fn put_back(&self, queue: impl Fn(&SignalInfo) -> Result<(), Errno>) -> Result<(), Errno> {
        self.timer.map_or_else(|| queue(&self.info), Timer::fire)
    }
}

impl Pending {
    /// Copies the calling thread's, which go on waiting.
    pub fn peek() -> Result<Pending, Failure> {
        let mut pending = Pending { for_thread: List::new(), for_process: List::new() };
        // The kernel hands out a thread's own signals first, so this order tells the two apart.
        let mut taken = take_all("SigPnd:", &mut pending.for_thread);
        if rustix::thread::gettid() == rustix::process::getpid() {
            taken = taken.and_then(|()| take_all("ShdPnd:", &mut pending.for_process));
        }
        pending.raise().and(taken).map(|()| pending)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Taken> {
        self.for_thread.iter().chain(self.for_process.iter())
    }

    pub fn raise(&self) -> Result<(), Failure> {
        let pid = std::process::id();
        // SAFETY: it is a whole siginfo.
        let queue = |info: &SignalInfo| unsafe {
            syscall!(libc::SYS_rt_sigqueueinfo, pid, info.signal, &raw const *info).map(drop)
        };
        let own = self.for_thread.iter().try_for_each(|it| it.put_back(queue_for_thread));
        own.and(self.for_process.iter().try_for_each(|it| it.put_back(queue))).map_err(|_| {
            let count = self.iter().count();
            failure!("its {count} pending signals pass the node's limit; raise `ulimit -Hi` there")
        })
    }
}

fn queue_for_thread(info: &SignalInfo) -> Result<(), Errno> {
    let (pid, id) = (std::process::id(), rustix::thread::gettid().as_raw_nonzero().get());
    // SAFETY: it is a whole siginfo.
    unsafe { syscall!(libc::SYS_rt_tgsigqueueinfo, pid, id, info.signal, &raw const *info) }
        .map(drop)
}

/// The program's signals in the queue that a line of the calling thread's status shows.
fn waiting(queue: &str) -> Result<u64, Failure> {
    let all = procfs::field(format_args!("/proc/thread-self/status"), queue, 16);
    Ok(all.ok_or_else(|| failure!("cannot read its pending signals"))? & !signal_bit(STOP_SIGNAL))
}

/// If the calling thread may run a handler as soon as it has this mask, makes sure that it does and that no other
/// thread takes the signal first. Then says whether the handlers have `SA_RESTART`.
pub fn claim_due(mask: u64) -> Option<bool> {
    let mut pending = 0u64;
    // SAFETY: the call writes eight bytes.
    unsafe { syscall!(libc::SYS_rt_sigpending, &raw mut pending, 8) }.ok()?;
    let due = pending & !mask & !signal_bit(STOP_SIGNAL);
    let is_claimed = |bit| {
        waiting("SigPnd:").is_ok_and(|own| own & bit != 0)
            || sys::take_signal(bit, Some([0, 0]))
                .is_some_and(|info| queue_for_thread(&info).is_ok())
    };
    let actions = (1..=64).filter(|&signal| due & signal_bit(signal) != 0);
    actions
        .map(|signal| (signal, Action::get(signal)))
        .filter(|(signal, action)| {
            action.handler > libc::SIG_IGN && is_claimed(signal_bit(*signal))
        })
        .map(|(_, action)| action.flags & libc::SA_RESTART as u64 != 0)
        .reduce(|all, restarts| all && restarts)
}

/// Takes the program's signals from one queue, and merges those that the kernel would have.
fn take_all(queue: &str, taken: &mut List<Taken>) -> Result<(), Failure> {
    let (mut wanted, mut repeats, mut timers) = (!0, [0; 64], List::new());
    while let Some(info) = sys::take_signal(waiting(queue)? & wanted, Some([0, 0])) {
        if info.timer().is_some() && timers.is_empty() {
            // Without the list, this signal is still put back.
            timers = Timer::list().unwrap_or(timers);
        }
        let is_single = info.signal < FIRST_QUEUED_SIGNAL || info.timer().is_some();
        let is_same =
            |it: &&mut Taken| (it.info.signal, it.info.timer()) == (info.signal, info.timer());
        let Some(earlier) = is_single.then(|| taken.iter_mut().find(is_same)).flatten() else {
            taken.push(Taken::new(info, &timers))?;
            continue;
        };
        if info.timer().is_some() {
            earlier.info.add_expiries(&info);
            *earlier = Taken::new(earlier.info, &timers);
        }
        let repeats = &mut repeats[info.signal as usize - 1];
        *repeats += 1;
        if *repeats == REPEATS_MAX {
            wanted &= !signal_bit(info.signal);
        }
    }
    Ok(())
}
