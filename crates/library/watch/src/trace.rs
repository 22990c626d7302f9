//! Keeps a thread in its call by tracing it, on a kernel whose seccomp lets a signal take it out.
//!
//! A traced thread sleeps on in its call. If a signal ends that sleep, it stops for its tracer before any handler
//! runs, with its buffers as they were. So the call's result can still be put into its register.
//!
//! This process is told of each such stop as of a child's, and must collect a thread that is killed meanwhile.

use std::io;
use std::marker::PhantomData;
use std::mem::offset_of;
use std::time::Duration;

use crate::process::ProcessStatus;
use crate::thread::Thread;

/// A stop is looked for, since the thread that collects this process's children may take the news of it.
const STOP_POLL: Duration = Duration::from_micros(20);

/// Only the thread that has seized a tracee can release it.
pub struct Tracee(Thread, PhantomData<*const ()>);

impl Tracee {
    pub fn seize(thread: Thread) -> io::Result<Self> {
        let tracee = Self(thread, PhantomData);
        tracee.request(libc::PTRACE_SEIZE, 0, 0).map(|()| tracee)
    }

    /// Has the thread stop on the way out of its call, which this ends if no signal has.
    pub fn interrupt(&self) {
        // It fails only if the thread has been killed.
        let _ = self.request(libc::PTRACE_INTERRUPT, 0, 0);
    }

    /// Lets an interrupted thread go on, with any signal that it was about to take. Without a `result`, the kernel
    /// treats its call as one that a signal has ended, and makes it again if no handler forbids that.
    #[allow(unsafe_code)]
    pub fn release(self, result: Option<i64>) {
        // SAFETY: this is plain data.
        let mut cause: libc::siginfo_t = unsafe { std::mem::zeroed() };
        while self.request(libc::PTRACE_GETSIGINFO, 0, &raw mut cause as usize).is_err() {
            if self.has_ended() {
                return;
            }
            std::thread::sleep(STOP_POLL);
        }
        let is_signal = cause.si_code >> 8 != libc::PTRACE_EVENT_STOP;
        let signal = if is_signal { cause.si_signo } else { 0 };
        // These too fail only if it has been killed.
        if let Some(result) = result {
            let place = offset_of!(libc::user_regs_struct, rax);
            let _ = self.request(libc::PTRACE_POKEUSER, place, result as usize);
        }
        let _ = self.request(libc::PTRACE_DETACH, 0, signal as usize);
    }

    /// After another thread's `exec`, its number may be that one's, which nobody traces.
    fn has_ended(&self) -> bool {
        !ProcessStatus::read(self.0.0).is_ok_and(|status| {
            !status.is_in_state(&['Z', 'X']) && status.number("TracerPid") != Some(0)
        })
    }

    #[allow(unsafe_code)]
    fn request(&self, request: libc::c_uint, address: usize, data: usize) -> io::Result<()> {
        // SAFETY: each caller above passes a pointer of the type that its request takes, or a number.
        match unsafe { libc::ptrace(request, self.0.0, address, data) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
