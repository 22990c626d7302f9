//! Tells the versions of a temporary file apart, and the file from every other.

use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::fs::{Stat, Statx, StatxFlags};

use super::roots::Site;
use super::saved::kind;
use crate::shared::text::{Lossy, PathText, Text};

/// When the process began, after the epoch.
static BEGAN: OnceLock<Duration> = OnceLock::new();

pub fn load() {
    BEGAN.get_or_init(|| SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or(Duration::MAX));
}

/// Whether the file last changed before the process began. A file's time may lag the clock by a tick.
pub fn is_older_than_process(status: &Stat) -> bool {
    const TICK_MAX: Duration = Duration::from_millis(10);
    let changed = Duration::new(status.st_ctime.max(0) as u64, status.st_ctime_nsec as u32);
    BEGAN.get().is_some_and(|&began| changed + TICK_MAX < began)
}

/// A copy has its original's. It holds no slash.
pub struct Stamp(Text<64>);

impl Stamp {
    pub fn of(status: &Stat) -> Stamp {
        let Stat { st_size, st_mtime, st_mtime_nsec, .. } = status;
        Stamp(match kind(status).is_dir() {
            true => Text::from_bytes(b"directory"),
            false => Text::format(format_args!("{st_size} {st_mtime}.{st_mtime_nsec}")),
        })
    }

    pub fn at(path: &[u8]) -> Option<Stamp> {
        let status = causeway_watch::lstat_unwatched(PathText::from_bytes(path).as_c_str());
        status.ok().as_ref().map(Stamp::of)
    }

    pub fn bytes(&self) -> &[u8] {
        self.0.bytes()
    }
}

/// Tells every state of a file on one disk from every other. Unlike a [`Stamp`], no program can set it back.
pub fn seal(inode: u64, (seconds, nanoseconds): (i64, i64)) -> u64 {
    inode.rotate_left(32) ^ seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds) as u64
}

/// Whether no process has the file open for writing. In doubt, one has.
pub fn has_no_writer(file: BorrowedFd) -> bool {
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: these commands take no pointer.
    let control =
        |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // A writer that comes meanwhile would end this process with `SIGIO`.
    control(F_SETSIG, libc::SIGURG)
        && control(libc::F_SETLEASE, libc::F_RDLCK)
        && control(libc::F_SETLEASE, libc::F_UNLCK)
}

/// Parts a stamp or an identity from the path that follows it.
pub fn split(both: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(both.split_at(both.iter().position(|&byte| byte == b'/')?))
}

/// No copy has its original's. Its text holds no slash.
pub struct Identity {
    /// As in a [`JournalRecord`](super::JournalRecord).
    pub numbers: (u64, u64),
    text: Text<64>,
}

impl Identity {
    pub fn at(path: &[u8]) -> Option<Identity> {
        let status = statx_unwatched(&PathText::from_bytes(path))?;
        let birth = match StatxFlags::from_bits_retain(status.stx_mask).contains(StatxFlags::BTIME)
        {
            true => Duration::new(status.stx_btime.tv_sec.max(0) as u64, status.stx_btime.tv_nsec),
            false => Duration::ZERO,
        };
        let (inode, born) = (status.stx_ino, birth.as_nanos() as u64);
        // An older file may be on every node that was made from one disk image. A site ends with a restart.
        let site = Site::around(path).filter(|_| BEGAN.get().is_none_or(|&began| birth < began));
        let site = Lossy(site.as_ref().map_or(b"", Site::bytes));
        let text = Text::format(format_args!("{inode:x} {born:x} {site}"));
        Some(Identity { numbers: (inode, born), text })
    }

    pub fn bytes(&self) -> &[u8] {
        self.text.bytes()
    }
}

fn statx_unwatched(path: &PathText) -> Option<Statx> {
    let mut status = MaybeUninit::<Statx>::uninit();
    let (path, place) = (path.as_c_str().as_ptr() as usize, status.as_mut_ptr() as usize);
    let wanted = (StatxFlags::INO | StatxFlags::BTIME).bits() as usize;
    let arguments =
        [libc::AT_FDCWD as usize, path, libc::AT_SYMLINK_NOFOLLOW as usize, wanted, place];
    // SAFETY: the kernel reads the path, and has filled the status if it succeeds.
    unsafe {
        causeway_watch::unwatched(libc::SYS_statx, arguments).ok().map(|_| status.assume_init())
    }
}
