//! Looks for a file's number below some directories, one directory at a time, and unseen by the keeper.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::{CStr, CString, OsStr};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use causeway_watch::{
    STORE_PREFIX, fstat_unwatched, list_unwatched, lstat_unwatched, open_directory_unwatched,
};

use crate::descriptors::is_nfs_name;

/// For one part of a path. The names that NFS and the undo journal give a file do not count.
pub fn is_hidden(name: &[u8]) -> bool {
    name.starts_with(STORE_PREFIX.as_bytes()) || is_nfs_name(name)
}

#[derive(Default)]
pub struct Walk {
    /// On any other, the number is another file's.
    device: u64,
    pending: VecDeque<CString>,
    /// The inode numbers of the directories that have been searched.
    searched: BTreeSet<u64>,
}

impl Walk {
    /// It begins beside the file's old name, or as near to that as there still is a directory.
    pub fn new<'a>(old_name: &[u8], roots: impl Iterator<Item = &'a [u8]>) -> Self {
        let above = Path::new(OsStr::from_bytes(old_name)).ancestors().skip(1);
        let mut above = above.flat_map(|path| CString::new(path.as_os_str().as_bytes()));
        let nearest = above.find_map(|path| Some((lstat_unwatched(&path).ok()?.st_dev, path)));
        let Some((device, nearest)) = nearest else { return Self::default() };
        let pending = [nearest].into_iter().chain(roots.flat_map(CString::new)).collect();
        Self { device, pending, searched: BTreeSet::new() }
    }

    pub fn has_ended(&self) -> bool {
        self.pending.is_empty()
    }

    /// The file's name in the next directory.
    pub fn search_next(&mut self, inode: u64) -> Option<CString> {
        let path = self.pending.pop_front()?;
        let directory = open_directory_unwatched(&path).ok()?;
        let status = fstat_unwatched(directory.as_fd()).ok()?;
        (status.st_dev == self.device && self.searched.insert(status.st_ino)).then_some(())?;
        let mut found = None;
        let visit = |name: &CStr, number, kind| {
            let name = name.to_bytes();
            let inside = || CString::new([path.as_bytes(), b"/", name].concat()).ok();
            if matches!(name, b"." | b"..") || is_hidden(name) {
                return;
            }
            if number == inode {
                found = inside();
            } else if matches!(kind, libc::DT_DIR | libc::DT_UNKNOWN) {
                self.pending.extend(inside());
            }
        };
        list_unwatched(directory.as_fd(), visit).ok()?;
        found
    }
}
