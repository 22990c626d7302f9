//! Keeps a host on its node while that has, on a disk of its own, something that the host's ranks have written.
//!
//! Outside the job's and the temporary directories no image carries such a file, and on the next node it would look
//! absent. So a move is refused, and a snapshot restores only where the file is. See
//! `journal/writes-to-a-nodes-own-disk.md`.

use std::ffi::{CStr, CString, OsString};
use std::io::IoSlice;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;

use causeway_watch::{Disk, is_local, lstat_unwatched};
use rustix::fs::{self, Mode, OFlags, Stat};

use super::ledger::{self, Entry, Records};
use super::saved::kind;
use super::version::{self, Stamp, is_older_than_process, seal};
use super::{roots, split};
use crate::identity::is_in_job;
use crate::list::List;
use crate::procfs::{self, DELETED};
use crate::shared::sys;
use crate::shared::text::{Failure, Lossy, PathText, Text, failure, number, words};

/// How the obstacle begins. It holds for all ranks of the host, since any may look for the file.
pub const OWN_DISK_OBSTACLE: &str = "its host has written on its node's own disk";

/// In the place of a seal, for a file that has changed since the process began.
const CHANGED: u64 = 0;

static CACHE_HOME: OnceLock<Vec<u8>> = OnceLock::new();

/// The node's boot, and the path of its list of such writes, which outlives the rank.
const LIST_VARIABLE: &str = "CAUSEWAY_DISK_LIST";

struct NodesList {
    boot: Vec<u8>,
    folder: CString,
    path: CString,
}

static NODES_LIST: OnceLock<NodesList> = OnceLock::new();

pub fn own_disk_variable(list: &Path) -> (OsString, OsString) {
    let mut value = OsString::from(boot().to_string());
    value.push(list);
    (LIST_VARIABLE.into(), value)
}

impl NodesList {
    fn from_environment() -> Option<Self> {
        let value = std::env::var_os(LIST_VARIABLE)?;
        let (boot, path) = version::split(value.as_bytes())?;
        let (folder, path) = (CString::new(split(path).0).ok()?, CString::new(path).ok()?);
        Some(Self { boot: boot.into(), folder, path })
    }

    /// On any later node a keeper does this. With signals blocked, no move finds the descriptor.
    fn add(&self, head: &[u8], path: &[u8]) {
        if self.boot != boot().bytes() {
            return;
        }
        let mask = sys::set_signal_mask(!0);
        let _ = fs::mkdir(&*self.folder, Mode::RWXU);
        let how = OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND | OFlags::CLOEXEC;
        let record = [&[Entry::OwnDisk as u8], head, path, &[0]].map(IoSlice::new);
        let _ = fs::open(&*self.path, how, Mode::RUSR | Mode::WUSR)
            .and_then(|list| rustix::io::writev(list, &record));
        sys::set_signal_mask(mask);
    }
}

pub fn load() {
    NodesList::from_environment().map(|list| NODES_LIST.set(list));
    if let Some(path) =
        std::env::var_os("XDG_CACHE_HOME").and_then(|it| std::fs::canonicalize(it).ok())
    {
        let _ = CACHE_HOME.set(path.into_os_string().into_encoded_bytes());
    }
}

fn lies_in(path: &[u8], top: &[u8]) -> bool {
    path.strip_prefix(top).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
}

fn has_part(path: &[u8], name: &[u8]) -> bool {
    path.split(|&byte| byte == b'/').any(|part| part == name)
}

/// By their conventions, a program does as well without what these hold.
pub fn is_cache(path: &[u8]) -> bool {
    has_part(path, b"__pycache__")
        || has_part(path, b".cache")
        || lies_in(path, b"/var/cache")
        || CACHE_HOME.get().is_some_and(|top| lies_in(path, top))
}

/// Libraries make a folder for settings that they never write.
pub fn is_settings_folder(path: &[u8]) -> bool {
    has_part(path, b".config")
}

/// Whether a path that is not temporary lies where nothing sees to it. This makes no call.
pub fn may_concern(path: &[u8]) -> bool {
    path.starts_with(b"/")
        && !path.ends_with(DELETED)
        && !lies_in(path, b"/dev")
        && !is_in_job(path)
        && !roots::lasting().any(|top| lies_in(path, top))
        && !is_cache(path)
}

/// The path is as it was afterwards. No second one fits on the smallest stack.
fn is_on_own_disk(path: &mut PathText) -> bool {
    let (length, end) = (path.bytes().len(), split(path.bytes()).0.len());
    let mut is_own = false;
    let _ = path.rewrite(|bytes| {
        let covered = std::mem::take(&mut bytes[end]);
        let directory = CStr::from_bytes_until_nul(bytes).unwrap_or_default();
        let is_shared = |it: Stat| matches!(Disk::of(directory, it.st_dev), Ok(None));
        is_own = is_local(directory) && !lstat_unwatched(directory).is_ok_and(is_shared);
        bytes[end] = covered;
        Ok::<_, ()>(length)
    });
    is_own
}

fn boot() -> Text<32> {
    procfs::word(format_args!("/proc/sys/kernel/random/boot_id"), "").unwrap_or(Text::EMPTY)
}

/// As records name it.
pub fn boot_id() -> String {
    boot().to_string()
}

/// What a record has before its path.
fn head(seal: u64) -> Text<56> {
    Text::format(format_args!("{seal:x} {}", boot()))
}

fn seal_of(status: &Stat) -> u64 {
    seal(status.st_ino, (status.st_ctime, status.st_ctime_nsec as i64))
}

/// For a name that has been opened for writing, or is about to be made or changed. This is safe in a signal handler.
/// A directory that has the name already stays as it is, unless the call `replaces` it.
pub fn note(path: &mut PathText, replaces: bool) {
    if !may_concern(path.bytes()) || !is_on_own_disk(path) {
        return;
    }
    let seal = match lstat_unwatched(path.as_c_str()) {
        Ok(status) if kind(&status).is_dir() && !replaces => return,
        // Fortran opens its inputs for writing.
        Ok(status) if is_older_than_process(&status) => seal_of(&status),
        _ => CHANGED,
    };
    let head = head(seal);
    if ledger::note_parts(Entry::OwnDisk, &[head.bytes(), path.bytes()]) {
        NODES_LIST.get().inspect(|list| list.add(head.bytes(), path.bytes()));
    }
}

/// A keeper's record of a name that is about to be written, with the seal of any file that has it.
pub fn own_disk_record(seal: Option<u64>, path: &[u8]) -> Vec<u8> {
    [&[Entry::OwnDisk as u8], head(seal.unwrap_or(CHANGED)).bytes(), path].concat()
}

/// The path, the noted seal and the status of what a record of the ledger names, if this node still has that.
fn find(record: &[u8]) -> Option<(&[u8], u64, Stat)> {
    let (head, path) = version::split(Entry::OwnDisk.of(record)?)?;
    let mut head = words(head);
    let seal = number(head.next()?, 16)?;
    // In a cloud, a look at another node's path would count as the program's.
    (head.next().unwrap_or_default() == boot().bytes()).then_some(())?;
    Some((path, seal, lstat_unwatched(PathText::from_bytes(path).as_c_str()).ok()?))
}

pub(super) fn is_there(record: &[u8]) -> bool {
    find(record).is_some()
}

/// The path and status of what a record of a ledger names, if that would stay behind.
fn stayer(record: &[u8]) -> Option<(&[u8], Stat)> {
    let (path, seal, status) = find(record)?;
    let is_directory = kind(&status).is_dir() && !is_settings_folder(path);
    let counts = is_directory || kind(&status).is_file() || kind(&status).is_symlink();
    (counts && seal != seal_of(&status)).then_some((path, status))
}

/// The same, with only the path.
pub fn own_disk_path(record: &[u8]) -> Option<&[u8]> {
    Some(stayer(record)?.0)
}

/// What a process's host has written on the node's own disk, at one moment. Nothing here uses the heap.
pub(crate) struct OwnDisk {
    boot: Text<32>,
    /// For each name its [`Stamp`], its path and a zero.
    names: List<u8>,
}

impl OwnDisk {
    pub const NONE: OwnDisk = OwnDisk { boot: Text::EMPTY, names: List::new() };

    pub fn list(records: &Records) -> Result<Self, Failure> {
        let mut names = List::new();
        for (path, status) in records.distinct()?.iter().filter_map(|record| stayer(record)) {
            for part in [Stamp::of(&status).bytes(), path, b"\0"] {
                names.extend(part)?;
            }
        }
        Ok(if names.is_empty() { Self::NONE } else { Self { boot: boot(), names } })
    }

    fn each(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.names.split(|&byte| byte == 0).filter_map(version::split)
    }

    /// Fails if the process would leave something behind.
    pub fn allow_move(&self) -> Result<(), Failure> {
        self.each().next().map_or(Ok(()), |(_, path)| {
            Err(failure!(
                "{OWN_DISK_OBSTACLE}, which no move or snapshot carries (name the directory with --scratch, \
                 or with --files if `run` has it too): {}",
                Lossy(path)
            ))
        })
    }

    /// The names, unless this is the boot that listed them. That has what an undisturbed process would find.
    fn carried_over(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let is_elsewhere = !self.names.is_empty() && self.boot.bytes() != boot().bytes();
        self.each().filter(move |_| is_elsewhere)
    }

    /// For a new copy. After a reboot, or on another node, each name must be there as it was.
    pub fn require(&self) -> Result<(), Failure> {
        let is_here = |(stamp, path): &(&[u8], &[u8])| {
            is_on_own_disk(&mut PathText::from_bytes(path))
                && Stamp::at(path).is_some_and(|here| here.bytes() == *stamp)
        };
        self.carried_over().find(|it| !is_here(it)).map_or(Ok(()), |(_, path)| {
            Err(failure!(
                "{OWN_DISK_OBSTACLE}, and this node lacks that or has another version \
                 (bring the node back, or copy it here with `cp -a`): {}",
                Lossy(path)
            ))
        })
    }

    /// Makes what a new copy has [required](Self::require) hold it on its new node too.
    pub fn note_again(&self) -> Result<(), Failure> {
        self.carried_over().try_for_each(|(_, path)| {
            ledger::append(Entry::OwnDisk, &[head(CHANGED).bytes(), path])
        })
    }
}
