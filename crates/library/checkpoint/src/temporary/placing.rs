//! Puts one temporary file on a target, without harming any that belongs to another process.

use std::ffi::CStr;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, Stat, Timespec, Timestamps};

use super::saved::kind;
use super::version::Stamp;
use super::{attributes, roots, sparse, split};
use crate::shared::sys::{Errno, File, PAGE};
use crate::shared::text::{Failure, Lossy, PathText, Text, failure};

/// Ranks that share a file arrive together, and take turns. A stranger's lock is not waited for long.
const LOCK_TRIES_MAX: u32 = 500;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

const PRIVATE: Mode = Mode::RUSR.union(Mode::WUSR);

/// Why a file cannot be put in place.
pub enum Obstacle {
    /// So much of its path is another user's here, and was the user's own.
    Foreign(usize),
    Attributes(Errno),
    Other(Errno),
}

impl<E: Into<Errno>> From<E> for Obstacle {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

impl Obstacle {
    pub fn explain(self, path: &[u8]) -> Failure {
        let (whole, part) = (Lossy(path), |end| Lossy(&path[..end]));
        match self {
            Self::Foreign(end) => failure!(
                "cannot put its temporary file {whole} on the target: {} is another user's",
                part(end)
            ),
            Self::Attributes(error) => failure!(
                "cannot give its temporary file {whole} its access list or extended attributes \
                 on the target: {error}"
            ),
            Self::Other(error) => {
                failure!("cannot put its temporary file {whole} on the target: {error}")
            }
        }
    }
}

/// The ends of a path's first part, its first two, and so on to the whole.
fn steps(path: &[u8]) -> impl DoubleEndedIterator<Item = usize> {
    (1..=path.len()).filter(|&at| matches!(path.get(at), None | Some(b'/')))
}

/// Nothing, if there is no such file.
fn is_users(path: &[u8]) -> Option<bool> {
    let status = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str()).ok()?;
    Some(status.st_uid == rustix::process::geteuid().as_raw())
}

/// The length of the shortest start of a path, inside its temporary directory, from which on all is the user's.
pub fn own_from(path: &[u8]) -> usize {
    let inside = steps(path).rev().take_while(|&end| roots::contain(split(&path[..end]).0));
    let own = inside.take_while(|&end| is_users(&path[..end]) == Some(true));
    own.last().unwrap_or(usize::MAX)
}

/// Whether a link has taken the place of a directory on the way. What it shows has another name.
pub fn lies_behind_link(path: &[u8]) -> bool {
    let mut way =
        steps(path).rev().skip(1).take_while(|&end| roots::contain(split(&path[..end]).0));
    way.any(|end| {
        let status = causeway_watch::lstat_unwatched(PathText::from_bytes(&path[..end]).as_c_str());
        status.is_ok_and(|status| kind(&status).is_symlink())
    })
}

/// Removes a file that the process left here, and has deleted since. A directory stays if others have files in it.
pub fn remove(path: &[u8]) -> Result<(), Errno> {
    use rustix::io::Errno;
    let _unsealed = Unsealed::new(split(path).0);
    match unlink(&PathText::from_bytes(path)) {
        Err(Errno::NOENT | Errno::NOTEMPTY | Errno::EXIST) => Ok(()),
        outcome => Ok(outcome?),
    }
}

fn unlink(path: &PathText) -> rustix::io::Result<()> {
    match fs::unlink(path.as_c_str()) {
        Err(rustix::io::Errno::ISDIR) => fs::rmdir(path.as_c_str()),
        outcome => outcome,
    }
}

/// While this lasts, a read-only directory of the user's can be changed.
pub struct Unsealed(PathText, Mode);

impl Unsealed {
    pub fn new(directory: &[u8]) -> Option<Self> {
        let path = PathText::from_bytes(directory);
        let status = causeway_watch::lstat_unwatched(path.as_c_str()).ok()?;
        let mode =
            Some(Mode::from_raw_mode(status.st_mode)).filter(|it| !it.contains(Mode::RWXU))?;
        fs::chmod(path.as_c_str(), mode | Mode::RWXU).ok().map(|()| Self(path, mode))
    }
}

impl Drop for Unsealed {
    fn drop(&mut self) {
        let _ = fs::chmod(self.0.as_c_str(), self.1);
    }
}

/// Whether the file or link at `path` is of the original's kind and has just this content, whenever it was written.
pub fn holds_just(path: &[u8], original: &Stat, content: &[u8]) -> bool {
    let path = PathText::from_bytes(path);
    if kind(original).is_symlink() {
        return leads_to(&path, content);
    }
    let is_as_long =
        |found: Stat| kind(&found).is_file() && found.st_size as usize == content.len();
    fs::lstat(path.as_c_str()).is_ok_and(is_as_long) && holds(&path, content)
}

fn leads_to(link: &PathText, text: &[u8]) -> bool {
    let mut target = [0; PAGE];
    let length = fs::readlinkat_raw(fs::CWD, link.as_c_str(), &mut target[..]);
    length.is_ok_and(|length| target[..length] == *text)
}

/// Whether the file at `path` is of the original's kind, and holds no data.
pub fn is_bare(path: &[u8], original: &Stat) -> bool {
    fs::lstat(PathText::from_bytes(path).as_c_str()).is_ok_and(|found| {
        kind(&found) == kind(original) && (!kind(&found).is_file() || found.st_size == 0)
    })
}

/// A file as its source had it.
pub struct Original<'a> {
    pub status: &'a Stat,
    pub content: &'a [u8],
    pub attributes: &'a [u8],
    /// Another name of it, which is in place already.
    pub same_as: Option<&'a [u8]>,
    /// See [`own_from`].
    pub own_from: usize,
}

/// `may_replace` is asked about any other file that has the name, and `save` is called before that goes.
pub fn place(
    path: &[u8],
    original: &Original,
    may_replace: impl Fn() -> bool,
    save: impl FnOnce() -> Result<(), Errno>,
) -> Result<(), Obstacle> {
    let (parent, status) = (split(path).0, original.status);
    let (same_as, _lock) = (original.same_as.map(PathText::from_bytes), make_and_lock(parent));
    let mut own = steps(path).filter(|&end| end >= original.own_from);
    if let Some(end) = own.find(|&end| is_users(&path[..end]) == Some(false)) {
        return Err(Obstacle::Foreign(end));
    }
    let path = PathText::from_bytes(path);
    let mut mode = Mode::from_raw_mode(status.st_mode) - (Mode::SUID | Mode::SGID);
    mode |= if kind(status).is_dir() { Mode::RWXU } else { Mode::empty() };
    let found = fs::lstat(path.as_c_str()).ok();
    if let Some(found) = found.filter(|found| is_alike(&path, found, original)) {
        let is_outdated =
            found.st_mode & 0o777 != mode.bits() & 0o777 || !original.attributes.is_empty();
        let is_own = is_users(path.bytes()) == Some(true) && may_replace();
        // In a cloud, a file from an earlier stay has lost its group with the keeper of that time.
        let has_lost_group =
            found.st_gid != status.st_gid && found.st_gid == rustix::process::getegid().as_raw();
        if has_lost_group && is_own {
            give_group(&path, status);
        }
        return if is_outdated && is_own { describe(&path, original, mode) } else { Ok(()) };
    } else if found.is_some() && !may_replace() {
        return Err(Errno(libc::EEXIST).into());
    }
    let _unsealed = Unsealed::new(parent);
    if found.is_some() {
        save()?;
        unlink(&path)?;
    }
    match (kind(status), same_as) {
        (_, Some(other)) => return Ok(fs::link(other.as_c_str(), path.as_c_str())?),
        (FileType::Directory, _) => fs::mkdir(path.as_c_str(), Mode::RWXU)?,
        (FileType::Fifo, _) => fs::mknodat(fs::CWD, path.as_c_str(), FileType::Fifo, PRIVATE, 0)?,
        (FileType::Symlink, _) => {
            fs::symlink(PathText::from_bytes(original.content).as_c_str(), path.as_c_str())?
        }
        _ => write_file(&path, original)?,
    }
    describe(&path, original, mode).inspect_err(|_| _ = unlink(&path))
}

fn is_alike(path: &PathText, found: &Stat, original: &Original) -> bool {
    let is_linked = |other| {
        fs::lstat(PathText::from_bytes(other).as_c_str()).is_ok_and(|it| it.st_ino == found.st_ino)
    };
    kind(found) == kind(original.status)
        && Stamp::of(found).bytes() == Stamp::of(original.status).bytes()
        && original.same_as.is_none_or(is_linked)
        && match kind(found) {
            FileType::RegularFile => holds(path, original.content),
            FileType::Symlink => leads_to(path, original.content),
            _ => true,
        }
}

/// The target may not know the group.
fn give_group(path: &PathText, original: &Stat) {
    let group = Some(fs::Gid::from_raw(original.st_gid));
    let _ = fs::chownat(fs::CWD, path.as_c_str(), None, group, AtFlags::SYMLINK_NOFOLLOW);
}

/// Gives a file all but its content.
fn describe(path: &PathText, original: &Original, mode: Mode) -> Result<(), Obstacle> {
    give_group(path, original.status);
    let (path, status) = (path.as_c_str(), original.status);
    if !kind(status).is_symlink() {
        // Nobody whom its access list shuts out may open it meanwhile.
        fs::chmod(path, mode & Mode::RWXU | Mode::WUSR)?;
        attributes::restore(path, original.attributes).map_err(Obstacle::Attributes)?;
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
fn write_file(path: &PathText, original: &Original) -> Result<(), Errno> {
    let parent = PathText::from_bytes(split(path.bytes()).0);
    let how = OFlags::WRONLY | OFlags::CLOEXEC;
    let fill = |file: &OwnedFd| sparse::write(file.as_fd(), original.status, original.content);
    if let Ok(file) = fs::open(parent.as_c_str(), how | OFlags::TMPFILE, PRIVATE) {
        fill(&file)?;
        let number = std::os::fd::AsRawFd::as_raw_fd(&file);
        let unnamed = Text::<32>::format(format_args!("/proc/self/fd/{number}"));
        let follow = AtFlags::SYMLINK_FOLLOW;
        return Ok(fs::linkat(fs::CWD, unnamed.as_c_str(), fs::CWD, path.as_c_str(), follow)?);
    }
    let file = fs::open(path.as_c_str(), how | OFlags::CREATE | OFlags::EXCL, PRIVATE)?;
    fill(&file).inspect_err(|_| _ = fs::unlink(path.as_c_str()))
}

/// If this fails, so does making the file, with a better reason.
fn make_and_lock(directory: &[u8]) -> Option<OwnedFd> {
    for end in steps(directory) {
        let _ = fs::mkdir(PathText::from_bytes(&directory[..end]).as_c_str(), Mode::RWXU);
    }
    let how = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory =
        fs::open(PathText::from_bytes(directory).as_c_str(), how, Mode::empty()).ok()?;
    for _ in 0..LOCK_TRIES_MAX {
        let (number, operation) =
            (std::os::fd::AsRawFd::as_raw_fd(&directory), libc::LOCK_EX | libc::LOCK_NB);
        // SAFETY: the call takes no pointer. The lock is for this node, so the keeper must not take it home.
        let locked = unsafe {
            causeway_watch::unwatched(
                libc::SYS_flock,
                [number as usize, operation as usize, 0, 0, 0],
            )
        };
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
