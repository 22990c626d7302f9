//! The device and inode numbers that a process has seen for its files, which a new node's kernel does not give.
//!
//! Fortran's and HDF5's libraries keep those of each open file, to notice when it is opened again. So a
//! new copy compares what it knew with what it finds, and whoever reads such numbers translates them.
//! One rule covers all files of a file system that both nodes reach. An open file that was copied, such
//! as a scratch file or a pipe, gets a rule of its own. So does a file that a mount made without waiting
//! for home, and therefore gave a *provisional* number. The commands of a moved process take its rules over.

mod loader;
mod rules;
mod saved;
mod static_commands;

use std::ffi::{CStr, CString};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicUsize};

pub(crate) use self::loader::check as check_loader;
pub use self::rules::is_among_moved;
pub(crate) use self::rules::open_bequest;
use self::rules::{DeviceRule, Rules};
pub(crate) use self::saved::Identities;
pub use self::static_commands::{InheritedNumbers, is_static};
use crate::list::List;
use crate::shared::sys::{each_line_in, syscall};
use crate::shared::text::{Failure, number, words};

/// Names the job's directories, as `PATH` does. Files there keep their numbers even if none is open.
pub const DIRECTORIES_VARIABLE: &str = "CAUSEWAY_DIRECTORIES";

/// The same for one path on each further file system that is mounted in them, or that their links lead to.
pub const DISKS_VARIABLE: &str = "CAUSEWAY_DISKS";

static DIRECTORIES: OnceLock<Vec<CString>> = OnceLock::new();
static DISKS: OnceLock<Vec<CString>> = OnceLock::new();

/// Null while nothing needs translating.
static RULES: AtomicPtr<Rules> = AtomicPtr::new(std::ptr::null_mut());
/// Threads that may have read [`RULES`], and do not yet count as users.
static TAKING: AtomicUsize = AtomicUsize::new(0);

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = at_load;

extern "C" fn at_load() {
    let paths = |variable| {
        let named = std::env::var_os(variable).unwrap_or_default();
        let paths = std::env::split_paths(&named).filter(|path| path.is_absolute());
        paths.filter_map(|path| CString::new(path.into_os_string().into_vec()).ok()).collect()
    };
    DISKS.get_or_init(|| paths(DISKS_VARIABLE));
    let has_directories = !DIRECTORIES.get_or_init(|| paths(DIRECTORIES_VARIABLE)).is_empty();
    // Without memory for this, only closed files can change their device at a move.
    let _ = match Rules::inherit() {
        Some(rules) => install(rules),
        None if has_directories => join_mounts(),
        None => Ok(()),
    };
}

/// Whether a path is, or is in, one of the job's directories.
pub(crate) fn is_in_job(path: &[u8]) -> bool {
    job_directories()
        .any(|root| path.strip_prefix(root).is_some_and(|rest| matches!(rest, [] | [b'/', ..])))
}

pub(crate) fn job_directories() -> impl Iterator<Item = &'static [u8]> {
    DIRECTORIES.get().into_iter().flatten().map(CString::as_bytes)
}

/// Shows all mounts of home's files as one device. Their inode numbers differ anyway, and once two of them
/// have become one device at home, no rule could tell their files apart.
fn join_mounts() -> Result<(), Failure> {
    let mut rules = Rules::new();
    let mounts = mounted_devices()?;
    for &real in mounts.iter() {
        rules.devices.push(DeviceRule {
            real,
            shown: mounts[0],
            anchor: 0,
            inode_difference: 0,
            is_borrowed: false,
        })?;
    }
    if rules.devices.len() > 1 { install(rules) } else { Ok(()) }
}

/// The devices of the mounts of home's files, which include the view.
pub(crate) fn mounted_devices() -> Result<List<u64>, Failure> {
    /// A line has a path, in which a byte may take four, and some short fields.
    const LINE_BYTES_MAX: usize = 5 * libc::PATH_MAX as usize;
    let (mut buffer, mut devices) = (List::new(), List::new());
    buffer.grow(LINE_BYTES_MAX)?;
    each_line_in(&mut buffer[..], format_args!("/proc/self/mountinfo"), |line| {
        let kind = words(line).skip_while(|word| *word != b"-").nth(1);
        let mut numbers = words(line).nth(2).unwrap_or_default().split(|&byte| byte == b':');
        let mut next = || number(numbers.next()?, 10);
        match next().zip(next()).filter(|_| kind == Some(b"fuse.causeway")) {
            Some((major, minor)) => devices.push(rustix::fs::makedev(major as u32, minor as u32)),
            None => Ok(()),
        }
    })?;
    Ok(devices)
}

/// When a file was made, if its file system says.
type Birth = Option<(i64, u32)>;

/// A file as `statx` takes it: a directory, a path and flags.
#[derive(Clone, Copy)]
pub struct StatTarget(pub RawFd, pub *const libc::c_char, pub libc::c_int);

impl StatTarget {
    /// This is no look of the program's: a listing gives names that it may never use.
    fn birth(self) -> Birth {
        let status =
            self.unwatched_status().filter(|status| status.stx_mask & libc::STATX_BTIME != 0)?;
        Some((status.stx_btime.tv_sec, status.stx_btime.tv_nsec))
    }

    /// This asks no file server either.
    pub(crate) fn unwatched_status(self) -> Option<libc::statx> {
        // SAFETY: `status` gives valid arguments.
        self.status(|it| unsafe { causeway_watch::unwatched(libc::SYS_statx, it) }.is_ok())
    }

    /// Only the watcher knows which links are the undo journal's.
    fn has_no_name(self) -> bool {
        // SAFETY: `status` gives valid arguments.
        let call = |[at, path, flags, wanted, into]: [usize; 5]| unsafe {
            syscall!(libc::SYS_statx, at, path, flags, wanted, into).is_ok()
        };
        self.status(call).is_some_and(|file| file.stx_nlink == 0)
    }

    fn status(self, statx: impl FnOnce([usize; 5]) -> bool) -> Option<libc::statx> {
        let mut status = std::mem::MaybeUninit::<libc::statx>::zeroed();
        let flags = self.2 & !libc::AT_STATX_SYNC_TYPE | libc::AT_STATX_DONT_SYNC;
        let (wanted, into) = (libc::STATX_BTIME | libc::STATX_NLINK, status.as_mut_ptr());
        statx([self.0 as usize, self.1 as usize, flags as usize, wanted as usize, into as usize])
            // SAFETY: the kernel checks the path, and writes only in `status`, for which zeros are valid too.
            .then(|| unsafe { status.assume_init() })
    }

    fn named(path: &CStr) -> Self {
        Self(libc::AT_FDCWD, path.as_ptr(), libc::AT_SYMLINK_NOFOLLOW)
    }
}

/// The rules of one stay on a node. They remain good for numbers that were read during that stay, and are kept
/// for as long as this is. All of this is safe in a signal handler.
#[derive(PartialEq, Eq)]
pub struct Translation(*const Rules);

impl Translation {
    pub const NONE: Self = Self(std::ptr::null());

    pub fn current() -> Self {
        if RULES.load(SeqCst).is_null() {
            return Self::NONE;
        }
        TAKING.fetch_add(1, SeqCst);
        let taken = Self(RULES.load(SeqCst));
        taken.rules().map(|rules| rules.users.fetch_add(1, SeqCst));
        TAKING.fetch_sub(1, SeqCst);
        taken
    }

    /// Whether no move has come since this was taken.
    pub fn is_current(&self) -> bool {
        self.0 == RULES.load(SeqCst)
    }

    /// Runs `read` until no move falls inside it, and gives the translation for what it has read.
    pub fn around<T>(mut read: impl FnMut() -> T) -> (Self, T) {
        loop {
            let (translation, found) = (Self::current(), read());
            if translation.is_current() {
                return (translation, found);
            }
        }
    }

    fn rules(&self) -> Option<&Rules> {
        // SAFETY: rules are complete before they are stored, and last while they have a user.
        unsafe { self.0.as_ref() }
    }

    /// The device and inode numbers to show, for those that the kernel gave.
    pub fn show(&self, real: (u64, u64), is_regular: bool, place: StatTarget) -> (u64, u64) {
        // After a move, the place leads to another copy of the file.
        let born = || place.birth().filter(|_| self.is_current());
        self.rules().map_or(real, |rules| rules.show(real, is_regular, born))
    }
}

impl Drop for Translation {
    fn drop(&mut self) {
        self.rules().map(|rules| rules.users.fetch_sub(1, SeqCst));
    }
}

/// Puts `rules` in force, and frees the earlier ones that nobody uses. No other thread may run.
fn install(mut rules: Rules) -> Result<(), Failure> {
    rules.older = RULES.load(SeqCst);
    let newest = List::leak(rules)?;
    RULES.store(newest, SeqCst);
    // SAFETY: each link leads to leaked rules, and no thread can come to use those that have no user.
    unsafe {
        let mut link = &raw mut (*newest).older;
        while !(*link).is_null() {
            if TAKING.load(SeqCst) == 0 && (**link).users.load(SeqCst) == 0 {
                *link = List::reclaim(*link).older;
            } else {
                link = &raw mut (**link).older;
            }
        }
    }
    Ok(())
}
