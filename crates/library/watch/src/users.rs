//! Whether other processes have a file open. The kernel gives a lease only if none has.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{Mode, OFlags};

use crate::call::is_local;

const F_SETSIG: libc::c_int = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Users {
    Nobody,
    Readers,
    /// There may be readers too.
    Writers,
    /// It is on a network's disk, or another user's.
    Unknown,
}

impl Users {
    /// Of a regular file. This process's own descriptors count too.
    pub fn of(path: &Path) -> Self {
        let flags = OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let open = || rustix::fs::open(path, flags, Mode::empty()).ok();
        // An open in the instant of the lease sends a signal, and the usual one would end this process.
        let is_muted = |file: &OwnedFd| control(file, F_SETSIG, libc::SIGURG) == Some(true);
        let ask = |file: OwnedFd| {
            let is_granted = |kind| {
                control(&file, libc::F_SETLEASE, kind)
                    .inspect(|_| _ = control(&file, libc::F_SETLEASE, libc::F_UNLCK))
            };
            Some(if is_granted(libc::F_WRLCK)? {
                Self::Nobody
            } else if is_granted(libc::F_RDLCK)? {
                Self::Readers
            } else {
                Self::Writers
            })
        };
        is_local(path).then(open).flatten().filter(is_muted).and_then(ask).unwrap_or(Self::Unknown)
    }
}

/// False if another process is in the way. Nothing, for any other failure.
#[allow(unsafe_code)]
fn control(file: &OwnedFd, command: libc::c_int, argument: libc::c_int) -> Option<bool> {
    // SAFETY: these commands take a plain number.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        -1 => {
            (std::io::Error::last_os_error().raw_os_error() == Some(libc::EAGAIN)).then_some(false)
        }
        _ => Some(true),
    }
}
