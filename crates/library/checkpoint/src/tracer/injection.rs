//! Has another process's main thread call `clone`, and then take the stop signal where it was.

use std::ffi::{c_int, c_uint};
use std::time::Duration;

use libc::user_regs_struct;

use super::{Tracee, WORD_BYTES, as_tracer, next_event};
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::{Failure, failure};
use crate::{clock, interrupted};

/// A thread whose registers have been changed must be seen to, however long its node pauses.
const FOREVER: Duration = Duration::from_secs(1 << 30);

const SYSCALL_STOP: c_int = libc::SIGTRAP | 0x80;
const INTERRUPT_STOP: c_int = libc::SIGTRAP | libc::PTRACE_EVENT_STOP << 8;

/// Addresses are the other process's.
pub struct Injection {
    /// Nothing is done unless this word holds its own address.
    pub mark: u64,
    /// A `syscall` instruction, after which the new thread goes on.
    pub instruction: u64,
    pub flags: u64,
    /// For r12 and r13.
    pub arguments: [u64; 2],
}

/// The main thread is held until `await_signal` returns, by when the new one must have sent it the stop signal.
pub fn inject(
    (pid, library_shift): (u32, u64),
    call: &Injection,
    deadline: Duration,
    mut await_signal: impl FnMut() -> Result<(), Failure>,
) -> Result<(), Failure> {
    // The kernel lets the thread go when its tracer ends.
    as_tracer(|| {
        let thread = Tracee { id: pid as i32, library_shift };
        if !thread.seize(pid, clock::now())? {
            return Err(failure!("its main thread has exited"));
        }
        let registers = thread.interrupt(deadline).and_then(|()| thread.registers());
        let registers = registers.or_cannot("stop it")?;
        if thread.read(call.mark) != Some([call.mark]) {
            return Ok(());
        }
        let mended = interrupted::mend(thread, registers);
        let mended = mended.ok_or_else(|| failure!("it is in a wait that cannot be resumed"))?;
        let outcome = thread.call_clone(call, registers).or_cannot("start a thread in it");
        let outcome = outcome.and_then(|()| await_signal());
        thread.set_registers(&mended).or_cannot("resume it").and(outcome)
    })
}

impl Tracee {
    fn interrupt(self, deadline: Duration) -> Result<(), Errno> {
        self.request(libc::PTRACE_INTERRUPT, 0, 0)?;
        self.await_stop(INTERRUPT_STOP, libc::PTRACE_CONT, deadline)
    }

    /// A signal that comes first is passed on, with the request `resume`.
    fn await_stop(self, wanted: c_int, resume: c_uint, deadline: Duration) -> Result<(), Errno> {
        loop {
            let (_, status) = next_event(deadline).ok_or(Errno(libc::ETIMEDOUT))?;
            if !libc::WIFSTOPPED(status) {
                return Err(Errno(libc::ESRCH));
            } else if status >> 8 == wanted || wanted == INTERRUPT_STOP && status >> 16 != 0 {
                return Ok(());
            }
            // Any stop uses up a request to interrupt.
            if wanted == INTERRUPT_STOP {
                self.request(libc::PTRACE_INTERRUPT, 0, 0)?;
            }
            let signal = if status >> 16 == 0 { libc::WSTOPSIG(status) } else { 0 };
            self.request(resume, 0, signal as usize)?;
        }
    }

    /// The new thread blocks every signal. This one is left stopped, with its own mask.
    fn call_clone(self, call: &Injection, mut registers: user_regs_struct) -> Result<(), Errno> {
        let set_mask = |mask: u64| {
            self.request(libc::PTRACE_SETSIGMASK, WORD_BYTES as usize, &raw const mask as usize)
        };
        let mut mask = 0u64;
        self.request(libc::PTRACE_SETOPTIONS, 0, libc::PTRACE_O_TRACESYSGOOD as usize)?;
        self.request(libc::PTRACE_GETSIGMASK, WORD_BYTES as usize, &raw mut mask as usize)?;
        (registers.rip, registers.orig_rax) = (call.instruction, u64::MAX);
        (registers.rax, registers.rdi, registers.rsi) = (libc::SYS_clone as u64, call.flags, 0);
        [registers.r12, registers.r13] = call.arguments;
        set_mask(!0)?;
        self.set_registers(&registers)?;
        // It stops as it enters the call, and as it leaves.
        for _ in 0..2 {
            self.request(libc::PTRACE_SYSCALL, 0, 0)?;
            self.await_stop(SYSCALL_STOP, libc::PTRACE_SYSCALL, clock::now() + FOREVER)?;
        }
        set_mask(mask)?;
        crate::shared::sys::outcome(self.registers()?.rax as isize).map(drop)
    }
}
