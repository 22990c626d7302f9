//! Keeps a host on its node while that has, on a disk of its own, something that the host's ranks have written.
//!
//! Outside the job's and the temporary directories no image carries such a file, and on the next node it would look
//! absent. See `journal/writes-to-a-nodes-own-disk.md`.

use std::ffi::CStr;
use std::sync::OnceLock;

use causeway_watch::{Disk, is_local, lstat_unwatched};
use rustix::fs::Stat;

use super::ledger::{self, Entry};
use super::saved::kind;
use super::version::{self, is_older_than_process, seal};
use super::{roots, split};
use crate::identity::is_in_job;
use crate::procfs::{self, DELETED};
use crate::shared::text::{Failure, Lossy, PathText, Text, failure, number, words};

/// How the obstacle begins. It holds for all ranks of the host, since any may look for the file.
pub const OWN_DISK_OBSTACLE: &str = "its host has written on its node's own disk";

/// In the place of a seal, for a file that has changed since the process began.
const CHANGED: u64 = 0;

static CACHE_HOME: OnceLock<Vec<u8>> = OnceLock::new();

pub fn load() {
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
fn is_cache(path: &[u8]) -> bool {
    has_part(path, b"__pycache__")
        || has_part(path, b".cache")
        || lies_in(path, b"/var/cache")
        || CACHE_HOME.get().is_some_and(|top| lies_in(path, top))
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
    let head = Text::<56>::format(format_args!("{seal:x} {}", boot()));
    ledger::note_parts(Entry::OwnDisk, &[head.bytes(), path.bytes()]);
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

/// Fails if any of these records of a ledger names something that would stay behind.
pub fn check_own_disk<'a>(records: impl Iterator<Item = &'a [u8]>) -> Result<(), Failure> {
    let stays = |(path, seal, status): &(&[u8], u64, Stat)| {
        // Libraries make a folder for settings that they never write.
        let is_directory = kind(status).is_dir() && !has_part(path, b".config");
        *seal != seal_of(status)
            && (is_directory || kind(status).is_file() || kind(status).is_symlink())
    };
    match records.filter_map(find).find(stays) {
        Some((path, ..)) => Err(failure!(
            "{OWN_DISK_OBSTACLE}, which no move or snapshot carries (name the directory with --scratch, \
             or with --files if `run` has it too): {}",
            Lossy(path)
        )),
        None => Ok(()),
    }
}
