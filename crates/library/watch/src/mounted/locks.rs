//! `flock` on a directory, which the kernel never passes to a mount.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use rustix::fs::FileType;

use super::{LOCK_DIRECTORY, Mounts};
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::thread::Thread;

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The kernel's `ERESTARTSYS`. It runs the caller's handler, and then makes the call again or gives `EINTR`.
const RESTART: i32 = 512;

pub(crate) struct DirectoryLock {
    directory: OwnedFd,
    operation: i32,
    thread: Thread,
}

impl Mounts {
    pub(crate) fn directory_lock(
        &self,
        thread: Thread,
        data: &libc::seccomp_data,
    ) -> Option<io::Result<DirectoryLock>> {
        let (descriptor, operation) = (data.args[0], data.args[1] as i32);
        let is_flock = data.arch == ARCHITECTURE && i64::from(data.nr) == libc::SYS_flock;
        let is_valid =
            [libc::LOCK_SH, libc::LOCK_EX, libc::LOCK_UN].contains(&(operation & !libc::LOCK_NB));
        (is_flock && is_valid && self.has_open(thread, descriptor, FileType::Directory)).then(
            || Ok(DirectoryLock { directory: thread.duplicate(descriptor)?, operation, thread }),
        )
    }
}

impl DirectoryLock {
    /// Waits for as long as the call would, so it needs a thread of its own.
    pub fn take(self, is_waiting: impl Fn() -> bool) -> Answer {
        loop {
            let taken = self.ask(self.operation);
            let is_held = taken.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
            if !is_held || self.operation & libc::LOCK_NB != 0 {
                return Answer::of(taken);
            }
            if self.thread.is_signalled() || !is_waiting() {
                return Answer::of(self.ask(0).and(Err(io::Error::from_raw_os_error(RESTART))));
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    #[allow(unsafe_code)]
    fn ask(&self, operation: i32) -> io::Result<usize> {
        // SAFETY: this request reads one `int`.
        match unsafe { libc::ioctl(self.directory.as_raw_fd(), LOCK_DIRECTORY.into(), &operation) }
        {
            0 => Ok(0),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
