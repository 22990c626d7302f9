//! Signal handlers and pending signals.

use std::arch::naked_asm;
use std::ffi::{c_int, c_void};

use crate::list::List;
use crate::parking::{Parking, STOP_SIGNAL};
use crate::procfs;
use crate::shared::sys::{Errno, SignalInfo, signal_bit, syscall};
use crate::shared::text::Failure;

/// Carries a verdict. It is ignored by default, so one that comes late or twice does no harm.
pub const RELEASE_SIGNAL: i32 = libc::SIGURG;

pub type Handler = extern "C" fn(c_int, *mut SignalInfo, *mut c_void);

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
    /// Runs `handler` with every signal blocked.
    pub fn calling(handler: Handler) -> Action {
        const SA_RESTORER: i32 = 0x0400_0000;
        #[unsafe(naked)]
        extern "C" fn sigreturn() {
            naked_asm!("mov rax, 15", "syscall")
        }
        Action {
            handler: handler as usize,
            flags: (libc::SA_SIGINFO | libc::SA_RESTART | SA_RESTORER) as u64,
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

pub struct Signals {
    actions: [Action; 64],
    pending: u64,
    /// By old thread id.
    pending_for_threads: List<(i32, u64)>,
}

impl Signals {
    pub fn save(parking: &Parking) -> Result<Signals, Failure> {
        let mut pending_for_threads = List::new();
        for id in parking.threads().map(|thread| thread.id) {
            let pending = procfs::field(format_args!("/proc/self/task/{id}/status"), "SigPnd:", 16);
            pending_for_threads.push((id, pending.unwrap_or(0)))?;
        }
        Ok(Signals {
            actions: std::array::from_fn(|at| Action::get(at as i32 + 1)),
            pending: procfs::status("ShdPnd:", 16).unwrap_or(0),
            pending_for_threads,
        })
    }

    pub fn restore(&self, new_id: impl Fn(i32) -> i32) {
        for (signal, action) in (1..).zip(&self.actions) {
            // Only SIGKILL and SIGSTOP refuse.
            let _ = action.set(signal);
        }
        let pid = std::process::id();
        for signal in members(self.pending) {
            // SAFETY: the call takes no pointer.
            let _ = unsafe { syscall!(libc::SYS_kill, pid, signal) };
        }
        for &(id, pending) in self.pending_for_threads.iter() {
            for signal in members(pending) {
                // SAFETY: the call takes no pointer.
                let _ = unsafe { syscall!(libc::SYS_tgkill, pid, new_id(id), signal) };
            }
        }
    }
}

/// The program's signals in a mask.
fn members(mask: u64) -> impl Iterator<Item = i32> {
    let mask = mask & !signal_bit(STOP_SIGNAL) & !signal_bit(RELEASE_SIGNAL);
    (1..=64).filter(move |&signal| mask & signal_bit(signal) != 0)
}
