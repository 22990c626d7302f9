//! A thread that waits in a call, and how the watcher ends that call.
//!
//! Before the watcher makes a call in the kernel's place, or writes to the caller's buffer, it must
//! [hold](Caller::hold) the caller. Otherwise a signal could take the thread out, and it would make the call a
//! second time, or use the buffer for something else. From Linux 5.19 the kernel holds every caller. On older ones
//! the watcher [traces](crate::trace) it. See `journal/holding-a-caller.md`.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::conceal::Answer;
use crate::filter;
use crate::thread::Thread;
use crate::trace::Tracee;

/// The kernel's `ERESTARTSYS`. It runs the caller's handler, and then makes the call again or gives `EINTR`.
pub const RESTART: i32 = 512;

/// A rank traces its own threads for a moment as it stops for a snapshot. A tracer that outlasts these is a debugger.
const SEIZE_TRIES_MAX: u32 = 3000;
const SEIZE_RETRY_DELAY: Duration = Duration::from_millis(1);

/// A call's number and arguments.
type Registers = (i32, [u64; 6]);

/// What all callers of one filter share.
pub struct Callers {
    listener: OwnedFd,
    is_held_by_kernel: bool,
    /// By thread, the call that the watcher has just had it make again.
    restarted: Mutex<HashMap<u32, Registers>>,
}

impl Callers {
    pub fn new(listener: OwnedFd) -> Arc<Self> {
        let is_held_by_kernel = filter::kernel_holds_callers();
        Arc::new(Self { listener, is_held_by_kernel, restarted: Mutex::default() })
    }

    pub fn listener(&self) -> &OwnedFd {
        &self.listener
    }

    /// Whether the thread of this notice is still asleep in its call.
    #[allow(unsafe_code)]
    pub fn is_waiting(&self, id: u64) -> bool {
        let listener = self.listener.as_raw_fd();
        // SAFETY: the kernel only reads the id.
        unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &id) == 0 }
    }

    pub fn are_held_by_kernel(&self) -> bool {
        self.is_held_by_kernel
    }
}

/// A call that the kernel has shown. Any one thread of the watcher's may take it up, as a [`Caller`].
#[derive(Clone)]
pub struct Notice {
    callers: Arc<Callers>,
    id: u64,
    thread: Thread,
    registers: Registers,
    is_restarted: bool,
}

impl Notice {
    pub fn new(callers: &Arc<Callers>, notice: &libc::seccomp_notif) -> Self {
        let registers = (notice.data.nr, notice.data.args);
        let is_restarted = callers.restarted.lock().unwrap().remove(&notice.pid) == Some(registers);
        let (callers, thread) = (callers.clone(), Thread(notice.pid));
        Self { callers, id: notice.id, thread, registers, is_restarted }
    }

    fn is_waiting(&self) -> bool {
        self.callers.is_waiting(self.id)
    }

    /// Without a `result`, the kernel makes the call.
    #[allow(unsafe_code)]
    fn send(&self, result: Option<i64>) {
        let flags = if result.is_none() { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE } else { 0 };
        let (val, flags) = (result.unwrap_or(0), flags as u32);
        let answer = libc::seccomp_notif_resp { id: self.id, val, error: 0, flags };
        let listener = self.callers.listener.as_raw_fd();
        // SAFETY: the kernel only reads the answer. It fails if the caller has left, which is harmless.
        unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }
}

enum Suspension {
    ByKernel,
    Traced(Tracee),
    /// The thread has left its call.
    Missed,
    Refused(io::Error),
}

pub struct Caller {
    pub thread: Thread,
    notice: Notice,
    hold: OnceCell<Suspension>,
}

impl Caller {
    pub fn new(notice: Notice) -> Self {
        Self { thread: notice.thread, notice, hold: OnceCell::new() }
    }

    /// Whether the thread is still asleep in its call.
    pub fn is_waiting(&self) -> bool {
        self.notice.is_waiting()
    }

    /// Whether this is the call that the watcher last had the thread make again.
    pub fn is_restarted(&self) -> bool {
        self.notice.is_restarted
    }

    /// Keeps the thread in its call until it is released. With nothing, the call must be left alone: the thread
    /// has gone, cannot be held, or has come back since the watcher left this very call to the kernel.
    #[must_use]
    pub fn hold(&self) -> Option<()> {
        (!self.is_restarted() && self.try_hold()).then_some(())
    }

    /// As [`Self::hold`], for a restarted call too.
    pub fn try_hold(&self) -> bool {
        matches!(
            self.hold.get_or_init(|| self.take_hold()),
            Suspension::ByKernel | Suspension::Traced(_)
        )
    }

    fn take_hold(&self) -> Suspension {
        if self.notice.callers.is_held_by_kernel {
            return if self.is_waiting() { Suspension::ByKernel } else { Suspension::Missed };
        }
        let mut tries = 0;
        while self.is_waiting() {
            tries += 1;
            match Tracee::seize(self.thread) {
                Ok(tracee) if self.is_waiting() => return Suspension::Traced(tracee),
                Ok(tracee) => {
                    tracee.interrupt();
                    tracee.release(None);
                }
                Err(error) if tries == SEIZE_TRIES_MAX => return Suspension::Refused(error),
                Err(_) => std::thread::sleep(SEIZE_RETRY_DELAY),
            }
        }
        Suspension::Missed
    }

    pub fn is_traced(&self) -> bool {
        matches!(self.hold.get(), Some(Suspension::Traced(_)))
    }

    /// Why the thread could not be held, although it still waits.
    pub fn refusal(&self) -> Option<&io::Error> {
        match self.hold.get()? {
            Suspension::Refused(error) => Some(error),
            _ => None,
        }
    }

    /// Gives the held thread's process a descriptor of this opening, and returns its number.
    #[allow(unsafe_code)]
    pub fn hand_over(&self, file: &OwnedFd, closes_on_exec: bool) -> io::Result<usize> {
        let listener = self.notice.callers.listener.as_raw_fd();
        let request = libc::seccomp_notif_addfd {
            id: self.notice.id,
            flags: 0,
            srcfd: file.as_raw_fd() as u32,
            newfd: 0,
            newfd_flags: if closes_on_exec { libc::O_CLOEXEC as u32 } else { 0 },
        };
        loop {
            // SAFETY: the kernel only reads the request.
            let number =
                unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_ADDFD, &request) };
            match usize::try_from(number).map_err(|_| io::Error::last_os_error()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                added => return added,
            }
        }
    }

    /// Holds the thread, if it has a buffer to fill.
    pub fn hold_for(&self, answer: Answer) -> Option<Answer> {
        (answer.bytes.is_empty() || self.hold().is_some()).then_some(answer)
    }

    /// With no answer of the watcher's own, the kernel makes the call.
    pub fn release(mut self, own: Option<Answer>) {
        let is_there = self.is_traced() || own.is_none() || self.is_waiting();
        let result = own.map(|own| match is_there && self.thread.write(own.address, &own.bytes) {
            true => own.result,
            false => -i64::from(libc::EFAULT),
        });
        let Some(Suspension::Traced(tracee)) = self.hold.take() else {
            return self.notice.send(result);
        };
        // A tracee can be let go only from a stop, so the kernel's turn comes when the call is made again.
        if result.is_none_or(|result| result == -i64::from(RESTART)) {
            let Notice { callers, thread, registers, .. } = &self.notice;
            callers.restarted.lock().unwrap().insert(thread.0, *registers);
        }
        tracee.interrupt();
        tracee.release(result);
    }
}
