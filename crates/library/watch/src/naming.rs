//! Reads which name a system call uses, and for what, without looking at any file.

use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::call::contact::socket_path;
use crate::call::locking::LOCK_COMMANDS;
use crate::filter::{CLONES, SYS_REMOVEXATTRAT, SYS_SETXATTRAT};
use crate::thread::{HERE, Thread, Unread};
use crate::waiting_call::WaitingCall;

const IDENTITY: StatxFlags = StatxFlags::TYPE
    .union(StatxFlags::INO)
    .union(StatxFlags::BTIME)
    .union(StatxFlags::NLINK)
    .union(StatxFlags::UID);

/// A path as a call gives it.
#[derive(Debug)]
pub struct Naming {
    pub thread: u32,
    /// It may hold links, and begins in `/proc` if it was relative.
    pub path: PathBuf,
    pub intent: Intent,
    /// Whether the call goes on through a link at the end of the path.
    pub follows: bool,
    /// Whether it is `mkdir` or `rmdir`.
    pub is_for_directory: bool,
    pub kind: CallKind,
    /// Present if it opens the file.
    pub access: Option<AccessMode>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessMode {
    ReadOnly,
    WriteOnly,
    ReadWrite,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CallKind {
    /// One of the `stat` calls.
    Status,
    /// An `open` for a file's content.
    Open,
    /// One that empties the file.
    Truncation,
    #[default]
    Other,
}

impl CallKind {
    pub fn opens(self) -> bool {
        matches!(self, Self::Open | Self::Truncation)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Intent {
    Look,
    List,
    /// Changes the file, or opens it for writing, if it is there.
    Change,
    /// Makes something under the name, unless it is taken.
    Make,
    MakeOrChange,
    /// Makes a file, or empties the one that is there.
    Overwrite,
    Remove,
    RenameTo(PathBuf),
    /// The same, unless that name is taken.
    RenameToFree(PathBuf),
    ExchangeWith(PathBuf),
    LinkAs(PathBuf),
    /// Changes an open file, or maps it in a way that can.
    Write,
    /// Asks for a lock on an open file.
    Lock {
        is_exclusive: bool,
    },
}

impl Intent {
    pub fn second_path(&self) -> Option<&Path> {
        match self {
            Self::RenameTo(path)
            | Self::RenameToFree(path)
            | Self::ExchangeWith(path)
            | Self::LinkAs(path) => Some(path),
            _ => None,
        }
    }
}

impl Naming {
    /// Whether it only asks about a file that is open already, as `fstat` does.
    pub fn asks_about_descriptor(&self) -> bool {
        self.intent == Intent::Look
            && self.access.is_none()
            && self.path.starts_with("/proc")
            && self.path.iter().count() == 5
            && self.path.parent().is_some_and(|it| it.ends_with("fd"))
    }

    /// The mode that a thread asks for, while it waits in `mkdir` or `open`. Few calls need it, so it is read on demand.
    pub fn mode_asked_by(thread: u32) -> Option<u32> {
        let call = WaitingCall::shown_by(thread)?;
        let place = match call.number {
            libc::SYS_mkdir => 1,
            libc::SYS_mkdirat | libc::SYS_open => 2,
            libc::SYS_openat => 3,
            _ => return None,
        };
        Some(call.arguments[place] as u32)
    }

    pub(crate) fn of(thread: Thread, number: libc::c_long, arguments: [u64; 6]) -> Option<Self> {
        let [first, second, third, fourth, fifth, _] = arguments;
        let path = |directory, address| thread.path(directory, address).ok();
        let has = |bits: u64, flag| AtFlags::from_bits_retain(bits as u32).contains(flag);
        let follows = |bits| !has(bits, AtFlags::SYMLINK_NOFOLLOW);
        let flags = open_flags(thread, number, arguments);
        let open = || flags.map(of_open);
        let (plain, at) = ((HERE, first), (first, second));
        let ((directory, address), (intent, follows)) = match number {
            libc::SYS_open | libc::SYS_creat => (plain, open()?),
            libc::SYS_openat | libc::SYS_openat2 => (at, open()?),
            libc::SYS_flock => match second as i32 & !libc::LOCK_NB {
                libc::LOCK_SH => ((first, 0), (Intent::Lock { is_exclusive: false }, true)),
                libc::LOCK_EX => ((first, 0), (Intent::Lock { is_exclusive: true }, true)),
                _ => return None,
            },
            libc::SYS_fcntl if LOCK_COMMANDS.contains(&(second as i32)) => {
                // A `struct flock` begins with its type.
                match i32::from(thread.words(third, 1).ok()?[0] as i16) {
                    libc::F_RDLCK => ((first, 0), (Intent::Lock { is_exclusive: false }, true)),
                    libc::F_WRLCK => ((first, 0), (Intent::Lock { is_exclusive: true }, true)),
                    _ => return None,
                }
            }
            libc::SYS_write
            | libc::SYS_writev
            | libc::SYS_pwrite64
            | libc::SYS_pwritev
            | libc::SYS_pwritev2
            | libc::SYS_sendfile
            | libc::SYS_fallocate
            | libc::SYS_ftruncate
            | libc::SYS_fchmod
            | libc::SYS_fchown
            | libc::SYS_fsetxattr
            | libc::SYS_fremovexattr => ((first, 0), (Intent::Write, true)),
            libc::SYS_ioctl if CLONES.contains(&second) => ((first, 0), (Intent::Write, true)),
            libc::SYS_splice | libc::SYS_copy_file_range => ((third, 0), (Intent::Write, true)),
            libc::SYS_mmap if may_store(thread, fourth, fifth).ok()? => {
                ((fifth, 0), (Intent::Write, true))
            }
            libc::SYS_bind | libc::SYS_connect => {
                return Self::of_socket(thread, number, [second, third]);
            }
            libc::SYS_fstat | libc::SYS_fgetxattr | libc::SYS_flistxattr => {
                ((first, 0), (Intent::Look, true))
            }
            libc::SYS_lseek if third as i32 >= libc::SEEK_END => ((first, 0), (Intent::Look, true)),
            libc::SYS_getdents64 => ((first, 0), (Intent::List, true)),
            libc::SYS_stat | libc::SYS_access | libc::SYS_chdir | libc::SYS_execve => {
                (plain, (Intent::Look, true))
            }
            // A snapshot asks a mount for this, and does not know which descriptors have one.
            libc::SYS_getxattr
                if thread.text(second).is_ok_and(|name| name == crate::mounted::PATH) =>
            {
                return None;
            }
            libc::SYS_getxattr | libc::SYS_listxattr => (plain, (Intent::Look, true)),
            libc::SYS_lgetxattr | libc::SYS_llistxattr => (plain, (Intent::Look, false)),
            libc::SYS_lstat | libc::SYS_readlink => (plain, (Intent::Look, false)),
            libc::SYS_readlinkat => (at, (Intent::Look, false)),
            libc::SYS_faccessat | libc::SYS_execveat => (at, (Intent::Look, true)),
            libc::SYS_newfstatat | libc::SYS_faccessat2 => (at, (Intent::Look, follows(fourth))),
            // A snapshot asks this of each descriptor. It is told only which file that is.
            libc::SYS_statx
                if has(third, AtFlags::EMPTY_PATH)
                    && fourth as u32 & !IDENTITY.bits() == 0
                    && path(first, second)? == thread.descriptor(first) =>
            {
                return None;
            }
            libc::SYS_statx => (at, (Intent::Look, follows(third))),
            libc::SYS_truncate
            | libc::SYS_chmod
            | libc::SYS_chown
            | libc::SYS_setxattr
            | libc::SYS_removexattr
            | libc::SYS_utime
            | libc::SYS_utimes => (plain, (Intent::Change, true)),
            libc::SYS_lchown | libc::SYS_lsetxattr | libc::SYS_lremovexattr => {
                (plain, (Intent::Change, false))
            }
            libc::SYS_fchmodat | libc::SYS_futimesat => (at, (Intent::Change, true)),
            SYS_SETXATTRAT | SYS_REMOVEXATTRAT => (at, (Intent::Change, follows(third))),
            libc::SYS_fchmodat2 | libc::SYS_utimensat => (at, (Intent::Change, follows(fourth))),
            libc::SYS_fchownat => (at, (Intent::Change, follows(fifth))),
            libc::SYS_mkdir | libc::SYS_mknod => (plain, (Intent::Make, false)),
            libc::SYS_mkdirat | libc::SYS_mknodat => (at, (Intent::Make, false)),
            libc::SYS_symlink => ((HERE, second), (Intent::Make, false)),
            libc::SYS_symlinkat => ((second, third), (Intent::Make, false)),
            libc::SYS_unlink | libc::SYS_rmdir => (plain, (Intent::Remove, false)),
            libc::SYS_unlinkat => (at, (Intent::Remove, false)),
            libc::SYS_link => (plain, (Intent::LinkAs(path(HERE, second)?), false)),
            libc::SYS_linkat => {
                (at, (Intent::LinkAs(path(third, fourth)?), has(fifth, AtFlags::SYMLINK_FOLLOW)))
            }
            libc::SYS_rename => (plain, (Intent::RenameTo(path(HERE, second)?), false)),
            libc::SYS_renameat2 if fifth as u32 & libc::RENAME_EXCHANGE != 0 => {
                (at, (Intent::ExchangeWith(path(third, fourth)?), false))
            }
            libc::SYS_renameat2 if fifth as u32 & libc::RENAME_NOREPLACE != 0 => {
                (at, (Intent::RenameToFree(path(third, fourth)?), false))
            }
            libc::SYS_renameat | libc::SYS_renameat2 => {
                (at, (Intent::RenameTo(path(third, fourth)?), false))
            }
            _ => return None,
        };
        let is_for_directory =
            matches!(number, libc::SYS_mkdir | libc::SYS_mkdirat | libc::SYS_rmdir)
                || number == libc::SYS_unlinkat && has(third, AtFlags::REMOVEDIR);
        let kind = match (number, flags) {
            (
                libc::SYS_stat
                | libc::SYS_lstat
                | libc::SYS_fstat
                | libc::SYS_newfstatat
                | libc::SYS_statx,
                _,
            ) => CallKind::Status,
            (_, Some(flags)) if flags.contains(OFlags::TRUNC) => CallKind::Truncation,
            (_, Some(flags)) if !flags.intersects(OFlags::PATH | OFlags::DIRECTORY) => {
                CallKind::Open
            }
            _ => CallKind::Other,
        };
        let access = flags.map(|flags| match flags & OFlags::RWMODE {
            OFlags::RDONLY => AccessMode::ReadOnly,
            OFlags::WRONLY => AccessMode::WriteOnly,
            _ => AccessMode::ReadWrite,
        });
        let path = path(directory, address)?;
        Some(Self { thread: thread.0, path, intent, follows, is_for_directory, kind, access })
    }

    fn of_socket(
        thread: Thread,
        number: libc::c_long,
        [address, length]: [u64; 2],
    ) -> Option<Self> {
        let length = (length as u32 as usize).min(size_of::<libc::sockaddr_un>());
        let path = socket_path(thread, &thread.read(address, length).ok()?)?;
        let follows = number == libc::SYS_connect;
        let (intent, kind) = (if follows { Intent::Look } else { Intent::Make }, CallKind::Other);
        Some(Self {
            thread: thread.0,
            path,
            intent,
            follows,
            is_for_directory: false,
            kind,
            access: None,
        })
    }
}

/// A mapping that is made only for reading counts if its descriptor could write: a static program's `mprotect` is not shown.
pub(crate) fn may_store(thread: Thread, flags: u64, descriptor: u64) -> Result<bool, Unread> {
    let is_shared = flags as i32 & (libc::MAP_ANONYMOUS | libc::MAP_SHARED) == libc::MAP_SHARED;
    Ok(is_shared && thread.opening(descriptor)?.flags.contains(OFlags::RDWR))
}

/// The flags of a call that opens a file by its name.
pub(crate) fn open_flags(
    thread: Thread,
    number: libc::c_long,
    arguments: [u64; 6],
) -> Option<OFlags> {
    let bits = match number {
        libc::SYS_open => arguments[1],
        libc::SYS_openat => arguments[2],
        libc::SYS_openat2 => thread.words(arguments[2], 1).ok()?[0],
        libc::SYS_creat => return Some(OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC),
        _ => return None,
    };
    Some(OFlags::from_bits_retain(bits as u32))
}

fn of_open(flags: OFlags) -> (Intent, bool) {
    let intent = if flags.contains(OFlags::CREATE | OFlags::EXCL) {
        return (Intent::Make, false);
    } else if flags.contains(OFlags::CREATE | OFlags::TRUNC) {
        Intent::Overwrite
    } else if flags.contains(OFlags::CREATE) {
        Intent::MakeOrChange
    } else if flags.contains(OFlags::TMPFILE) {
        Intent::Look
    } else if flags.intersects(OFlags::WRONLY | OFlags::RDWR | OFlags::TRUNC) {
        Intent::Change
    } else {
        Intent::Look
    };
    (intent, !flags.contains(OFlags::NOFOLLOW))
}
