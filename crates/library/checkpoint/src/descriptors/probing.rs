//! Learns what /proc does not tell of a descriptor, by trying it. No other thread may run.

use std::os::fd::RawFd;

use rustix::fs::{self, OFlags};

use super::{Descriptor, borrow};
use crate::procfs::MEMFD;
use crate::shared::sys::{Errno, PAGE, syscall};
use crate::shared::text::PathText;

/// Whether changing one's flags changes the other's. Containers often forbid `kcmp`.
pub fn are_duplicates(first: &Descriptor, second: &Descriptor) -> bool {
    let (one, other) = (borrow(first.number), borrow(second.number));
    if first.flags != second.flags || fs::fcntl_setfl(one, first.flags ^ OFlags::NONBLOCK).is_err()
    {
        return false;
    }
    let shared = fs::fcntl_getfl(other).is_ok_and(|flags| flags != second.flags);
    let _ = fs::fcntl_setfl(one, first.flags);
    shared
}

/// What home knows of a served file.
#[derive(Default)]
#[repr(C)]
pub struct Users {
    openings: usize,
    /// The processes that wait for the exclusive lock that this opening has.
    pub waiters: usize,
}

impl Users {
    pub fn of(number: RawFd) -> Option<Users> {
        const COUNT_USERS: usize = 0x8010_4310;
        let mut users = Users::default();
        // SAFETY: the request names the size of `users`. Another file system refuses it, and writes nothing.
        unsafe { syscall!(libc::SYS_ioctl, number, COUNT_USERS, &raw mut users) }
            .ok()
            .map(|_| users)
    }
}

/// Only a file's sole opening can have a write lease. Where the process itself has opened it twice,
/// or it is a memfd or on NFS, this cannot tell. Of a served file, home counts the openings on all mounts.
/// If other ranks of its company `have_it_too`, only the agent's look at the node's processes can show an outsider.
pub fn is_open_elsewhere(
    descriptor: &Descriptor,
    path: &PathText,
    all: &[Descriptor],
    have_it_too: bool,
) -> bool {
    let mut others = all.iter().filter(|other| other.inode == descriptor.inode);
    let is_first = |one: &&Descriptor| {
        !others.clone().any(|earlier| earlier.number < one.number && are_duplicates(one, earlier))
    };
    if Users::of(descriptor.number)
        .is_some_and(|users| users.openings > others.clone().filter(is_first).count())
    {
        return true;
    }
    let is_same_opening =
        |other: &Descriptor| other.number == descriptor.number || are_duplicates(descriptor, other);
    // SAFETY: the call takes no pointer.
    let lease =
        |kind| unsafe { syscall!(libc::SYS_fcntl, descriptor.number, libc::F_SETLEASE, kind) };
    let has_leases = fs::fstatfs(borrow(descriptor.number))
        .is_ok_and(|found| found.f_type != libc::NFS_SUPER_MAGIC);
    has_leases
        && !have_it_too
        && !super::is_viewed(descriptor.number)
        && !path.bytes().starts_with(MEMFD)
        && others.all(is_same_opening)
        && lease(libc::F_WRLCK).and_then(|_| lease(libc::F_UNLCK)) == Err(Errno(libc::EAGAIN))
}

/// Reads on in a directory, and says whether there was more.
pub fn lists_more(number: RawFd) -> Result<bool, Errno> {
    let mut entries = [0u8; PAGE];
    // SAFETY: the kernel writes only inside `entries`.
    unsafe { syscall!(libc::SYS_getdents64, number, entries.as_mut_ptr(), PAGE) }
        .map(|bytes| bytes > 0)
}
