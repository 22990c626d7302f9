//! What a system call is about to do to files.

pub(crate) mod contact;
pub(crate) mod locking;
mod lookups;
pub(crate) mod payload;
pub(crate) mod sending;
pub(crate) mod signalling;

use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{
    Access, AtFlags, CWD, FileType, Mode, OFlags, StatVfsMountFlags, Statx, StatxFlags,
};
use rustix::io::Errno;

use self::contact::Peer;
use self::payload::Payload;
use crate::container::name_outside;
use crate::naming::Naming;

/// One effect of a call, which may yet fail. A name is an absolute path with no link before its last part.
#[derive(Debug)]
pub enum Call {
    /// Uses a path. This comes before the call's other effects.
    Name(Naming),
    /// Reads a file or asks about it. The path may hold links, and may begin in `/proc`.
    Look(PathBuf),
    /// Reads the names in a directory.
    List(Found),
    /// Makes something under a name, unless the name is taken.
    Create(PathBuf),
    /// Opens the file of this name, and would make one if that were removed meanwhile.
    Reopen(PathBuf),
    Remove(PathBuf),
    /// Also one half of an exchange.
    Rename {
        from: PathBuf,
        to: PathBuf,
    },
    /// Gives a file one more name.
    Link {
        file: Found,
        to: PathBuf,
    },
    Edit(Found, Edit),
    /// Follows the edit of a write whose bytes are in the caller's memory.
    Carry(Payload),
    /// Asks for a lock: by `fcntl` if it is for `records`, which are bytes, and otherwise by `flock`.
    Lock {
        file: Found,
        records: Option<RangeInclusive<u64>>,
        is_exclusive: bool,
        waits: bool,
    },
    /// Runs a command. There is no `program` if it is not found, or the watcher looks at no file.
    Execute {
        line: String,
        program: Option<Found>,
    },
    /// Opens a way to or from another process, or sends it a datagram or a signal.
    Contact(Peer),
    /// Runs this program, which the filter keeps from the rights of its owner or group.
    Disarm(PathBuf),
    /// The watcher cannot tell, for this reason.
    Hidden(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit {
    Write {
        offset: u64,
        length: u64,
    },
    Append {
        length: u64,
    },
    /// Cuts or extends the file to this size.
    Resize(u64),
    /// Maps it in such a way that bytes may change at any later time, with no call. `mremap` can take a
    /// mapping as far as the file's end.
    Map {
        offset: u64,
    },
    /// Changes its mode, owner or extended attributes, and perhaps its times.
    Attributes,
    /// Changes only its times.
    Times,
}

/// Whether a call that meets this error in looking up a path has nothing to work on. Any other error, such
/// as a lack of descriptors, says nothing about the call.
pub fn is_dead_end(error: &io::Error) -> bool {
    use libc::{EACCES, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR};
    matches!(error.raw_os_error(), Some(ENOENT | ENOTDIR | ELOOP | EACCES | ENAMETOOLONG))
}

/// Whether the user is sure to be refused a write to this file, or a change of the names in this directory.
pub fn is_unwritable(path: &Path) -> bool {
    // The older call, which rustix makes with no flags, is the one that knows access lists on every kernel.
    matches!(
        rustix::fs::access(path, Access::WRITE_OK),
        Err(Errno::ACCESS | Errno::ROFS | Errno::PERM)
    )
}

/// The file system's own lasting name for an open file, which no later file gets.
#[allow(unsafe_code)]
pub fn handle_of(file: BorrowedFd) -> io::Result<Vec<u8>> {
    #[repr(C)]
    struct Handle {
        length: u32,
        kind: i32,
        bytes: [u8; 128],
    }
    let (mut handle, mut mount) = (Handle { length: 128, kind: 0, bytes: [0; 128] }, 0i32);
    let (call, flags) = (libc::SYS_name_to_handle_at, libc::AT_EMPTY_PATH);
    // SAFETY: the kernel writes no more bytes than the handle says that it has room for, and one number.
    match unsafe {
        libc::syscall(call, file.as_raw_fd(), c"".as_ptr(), &mut handle, &mut mount, flags)
    } {
        0 => Ok(handle.bytes[..handle.length as usize].to_vec()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The types of ext4, XFS, Btrfs, tmpfs, overlayfs, ZFS, F2FS and ramfs.
const LOCAL_FILE_SYSTEMS: [i64; 8] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x0102_1994,
    0x794c_7630,
    0x2fc1_2fc1,
    0xf2f5_2010,
    0x8584_58f6,
];

/// Whether one kernel serves all who use this path. It then has no stale caches, and loses no writes
/// with a writer. Any other file system is taken to be a network's.
pub fn is_local(path: impl rustix::path::Arg) -> bool {
    rustix::fs::statfs(path).is_ok_and(|system| LOCAL_FILE_SYSTEMS.contains(&system.f_type))
}

/// A file that exists.
#[derive(Clone, Debug)]
pub struct Found {
    /// Leads to it, perhaps through a descriptor in `/proc`.
    pub path: PathBuf,
    /// As this host last saw it, which on a network's file system may be out of date.
    pub stat: Statx,
}

impl Found {
    pub fn at(path: PathBuf) -> io::Result<Self> {
        Self::with(path, AtFlags::STATX_DONT_SYNC)
    }

    /// Asks the file's server, if it has one.
    pub fn afresh(&self) -> io::Result<Self> {
        Self::with(self.path.clone(), AtFlags::STATX_FORCE_SYNC)
    }

    /// What a name itself stands for, be it a link.
    pub fn named(path: PathBuf) -> io::Result<Self> {
        Self::with(path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC)
    }

    pub(crate) fn with(path: PathBuf, flags: AtFlags) -> io::Result<Self> {
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        Ok(Self { stat: rustix::fs::statx(CWD, &path, flags, wanted)?, path })
    }

    /// Its absolute path, with no link in it.
    pub fn name(&self) -> io::Result<PathBuf> {
        // A path's parts leave out a last `/` or `/.`, with which it leads through the link.
        let is_descriptor = self.path.starts_with("/proc")
            && self.path.as_os_str().as_encoded_bytes().last().is_some_and(u8::is_ascii_digit)
            && self.path.iter().count() == 5
            && self.path.parent().is_some_and(|directory| directory.ends_with("fd"));
        if is_descriptor {
            return self.path.read_link().map(|name| name_outside(&self.path, name));
        }
        let is_link = self.kind() == FileType::Symlink;
        name_of(&self.path, if is_link { OFlags::NOFOLLOW } else { OFlags::empty() })
    }

    pub fn is_own(&self) -> bool {
        self.stat.stx_uid == rustix::process::geteuid().as_raw()
    }

    /// Whether the user is sure to be refused its removal from this directory.
    pub fn is_fixed_in(&self, directory: &Path) -> bool {
        let is_guarded = |it: Self| it.stat.stx_mode & libc::S_ISVTX as u16 != 0 && !it.is_own();
        let is_others = !self.is_own() && !rustix::process::geteuid().is_root();
        is_unwritable(directory) || is_others && Self::at(directory.into()).is_ok_and(is_guarded)
    }

    /// Whether running it would give the user another's id.
    pub fn grants_rights(&self) -> bool {
        let has = |bits| u32::from(self.stat.stx_mode) & bits == bits;
        let is_own_group = self.stat.stx_gid == rustix::process::getegid().as_raw();
        let is_marked = has(libc::S_ISUID) && !self.is_own()
            || has(libc::S_ISGID | libc::S_IXGRP) && !is_own_group;
        // A mount from home ignores the marks, but home does not.
        let is_ignored = || {
            let flags = rustix::fs::statvfs(&self.path).map(|it| it.f_flag);
            let is_served =
                rustix::fs::statfs(&self.path).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
            !is_served && flags.is_ok_and(|it| it.contains(StatVfsMountFlags::NOSUID))
        };
        self.kind() == FileType::RegularFile && is_marked && !is_ignored()
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.stat.stx_mode.into())
    }

    pub fn device(&self) -> u64 {
        rustix::fs::makedev(self.stat.stx_dev_major, self.stat.stx_dev_minor)
    }
}

pub(crate) fn name_of(path: &Path, flags: OFlags) -> io::Result<PathBuf> {
    let opened = rustix::fs::open(path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    std::fs::read_link(format!("/proc/self/fd/{}", opened.as_raw_fd()))
        .map(|name| name_outside(path, name))
        // The file is there, even if its name is too long to tell.
        .map_err(io::Error::other)
}
