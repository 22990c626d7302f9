//! What a system call is about to do to files.

use std::io;
use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags};

use crate::naming::Naming;

/// One effect of a call, which may yet fail. A name is an absolute path with no link before its last part.
#[derive(Debug)]
pub enum Call {
    /// Uses a path. This comes before the call's other effects.
    Name(Naming),
    /// Reads a file or asks about it. The path may hold links, and may begin in `/proc`.
    Look(PathBuf),
    /// Makes something under a name, unless the name is taken.
    Create(PathBuf),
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
    /// Runs this command line.
    Execute(String),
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
    /// Maps bytes in such a way that they may change at any later time, with no call.
    Map {
        offset: u64,
        length: u64,
    },
    /// Changes its mode, times, owner or extended attributes.
    Attributes,
}

/// The types of ext4, XFS, Btrfs, tmpfs, overlayfs, ZFS and F2FS.
const LOCAL_FILE_SYSTEMS: [i64; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x0102_1994, 0x794c_7630, 0x2fc1_2fc1, 0xf2f5_2010];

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

    fn with(path: PathBuf, flags: AtFlags) -> io::Result<Self> {
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        Ok(Self { stat: rustix::fs::statx(CWD, &path, flags, wanted)?, path })
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.stat.stx_mode.into())
    }

    pub fn device(&self) -> u64 {
        rustix::fs::makedev(self.stat.stx_dev_major, self.stat.stx_dev_minor)
    }
}
