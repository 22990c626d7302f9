//! Makes the files and pipes that stand for those of the old copy.

use std::ffi::CStr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::fs::{self, MemfdFlags, Mode, OFlags, SealFlags, Timespec, Timestamps};
use rustix::io;

use crate::inventory::Assumption;
use crate::procfs::{DELETED, MEMFD};
use crate::shared::sys::Errno;
use crate::shared::text::{PathText, Text};
use crate::temporary::sparse;

/// Several ranks may lend themselves one file's rights at once, and take them from each other.
const LOANS_MAX: usize = 100;

pub fn reopen(number: RawFd, flags: OFlags) -> Result<OwnedFd, Errno> {
    let path = Text::<32>::format(format_args!("/proc/self/fd/{number}"));
    let file = fs::open(path.as_c_str(), flags - OFlags::NOFOLLOW - OFlags::DIRECT, Mode::empty())?;
    // A pipe takes this flag only once it is open.
    if flags.contains(OFlags::DIRECT) {
        fs::fcntl_setfl(&file, flags)?;
    }
    Ok(file)
}

/// A file may have been made or changed to forbid what its descriptor does. Its owner allows that for a moment.
pub fn open_as_owner(path: &CStr, flags: OFlags) -> Result<OwnedFd, Errno> {
    for _ in 0..LOANS_MAX {
        let mode = Mode::from_raw_mode(fs::stat(path)?.st_mode);
        let lent = mode | Mode::RUSR | Mode::WUSR;
        let set = |to| if mode == lent { Ok(()) } else { fs::chmod(path, to) };
        set(lent).map_err(|_| io::Errno::ACCESS)?;
        let opened = fs::open(path, flags, Mode::empty());
        set(mode)?;
        if opened.as_ref().err() != Some(&io::Errno::ACCESS) {
            return Ok(opened?);
        }
    }
    Err(Errno(libc::EACCES))
}

/// What a file without a name has besides its content.
#[derive(Clone, Copy)]
pub struct Metadata {
    mode: Mode,
    accessed: Timespec,
    modified: Timespec,
    /// Only a memfd has any.
    seals: SealFlags,
    has_holes: bool,
}

impl Metadata {
    pub fn of(file: BorrowedFd, path: &[u8]) -> Result<Metadata, Errno> {
        let status = causeway_watch::fstat_unwatched(file)?;
        let seals =
            if path.starts_with(MEMFD) { fs::fcntl_get_seals(file)? } else { SealFlags::empty() };
        Ok(Metadata {
            mode: Mode::from_raw_mode(status.st_mode),
            accessed: Timespec { tv_sec: status.st_atime, tv_nsec: status.st_atime_nsec as _ },
            modified: Timespec { tv_sec: status.st_mtime, tv_nsec: status.st_mtime_nsec as _ },
            seals,
            has_holes: sparse::stored_bytes(&status) < status.st_size as u64,
        })
    }

    pub fn assumed_time(&self) -> Assumption {
        Assumption::modified(self.modified.tv_sec, self.modified.tv_nsec)
    }

    pub fn is_newer_than_process(&self) -> bool {
        !crate::birth::is_after(self.modified.tv_sec, self.modified.tv_nsec)
    }

    /// Makes such a file, and opens it with `flags`. One that was made with `O_TMPFILE` may yet be given a name.
    pub fn rebuild(
        &self,
        old_path: &[u8],
        content: &[u8],
        flags: OFlags,
    ) -> Result<OwnedFd, Errno> {
        let made = unnamed_file(old_path)?;
        let write = if self.has_holes { sparse::write_with_holes } else { write_all };
        write(made.as_fd(), content)?;
        let file = reopen(made.as_raw_fd(), flags)?;
        self.apply(made.as_fd()).map(|()| file)
    }

    /// Whether a file that has this could not be opened and mapped for writing, as it once was.
    pub fn bars_newcomers(&self) -> bool {
        !self.mode.contains(Mode::RUSR | Mode::WUSR) || self.seals.contains(SealFlags::FUTURE_WRITE)
    }

    pub fn apply(&self, made: BorrowedFd) -> Result<(), Errno> {
        fs::fchmod(made, self.mode)?;
        fs::futimens(
            made,
            &Timestamps { last_access: self.accessed, last_modification: self.modified },
        )?;
        if !self.seals.is_empty() {
            fs::fcntl_add_seals(made, self.seals)?;
        }
        Ok(())
    }
}

/// Beside the old one if that is possible, or else in /tmp or in memory.
pub fn unnamed_file(old_path: &[u8]) -> Result<OwnedFd, Errno> {
    let create = |directory: &CStr| {
        fs::open(directory, OFlags::TMPFILE | OFlags::RDWR, Mode::RUSR | Mode::WUSR)
    };
    let in_memory = |name| {
        fs::memfd_create(Text::<250>::from_bytes(name).as_c_str(), MemfdFlags::ALLOW_SEALING)
    };
    if let Some(name) = old_path.strip_prefix(MEMFD) {
        return Ok(in_memory(name.strip_suffix(DELETED).unwrap_or(name))?);
    }
    let parent = old_path.iter().rposition(|&byte| byte == b'/').unwrap_or(0);
    let beside = create(PathText::from_bytes(&old_path[..parent]).as_c_str());
    Ok(beside.or_else(|_| create(c"/tmp")).or_else(|_| in_memory(b"moved"))?)
}

pub fn write_all(file: BorrowedFd, mut bytes: &[u8]) -> Result<(), Errno> {
    while !bytes.is_empty() {
        bytes = &bytes[io::write(file, bytes)?..];
    }
    Ok(())
}

/// Reads from an offset, which leaves the descriptor's own alone. Says whether there was enough.
pub fn read_at(file: BorrowedFd, mut room: &mut [u8], mut offset: u64) -> bool {
    while let Ok(count @ 1..) = io::pread(file, &mut *room, offset) {
        (room, offset) = (&mut room[count..], offset + count as u64);
    }
    room.is_empty()
}

pub fn has_content(file: BorrowedFd, content: &[u8]) -> bool {
    let mut page = [0; 4096];
    fs::fstat(file).is_ok_and(|status| status.st_size as usize == content.len())
        && content.chunks(page.len()).zip((0..).step_by(page.len())).all(|(part, offset)| {
            read_at(file, &mut page[..part.len()], offset) && page[..part.len()] == *part
        })
}
