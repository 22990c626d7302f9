//! The system calls behind a mount's requests, on descriptors that the tree has given out.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Permissions};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::SystemTime;

use bytes::Bytes;
use causeway_watch::{Listed, nfs};
use nix::sched::CloneFlags;
use rustix::fs::{
    AtFlags, CWD, Dir, FileType, Gid, Mode, OFlags, StatxFlags, Timespec, Timestamps, XattrFlags,
};
use rustix::io::Errno;

use super::links;
use super::tree::name_of;
use crate::descriptors::{path_of, reopen};
use crate::protocol::{Answer, Entry, Group, NewMode, Stat, Time, inode_number};

/// The most entries in one answer.
const PAGE_ENTRIES_MAX: usize = 16 << 10;

/// Linux allows no longer value of an extended attribute, and no longer list of their names.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

/// See name_to_handle_at(2).
const HANDLE_BYTES_MAX: usize = 128;
const AT_HANDLE_FID: i32 = 0x200;

pub fn stat(file: &File) -> io::Result<Stat> {
    // An NFS client would answer from a cache that may be a minute old.
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    rustix::fs::statx(file, "", flags, StatxFlags::BASIC_STATS).ok();
    let mut stat = Stat::from(&file.metadata()?);
    let name = if stat.is_directory() { OsString::new() } else { name_of(file).into() };
    if !stat.is_directory() && (stat.links > 1 || name.as_bytes().ends_with(b" (deleted)")) {
        stat.links = super::undoing::own_links(file).unwrap_or(stat.links);
    }
    // NFS gives a removed file another name while the console has it open.
    if nfs::is_hidden_name(name.as_bytes()) && nfs::holds(file) {
        stat.links = stat.links.saturating_sub(1);
    }
    stat.generation = generation(file);
    if stat.mode & libc::S_IFMT == libc::S_IFLNK {
        links::hide_marks(file, &mut stat)?;
    }
    Ok(stat)
}

/// A hash of the file's handle, which file systems make differ when they reuse an inode. Zero if it has none.
#[allow(unsafe_code)]
fn generation(file: &File) -> u64 {
    #[repr(C)]
    #[derive(Hash)]
    struct FileHandle {
        length: u32,
        kind: i32,
        bytes: [u8; HANDLE_BYTES_MAX],
    }
    // Since Linux 6.7 the second gives one even where the file system cannot open by it.
    let found = [0, AT_HANDLE_FID].into_iter().find_map(|flag| {
        let mut handle =
            FileHandle { length: HANDLE_BYTES_MAX as u32, kind: 0, bytes: [0; HANDLE_BYTES_MAX] };
        let (descriptor, flags, mut mount) = (file.as_raw_fd(), libc::AT_EMPTY_PATH | flag, 0);
        // SAFETY: the kernel writes at most `length` bytes of the handle, and one `int`.
        let result = unsafe {
            let (handle, mount) = (&raw mut handle, &raw mut mount);
            libc::syscall(
                libc::SYS_name_to_handle_at,
                descriptor,
                c"".as_ptr(),
                handle,
                mount,
                flags,
            )
        };
        (result == 0).then_some(handle)
    });
    found.map_or(0, |handle| BuildHasherDefault::<DefaultHasher>::default().hash_one(handle))
}

/// A node cannot plant a set-user-id program at home.
fn permissions(mode: u32) -> io::Result<Mode> {
    let mode = Mode::from_bits_truncate(mode & 0o7777);
    if mode.contains(Mode::SUID) { Err(Errno::PERM.into()) } else { Ok(mode) }
}

/// Makes a file or directory under the rank's mask, and not under that of `run`.
pub fn make<T>(mode: NewMode, make: impl FnOnce(Mode) -> io::Result<T>) -> io::Result<T> {
    let (asked, umask) = (permissions(mode.asked)?, Mode::from_bits_truncate(mode.umask));
    // That gives this thread a mask of its own. A container's filter may forbid it.
    if nix::sched::unshare(CloneFlags::CLONE_FS).is_err() {
        return make(asked - umask);
    }
    let before = rustix::process::umask(umask);
    let made = make(asked);
    rustix::process::umask(before);
    made
}

/// A node cannot plant a device at home.
pub fn make_node(parent: &OwnedFd, name: &OsStr, kind: u32, mode: Mode) -> io::Result<()> {
    match FileType::from_raw_mode(kind) {
        kind @ (FileType::Fifo | FileType::Socket | FileType::RegularFile) => {
            Ok(rustix::fs::mknodat(parent, name, kind, mode, 0)?)
        }
        _ => Err(Errno::PERM.into()),
    }
}

pub fn get_attribute(found: &File, name: Option<OsString>) -> io::Result<Answer> {
    let mut bytes = vec![0; ATTRIBUTE_BYTES_MAX];
    let length = match name {
        Some(name) => rustix::fs::getxattr(path_of(found), name, &mut bytes[..])?,
        None => rustix::fs::listxattr(path_of(found), &mut bytes[..])?,
    };
    Ok(Answer::Bytes(Bytes::copy_from_slice(&bytes[..length])))
}

/// A node has no privilege at home, and so cannot give a program capabilities, even if root runs the job.
pub fn set_attribute(
    found: &File,
    name: &OsStr,
    value: Option<Bytes>,
    flags: u32,
) -> io::Result<()> {
    if ["security.", "trusted."].iter().any(|class| name.as_bytes().starts_with(class.as_bytes())) {
        return Err(Errno::PERM.into());
    }
    let flags = XattrFlags::from_bits_truncate(flags);
    Ok(match value {
        Some(value) => rustix::fs::setxattr(path_of(found), name, &value, flags),
        None => rustix::fs::removexattr(path_of(found), name),
    }?)
}

pub fn alter(
    found: &File,
    (mode, group): (Option<u32>, Option<Group>),
    size: Option<u64>,
    times: [Option<Time>; 2],
) -> io::Result<()> {
    let metadata = found.metadata()?;
    let kind = metadata.file_type();
    if let Some(group) = group {
        let group = match group {
            Group::Other(number) => Some(Gid::from_raw_unchecked(number)),
            // If the file seems to have that group already, the rank means no change.
            Group::Own => Stat::from(&metadata).group.map(|_| rustix::process::getegid()),
        };
        rustix::fs::chownat(found, "", None, group, AtFlags::EMPTY_PATH)?;
    }
    if let Some(mode) = mode {
        let mode = if kind.is_dir() { mode & 0o7777 } else { permissions(mode)?.bits() };
        std::fs::set_permissions(path_of(found), Permissions::from_mode(mode))?;
    }
    if let Some(size) = size {
        // A file that was created read-only can still be cut through the descriptor that created it.
        // That sets the times, which only the file's owner could do by themselves.
        return found.set_len(size).or_else(|_| reopen(found, OFlags::WRONLY)?.set_len(size));
    }
    if kind.is_symlink() {
        return match times[1] {
            Some(Time::At(time)) => links::set_link_time(found, time),
            Some(Time::Now) => links::set_link_time(found, SystemTime::now().into()),
            None => Ok(()),
        };
    }
    if times.iter().any(Option::is_some) {
        let [last_access, last_modification] = times.map(|time| match time {
            None => Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_OMIT },
            Some(Time::Now) => Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW },
            Some(Time::At(time)) => {
                Timespec { tv_sec: time.seconds, tv_nsec: time.nanoseconds.into() }
            }
        });
        let times = Timestamps { last_access, last_modification };
        rustix::fs::utimensat(CWD, path_of(found), &times, AtFlags::empty())?;
    }
    Ok(())
}

pub fn list(found: &File, position: u64) -> io::Result<Answer> {
    let device = found.metadata()?.dev();
    let mut directory = Dir::new(reopen(found, OFlags::RDONLY | OFlags::DIRECTORY)?)?;
    directory.seek(position as i64)?;
    // A later page is found by the disk's position alone, so it must be in the disk's order.
    let ordered = (position == 0).then(|| super::undoing::list_in_order(found)).transpose()?;
    let listed: Box<dyn Iterator<Item = _>> = match ordered.flatten() {
        Some(all) if all.0.len() < PAGE_ENTRIES_MAX => Box::new(all.0.into_iter().map(Ok)),
        _ => Box::new(directory.map(|entry| entry.map(Listed::from))),
    };
    let describe = |entry: Result<Listed, Errno>| {
        let Listed { name, inode, kind, next } = entry?;
        let kind = match kind {
            // Some file systems leave the type out, and FUSE needs one.
            FileType::Unknown => rustix::fs::statat(found, &name, AtFlags::SYMLINK_NOFOLLOW)
                .map_or(0, |stat| stat.st_mode),
            kind => kind.as_raw_mode(),
        };
        Ok(Entry { name, number: inode_number(device, inode), kind, next })
    };
    let entries: Vec<_> = listed
        .filter(|entry| !entry.as_ref().is_ok_and(|it| causeway_undo::is_store(&it.name)))
        .take(PAGE_ENTRIES_MAX)
        .map(describe)
        .collect::<io::Result<_>>()?;
    Ok(Answer::Entries { more: entries.len() == PAGE_ENTRIES_MAX, entries })
}

pub fn space(found: &File) -> io::Result<Answer> {
    let space = rustix::fs::fstatvfs(found)?;
    Ok(Answer::Space {
        blocks: space.f_blocks,
        blocks_free: space.f_bavail,
        files: space.f_files,
        files_free: space.f_favail,
        block_bytes: space.f_frsize as u32,
    })
}
