//! Signal handlers and pending signals.

use std::arch::naked_asm;
use std::ffi::{c_int, c_void};

use crate::list::List;
use crate::parking::STOP_SIGNAL;
use crate::procfs;
use crate::shared::sys::{self, Errno, SignalInfo, signal_bit, syscall};

/// A signal below this is pending once at most.
const FIRST_QUEUED_SIGNAL: i32 = 32;
const TIMER_SIGNALS_MAX: usize = 32;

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

    pub fn restore(&self) {
        for (signal, action) in (1..).zip(&self.0) {
            // Only SIGKILL and SIGSTOP refuse.
            let _ = action.set(signal);
        }
    }
}

/// The signals that wait for one thread and, if that is the leader, for the whole process. Only
/// their receiver can read their details, or queue them again under the sender's name.
pub struct Pending {
    for_thread: List<SignalInfo>,
    for_process: List<SignalInfo>,
}

impl Pending {
    pub const NONE: Pending = Pending { for_thread: List::new(), for_process: List::new() };

    /// Copies the calling thread's, which go on waiting.
    pub fn peek() -> Pending {
        let mut pending = Pending::NONE;
        // The kernel hands out a thread's own signals first, so this order tells the two apart.
        take_all("SigPnd:", &mut pending.for_thread);
        if is_leader() {
            take_all("ShdPnd:", &mut pending.for_process);
        }
        pending.raise();
        pending
    }

    pub fn raise(&self) {
        let (pid, id) = (std::process::id(), rustix::thread::gettid().as_raw_nonzero().get());
        // SAFETY: each is a whole siginfo.
        unsafe {
            for info in self.for_thread.iter() {
                let _ =
                    syscall!(libc::SYS_rt_tgsigqueueinfo, pid, id, info.signal, &raw const *info);
            }
            for info in self.for_process.iter() {
                let _ = syscall!(libc::SYS_rt_sigqueueinfo, pid, info.signal, &raw const *info);
            }
        }
    }
}

fn is_leader() -> bool {
    rustix::thread::gettid() == rustix::process::getpid()
}

/// The program's signals in the queue that a line of the calling thread's status shows.
fn waiting(queue: &str) -> u64 {
    let all = procfs::field(format_args!("/proc/thread-self/status"), queue, 16).unwrap_or(0);
    all & !signal_bit(STOP_SIGNAL)
}

/// Whether the calling thread will run a handler as soon as it has this mask.
pub fn is_handler_due(mask: u64) -> bool {
    let due = (waiting("SigPnd:") | if is_leader() { waiting("ShdPnd:") } else { 0 }) & !mask;
    (1..=64)
        .any(|signal| due & signal_bit(signal) != 0 && Action::get(signal).handler > libc::SIG_IGN)
}

/// Takes the program's signals from one queue.
fn take_all(queue: &str, taken: &mut List<SignalInfo>) {
    let mut wanted = !0;
    while let Some(info) = sys::take_signal(waiting(queue) & wanted, Some([0, 0]))
        && taken.push(info).is_ok()
    {
        // A timer starts again when its signal is taken, and a fast one would never let this end.
        let same =
            |other: &&SignalInfo| other.signal == info.signal && other.code == libc::SI_TIMER;
        if info.signal < FIRST_QUEUED_SIGNAL
            || taken.iter().filter(same).count() >= TIMER_SIGNALS_MAX
        {
            wanted &= !signal_bit(info.signal);
        }
    }
}
