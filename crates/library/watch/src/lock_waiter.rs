//! Waits as the kernel would, for a `flock` that the watcher makes in its place.

use std::io;
use std::time::Duration;

use crate::thread::Thread;

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The kernel's `ERESTARTSYS`. It runs the caller's handler, and then makes the call again or gives `EINTR`.
pub const RESTART: i32 = 512;

pub struct LockWaiter {
    pub thread: Thread,
    pub operation: i32,
    /// Whether the caller is still in its call.
    pub is_waiting: Box<dyn Fn() -> bool>,
}

impl LockWaiter {
    /// Tries for as long as the call would wait, so it needs a thread of its own.
    pub fn take(&self, mut attempt: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        loop {
            let taken = attempt();
            let is_held = taken.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
            if !is_held || self.operation & libc::LOCK_NB != 0 {
                return taken;
            }
            if self.thread.is_signalled() || !(self.is_waiting)() {
                return Err(io::Error::from_raw_os_error(RESTART));
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
}
