//! Looks for files' numbers below some directories, one directory at a time, and unseen by the keeper.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{CStr, CString, OsStr};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use causeway_watch::{
    STORE_PREFIX, fstat_unwatched, list_unwatched, lstat_unwatched, open_directory_unwatched,
};

use crate::descriptors::is_nfs_name;

/// For one part of a path. The names that NFS and the undo journal give a file do not count.
fn is_hidden(name: &[u8]) -> bool {
    name.starts_with(STORE_PREFIX.as_bytes()) || is_nfs_name(name)
}

#[derive(Default)]
pub struct Walk {
    /// On any other, a number is another file's.
    device: Option<u64>,
    /// By their inode numbers, each with the name that was found.
    sought: BTreeMap<u64, Option<CString>>,
    pending: VecDeque<CString>,
    /// The inode numbers of the directories that have been searched.
    searched: BTreeSet<u64>,
}

impl Walk {
    pub fn new<'a>(roots: impl Iterator<Item = &'a [u8]>) -> Self {
        Self { pending: roots.flat_map(CString::new).collect(), ..Self::default() }
    }

    /// Adds a file, before the walk begins. That is beside the old name, or as near to it as there still is a directory.
    pub fn seek(&mut self, inode: u64, old_name: &[u8]) {
        let above = Path::new(OsStr::from_bytes(old_name)).ancestors().skip(1);
        let mut above = above.flat_map(|path| CString::new(path.as_os_str().as_bytes()));
        let nearest = above.find_map(|path| Some((lstat_unwatched(&path).ok()?.st_dev, path)));
        if let Some((device, nearest)) = nearest {
            self.device.get_or_insert(device);
            self.pending.push_front(nearest);
        }
        self.sought.insert(inode, None);
    }

    pub fn has_ended(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn take_name(&mut self, inode: u64) -> Option<CString> {
        self.sought.get_mut(&inode)?.take()
    }

    /// Nothing, if the next directory is left out.
    pub fn search_next(&mut self) -> Option<()> {
        let path = self.pending.pop_front()?;
        let directory = open_directory_unwatched(&path).ok()?;
        let status = fstat_unwatched(directory.as_fd()).ok()?;
        (Some(status.st_dev) == self.device && self.searched.insert(status.st_ino)).then_some(())?;
        let visit = |name: &CStr, number, kind| {
            let name = name.to_bytes();
            let inside = || CString::new([path.as_bytes(), b"/", name].concat()).ok();
            if matches!(name, b"." | b"..") || is_hidden(name) {
                return;
            }
            if let Some(found) = self.sought.get_mut(&number) {
                *found = found.take().or_else(inside);
            } else if matches!(kind, libc::DT_DIR | libc::DT_UNKNOWN) {
                self.pending.extend(inside());
            }
        };
        list_unwatched(directory.as_fd(), visit).ok()
    }
}
