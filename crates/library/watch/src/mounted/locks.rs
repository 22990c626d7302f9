//! `flock` on a directory, which the kernel never passes to a mount.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::FileType;

use super::{LOCK_DIRECTORY, Mounts};
use crate::caller::RESTART;
use crate::filter::ARCHITECTURE;
use crate::lock_waiter::LockWaiter;
use crate::thread::Thread;

pub(crate) struct DirectoryLock(OwnedFd);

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
        (is_flock && is_valid && self.has_open(thread, descriptor, FileType::Directory))
            .then(|| thread.duplicate(descriptor).map(DirectoryLock))
    }
}

impl DirectoryLock {
    pub fn take(self, waiter: &LockWaiter) -> io::Result<()> {
        let taken = waiter.take(|| self.ask(waiter.operation));
        if taken.as_ref().is_err_and(|it| it.raw_os_error() == Some(RESTART)) {
            self.ask(0)?;
        }
        taken
    }

    #[allow(unsafe_code)]
    fn ask(&self, operation: i32) -> io::Result<()> {
        // SAFETY: this request reads one `int`.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), LOCK_DIRECTORY.into(), &operation) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
