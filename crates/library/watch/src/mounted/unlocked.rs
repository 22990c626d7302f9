//! Makes, renames and removes a file without the kernel's lock on its directory.
//!
//! The kernel keeps that lock while the mount waits for home, so a node's ranks would take turns, a round trip each.
//! Reading an extended attribute takes no lock. So the watcher holds the caller, and gives the mount an [`Order`] as
//! such an attribute's name. An order that fails has changed nothing, and the kernel then makes the call and finds its
//! error. See `journal/new-files-from-a-cloud.md`.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;

use super::names::split;
use super::{Mounts, look};
use crate::caller::{Caller, Notice};
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::mounts::MountTable;
use crate::process::ProcessStatus;
use crate::thread::{HERE, Thread};

const PREFIX: &[u8] = b"system.causeway.unlocked.";

/// These act as the file is made, and no descriptor keeps them.
const MAKING: OFlags = OFlags::CREATE.union(OFlags::EXCL).union(OFlags::TRUNC);
/// With any other flag, the kernel may refuse a call that the mount would take.
const ORDINARY: i32 = libc::O_ACCMODE
    | MAKING.bits() as i32
    | libc::O_APPEND
    | libc::O_CLOEXEC
    | libc::O_NOCTTY
    | libc::O_NOFOLLOW
    | libc::O_NONBLOCK
    | libc::O_SYNC
    | OFlags::LARGEFILE.bits() as i32;

/// A plain creation that follows another so soon is left to the kernel, which is quicker. That one has not waited for
/// home, so the mount knows which names are free.
const STREAK_GAP_MAX: Duration = Duration::from_millis(25);

const REACHING: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// What to do with a name in the directory whose attribute is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// If the name is free. The thread's next open of it gets that very file and opening.
    Create {
        flags: u32,
        mode: u32,
        umask: u32,
    },
    /// The thread could not make that open.
    Abandon,
    /// Says where the thread's next `Rename` leads.
    Aim,
    /// This and `Remove` are for regular files that are not open on the node. The kernel takes them for another
    /// node's changes, after which it shows a wrong name for an open file.
    Rename {
        flags: u32,
    },
    Remove,
}

impl Order {
    fn encode(self, name: &[u8]) -> OsString {
        let head = match self {
            Self::Create { flags, mode, umask } => format!("create.{flags}.{mode}.{umask}/"),
            Self::Abandon => "abandon/".into(),
            Self::Aim => "aim/".into(),
            Self::Rename { flags } => format!("rename.{flags}/"),
            Self::Remove => "remove/".into(),
        };
        OsString::from_vec([PREFIX, head.as_bytes(), name].concat())
    }

    /// With the name that it is about.
    pub fn decode(attribute: &OsStr) -> Option<(Self, &OsStr)> {
        let mut parts = attribute.as_bytes().strip_prefix(PREFIX)?.split(|&byte| byte == b'/');
        let (head, name) = (str::from_utf8(parts.next()?).ok()?, parts.next()?);
        let mut words = head.split('.');
        let verb = words.next()?;
        let numbers: Vec<u32> = words.map(|word| word.parse().ok()).collect::<Option<_>>()?;
        let order = match (verb, &numbers[..]) {
            ("create", &[flags, mode, umask]) => Self::Create { flags, mode, umask },
            ("abandon", []) => Self::Abandon,
            ("aim", []) => Self::Aim,
            ("rename", &[flags]) => Self::Rename { flags },
            ("remove", []) => Self::Remove,
            _ => return None,
        };
        let is_plain = parts.next().is_none() && !matches!(name, b"" | b"." | b"..");
        is_plain.then_some((order, OsStr::from_bytes(name)))
    }

    /// It fails for a name of over 200 bytes, since an attribute's has at most 255.
    fn give(self, directory: &OwnedFd, name: &[u8]) -> Option<()> {
        rustix::fs::getxattr(link_to(directory), self.encode(name), &mut [0; 0][..]).ok().map(drop)
    }
}

fn link_to(file: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// A slash at the end of a path asks for a directory.
fn split_file(path: &Path) -> Option<(&Path, &[u8])> {
    split(path).filter(|_| !path.as_os_str().as_bytes().ends_with(b"/"))
}

/// Both directories are on one served mount.
pub(super) fn rename(from: &Path, to: &Path, flags: u32) -> Option<()> {
    let ((source, old_name), (target, new_name)) = split_file(from).zip(split_file(to))?;
    let open = |directory| rustix::fs::open(directory, REACHING, Mode::empty()).ok();
    let source_directory = open(source)?;
    let target_directory = if target == source { None } else { Some(open(target)?) };
    Order::Aim.give(target_directory.as_ref().unwrap_or(&source_directory), new_name)?;
    Order::Rename { flags }.give(&source_directory, old_name)
}

/// A call that may be about to make or remove a served file.
pub struct NameChange {
    mounts: Mounts,
    /// The link in `/proc` to the directory in which a relative path begins.
    base: PathBuf,
    path: PathBuf,
    /// The flags and the mode, unless it removes.
    opening: Option<(OFlags, u32)>,
}

impl Mounts {
    /// This waits for nobody.
    pub(crate) fn name_change(
        &self,
        thread: Thread,
        data: &libc::seccomp_data,
    ) -> Option<NameChange> {
        let [first, second, third, fourth, ..] = data.args;
        let emptying = (libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC) as u64;
        let (directory, address, opening) = match data.nr.into() {
            _ if self.is_empty() || data.arch != ARCHITECTURE => return None,
            libc::SYS_landlock_restrict_self => {
                self.sandboxes.enter(thread);
                return None;
            }
            _ if self.sandboxes.were_ever_entered() => return None,
            libc::SYS_open => (HERE, first, Some((second, third))),
            libc::SYS_openat => (first, second, Some((third, fourth))),
            libc::SYS_creat => (HERE, first, Some((emptying, second))),
            libc::SYS_unlink => (HERE, first, None),
            libc::SYS_unlinkat if third as i32 == 0 => (first, second, None),
            _ => return None,
        };
        let opening = match opening.map(|(flags, mode)| (flags as i32, mode as u32 & 0o7777)) {
            Some((flags, _)) if flags & libc::O_CREAT == 0 || flags & !ORDINARY != 0 => {
                return None;
            }
            Some((flags, _)) if flags & libc::O_ACCMODE == libc::O_ACCMODE => return None,
            other => other.map(|(flags, mode)| (OFlags::from_bits_retain(flags as u32), mode)),
        };
        let (base, path) =
            (thread.descriptor(directory), PathBuf::from(thread.text(address).ok()?));
        let may_be_served = match path.is_absolute() {
            true => self.points.iter().any(|it| it.parent().is_some() && path.starts_with(it)),
            false => self.is_served(look(&base, AtFlags::empty())?.0),
        };
        let is_plain = opening.is_some_and(|(flags, _)| !flags.contains(OFlags::EXCL));
        let may_wait = may_be_served && !(is_plain && self.is_in_streak());
        may_wait.then(|| NameChange { mounts: self.clone(), base, path, opening })
    }

    fn is_in_streak(&self) -> bool {
        let last = self.last_creation.lock().unwrap().replace(Instant::now());
        last.is_some_and(|last| last.elapsed() < STREAK_GAP_MAX)
    }
}

impl NameChange {
    /// Answers the call on another thread, since the rank's other calls must go on meanwhile.
    pub fn start(self, notice: Notice) {
        let refused = notice.clone();
        let answer = move || {
            let caller = Caller::new(notice);
            let own = caller.hold().and_then(|()| self.make(&caller));
            caller.release(own.map(Answer::of))
        };
        if std::thread::Builder::new().name("name-change".into()).spawn(answer).is_err() {
            Caller::new(refused).release(None);
        }
    }

    /// Nothing, if the call is left to the kernel.
    fn make(&self, caller: &Caller) -> Option<io::Result<usize>> {
        let (thread, (parent, name)) = (caller.thread, split_file(&self.path)?);
        let directory = self.reach(thread, parent)?;
        let link = link_to(&directory);
        let limits = MountTable::of(thread.0).ok()?.limits(&link.read_link().ok()?);
        if limits & libc::MOUNT_ATTR_RDONLY != 0
            || !self.mounts.is_served(look(&link, AtFlags::empty())?.0)
        {
            return None;
        }
        let Some((flags, mode)) = self.opening else {
            return Order::Remove.give(&directory, name).map(|()| Ok(0));
        };
        let status = ProcessStatus::read(thread.0).ok()?;
        // An open that finds no free descriptor must make no file.
        (status.number::<u64>("FDSize")? < thread.descriptor_limit()?).then_some(())?;
        let umask = u32::from_str_radix(status.field("Umask")?, 8).ok()?;
        Order::Create { flags: flags.bits(), mode, umask }.give(&directory, name)?;
        let kept = (flags - MAKING) | OFlags::CLOEXEC;
        let file = rustix::fs::openat(&directory, OsStr::from_bytes(name), kept, Mode::empty());
        let file = file.inspect_err(|_| _ = Order::Abandon.give(&directory, name));
        let closes_on_exec = flags.contains(OFlags::CLOEXEC);
        Some(file.map_err(Into::into).and_then(|file| caller.hand_over(&file, closes_on_exec)))
    }

    /// Opens a directory through the thread's own root and mounts.
    fn reach(&self, thread: Thread, directory: &Path) -> Option<OwnedFd> {
        let open = |start: &Path, path: &Path, how| {
            let start = rustix::fs::open(start, REACHING, Mode::empty())?;
            let how = how | ResolveFlags::NO_MAGICLINKS;
            rustix::fs::openat2(start, Path::new(".").join(path), REACHING, Mode::empty(), how)
        };
        let root = PathBuf::from(format!("/proc/{}/root", thread.0));
        let from_root = |path: &Path| open(&root, path, ResolveFlags::IN_ROOT).ok();
        if directory.is_absolute() {
            return from_root(directory);
        }
        match open(&self.base, directory, ResolveFlags::NO_XDEV) {
            // It leaves the mount, as a link with an absolute target does.
            Err(Errno::XDEV) => {
                let base = self.base.read_link().ok()?;
                let is_still_there =
                    identity(&link_to(&from_root(&base)?))? == identity(&self.base)?;
                is_still_there.then(|| from_root(&base.join(directory)))?
            }
            opened => opened.ok(),
        }
    }
}

fn identity(link: &Path) -> Option<(u64, u64)> {
    let wanted = StatxFlags::INO | StatxFlags::MNT_ID;
    let found = rustix::fs::statx(rustix::fs::CWD, link, AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    Some((found.stx_mnt_id, found.stx_ino))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_names_one_file_of_its_directory() {
        let create = Order::Create { flags: 0o301, mode: 0o644, umask: 0o22 };
        for order in [create, Order::Abandon, Order::Aim, Order::Rename { flags: 1 }, Order::Remove]
        {
            let name = OsStr::from_bytes(b"T.0012.\xff");
            assert_eq!(Order::decode(&order.encode(name.as_bytes())), Some((order, name)));
            for name in ["", ".", "..", "a/b"] {
                assert_eq!(Order::decode(&order.encode(name.as_bytes())), None);
            }
        }
    }
}
