//! Keeps a stopped rank from reading its temporary files while a neighbour may still write them.
//!
//! Rank and agent signal to each other with locks on two bytes of the ledger, which end with their holder. These
//! are independent of the `flock` that guards the ledger's records.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use super::{ledger, roots};
use crate::shared::sys::{Attempt, Errno, syscall};
use crate::shared::text::{Failure, failure};

const CLOSED: i64 = 0;
const STILL: i64 = 1;

/// The agent's end. The rank goes on when this is dropped.
pub struct Gate(OwnedFd);

impl Gate {
    /// A rank that has waited so long refuses to be copied.
    pub const PATIENCE: Duration = Duration::from_secs(10);
    pub const POLL: Duration = Duration::from_millis(1);

    /// `ledger` must be opened for this alone.
    pub fn close(ledger: OwnedFd) -> std::io::Result<Gate> {
        let locked = lock(ledger.as_fd(), libc::F_OFD_SETLK, CLOSED);
        locked.map(|_| Gate(ledger)).map_err(|errno| std::io::Error::from_raw_os_error(errno.0))
    }

    /// Whether all of the rank's threads have stopped, and it waits here.
    pub fn is_reached(&self) -> bool {
        is_locked(self.0.as_fd(), STILL) == Ok(true)
    }
}

/// The rank's end, for when no other thread runs.
pub fn pass() -> Result<(), Failure> {
    if !roots::are_known() {
        return Ok(());
    }
    let (ledger, began, what) = (ledger::open()?, Instant::now(), "wait for its neighbours");
    lock(ledger.as_fd(), libc::F_OFD_SETLK, STILL).or_cannot(what)?;
    while is_locked(ledger.as_fd(), CLOSED).or_cannot(what)? {
        if began.elapsed() > Gate::PATIENCE {
            return Err(failure!("another rank of its node has not stopped in time"));
        }
        std::thread::sleep(Gate::POLL);
    }
    Ok(())
}

fn is_locked(ledger: BorrowedFd, byte: i64) -> Result<bool, Errno> {
    Ok(lock(ledger, libc::F_OFD_GETLK, byte)?.l_type != libc::F_UNLCK as i16)
}

fn lock(ledger: BorrowedFd, command: i32, byte: i64) -> Result<libc::flock, Errno> {
    let (l_type, l_whence) = (libc::F_WRLCK as i16, libc::SEEK_SET as i16);
    let mut lock = libc::flock { l_type, l_whence, l_start: byte, l_len: 1, l_pid: 0 };
    // SAFETY: the kernel reads and writes only `lock`.
    unsafe { syscall!(libc::SYS_fcntl, ledger.as_raw_fd(), command, &raw mut lock) }.map(|_| lock)
}
