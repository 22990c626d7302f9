//! What `fcntl` has set on a descriptor, besides its flags and locks.

use std::os::fd::RawFd;

use super::{Descriptor, Kind};
use crate::parking::STOP_SIGNAL;
use crate::shared::sys::{Attempt, Errno, syscall};
use crate::shared::text::Failure;

const F_SETSIG: i32 = 10;
const F_GETSIG: i32 = 11;
const F_GETOWN_EX: i32 = 16;
const F_OWNER_PID: u32 = 1;

/// Who would get a descriptor's signals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Nobody,
    OwnProcess,
    Other,
}

impl Owner {
    pub fn of(number: RawFd) -> Owner {
        let mut owner = [0u32; 2];
        // SAFETY: the call writes two integers. It fails for a descriptor that can have no owner.
        let _ = unsafe { syscall!(libc::SYS_fcntl, number, F_GETOWN_EX, owner.as_mut_ptr()) };
        match owner {
            [_, 0] => Owner::Nobody,
            [F_OWNER_PID, pid] if pid == std::process::id() => Owner::OwnProcess,
            _ => Owner::Other,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Settings {
    on_exec: usize,
    owner: Owner,
    signal: Option<usize>,
    /// That of the pipe behind a standard stream.
    capacity: Option<usize>,
}

impl Settings {
    pub fn of(&Descriptor { number, .. }: &Descriptor, kind: Kind) -> Result<Settings, Failure> {
        let ask = |command| control(number, command, 0);
        Ok(Settings {
            on_exec: ask(libc::F_GETFD).or_cannot("read a descriptor's flags")?,
            owner: Owner::of(number),
            signal: ask(F_GETSIG).ok().filter(|&signal| signal != 0),
            capacity: ask(libc::F_GETPIPE_SZ).ok().filter(|_| matches!(kind, Kind::Standard(_))),
        })
    }

    pub fn apply(&self, number: RawFd) -> Result<(), Failure> {
        if let Some(capacity) = self.capacity {
            // A target may allow less, and a stream then only waits sooner.
            let _ = control(number, libc::F_SETPIPE_SZ, capacity);
        }
        let owner = (self.owner == Owner::OwnProcess).then(|| std::process::id() as usize);
        [(libc::F_SETFD, Some(self.on_exec)), (F_SETSIG, self.signal), (libc::F_SETOWN, owner)]
            .into_iter()
            .filter_map(|(command, value)| Some((command, value?)))
            .try_for_each(|(command, value)| control(number, command, value).map(drop))
            .or_cannot("set a descriptor's flags")
    }
}

/// Says that `telldir` has given the program a place in this listing, which would mean nothing in a new copy's. The
/// mark is a signal that no program can use, so the kernel forgets it with the opening.
pub fn note_told_place(number: RawFd) {
    // The descriptor of an open listing takes it.
    let _ = control(number, F_SETSIG, STOP_SIGNAL as usize);
}

pub fn has_told_place(number: RawFd) -> bool {
    control(number, F_GETSIG, 0) == Ok(STOP_SIGNAL as usize)
}

fn control(number: RawFd, command: i32, value: usize) -> Result<usize, Errno> {
    // SAFETY: none of the commands above takes a pointer.
    unsafe { syscall!(libc::SYS_fcntl, number, command, value) }
}
