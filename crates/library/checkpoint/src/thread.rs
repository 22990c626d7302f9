//! What the kernel knows about one thread, and how to tell another kernel.

use std::ffi::c_char;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering};

use crate::context;
use crate::scheduling::ThreadSettings;
use crate::shared::image::Handoff;
use crate::shared::sys::{self, Attempt, Errno, syscall};
use crate::shared::text::Failure;

const ARCH_SET_GS: usize = 0x1001;
const ARCH_SET_FS: usize = 0x1002;
const ARCH_GET_FS: usize = 0x1003;
const ARCH_GET_GS: usize = 0x1004;
const RSEQ_SIGNATURE: usize = 0x5305_3053;

/// Where the C library keeps a thread's restartable-sequence area, relative to its TLS.
#[derive(Clone, Copy)]
pub struct Rseq {
    offset: isize,
    length: usize,
}

impl Rseq {
    /// Takes the dynamic linker's lock.
    pub fn find() -> Option<Rseq> {
        // SAFETY: from version 2.35 glibc defines these as a ptrdiff_t and an unsigned int.
        unsafe {
            let offset = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_offset".as_ptr());
            let size = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_size".as_ptr());
            let (offset, size) = (*offset.cast::<isize>().as_ref()?, *size.cast::<u32>().as_ref()?);
            (size > 0).then_some(Rseq { offset, length: size.max(32) as usize })
        }
    }
}

/// What the stop signal's frame says of a thread.
#[derive(Clone, Copy, Default)]
pub struct Stopped {
    /// The XSAVE components in which it holds data.
    pub vector_state: u64,
    pub stack: usize,
    pub mask: u64,
}

/// A thread's own record of itself, which lives on its stack while it is stopped.
pub struct Thread {
    pub id: i32,
    /// The id in the new copy.
    pub new_id: AtomicI32,
    pub stack: AtomicUsize,
    pub stopped: Stopped,
    pub tls: usize,
    gs_base: usize,
    /// The C library's copy of the id, which the kernel clears when the thread ends.
    id_address: usize,
    robust_list: [usize; 2],
    name: [c_char; 16],
    signal_stack: libc::stack_t,
    pub settings: ThreadSettings,
    has_sequence_area: bool,
}

impl Thread {
    pub fn current(stopped: Stopped) -> Thread {
        let id = rustix::thread::gettid().as_raw_nonzero().get();
        let mut thread = Thread {
            id,
            new_id: AtomicI32::new(id),
            stack: AtomicUsize::new(0),
            stopped,
            tls: 0,
            gs_base: 0,
            id_address: 0,
            robust_list: [0; 2],
            name: [0; 16],
            signal_stack: libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: 0, ss_size: 0 },
            settings: ThreadSettings::current(),
            has_sequence_area: has_sequence_area(),
        };
        let [head, length] = &mut thread.robust_list;
        // SAFETY: each call writes to a field of the type that it expects.
        unsafe {
            let _ = syscall!(libc::SYS_arch_prctl, ARCH_GET_FS, &raw mut thread.tls);
            let _ = syscall!(libc::SYS_arch_prctl, ARCH_GET_GS, &raw mut thread.gs_base);
            let _ = syscall!(libc::SYS_prctl, libc::PR_GET_TID_ADDRESS, &raw mut thread.id_address);
            let _ = syscall!(libc::SYS_prctl, libc::PR_GET_NAME, thread.name.as_mut_ptr());
            let _ = syscall!(libc::SYS_get_robust_list, 0, &raw mut *head, &raw mut *length);
            let _ = syscall!(libc::SYS_sigaltstack, 0, &raw mut thread.signal_stack);
        }
        thread
    }

    /// Whether the kernel has an area for it other than the C library's, which is all that a new copy registers.
    pub fn has_own_sequences(&self, rseq: Option<Rseq>) -> bool {
        /// The kernel keeps this field at a processor's number. It is negative in an area that is not registered.
        const CPU_ID: isize = 4;
        let is_registered = |Rseq { offset, .. }| {
            // SAFETY: the C library has this area in the TLS of each thread, and this one is parked.
            unsafe {
                (self.tls.wrapping_add_signed(offset + CPU_ID) as *const i32).read_volatile() >= 0
            }
        };
        self.has_sequence_area && !rseq.is_some_and(is_registered)
    }

    /// Turns the restorer's only thread into this one, which was the leader.
    ///
    /// # Safety
    /// This must be the new copy, with no other thread yet.
    pub unsafe fn take_over(&self) -> ! {
        // SAFETY: the TLS, the id's place and the stack are this record's, and nobody else's.
        unsafe {
            let _ = syscall!(libc::SYS_arch_prctl, ARCH_SET_FS, self.tls);
            let id = syscall!(libc::SYS_set_tid_address, self.id_address).unwrap_or(0) as i32;
            if let Some(place) = (self.id_address as *mut i32).as_mut() {
                *place = id;
            }
            context::resume(self.stack.load(Ordering::Acquire))
        }
    }

    /// Starts this thread again, in its call of [`context::save`].
    ///
    /// # Safety
    /// This must be the new copy, where the thread does not run yet.
    pub unsafe fn recreate(&self, keep_id: bool) -> Result<(), Failure> {
        let sharing = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SYSVSEM;
        let threading = libc::CLONE_SIGHAND | libc::CLONE_THREAD | libc::CLONE_SETTLS;
        let id = libc::CLONE_PARENT_SETTID | libc::CLONE_CHILD_CLEARTID;
        let flags = (sharing | threading | id) as usize;
        let (stack, place) = (self.stack.load(Ordering::Acquire), self.id_address);
        // SAFETY: the child gets this record's stack pointer and TLS.
        let start = || unsafe {
            if keep_id {
                let ids = &raw const self.id as usize;
                // clone3 wants a stack's base and size, and starts the child at their sum.
                let arguments = [flags, 0, place, place, 0, stack - 16, 16, self.tls, ids, 1];
                let (start, size) = (arguments.as_ptr() as usize, size_of_val(&arguments));
                context::clone_and_resume(start, size, 0, 0, 0, libc::SYS_clone3)
            } else {
                context::clone_and_resume(flags, stack, place, place, self.tls, libc::SYS_clone)
            }
        };
        // One of the restorer's helper threads may have had this id, and keeps it for a moment after its end.
        let mut result = sys::outcome(start());
        while result == Err(Errno(libc::EEXIST)) {
            rustix::thread::sched_yield();
            result = sys::outcome(start());
        }
        result.or_cannot("start a thread on the target").map(drop)
    }

    /// Tells the new kernel the rest. The thread itself calls this.
    pub fn settle(&self, rseq: Option<Rseq>) -> Result<(), Failure> {
        self.new_id.store(rustix::thread::gettid().as_raw_nonzero().get(), Ordering::Release);
        self.settings.restore();
        let mut signal_stack = self.signal_stack;
        signal_stack.ss_flags &= !libc::SS_ONSTACK;
        // SAFETY: these are the values that the old kernel held, for the same memory.
        unsafe {
            syscall!(libc::SYS_set_robust_list, self.robust_list[0], size_of::<[usize; 3]>())
                .and(syscall!(libc::SYS_arch_prctl, ARCH_SET_GS, self.gs_base))
                .and(syscall!(libc::SYS_prctl, libc::PR_SET_NAME, self.name.as_ptr()))
                .and(syscall!(libc::SYS_sigaltstack, &raw const signal_stack, 0))
                .or_cannot("set a thread up on the target")?;
            // The thread that serves a relative's stop is not the C library's, and has the main thread's area.
            if let Some(Rseq { offset, length }) = rseq.filter(|_| self.robust_list[0] != 0) {
                let area = self.tls.wrapping_add_signed(offset);
                syscall!(libc::SYS_rseq, area, length, 0, RSEQ_SIGNATURE)
                    .or_cannot("use restartable sequences on the target")?;
            }
        }
        Ok(())
    }
}

/// The kernel finds that the calling thread has an area before it finds that this address is none of the process's.
fn has_sequence_area() -> bool {
    const BYTES: usize = 32;
    // SAFETY: the call fails either way.
    let outcome = unsafe { syscall!(libc::SYS_rseq, 1usize << 63, BYTES, 0, RSEQ_SIGNATURE) };
    outcome == Err(Errno(libc::EINVAL))
}

/// Gives up the calling thread's capabilities, if they were only borrowed to rebuild the process.
pub fn return_capabilities(handoff: &Handoff) {
    if handoff.borrowed_capabilities {
        // Giving up is always allowed.
        let _ = sys::drop_capabilities();
    }
}
