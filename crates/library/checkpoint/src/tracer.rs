//! Sends threads the stop signal, and sees each take it.
//!
//! A signal's frame names neither the call that the thread was in, nor what ended that call. A tracer is told
//! both, and can mend the call before the frame is built. A process cannot trace its own threads, so the tracer is
//! a child that shares its memory and lasts until the signals have been taken.

mod injection;

use std::ffi::{c_int, c_uint, c_void};
use std::time::Duration;

use libc::user_regs_struct;
use rustix::process::{PTracer, Signal};

pub use self::injection::{Injection, inject};
use crate::list::List;
use crate::parking::STOP_SIGNAL;
use crate::shared::sys::{self, Attempt, Errno, SignalInfo, signal_bit, syscall};
use crate::shared::text::{Failure, Text, failure};
use crate::signals::Action;
use crate::{clock, interrupted, procfs};

const STACK_BYTES: usize = 128 << 10;
pub const WORD_BYTES: u64 = 8;

/// Short, so as to fall between two calls for which the keeper traces a thread.
const SEIZE_RETRY_DELAY: [i64; 2] = [0, 20_000];

/// A thread of this process or of a relative, as its tracer reaches it.
#[derive(Clone, Copy)]
pub struct Tracee {
    pub id: i32,
    /// How much higher than here this library lies in its memory.
    pub library_shift: u64,
}

impl Tracee {
    fn own(id: i32) -> Self {
        Self { id, library_shift: 0 }
    }

    pub fn descriptor_link(self, number: i32) -> Text<48> {
        Text::format(format_args!("/proc/{}/fd/{number}", self.id))
    }

    fn registers(self) -> Result<user_regs_struct, Errno> {
        // SAFETY: registers are plain numbers.
        let mut registers: user_regs_struct = unsafe { std::mem::zeroed() };
        self.request(libc::PTRACE_GETREGS, 0, &raw mut registers as usize).map(|()| registers)
    }

    fn set_registers(self, registers: &user_regs_struct) -> Result<(), Errno> {
        self.request(libc::PTRACE_SETREGS, 0, &raw const *registers as usize)
    }

    fn request(self, request: c_uint, address: usize, data: usize) -> Result<(), Errno> {
        // SAFETY: each caller below passes a pointer of the type that its request takes, or a number.
        unsafe { syscall!(libc::SYS_ptrace, request, self.id, address, data) }.map(drop)
    }

    /// Nothing, if the thread could not read there either.
    pub fn read<const N: usize>(self, address: u64) -> Option<[u64; N]> {
        let mut words = [0; N];
        for (at, word) in (0..).zip(&mut words) {
            let place = address.checked_add(at * WORD_BYTES)? as usize;
            self.request(libc::PTRACE_PEEKDATA, place, &raw mut *word as usize).ok()?;
        }
        Some(words)
    }

    pub fn write(self, address: u64, words: &[u64]) -> Option<()> {
        (0..).zip(words).try_for_each(|(at, &word)| {
            let place = (address + at * WORD_BYTES) as usize;
            self.request(libc::PTRACE_POKEDATA, place, word as usize).ok()
        })
    }

    /// Says whether the thread is still there. Before Linux 5.19 the rank's keeper traces a thread while it makes a
    /// call in its place, so this tries until the deadline.
    fn seize(self, pid: u32, deadline: Duration) -> Result<bool, Failure> {
        let status = format_args!("/proc/{pid}/task/{}/status", self.id);
        let error = loop {
            let Err(error) = self.request(libc::PTRACE_SEIZE, 0, 0) else { return Ok(true) };
            let state = procfs::word(status, "State:");
            if state.is_none_or(|state| matches!(state.bytes(), b"Z" | b"X")) {
                return Ok(false);
            } else if clock::now() >= deadline {
                break error;
            }
            sys::take_signal(0, Some(SEIZE_RETRY_DELAY));
        };
        if procfs::field(status, "TracerPid:", 10) > Some(0) {
            Err(failure!("a debugger or tracer is attached to it"))
        } else {
            Err(failure!(
                "its threads cannot be traced ({error}); the node must allow ptrace, with \
                 kernel.yama.ptrace_scope at most 1"
            ))
        }
    }

    fn has_our_signal(self) -> Result<bool, Errno> {
        let mut info = SignalInfo::default();
        self.request(libc::PTRACE_GETSIGINFO, 0, &raw mut info as usize)?;
        Ok(info.signal == STOP_SIGNAL && info.our_value().is_some())
    }

    /// Lets the thread go. Says whether it takes the signal with it, which it does if its call could be mended.
    fn release(self) -> Result<bool, Errno> {
        let mended = interrupted::mend(self, self.registers()?);
        mended.iter().try_for_each(|registers| self.set_registers(registers))?;
        let signal = if mended.is_some() { STOP_SIGNAL } else { 0 };
        self.request(libc::PTRACE_DETACH, 0, signal as usize).map(|()| mended.is_some())
    }

    /// Deals with a status from `wait`. Once the thread has been let go, says whether it took the signal.
    fn attend(self, status: c_int) -> Result<Option<bool>, Errno> {
        let signal = libc::WSTOPSIG(status);
        let (request, signal) = match status >> 16 {
            _ if !libc::WIFSTOPPED(status) => return Ok(Some(false)),
            0 if self.has_our_signal()? => return self.release().map(Some),
            0 => (libc::PTRACE_CONT, signal),
            // Somebody has continued the process, or stopped it.
            _ if signal == libc::SIGTRAP => (libc::PTRACE_CONT, 0),
            _ => (libc::PTRACE_LISTEN, 0),
        };
        self.request(request, 0, signal as usize).map(|()| None)
    }
}

/// Signals these threads, and says how many have entered the handler by the deadline. The caller must block
/// every signal.
pub fn signal(threads: &[i32], deadline: Duration) -> Result<u32, Failure> {
    let pid = std::process::id();
    as_tracer(|| {
        let (mut awaited, mut signalled, mut refusal) = (0, 0, Ok(()));
        for &id in threads {
            let info = SignalInfo::ours(STOP_SIGNAL, 0);
            // SAFETY: `info` is a whole siginfo.
            let send = || unsafe {
                syscall!(libc::SYS_rt_tgsigqueueinfo, pid, id, STOP_SIGNAL, &raw const info)
            };
            let sent = Tracee::own(id).seize(pid, deadline).and_then(|is_there| {
                match is_there.then(send) {
                    None | Some(Err(Errno(libc::ESRCH))) => Ok(0),
                    Some(sent) => sent.map(|_| 1).or_cannot("signal a thread"),
                }
            });
            // The signals that are on their way must still be seen to.
            match sent {
                Ok(count) => awaited += count,
                Err(failure) => refusal = Err(failure),
            }
        }
        while awaited > 0
            && let Some((thread, status)) = next_event(deadline)
        {
            match thread.attend(status) {
                // A thread that was killed meanwhile reports that next.
                Ok(None) | Err(Errno(libc::ESRCH)) => {}
                Ok(Some(took)) => (awaited, signalled) = (awaited - 1, signalled + u32::from(took)),
                Err(error) => return Err(error).or_cannot("trace a thread"),
            }
        }
        refusal.map(|()| signalled)
    })
}

fn next_event(deadline: Duration) -> Option<(Tracee, c_int)> {
    loop {
        let (mut status, how) = (0, libc::__WALL | libc::WNOHANG);
        // SAFETY: the call writes one integer.
        match unsafe { syscall!(libc::SYS_wait4, -1_isize, &raw mut status, how) }.ok()? {
            0 => {}
            id => return Some((Tracee::own(id as i32), status)),
        }
        let left = deadline.checked_sub(clock::now())?;
        let patience = [left.as_secs() as i64, left.subsec_nanos().into()];
        sys::take_signal(signal_bit(libc::SIGCHLD), Some(patience));
    }
}

/// Says why this process could not be stopped. It traces only the calling thread.
pub fn check() -> Result<(), Failure> {
    let (pid, own) = (std::process::id(), rustix::thread::gettid().as_raw_nonzero().get());
    in_child(|| Tracee::own(own).seize(pid, Duration::ZERO)).map(drop)
}

/// Runs `work` in a child such as the tracer, for a caller that may not have blocked its signals.
pub fn in_child<T>(work: impl FnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    let mask = sys::set_signal_mask(!0);
    let outcome = as_tracer(work);
    sys::set_signal_mask(mask);
    outcome
}

/// Runs `work` in a child that shares this thread's memory, descriptors and TLS, while the thread waits.
/// It sends no signal as it ends, so the program's `wait` does not see it.
fn as_tracer<T>(mut work: impl FnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    extern "C" fn begin(task: *mut c_void) -> c_int {
        // SAFETY: this is the closure below, whose thread waits for this process to end.
        unsafe { (*task.cast::<&mut dyn FnMut()>())() };
        0
    }
    let mut outcome = Err(failure!("the tracer that stops it was killed"));
    let mut task: &mut dyn FnMut() = &mut || {
        outcome = rustix::process::set_parent_process_death_signal(Some(Signal::KILL))
            .map_err(Errno::from)
            // The program may have asked not to hear of stopped children.
            .and_then(|()| Action::default().set(libc::SIGCHLD))
            .or_cannot("start a tracer")
            .and_then(|()| work());
    };
    let mut stack = List::new();
    stack.grow(STACK_BYTES)?;
    // Yama then admits this process's descendants. A kernel without it needs no leave, and refuses the call.
    let _ = rustix::process::set_ptracer(PTracer::ProcessID(rustix::process::getpid()));
    let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FS | libc::CLONE_FILES;
    // SAFETY: the stack is the child's alone, and the call returns once the child has left it.
    let waited = unsafe {
        let top = stack.as_mut_ptr_range().end.cast();
        match libc::clone(begin, top, flags | libc::CLONE_UNTRACED, (&raw mut task).cast()) {
            -1 => Err(Errno(*libc::__errno_location())),
            child => Ok(syscall!(libc::SYS_wait4, child, 0, libc::__WALL)),
        }
    };
    crate::tree::admit_tracers();
    waited.or_cannot("start a tracer").and(outcome)
}
