//! Hands file locks from the old copy to the new.
//!
//! A shared lock is taken by the new copy while the old still holds it, so it never lapses. For an
//! exclusive one the new copy waits in the kernel's queue, and gets it as the old copy dies. An earlier
//! waiter would win instead, so that is done only for HDF5 files, and only while agents see no waiter.
//!
//! No agent sees a waiter on another NFS client. There an `flock` is a record lock on all bytes, so the old copy
//! first hands one byte to the new, and nobody else can have the whole file in between.

use std::cell::Cell;
use std::os::fd::RawFd;
use std::time::Duration;

use rustix::fs::{FileType, OFlags};

use super::borrow;
use super::probing::Users;
use crate::freeze::Purpose;
use crate::list::List;
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::sys::{self, Attempt, Errno, MONOTONIC, PAGE, each_line, syscall};
use crate::shared::text::{Failure, PathText, failure, words};
use crate::{clock, procfs};

/// Asks the job's file service for a descriptor's locks, of which this kernel has no record. The
/// answer is up to a page of lines like those in /proc/*/fdinfo.
const LIST_LOCKS: usize = 0x9000_4301;

const HDF5_SIGNATURE: [u8; 8] = *b"\x89HDF\r\n\x1a\n";

/// From a new copy to its agent, before it is ready: it waits for something that only the user can end. The
/// cause and a zero follow.
pub const WAITING: u8 = 1;

/// Nothing tells when a lock that is merely watched has gone.
const WATCH_PAUSE: Duration = Duration::from_millis(2);
/// The other copy is killed at the verdict, unless its node is cut off. Home is then asked to drop its locks.
const EVICTION_DELAY: Duration = Duration::from_millis(500);
const WATCH_PATIENCE: Duration = Duration::from_secs(5);
const SILENT_WAIT_MAX: Duration = Duration::from_secs(2);

/// Markers begin here, at multiples of four.
pub const MARKERS_START: i64 = 1 << 62;
/// The copy that lives locks the byte this far after the other's marker, to say that the other never runs again.
const EVICTION_OFFSET: i64 = 2;

/// If a lock on this byte is a copy's marker, the byte whose lock says that the copy has lost its move.
pub fn eviction_byte(marker: u64) -> Option<u64> {
    let is_marker =
        i64::try_from(marker).is_ok_and(|it| it >= MARKERS_START && it & EVICTION_OFFSET == 0);
    is_marker.then_some(marker | EVICTION_OFFSET as u64)
}

/// HDF5 locks a new file before it writes the signature, which in a cloud is round trips later. An agent waits
/// a little longer than this for a survey.
pub const CREATION_PATIENCE: Duration = Duration::from_secs(2);
const CREATION_PAUSE: Duration = Duration::from_millis(10);
/// An empty file that is older is a mere lock file. This allows for home's clock.
const NEW_FILE_SECONDS_MAX: u64 = 10;

/// A lock that was taken with `flock`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lock {
    Shared,
    Exclusive,
}

impl Lock {
    /// The lock that a descriptor holds, unless it cannot move.
    pub fn of(number: RawFd, path: &PathText) -> Result<Option<Lock>, Failure> {
        let mut found = None;
        let mut note = |line: &[u8]| {
            let mut fields = words(line);
            if fields.next() == Some(b"lock:") {
                found = Some(match (found, fields.nth(1), fields.nth(1)) {
                    (None, Some(b"FLOCK"), Some(b"READ")) => Ok(Lock::Shared),
                    (None, Some(b"FLOCK"), _) => Ok(Lock::Exclusive),
                    _ => Err(()),
                });
            }
            Ok(())
        };
        let listed = each_line(format_args!("/proc/self/fdinfo/{number}"), &mut note);
        // A running process may have closed it since.
        if listed.is_err() && rustix::io::fcntl_getfd(borrow(number)).is_ok() {
            listed?;
        }
        let mut lines = [0; PAGE];
        match served_locks(number, &mut lines) {
            Ok(length) => lines[..length].split(|&byte| byte == b'\n').try_for_each(note)?,
            Err(Errno(libc::EOVERFLOW)) => found = Some(Err(())),
            Err(error @ Errno(libc::EIO | libc::ENOTCONN | libc::ENOMEM)) => {
                return Err(error).or_cannot(format_args!("list its locks on {path}"));
            }
            // File systems refuse a request that they do not know in many ways.
            Err(_) => {}
        }
        match found.transpose() {
            Err(()) => Err(failure!("it holds a record lock or a lease on {path}")),
            // Nobody else can have a deleted file, of which the new copy gets its own.
            Ok(Some(Lock::Exclusive))
                if !path.bytes().ends_with(procfs::DELETED) && !is_hdf5(number) =>
            {
                Err(failure!("it holds an exclusive lock on {path}, which is not an HDF5 file"))
            }
            Ok(lock) => Ok(lock),
        }
    }

    /// As [`Self::of`], while the process runs. It has until the `deadline` to make an HDF5 file of a new one.
    pub fn once_created(
        number: RawFd,
        path: &PathText,
        deadline: Duration,
    ) -> Result<Option<Lock>, Failure> {
        let inode = || rustix::fs::fstat(borrow(number)).map(|file| file.st_ino).ok();
        Lock::of(number, path).or_else(|_| {
            loop {
                // A look takes round trips, in which the process may write the signature or close the file.
                // So a refusal counts only for a file that was not new before the look, and is open after it.
                let (before, was_new) = (inode(), is_new_and_empty(number));
                let lock = Lock::of(number, path);
                if lock.is_ok() || !was_new && inode() == before || clock::now() >= deadline {
                    return lock;
                }
                std::thread::sleep(CREATION_PAUSE);
            }
        })
    }

    fn operation(self) -> usize {
        (if self == Lock::Shared { libc::LOCK_SH } else { libc::LOCK_EX }) as usize
    }
}

/// Only for a served file that is open as HDF5 opens one.
fn is_new_and_empty(number: RawFd) -> bool {
    let now = sys::clock_nanoseconds(libc::CLOCK_REALTIME as usize) / 1_000_000_000;
    rustix::fs::fcntl_getfl(borrow(number)).is_ok_and(|flags| flags.contains(OFlags::RDWR))
        && is_served(number)
        && rustix::fs::fstat(borrow(number)).is_ok_and(|file| {
            file.st_size == 0 && file.st_mtime.abs_diff(now) <= NEW_FILE_SECONDS_MAX
        })
}

/// A descriptor of the stopped process whose lock cannot move now, but may [once its file is created](Lock::once_created).
pub fn in_creation() -> Option<(RawFd, PathText)> {
    let all = super::list(&[]).ok()?;
    let files = all.iter().filter(|it| it.file_type == FileType::RegularFile && it.writes());
    files.filter(|it| holds_served(it.number) && is_new_and_empty(it.number)).find_map(|it| {
        it.path().filter(|path| Lock::of(it.number, path).is_err()).map(|path| (it.number, path))
    })
}

fn served_locks(number: RawFd, lines: &mut [u8; PAGE]) -> Result<usize, Errno> {
    // SAFETY: the request names the size of `lines`.
    let length = unsafe { syscall!(libc::SYS_ioctl, number, LIST_LOCKS, lines.as_mut_ptr()) };
    length.map(|length| length.min(PAGE))
}

pub fn holds_any(number: RawFd) -> bool {
    procfs::word(format_args!("/proc/self/fdinfo/{number}"), "lock:").is_some()
        || holds_served(number)
}

fn holds_served(number: RawFd) -> bool {
    served_locks(number, &mut [0; PAGE]).is_ok_and(|length| length > 0)
}

/// Whether this node has a file from the job's file service.
pub fn is_served(number: RawFd) -> bool {
    served_locks(number, &mut [0; PAGE]).is_ok()
}

/// The signature comes first, or after a user block of 512 bytes times a power of two.
pub fn is_hdf5(number: RawFd) -> bool {
    let read = |offset| {
        let mut bytes = [0; HDF5_SIGNATURE.len()];
        (rustix::io::pread(borrow(number), &mut bytes, offset) == Ok(bytes.len())).then_some(bytes)
    };
    let offsets = [0].into_iter().chain((9..40).map(|power| 1 << power));
    offsets.map_while(read).any(|bytes| bytes == HDF5_SIGNATURE)
}

struct Held {
    number: RawFd,
    lock: Lock,
    syscall: AsyncSyscall,
    /// What a call reads or fills in.
    range: Cell<libc::flock>,
    status: Cell<libc::stat>,
    /// The file's size and time of change, while the old copy still had it.
    version: Cell<[i64; 3]>,
}

impl Held {
    fn flock(&self, flags: i32) -> (i64, [usize; 3]) {
        (libc::SYS_flock, [self.number as usize, self.lock.operation() | flags as usize, 0])
    }

    fn on_byte(&self, l_start: i64, command: i32, kind: i32) -> (i64, [usize; 3]) {
        let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
        self.range.set(libc::flock { l_type, l_whence, l_start, l_len: 1, l_pid: 0 });
        (libc::SYS_fcntl, [self.number as usize, command as usize, self.range.as_ptr() as usize])
    }

    /// It keeps readers out too, if the lock does and the descriptor allows that.
    fn new_marker_kind(&self) -> i32 {
        let flags = rustix::fs::fcntl_getfl(borrow(self.number));
        match self.lock == Lock::Exclusive && flags.is_ok_and(|it| it.contains(OFlags::RDWR)) {
            true => libc::F_WRLCK,
            false => libc::F_RDLCK,
        }
    }

    /// In a rollback the lock is not an old copy's, but for a moment. A viewer may have the file, which the job had
    /// closed since the snapshot, and only the user can end that.
    fn await_release(&self, stream: RawFd) -> Result<(), Errno> {
        let try_with = |flags| {
            on_each([self].into_iter(), |held| held.flock(flags));
            self.syscall.finish().map(drop)
        };
        let deadline = clock::now() + SILENT_WAIT_MAX;
        while clock::now() < deadline {
            match try_with(libc::LOCK_NB) {
                Err(Errno(libc::EWOULDBLOCK)) => std::thread::sleep(SILENT_WAIT_MAX / 20),
                taken => return taken,
            }
        }
        let cause = failure!("another process has locked {}, and must close it", self.path());
        sys::send(stream, &[WAITING])?;
        sys::send(stream, cause.as_c_str().to_bytes_with_nul())?;
        try_with(0)
    }

    fn stat(&self) -> (i64, [usize; 3]) {
        (libc::SYS_fstat, [self.number as usize, self.status.as_ptr() as usize, 0])
    }

    fn present_version(&self) -> [i64; 3] {
        let status = self.status.get();
        [status.st_size, status.st_mtime, status.st_mtime_nsec]
    }

    fn path(&self) -> PathText {
        procfs::link(format_args!("/proc/self/fd/{}", self.number)).unwrap_or(PathText::EMPTY)
    }
}

#[derive(Clone, Copy)]
enum Owner {
    Old = 0,
    New = 1,
}

/// The locks of a stopped process. Every signal must be blocked while this is used.
pub struct Locks {
    held: List<Held>,
    /// The first of two bytes far past any file's end. Each copy has a record lock on one of them
    /// in every locked file, by which the other sees whether it is still there. A snapshot has no other copy.
    markers: Cell<Option<i64>>,
}

impl Locks {
    pub fn new(purpose: Purpose) -> Locks {
        let unique = sys::clock_nanoseconds(MONOTONIC) ^ i64::from(std::process::id()) << 39;
        let markers =
            (purpose != Purpose::Snapshot).then_some(MARKERS_START | unique & ((1 << 61) - 4));
        Locks { held: List::new(), markers: Cell::new(markers) }
    }

    /// In the new copy that a rollback makes.
    pub fn forget_old_copy(&self) {
        self.markers.set(None);
    }

    pub fn add(&mut self, number: RawFd, lock: Lock) -> Result<(), Failure> {
        // SAFETY: both are plain numbers.
        let (range, status) = unsafe { (std::mem::zeroed(), std::mem::zeroed()) };
        let (syscall, version) = Default::default();
        let held = Held { number, lock, syscall, range, status, version };
        let is_passed_on = self.markers.get().is_some() && lock == Lock::Exclusive;
        if is_passed_on && Users::of(number).is_some_and(|users| users.waiters > 0) {
            return Err(failure!("another process waits for its lock on {}", held.path()));
        }
        self.held.push(held)
    }

    pub fn of(&self, number: RawFd) -> Option<Lock> {
        self.held.iter().find(|held| held.number == number).map(|held| held.lock)
    }

    /// In the old copy, before it is copied.
    pub fn offer(&self) {
        if let Some(byte) = self.marker(Owner::New) {
            // An NFS client tells its server only of the end of a record lock that it knows.
            for kind in [libc::F_RDLCK, libc::F_UNLCK] {
                on_each(self.exclusive(), |held| held.on_byte(byte, libc::F_OFD_SETLK, kind));
            }
        }
        self.on_markers(Owner::Old, libc::F_OFD_SETLK, libc::F_RDLCK);
    }

    /// In the old copy, if it is to run on.
    pub fn keep(&self) {
        self.outlive(Owner::Old, Owner::New);
    }

    /// In the new copy, before the verdict. It may tell its agent, on `stream`, what it waits for.
    pub fn claim(&self, stream: RawFd) -> Result<(), Failure> {
        if let Some(byte) = self.marker(Owner::New) {
            on_each(self.held.iter(), |it| {
                it.on_byte(byte, libc::F_OFD_SETLK, it.new_marker_kind())
            });
        }
        on_each(self.exclusive(), Held::stat);
        for held in self.exclusive() {
            held.syscall.finish().or_cannot(format_args!("examine {}", held.path()))?;
            held.version.set(held.present_version());
        }
        on_each(self.held.iter(), |held| held.flock(libc::LOCK_NB));
        for held in self.held.iter() {
            let claimed = match held.syscall.finish() {
                Err(Errno(libc::EWOULDBLOCK)) if self.markers.get().is_none() => {
                    held.await_release(stream)
                }
                Err(Errno(libc::EWOULDBLOCK)) if held.lock == Lock::Exclusive => {
                    let (call, arguments) = held.flock(0);
                    // SAFETY: the call takes no pointer, and the list stays until `take_over`.
                    unsafe { held.syscall.try_start(call, arguments) }
                }
                other => other.map(drop),
            };
            claimed.or_cannot(format_args!("lock {} on the target", held.path()))?;
        }
        Ok(())
    }

    /// In the new copy, if it is to run.
    pub fn take_over(&self) -> Result<(), Failure> {
        for held in self.exclusive() {
            held.syscall.finish().or_cannot(format_args!("lock {} again", held.path()))?;
        }
        on_each(self.exclusive(), Held::stat);
        for held in self.exclusive() {
            if held.syscall.finish().is_err() || held.present_version() != held.version.get() {
                return Err(failure!(
                    "another process changed {}, which it had locked",
                    held.path()
                ));
            }
        }
        self.outlive(Owner::New, Owner::Old);
        Ok(())
    }

    /// Waits until the other copy's locks are gone, so that the program does not find them in its way.
    fn outlive(&self, own: Owner, other: Owner) {
        let Some(marker) = self.marker(other) else { return };
        let is_marked = |held: &Held| {
            let range = held.range.get();
            held.syscall.finish().is_ok()
                && range.l_type != libc::F_UNLCK as i16
                && range.l_start == marker
        };
        self.on_markers(own, libc::F_OFD_SETLK, libc::F_UNLCK);
        let goes_within = |patience| {
            let deadline = clock::now() + patience;
            while clock::now() < deadline {
                self.on_markers(other, libc::F_OFD_GETLK, libc::F_WRLCK);
                if !self.held.iter().any(is_marked) {
                    return true;
                }
                std::thread::sleep(WATCH_PAUSE);
            }
            false
        };
        if !goes_within(EVICTION_DELAY) {
            let eviction = marker + EVICTION_OFFSET;
            self.on_byte(eviction, libc::F_OFD_SETLK, libc::F_RDLCK);
            goes_within(WATCH_PATIENCE);
            self.on_byte(eviction, libc::F_OFD_SETLK, libc::F_UNLCK);
        }
    }

    fn exclusive(&self) -> impl Iterator<Item = &Held> + Clone {
        self.held.iter().filter(|held| held.lock == Lock::Exclusive)
    }

    fn marker(&self, owner: Owner) -> Option<i64> {
        Some(self.markers.get()? + owner as i64)
    }

    /// Where a file system refuses this, the copies just do not wait for each other.
    fn on_markers(&self, owner: Owner, command: i32, kind: i32) {
        let Some(marker) = self.marker(owner) else { return };
        self.on_byte(marker, command, kind);
    }

    fn on_byte(&self, byte: i64, command: i32, kind: i32) {
        on_each(self.held.iter(), |held| held.on_byte(byte, command, kind));
    }
}

/// Makes one call for each lock, all at once, and leaves the results in their calls.
fn on_each<'a>(
    locks: impl Iterator<Item = &'a Held> + Clone,
    call: impl Fn(&Held) -> (i64, [usize; 3]),
) {
    for held in locks.clone() {
        let (call, arguments) = call(held);
        // SAFETY: the calls above point only into `held`, and each is finished below.
        unsafe { held.syscall.start(call, arguments) };
    }
    locks.for_each(|held| _ = held.syscall.finish());
}
