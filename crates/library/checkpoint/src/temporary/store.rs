//! Finds a job's store in a temporary directory. Nothing here uses the heap.
//!
//! Another user may have taken its name, so it can also be `NAME-1`, `NAME-2` and so on. That user
//! can free a name again, so the series has gaps, and only a listing finds the store.

use std::os::fd::AsFd;

use causeway_watch::{list_unwatched, lstat_unwatched};
use rustix::fs::{self, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use crate::shared::text::{PathText, number};

/// The directory of records in a store. At most one of a series ever has it, and that one is the store.
pub const RECORDS: &str = "made";

/// The directory of marks in a store. Each is a link to a file that the job has used, and has not made.
pub const USES: &str = "used";

/// Gives the store's path, if the job has made one.
pub fn find_store(root: &[u8], name: &[u8]) -> Result<Option<PathText>, Errno> {
    let is_chosen = |store: &PathText| status(&join(store.bytes(), RECORDS.as_bytes())).is_some();
    let first = join(root, name);
    if is_own_directory(&first) && is_chosen(&first) {
        return Ok(Some(first));
    }
    let mut found = None;
    each_store(root, name, |store| found = found.or(Some(*store).filter(is_chosen)))?;
    Ok(found)
}

/// Visits the path of each of this user's directories in the series.
pub fn each_store(root: &[u8], name: &[u8], mut visit: impl FnMut(&PathText)) -> Result<(), Errno> {
    let mut visit =
        |entry: &[u8]| Some(&join(root, entry)).filter(|it| is_own_directory(it)).map(&mut visit);
    visit(name);
    let root = join(root, b".");
    if status(&root).is_none_or(|root| root.st_mode & (libc::S_IWGRP | libc::S_IWOTH) == 0) {
        return Ok(());
    }
    match fs::open(root.as_c_str(), OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
        Ok(directory) => list_unwatched(directory.as_fd(), |entry, _, _| {
            let entry = entry.to_bytes();
            let ending = entry.strip_prefix(name).and_then(|rest| rest.strip_prefix(b"-"));
            ending.and_then(|digits| number(digits, 10)).and_then(|_| visit(entry));
        }),
        // Where the user cannot list, the first name is the only one.
        Err(Errno::ACCESS | Errno::NOENT) => Ok(()),
        Err(error) => Err(error),
    }
}

pub(super) fn join(directory: &[u8], name: &[u8]) -> PathText {
    let mut path = PathText::from_bytes(directory);
    path.push(b"/");
    path.push(name);
    path
}

fn status(path: &PathText) -> Option<Stat> {
    lstat_unwatched(path.as_c_str()).ok()
}

fn is_own_directory(path: &PathText) -> bool {
    status(path).is_some_and(|status| {
        FileType::from_raw_mode(status.st_mode) == FileType::Directory
            && status.st_uid == rustix::process::geteuid().as_raw()
    })
}
