//! Makes several slow system calls at once, such as those that go to a file server across the wide
//! area, while the whole job waits for them.

use core::arch::asm;
use core::sync::atomic::{AtomicIsize, AtomicU32, Ordering};

use super::sys::{self, Errno, syscall};

const CLONE: isize = 56;
const EXIT: i32 = 60;
const FUTEX: i64 = 202;
const FUTEX_WAIT: usize = 0;
/// `CLONE_VM`, `FS`, `FILES`, `SIGHAND`, `THREAD` and `CHILD_CLEARTID`.
const AS_THREAD: usize = 0x21_0f00;

/// A system call that runs on a thread of its own, which needs neither a stack nor the C library.
#[derive(Default)]
pub struct AsyncSyscall {
    /// The kernel clears this when the thread has ended.
    running: AtomicU32,
    result: AtomicIsize,
}

impl AsyncSyscall {
    pub const fn new() -> Self {
        Self { running: AtomicU32::new(0), result: AtomicIsize::new(0) }
    }

    /// Fails only if no thread can be had.
    ///
    /// # Safety
    /// The arguments must suit the call. The caller must block every signal, and must keep this
    /// value and all that they point to in place until [`AsyncSyscall::finish`] has returned.
    pub unsafe fn try_start<const N: usize>(
        &self,
        call: i64,
        arguments: [usize; N],
    ) -> Result<(), Errno> {
        self.running.store(1, Ordering::SeqCst);
        let argument = |at| arguments.get(at).copied().unwrap_or(0);
        let thread: isize;
        // SAFETY: the child starts with a copy of these registers, and touches only `result`. The call has six
        // arguments and `clone` has five, so some wait in vector registers.
        unsafe {
            asm!(
                "syscall", "test rax, rax", "jnz 2f",
                "movq rax, xmm0", "movq r10, xmm1", "movq r9, xmm2",
                "mov rdi, r12", "mov rsi, r13", "mov rdx, r14", "syscall",
                "mov [r15], rax",
                "mov eax, {exit}", "xor edi, edi", "syscall",
                "2:",
                exit = const EXIT,
                inlateout("rax") CLONE => thread,
                in("rdi") AS_THREAD, in("rsi") 0usize, in("rdx") 0usize,
                in("r10") self.running.as_ptr(), in("xmm0") call,
                in("r12") argument(0), in("r13") argument(1), in("r14") argument(2),
                in("xmm1") argument(3), in("r8") argument(4), in("xmm2") argument(5),
                in("r15") self.result.as_ptr(),
                lateout("rcx") _, lateout("r11") _, options(nostack),
            );
        }
        sys::outcome(thread).map(drop).inspect_err(|_| self.running.store(0, Ordering::SeqCst))
    }

    /// The same for a call that ends by itself, which the caller makes if no thread can be had.
    ///
    /// # Safety
    /// As for [`AsyncSyscall::try_start`].
    pub unsafe fn start<const N: usize>(&self, call: i64, arguments: [usize; N]) {
        // SAFETY: the caller vouches for the call.
        unsafe {
            if self.try_start(call, arguments).is_err() {
                let result = sys::call(call, &arguments);
                let result = result.map_or_else(|error| -error.0 as isize, |value| value as isize);
                self.result.store(result, Ordering::SeqCst);
            }
        }
    }

    pub fn finish(&self) -> Result<usize, Errno> {
        while self.running.load(Ordering::SeqCst) != 0 {
            // SAFETY: the call only reads the word.
            let _ = unsafe { syscall!(FUTEX, self.running.as_ptr(), FUTEX_WAIT, 1) };
        }
        sys::outcome(self.result.load(Ordering::SeqCst))
    }
}
