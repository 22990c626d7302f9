//! Puts one temporary file on a target, without harming any that belongs to another process.

use std::ffi::CStr;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::fs::{
    self, AtFlags, FileType, FlockOperation, Mode, OFlags, Stat, Timespec, Timestamps,
};

use super::saved::kind;
use super::{attributes, split};
use crate::descriptors::write_all;
use crate::shared::sys::{Errno, File, PAGE};
use crate::shared::text::{PathText, Text};

/// Ranks that share a file arrive together, and take turns. A stranger's lock is not waited for long.
const LOCK_TRIES_MAX: u32 = 500;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

/// Tells the versions of a file apart. A copy has its original's. It holds no slash.
pub struct Stamp(Text<64>);

impl Stamp {
    const DIRECTORY: &str = "directory";

    pub fn of(status: &Stat) -> Stamp {
        let Stat { st_size, st_mtime, st_mtime_nsec, .. } = status;
        Stamp(match kind(status).is_dir() {
            true => Text::from_bytes(Self::DIRECTORY.as_bytes()),
            false => Text::format(format_args!("{st_size} {st_mtime}.{st_mtime_nsec}")),
        })
    }

    pub fn bytes(&self) -> &[u8] {
        self.0.bytes()
    }

    /// Parts a stamp from the path that follows it.
    pub fn split(both: &[u8]) -> Option<(&[u8], &[u8])> {
        Some(both.split_at(both.iter().position(|&byte| byte == b'/')?))
    }
}

pub fn has_stamp(path: &[u8], stamp: &[u8]) -> bool {
    let found = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str());
    found.is_ok_and(|found| Stamp::of(&found).bytes() == stamp)
}

/// Removes a version that the process left here, and has deleted since. A directory must be empty.
pub fn remove(path: &[u8], stamp: &[u8]) {
    if has_stamp(path, stamp) {
        let path = PathText::from_bytes(path);
        let _ = fs::unlink(path.as_c_str()).or_else(|_| fs::rmdir(path.as_c_str()));
    }
}

/// Whether the file at `path` has this content and no more, whenever it was written.
pub fn holds_just(path: &[u8], content: &[u8]) -> bool {
    let path = PathText::from_bytes(path);
    let is_as_long =
        |found: Stat| kind(&found).is_file() && found.st_size as usize == content.len();
    fs::lstat(path.as_c_str()).is_ok_and(is_as_long) && holds(&path, content)
}

/// A file as its source had it.
pub struct Original<'a> {
    pub status: &'a Stat,
    pub content: &'a [u8],
    pub attributes: &'a [u8],
    /// Another name of it, which is in place already.
    pub same_as: Option<&'a [u8]>,
}

/// `may_replace` is asked about any other version that has the name.
pub fn place(
    path: &[u8],
    original: &Original,
    may_replace: impl Fn(&Stamp) -> bool,
) -> Result<(), Errno> {
    let (parent, path, status) = (split(path).0, PathText::from_bytes(path), original.status);
    let (same_as, _lock) = (original.same_as.map(PathText::from_bytes), make_and_lock(parent));
    let mut mode = Mode::from_raw_mode(status.st_mode) - (Mode::SUID | Mode::SGID);
    mode |= if kind(status).is_dir() { Mode::RWXU } else { Mode::empty() };
    if let Ok(found) = fs::lstat(path.as_c_str()) {
        let stamp = Stamp::of(&found);
        let is_linked =
            |other: PathText| fs::lstat(other.as_c_str()).is_ok_and(|it| it.st_ino == found.st_ino);
        let is_alike = stamp.bytes() == Stamp::of(status).bytes() && same_as.is_none_or(is_linked);
        if is_alike && (!kind(status).is_file() || holds(&path, original.content)) {
            let is_outdated =
                found.st_mode & 0o777 != mode.bits() & 0o777 || !original.attributes.is_empty();
            let is_own = found.st_uid == rustix::process::geteuid().as_raw() && may_replace(&stamp);
            return if is_outdated && is_own { describe(&path, original, mode) } else { Ok(()) };
        } else if !may_replace(&stamp) {
            return Err(Errno(libc::EEXIST));
        }
        fs::unlink(path.as_c_str()).or_else(|_| fs::rmdir(path.as_c_str()))?;
    }
    match (kind(status), same_as) {
        (_, Some(other)) => return Ok(fs::link(other.as_c_str(), path.as_c_str())?),
        (FileType::Directory, _) => fs::mkdir(path.as_c_str(), mode)?,
        (FileType::Fifo, _) => fs::mknodat(fs::CWD, path.as_c_str(), FileType::Fifo, mode, 0)?,
        (FileType::Symlink, _) => {
            fs::symlink(PathText::from_bytes(original.content).as_c_str(), path.as_c_str())?
        }
        _ => write_file(&path, original.content)?,
    }
    describe(&path, original, mode)
}

/// Gives a file all but its content. The target may not know its group.
fn describe(path: &PathText, original: &Original, mode: Mode) -> Result<(), Errno> {
    let (path, status) = (path.as_c_str(), original.status);
    let group = Some(fs::Gid::from_raw(status.st_gid));
    let _ = fs::chownat(fs::CWD, path, None, group, AtFlags::SYMLINK_NOFOLLOW);
    if !kind(status).is_symlink() {
        fs::chmod(path, mode | Mode::WUSR)?;
        attributes::restore(path, original.attributes)?;
        fs::chmod(path, mode)?;
    }
    Ok(set_times(path, status)?)
}

/// A directory that another user owns keeps its own.
pub fn finish_directory(path: &[u8], status: &Stat) {
    let path = PathText::from_bytes(path);
    let _ = fs::chmod(path.as_c_str(), Mode::from_raw_mode(status.st_mode));
    let _ = set_times(path.as_c_str(), status);
}

fn set_times(path: &CStr, status: &Stat) -> rustix::io::Result<()> {
    let times = Timestamps {
        last_access: Timespec { tv_sec: status.st_atime, tv_nsec: status.st_atime_nsec as i64 },
        last_modification: Timespec {
            tv_sec: status.st_mtime,
            tv_nsec: status.st_mtime_nsec as i64,
        },
    };
    fs::utimensat(fs::CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)
}

/// A file that is cut short must not stand in the way of the next try. So it gets its name last,
/// where the file system allows that.
fn write_file(path: &PathText, content: &[u8]) -> Result<(), Errno> {
    let parent = PathText::from_bytes(split(path.bytes()).0);
    let (how, private) = (OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
    let fill = |file: &OwnedFd| write_all(file.as_fd(), content);
    if let Ok(file) = fs::open(parent.as_c_str(), how | OFlags::TMPFILE, private) {
        fill(&file)?;
        let number = std::os::fd::AsRawFd::as_raw_fd(&file);
        let unnamed = Text::<32>::format(format_args!("/proc/self/fd/{number}"));
        let follow = AtFlags::SYMLINK_FOLLOW;
        return Ok(fs::linkat(fs::CWD, unnamed.as_c_str(), fs::CWD, path.as_c_str(), follow)?);
    }
    let file = fs::open(path.as_c_str(), how | OFlags::CREATE | OFlags::EXCL, private)?;
    fill(&file).inspect_err(|_| _ = fs::unlink(path.as_c_str()))
}

/// If this fails, so does making the file, with a better reason.
fn make_and_lock(directory: &[u8]) -> Option<OwnedFd> {
    let ends = (1..=directory.len()).filter(|&at| matches!(directory.get(at), None | Some(b'/')));
    for end in ends {
        let _ = fs::mkdir(PathText::from_bytes(&directory[..end]).as_c_str(), Mode::RWXU);
    }
    let how = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory =
        fs::open(PathText::from_bytes(directory).as_c_str(), how, Mode::empty()).ok()?;
    for _ in 0..LOCK_TRIES_MAX {
        let locked = fs::flock(&directory, FlockOperation::NonBlockingLockExclusive);
        if locked != Err(rustix::io::Errno::WOULDBLOCK) {
            break;
        }
        std::thread::sleep(LOCK_PAUSE);
    }
    Some(directory)
}

fn holds(path: &PathText, content: &[u8]) -> bool {
    let Ok(file) = File::open(path.as_c_str(), File::READ_ONLY) else { return false };
    let mut buffer = [0; 16 * PAGE];
    content.chunks(buffer.len()).all(|part| {
        file.fill(&mut buffer[..part.len()]) == Ok(part.len()) && buffer.starts_with(part)
    })
}
