//! Opens many files at once. On a file system across the wide area each open takes round trips, and
//! the whole job waits for them.

use std::arch::asm;
use std::ffi::CStr;
use std::os::fd::{FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicIsize, AtomicU32, Ordering};

use rustix::fs::{Mode, OFlags};
use rustix::thread::futex;

use crate::shared::sys::{self, Errno};

/// An `open` that runs on a thread of its own, which needs neither a stack nor the C library.
#[derive(Default)]
pub struct Opening {
    /// The kernel clears this when the thread has ended.
    running: AtomicU32,
    result: AtomicIsize,
}

impl Opening {
    /// # Safety
    /// The caller must block every signal, and must keep this value and `path` in place until
    /// [`Opening::finish`] has returned.
    pub unsafe fn start(&self, path: &CStr, flags: OFlags) {
        let sharing = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND;
        let kind = sharing | libc::CLONE_THREAD | libc::CLONE_CHILD_CLEARTID;
        self.running.store(1, Ordering::SeqCst);
        let thread: isize;
        // SAFETY: the child starts with a copy of these registers, and touches only `result`.
        unsafe {
            asm!(
                "syscall", "test rax, rax", "jnz 2f",
                "mov eax, {open}", "mov rdi, r12", "mov esi, r13d", "syscall",
                "mov [r14], rax",
                "mov eax, {exit}", "xor edi, edi", "syscall",
                "2:",
                open = const libc::SYS_open, exit = const libc::SYS_exit,
                inlateout("rax") libc::SYS_clone as isize => thread,
                in("rdi") kind as usize, in("rsi") 0usize, in("rdx") 0usize,
                in("r10") self.running.as_ptr(),
                in("r12") path.as_ptr(), in("r13") flags.bits(), in("r14") self.result.as_ptr(),
                lateout("rcx") _, lateout("r11") _, options(nostack),
            );
        }
        if thread < 0 {
            let opened = rustix::fs::open(path, flags, Mode::empty());
            let result = opened
                .map_or_else(|error| -error.raw_os_error(), std::os::fd::IntoRawFd::into_raw_fd);
            self.result.store(result as isize, Ordering::SeqCst);
            self.running.store(0, Ordering::SeqCst);
        }
    }

    /// Call this once for each start.
    pub fn finish(&self) -> Result<OwnedFd, Errno> {
        while self.running.load(Ordering::SeqCst) != 0 {
            let _ = futex::wait(&self.running, futex::Flags::empty(), 1, None);
        }
        // SAFETY: the descriptor was opened for this value alone.
        sys::outcome(self.result.load(Ordering::SeqCst))
            .map(|number| unsafe { OwnedFd::from_raw_fd(number as i32) })
    }
}
