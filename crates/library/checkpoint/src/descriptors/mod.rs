//! Open descriptors: what each one is, and whether it can move.

mod locks;
mod mapped_locks;
mod objects;
mod pipes;
mod probing;
mod reopening;
mod room;
mod saved;
mod settings;

use std::os::fd::{BorrowedFd, RawFd};

use causeway_watch::mounted::GROUP;
use rustix::event::{PollFd, PollFlags};
use rustix::fs::{FileType, OFlags, StatFs, Timespec};

pub use self::locks::{CREATION_PATIENCE, Lock, WAITING, eviction_byte, in_creation, is_served};
pub use self::mapped_locks::{check_mapped_locks, note_ownerless_lock};
use self::objects::ObjectKind;
pub use self::objects::{
    is_account_cache, may_be_pair, note_name_listing, port, refuse_port, refused_port, stands_alone,
};
pub use self::probing::are_duplicates;
pub use self::reopening::{Metadata, open_as_owner, reopen, unnamed_file, write_all};
pub use self::room::Room;
pub use self::saved::{Descriptors, SPARE_BYTES_MAX, SPARES_BYTES_MAX, check, lasting_inode};
use self::settings::Owner;
pub use self::settings::note_told_place;
use crate::birth::{self, Inode};
use crate::identity::is_in_job;
use crate::inventory::{Inventory, Usage};
use crate::list::List;
use crate::procfs::{self, DELETED};
use crate::segments::holdings::is_segment;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, PathText, failure};

/// Devices that hold no state, and are the same on every node.
const PLAIN_DEVICES: [&[u8]; 5] =
    [b"/dev/null", b"/dev/zero", b"/dev/full", b"/dev/random", b"/dev/urandom"];

#[derive(Clone, Copy)]
pub struct Descriptor {
    pub number: RawFd,
    pub inode: Inode,
    pub file_type: FileType,
    pub flags: OFlags,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// One of the launcher's three streams, which the target's launcher replaces.
    Standard(usize),
    /// A file or directory, which is opened again by its path.
    Named,
    Device,
    /// A file without a name, whose content travels.
    Deleted,
    /// The same in memory, where other processes may have it too.
    Segment,
    /// A pipe with both ends in this process, or with no writer left, whose content travels.
    Pipe,
    Object(ObjectKind),
}

/// The open descriptors, in ascending order, but for those in `ours`.
pub fn list(ours: &[RawFd]) -> Result<List<Descriptor>, Failure> {
    let mut descriptors = List::new();
    for &number in procfs::descriptors()?.iter().filter(|number| !ours.contains(number)) {
        let borrowed = borrow(number);
        // A running process may have closed it since.
        if let (Some((inode, file_type)), Ok(flags)) =
            (birth::identify(borrowed), rustix::fs::fcntl_getfl(borrowed))
        {
            descriptors.push(Descriptor { number, inode, file_type, flags })?;
        }
    }
    Ok(descriptors)
}

/// Whether the path alone shows that no other node has such a file.
pub fn is_nodes_own(path: &[u8]) -> bool {
    let is_plain = path.starts_with(b"/dev/shm/") || PLAIN_DEVICES.contains(&path);
    let is_known =
        path.starts_with(b"/") || path.starts_with(b"pipe:") || ObjectKind::of(path).is_some();
    !is_known
        || [&b"/proc/"[..], b"/sys/", b"/dev/"].iter().any(|top| path.starts_with(top)) && !is_plain
}

/// NFS keeps an open file that was deleted under `.nfs` and 24 digits, until its last user closes it.
pub fn is_nfs_name(path: &[u8]) -> bool {
    let digits =
        path.rsplit(|&byte| byte == b'/').next().and_then(|name| name.strip_prefix(b".nfs"));
    digits.is_some_and(|digits| digits.len() == 24 && digits.iter().all(u8::is_ascii_hexdigit))
}

/// Whether a deleted file has another name. On served files, home leaves the undo journal's out.
fn has_name(number: RawFd, path: &[u8]) -> bool {
    match locks::is_served(number) {
        true => rustix::fs::fstat(borrow(number)).is_ok_and(|file| file.st_nlink > 0),
        false => !is_viewed(number) && causeway_watch::has_own_name(borrow(number), path),
    }
}

/// Whether it is one of the view's own, such as a system file. No process can change what its descriptors show.
fn is_viewed(number: RawFd) -> bool {
    !locks::is_served(number)
        && rustix::fs::fgetxattr(borrow(number), GROUP, &mut [0; 0][..]).is_ok()
}

/// Whether it comes from home, in either way.
fn is_mounted(number: RawFd) -> bool {
    locks::is_served(number) || is_viewed(number)
}

/// The kernel shows that home has replaced or removed an open file of the view only once its name is looked up.
pub fn look_up_viewed() -> Result<(), Failure> {
    let mut names = Vec::new();
    for descriptor in list(&[])?.iter() {
        if let Some(path) = descriptor.path().filter(|path| !is_in_job(path.bytes()))
            && rustix::fs::fstatfs(borrow(descriptor.number))
                .is_ok_and(|system| system.f_type == libc::FUSE_SUPER_MAGIC)
        {
            names.extend(path.as_c_str().to_bytes_with_nul());
        }
    }
    crate::replaced::look_up(&names).map(drop)
}

/// The room that a file takes. A running process may have closed it since.
pub fn stored_bytes(number: RawFd) -> u64 {
    rustix::fs::fstat(borrow(number)).map_or(0, |file| file.st_blocks as u64 * 512)
}

/// What `poll` says of it now, if asked for input.
fn events(file: BorrowedFd) -> PollFlags {
    let mut polled = [PollFd::from_borrowed_fd(file, PollFlags::IN)];
    let _ = rustix::event::poll(&mut polled, Some(&Timespec::default()));
    polled[0].revents()
}

fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: a survey only asks about the descriptor, and during a move no other thread runs.
    unsafe { BorrowedFd::borrow_raw(number) }
}

impl Descriptor {
    pub fn reads(&self) -> bool {
        !self.flags.contains(OFlags::WRONLY)
    }

    pub fn writes(&self) -> bool {
        self.flags.intersects(OFlags::WRONLY | OFlags::RDWR)
    }

    /// The library itself opens a directory in this way, for an instant, to learn its path.
    pub fn only_marks_directory(&self) -> bool {
        self.file_type == FileType::Directory && self.flags.contains(OFlags::PATH)
    }

    /// Lists what it does with the named file at `path`. The lock on an HDF5 file that is only read just
    /// keeps that file as it is.
    pub fn add_to(
        &self,
        inventory: &mut Inventory,
        path: &PathText,
        lock: Option<Lock>,
    ) -> Result<(), Failure> {
        let usage = match lock {
            _ if self.writes() => Usage::Writes,
            None => Usage::Reads,
            Some(Lock::Shared) if locks::is_hdf5(self.number) => Usage::Reads,
            Some(_) => Usage::Locks,
        };
        inventory.add_open(path.bytes(), usage, lock == Some(Lock::Exclusive))
    }

    /// Fails if it holds a lock that cannot move.
    pub fn check_locks(&self) -> Result<(), Failure> {
        let path = self.path().filter(|_| self.file_type == FileType::RegularFile);
        path.map_or(Ok(()), |path| Lock::of(self.number, &path).map(drop))
    }

    pub fn is_segment(&self, path: &PathText) -> bool {
        self.file_type == FileType::RegularFile && is_segment(path.bytes())
    }

    pub fn size(&self) -> Result<u64, Failure> {
        Ok(rustix::fs::fstat(borrow(self.number)).or_cannot("measure a file")?.st_size as u64)
    }

    /// Its present name, or nothing if it has been closed.
    pub fn path(&self) -> Option<PathText> {
        procfs::place(format_args!("/proc/self/fd/{}", self.number)).ok()
    }

    pub fn classify(&self, path: &PathText, all: &[Descriptor]) -> Result<Kind, Failure> {
        let (number, name) = (self.number, path.bytes());
        let same = || all.iter().filter(|other| other.inode == self.inode);
        let stream = birth::stream(number, self.inode);
        match (self.file_type, stream) {
            _ if self.sends_signals() => {
                Err(failure!("descriptor {number} is set to send signals"))
            }
            (FileType::Directory, _) if settings::has_told_place(number) => {
                Err(failure!("it has places from `telldir` in a listing of {path}"))
            }
            (FileType::RegularFile | FileType::Directory, _)
                if name.starts_with(b"/") && !is_account_cache(name) =>
            {
                self.classify_file(path)
            }
            (FileType::CharacterDevice, _) if PLAIN_DEVICES.contains(&name) => Ok(Kind::Device),
            (_, Some(stream)) => Ok(Kind::Standard(stream)),
            (FileType::Fifo, _) if !name.starts_with(b"pipe:") => {
                Err(failure!("descriptor {number} is the named pipe {path}"))
            }
            (FileType::Fifo, _) if same().any(Self::reads) && same().any(Self::writes) => {
                Ok(Kind::Pipe)
            }
            (FileType::Fifo, _) if self.has_hung_up() => Ok(Kind::Pipe),
            (FileType::Fifo, _) => {
                Err(failure!("descriptor {number} is a pipe to another process"))
            }
            _ if let Some(kind) = ObjectKind::of(name) => {
                kind.check(self, all).map(|()| Kind::Object(kind))
            }
            _ => Err(failure!("descriptor {number} is {path}, which belongs to its node")),
        }
    }

    /// Whether it is the reading end of a pipe that nobody can write to any more, as a here-document is.
    fn has_hung_up(&self) -> bool {
        self.events().contains(PollFlags::HUP)
    }

    fn events(&self) -> PollFlags {
        events(borrow(self.number))
    }

    /// Where it waits for callers, if it is such a socket.
    pub fn port(&self) -> Option<std::net::SocketAddr> {
        (self.file_type == FileType::Socket).then(|| port(borrow(self.number)))?
    }

    /// By `O_ASYNC`, or by `F_NOTIFY`, of which only the owner shows. An owner in another process cannot be named again.
    fn sends_signals(&self) -> bool {
        self.flags.contains(OFlags::ASYNC)
            || match Owner::of(self.number) {
                Owner::Nobody => false,
                Owner::OwnProcess => self.file_type == FileType::Directory,
                Owner::Other => true,
            }
    }

    /// A mount of a directory on NFS shows such names too.
    fn is_hidden_by_nfs(&self, path: &[u8]) -> bool {
        let is_remote = |system: StatFs| {
            [libc::NFS_SUPER_MAGIC, libc::FUSE_SUPER_MAGIC].contains(&system.f_type)
        };
        is_nfs_name(path) && rustix::fs::fstatfs(borrow(self.number)).is_ok_and(is_remote)
    }

    fn classify_file(&self, path: &PathText) -> Result<Kind, Failure> {
        let (number, name) = (self.number, path.bytes());
        let hidden = self.is_hidden_by_nfs(name);
        let deleted = name.ends_with(DELETED) || hidden;
        if name.starts_with(b"/proc/") || name.starts_with(b"/sys/") {
            Err(failure!("descriptor {number} is {path}, which belongs to its node"))
        } else if deleted && self.file_type == FileType::Directory {
            Err(failure!("descriptor {number} is the directory {path}"))
        } else if deleted && !hidden && has_name(number, name) {
            // A private copy would hide later writes from whoever opens it by the other name.
            let cause = "it has been renamed or replaced, or was linked twice";
            Err(failure!("descriptor {number} is {path}, which still has another name: {cause}"))
        } else if self.is_segment(path) {
            Ok(Kind::Segment)
        } else if deleted {
            Ok(Kind::Deleted)
        } else {
            Ok(Kind::Named)
        }
    }
}
