//! The list of the temporary files that a rank has used.
//!
//! It is a memfd, so that it lasts through an `exec`, the rank's commands can add to it, and it travels
//! in an image like any other. Each record is an [`Entry`] and a path, followed by a zero. Nothing here
//! uses the heap or a lock in memory, since `open` may be called in a signal handler.

use std::ffi::{CStr, CString};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::IoSlice;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{self, FlockOperation, MemfdFlags, Mode, OFlags};
use rustix::io::ReadWriteFlags;

use super::keeper::{self, RELEASED};
use crate::list::List;
use crate::procfs;
use crate::shared::sys::{self, Attempt};
use crate::shared::text::{Failure, Text, failure};

/// The pid of the process that made the ledger, and its descriptor there.
pub const VARIABLE: &str = "CAUSEWAY_LEDGER";

pub const LEDGER_NAME: &str = "causeway-ledger";

/// Above the numbers that shells and programs choose for themselves, and below the usual limit.
const DESCRIPTOR_MIN: i32 = 300;

/// Each time that the ledger doubles from this size, the names that have gone are dropped.
const COMPACTED_BYTES_MIN: u64 = 1 << 18;

/// Between the entry and the zero. They are not joined, which would take a page of the program's stack.
const PARTS_MAX: usize = 8;

static PLACE: OnceLock<(u32, i32)> = OnceLock::new();

/// Hashes of records that are in the ledger, so that a file that is opened at each step is listed once.
static RECENT: [AtomicU64; 256] = [const { AtomicU64::new(0) }; 256];

/// Control codes, so that the tail of a path is not taken for a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Entry {
    /// A directory that was renamed, with all that is in it.
    Tree = 1,
    Written,
    Read,
    /// A file as the rank once had it, which it may find again on a node that it comes back to. The
    /// path comes after the version's stamp.
    Version,
    /// The same for a file that it had only read. It removes that only if it has a [`Entry::Removed`] too.
    Input,
    Removed,
    /// The very file that had a version, on the node where the rank had it. The path comes after its identity.
    Identity,
    /// The same for one that a timeline may have changed before it was rolled back.
    Abandoned,
    /// The same for one that had the name of an offered file, which could not be put in place.
    Unlike,
    /// From the agent: where the rank began.
    Origin,
    /// From the agent: an input that holds a key, and so stays where it is.
    Withheld,
    /// From the agent: a file that follows the rank in case it is wanted. The path comes after its site.
    Offered,
    /// From the agent: a site, and a name there that may not follow the rank.
    Counted,
    /// Only for the keeper: a file that the latest image holds, and that the rank has written.
    HeldOutput,
    HeldInput,
    /// Only for the keeper: an offered file that the image could not put in place.
    Unplaced,
    /// A named pipe outside the temporary directories that the rank has made, and each end of one that it has opened.
    PipeMade,
    PipeRead,
    PipeWritten,
    /// A file that an image has taken from a site: that, its seal, the attempt, one word for how, and its path.
    Seal,
    /// A name on the node's own disk that is not temporary, and that the rank may have written. The path comes after
    /// the seal of the file that it found there, and the node's boot.
    OwnDisk,
    /// From the agent: such a name that a rank of the host has written after they parted. The path comes after that
    /// node's boot and, for a new directory, its permissions.
    OtherDisk,
    /// From the agent: the hashes of the names that the user has on the own disks of the rank's first node.
    Inventory,
}

impl Entry {
    /// The rest of a record, if it is of this kind.
    pub fn of(self, record: &[u8]) -> Option<&[u8]> {
        record.strip_prefix(&[self as u8])
    }
}

pub fn find_or_make() {
    let inherited = std::env::var(VARIABLE).ok().and_then(|text| {
        let (pid, number) = text.split_once(' ')?;
        Some((pid.parse().ok()?, number.parse().ok()?))
    });
    if let Some(place) = inherited.filter(|&place| open_at(place).is_some()).or_else(make) {
        let _ = PLACE.set(place);
    }
}

fn make() -> Option<(u32, i32)> {
    let file = fs::memfd_create(LEDGER_NAME, MemfdFlags::empty()).ok()?;
    let file = rustix::io::fcntl_dupfd_cloexec(&file, DESCRIPTOR_MIN).unwrap_or(file);
    rustix::io::fcntl_setfd(&file, rustix::io::FdFlags::empty()).ok()?;
    let (pid, number) = (std::process::id(), file.into_raw_fd());
    publish(format!("{VARIABLE}={pid} {number}"));
    Some((pid, number))
}

/// Fills in the variable, which a rank starts with empty. Bash has a `setenv` of its own, whose effect is lost if it is
/// called before `main`. Each of its commands would then make a ledger of its own.
fn publish(setting: String) -> Option<()> {
    let prefix = &setting.as_bytes()[..=VARIABLE.len()];
    // SAFETY: libraries are still being loaded, so the program has no other thread yet. A null pointer ends the list.
    unsafe {
        let slots = (0..).map(|at| libc::environ.add(at)).take_while(|slot| !slot.read().is_null());
        let slot = slots.filter(|slot| CStr::from_ptr(slot.read()).to_bytes().starts_with(prefix));
        slot.last()?.write(CString::new(setting).ok()?.into_raw());
    }
    Some(())
}

/// The ledger's name in `/proc`, if this process has it under this number.
fn name_in(pid: u32, number: i32) -> Option<Text<48>> {
    let (path, mut name) = (Text::<48>::format(format_args!("/proc/{pid}/fd/{number}")), [0; 48]);
    let length = fs::readlinkat_raw(fs::CWD, path.as_c_str(), &mut name[..]).ok()?;
    let inner = name[..length].strip_prefix(procfs::MEMFD)?;
    (inner.strip_suffix(procfs::DELETED)? == LEDGER_NAME.as_bytes()).then_some(path)
}

/// A command may have been started with its descriptors closed, and a number may have been used again.
fn open_at((pid, number): (u32, i32)) -> Option<OwnedFd> {
    [std::process::id(), pid].into_iter().find_map(|pid| {
        let how = OFlags::RDWR | OFlags::APPEND | OFlags::CLOEXEC;
        fs::open(name_in(pid, number)?.as_c_str(), how, Mode::empty()).ok()
    })
}

/// For a process that has no descriptor left. Its threads and commands share this one's lock, so nothing may be
/// compacted through it.
fn append_through_inherited(record: &[IoSlice]) -> Option<()> {
    let &(_, number) =
        PLACE.get().filter(|place| name_in(std::process::id(), place.1).is_some())?;
    // SAFETY: it is the ledger, which nothing of this library closes.
    let file = unsafe { BorrowedFd::borrow_raw(number) };
    let _ = fs::flock(file, FlockOperation::LockExclusive);
    let written = rustix::io::pwritev2(file, record, 0, ReadWriteFlags::APPEND);
    let _ = fs::flock(file, FlockOperation::Unlock);
    written.ok().map(drop)
}

pub fn open() -> Result<OwnedFd, Failure> {
    let ledger = PLACE.get().and_then(|&place| open_at(place));
    ledger.ok_or_else(|| failure!("it has closed the list of its temporary files"))
}

/// Adds a record, unless this process has lately done so.
pub fn note(entry: Entry, path: &[u8]) {
    note_parts(entry, &[path]);
}

/// The same for one that has more than a path. Says whether it was added.
pub fn note_parts(entry: Entry, parts: &[&[u8]]) -> bool {
    let mut hasher = DefaultHasher::new();
    (entry, parts).hash(&mut hasher);
    let hash = hasher.finish();
    let slot = &RECENT[hash as usize % RECENT.len()];
    let is_added = slot.load(Ordering::Relaxed) != hash && append(entry, parts).is_ok();
    if is_added {
        slot.store(hash, Ordering::Relaxed);
    }
    is_added
}

/// With signals blocked, neither a handler nor a move finds this thread holding the file's lock.
pub fn append(entry: Entry, parts: &[&[u8]]) -> Result<(), Failure> {
    let (entry, mut record) = ([entry as u8], [IoSlice::new(&[0]); PARTS_MAX + 2]);
    let record = &mut record[..parts.len() + 2];
    for (slice, part) in record.iter_mut().zip([&entry[..]].iter().chain(parts)) {
        *slice = IoSlice::new(part);
    }
    let length: usize = record.iter().map(|slice| slice.len()).sum();
    let mask = sys::set_signal_mask(!0);
    let appended = open().and_then(|file| {
        let _ = fs::flock(&file, FlockOperation::LockExclusive);
        let before = fs::fstat(&file).map_or(0, |status| status.st_size as u64);
        let doubles = (before + length as u64).checked_ilog2() > before.checked_ilog2();
        if doubles && before >= COMPACTED_BYTES_MIN {
            let _ = compact(&file);
        }
        let written = rustix::io::writev(&file, record);
        // A child that was forked meanwhile shares the lock, which closing would not end.
        let _ = fs::flock(&file, FlockOperation::Unlock);
        written.or_cannot("list a temporary file").map(drop)
    });
    let appended = appended.or_else(|failure| append_through_inherited(record).ok_or(failure));
    sys::set_signal_mask(mask);
    appended
}

/// Drops repeats, and all but the newest of the names that have gone. Those may be about to be made.
#[inline(never)]
fn compact(file: &OwnedFd) -> Result<(), Failure> {
    const NEWEST_BYTES: usize = 16 << 10;
    let old = Records::of(file)?;
    let newest = old.0.as_ptr_range().end.wrapping_sub(NEWEST_BYTES);
    let mut kept = List::new();
    for record in old.distinct()?.iter() {
        let path = CStr::from_bytes_until_nul(
            &old.0[record.as_ptr().addr() - old.0.as_ptr().addr() + 1..],
        );
        let is_there = || match Entry::OwnDisk.of(record) {
            Some(_) => super::own_disk::is_there(record),
            None => {
                record[0] >= Entry::Version as u8
                    || path.is_ok_and(|path| causeway_watch::lstat_unwatched(path).is_ok())
            }
        };
        if record.as_ptr() >= newest || is_there() {
            kept.extend(record)?;
            kept.push(0)?;
        }
    }
    RECENT.iter().for_each(|slot| slot.store(0, Ordering::Relaxed));
    fs::ftruncate(file, 0).and_then(|()| rustix::io::write(file, &kept)).or_cannot("compact")?;
    Ok(())
}

/// A copy of the ledger.
pub struct Records(List<u8>);

impl Records {
    pub const NONE: Records = Records(List::new());

    pub fn read() -> Result<Records, Failure> {
        if !super::roots::are_known() {
            return Ok(Records::NONE);
        }
        let file = open()?;
        let _ = fs::flock(&file, FlockOperation::LockShared);
        let records = Records::of(&file);
        let _ = fs::flock(&file, FlockOperation::Unlock);
        records
    }

    fn of(file: &OwnedFd) -> Result<Records, Failure> {
        let mut bytes = List::new();
        bytes.grow(fs::fstat(file).or_cannot("list temporary files")?.st_size as usize)?;
        let _ = fs::seek(file, fs::SeekFrom::Start(0));
        sys::fill(file.as_raw_fd(), &mut bytes).or_cannot("list temporary files")?;
        Ok(Records(bytes))
    }

    /// Tells the keeper, if it watches, that the rank runs on after the stop with this token.
    pub fn announce<'a>(
        &self,
        token: u32,
        held: impl Iterator<Item = (Entry, &'a [u8])>,
    ) -> Result<(), Failure> {
        let mut bytes = List::new();
        bytes.extend(&self.0)?;
        for (entry, path) in held {
            bytes.push(entry as u8)?;
            bytes.extend(path)?;
            bytes.push(0)?;
        }
        let what = "list its temporary files for its keeper";
        keeper::tell(RELEASED, token, &[&bytes]).or_cannot(what).map(drop)
    }

    /// Each record once, sorted, with its entry as its first byte.
    pub fn distinct(&self) -> Result<List<&[u8]>, Failure> {
        let mut all = List::new();
        for record in self.0.split(|&byte| byte == 0).filter(|record| record.len() > 1) {
            all.push(record)?;
        }
        all.sort_unstable_by_key(|record| (*record, std::cmp::Reverse(record.as_ptr())));
        all.dedup_by(|one, other| one == other);
        Ok(all)
    }
}
