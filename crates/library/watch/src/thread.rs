//! Reading the memory, descriptors and paths of a thread that waits in a call.

use std::ffi::OsString;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, OFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::call::{is_dead_end, name_of};
use crate::process::ProcessStatus;
use crate::{container, filter};

/// The descriptor that stands for the working directory.
pub const HERE: u64 = libc::AT_FDCWD as u64;

const PAGE_BYTES: u64 = 4096;

/// Most paths are shorter.
const TEXT_BYTES_AT_ONCE: u64 = 512;

/// Linux follows no more links in one path.
pub const LINKS_MAX: usize = 40;

/// Names whose meaning depends on who asks, and what they mean in a process's directory in `/proc`.
const OWN_NAMES: [(&str, &str); 5] = [
    ("/proc/self", "."),
    ("/proc/thread-self", "."),
    ("/dev/fd", "fd"),
    ("/dev/stdout", "fd/1"),
    ("/dev/stderr", "fd/2"),
];

#[derive(Clone, Copy)]
pub struct Thread(pub u32);

/// Why a call was not understood.
pub enum Unread {
    /// The call will fail for the same reason, or its thread has gone.
    Futile,
    /// The thread runs a program that its user may not examine.
    Forbidden,
    /// The watcher has failed, and the call may well succeed.
    Failed(io::Error),
}

impl From<io::Error> for Unread {
    fn from(error: io::Error) -> Self {
        let is_callers =
            matches!(error.raw_os_error(), Some(libc::ESRCH | libc::EFAULT | libc::ESTALE));
        if is_callers || is_dead_end(&error) { Self::Futile } else { Self::Failed(error) }
    }
}

impl Unread {
    /// For an error that comes from looking into the thread itself.
    pub fn of_thread(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::PermissionDenied { Self::Forbidden } else { error.into() }
    }
}

/// How far a thread is with the last call that it was seen to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Returned,
    /// It waits in that call, or in the next.
    Blocked,
    /// The kernel does not say whether a thread that runs is in a call.
    Unknown,
}

impl Progress {
    pub fn of(thread: u32) -> Self {
        let text = match std::fs::read_to_string(format!("/proc/{thread}/syscall")) {
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => {
                return Self::Returned;
            }
            text => text.unwrap_or_default(),
        };
        match text.split(' ').next().and_then(|number| number.parse().ok()) {
            Some(number) if filter::may_change_files(number) => Self::Blocked,
            Some(_) => Self::Returned,
            None => Self::Unknown,
        }
    }
}

/// How a descriptor was opened, and where it stands.
pub struct Opening {
    pub position: u64,
    pub flags: OFlags,
}

impl Thread {
    pub fn read(self, address: u64, length: usize) -> Result<Vec<u8>, Unread> {
        let mut bytes = vec![0u8; length];
        self.read_into(address, &mut bytes).map(|()| bytes)
    }

    #[allow(unsafe_code)]
    pub fn read_into(self, address: u64, bytes: &mut [u8]) -> Result<(), Unread> {
        let length = bytes.len();
        let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
        let theirs = libc::iovec { iov_base: address as *mut _, iov_len: length };
        // SAFETY: the kernel writes at most `length` bytes, to `bytes`.
        match unsafe { libc::process_vm_readv(self.0 as i32, &ours, 1, &theirs, 1, 0) } {
            -1 => Err(Unread::of_thread(io::Error::last_os_error())),
            read if read as usize == length => Ok(()),
            _ => Err(Unread::Futile),
        }
    }

    /// Says whether all the bytes went there.
    #[allow(unsafe_code)]
    pub fn write(self, address: u64, bytes: &[u8]) -> bool {
        let ours = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let theirs = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        // SAFETY: of this process, the kernel only reads `bytes`.
        let written = unsafe { libc::process_vm_writev(self.0 as i32, &ours, 1, &theirs, 1, 0) };
        written == bytes.len() as isize
    }

    /// A descriptor that shares its position with the thread's.
    pub fn duplicate(self, number: u64) -> io::Result<OwnedFd> {
        let leader = ProcessStatus::read(self.0)?.number("Tgid");
        let leader = leader.and_then(Pid::from_raw).ok_or(io::ErrorKind::NotFound)?;
        let process = pidfd_open(leader, PidfdFlags::empty())?;
        Ok(pidfd_getfd(process, number as i32, PidfdGetfdFlags::empty())?)
    }

    /// Each of its descriptors has a lower number.
    #[allow(unsafe_code)]
    pub fn descriptor_limit(self) -> Option<u64> {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the kernel writes only to `limit`.
        let read = unsafe {
            libc::prlimit(self.0 as i32, libc::RLIMIT_NOFILE, std::ptr::null(), &mut limit)
        };
        (read == 0).then_some(limit.rlim_cur)
    }

    /// Whether a signal waits for the call to end. The first one puts the thread into a deeper sleep.
    pub fn is_signalled(self) -> bool {
        ProcessStatus::read(self.0).is_ok_and(|status| status.is_in_state(&['D']))
    }

    pub fn words(self, address: u64, count: usize) -> Result<Vec<u64>, Unread> {
        let bytes = self.read(address, 8 * count)?;
        Ok(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
    }

    /// A C string, or as much of it as any path can have.
    pub fn text(self, mut address: u64) -> Result<OsString, Unread> {
        let mut text = Vec::new();
        while text.len() < libc::PATH_MAX as usize && !text.contains(&0) {
            // The next page may not be mapped.
            let length = (PAGE_BYTES - address % PAGE_BYTES).min(TEXT_BYTES_AT_ONCE);
            text.extend(self.read(address, length as usize)?);
            address += length;
        }
        text.truncate(text.iter().position(|&byte| byte == 0).unwrap_or(text.len()));
        Ok(OsString::from_vec(text))
    }

    pub fn descriptor(self, number: u64) -> PathBuf {
        match number as i32 {
            libc::AT_FDCWD => format!("/proc/{}/cwd", self.0).into(),
            number => format!("/proc/{}/fd/{number}", self.0).into(),
        }
    }

    pub fn opening(self, number: u64) -> Result<Opening, Unread> {
        let file = std::fs::File::open(format!("/proc/{}/fdinfo/{}", self.0, number as i32));
        let mut file = file.map_err(Unread::of_thread)?;
        // The first two lines are the position and the flags.
        let mut start = [0; 64];
        let length = file.read(&mut start)?;
        let text = String::from_utf8_lossy(&start[..length]);
        let field = |at, radix| u64::from_str_radix(text.split_whitespace().nth(at)?, radix).ok();
        let (position, flags) = field(1, 10).zip(field(3, 8)).ok_or(Unread::Futile)?;
        Ok(Opening { position, flags: OFlags::from_bits_retain(flags as u32) })
    }

    /// A path that means to this process what a call's directory and path mean to the thread.
    pub fn path(self, directory: u64, address: u64) -> Result<PathBuf, Unread> {
        let given = if address == 0 { PathBuf::new() } else { self.text(address)?.into() };
        if let Some(own) = self.own_path(&given) {
            return Ok(own);
        }
        let base = self.descriptor(directory);
        let given = container::private_name(self.0, &base)
            .into_iter()
            .fold(given, |rest, it| join(it, &rest));
        Ok(join(base, &container::for_watcher(self.0, given).ok_or(Unread::Futile)?))
    }

    /// What a path that begins with one of the [`OWN_NAMES`] means to the thread.
    fn own_path(self, given: &Path) -> Option<PathBuf> {
        OWN_NAMES.iter().find_map(|(name, meaning)| {
            let rest = given.strip_prefix(name).ok()?;
            Some(join(Path::new(&format!("/proc/{}", self.0)).join(meaning), rest))
        })
    }

    /// The same for links that lead to such a path.
    pub fn own_target(self, link: &Path) -> Option<PathBuf> {
        let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
        std::iter::successors(next(&link.into()), next)
            .take(LINKS_MAX)
            .find_map(|it| self.own_path(&it))
    }

    /// As [`Self::path`], for a call with `AT_` flags, which it gives too. Nothing, if the call names no file.
    pub fn file(self, directory: u64, address: u64, flags: u64) -> Option<(PathBuf, AtFlags)> {
        let (path, flags) =
            (self.path(directory, address).ok()?, AtFlags::from_bits_retain(flags as u32));
        // An empty path stands for a descriptor, which is reached through a link in `/proc`.
        let is_empty = path.as_os_str() == self.descriptor(directory).as_os_str();
        match is_empty {
            true => flags
                .contains(AtFlags::EMPTY_PATH)
                .then_some((path, flags - AtFlags::SYMLINK_NOFOLLOW)),
            false => Some((path, flags)),
        }
    }

    /// As [`Self::file`], for a call that takes only a descriptor.
    pub fn open_file(self, number: u64) -> Option<(PathBuf, AtFlags)> {
        (number as i32 >= 0).then(|| (self.descriptor(number), AtFlags::empty()))
    }
}

/// Adds no slash for an empty path, since `base` need not be a directory.
fn join(base: PathBuf, rest: &Path) -> PathBuf {
    if rest.as_os_str().is_empty() { base } else { base.join(rest) }
}

/// Resolves all of a path but its last part.
pub fn name(path: &Path) -> Result<PathBuf, Unread> {
    let (parent, last) = path.parent().zip(path.file_name()).ok_or(Unread::Futile)?;
    Ok(name_of(parent, OFlags::DIRECTORY)?.join(last))
}

/// The name under which opening a path would create a file, which a link that leads nowhere chooses.
pub fn name_to_create(path: &Path) -> Result<PathBuf, Unread> {
    let mut found = name(path)?;
    for _ in 0..LINKS_MAX {
        let Ok(target) = found.read_link() else { return Ok(found) };
        found.pop();
        found = name(&found.join(target))?;
    }
    Err(Unread::Futile)
}
