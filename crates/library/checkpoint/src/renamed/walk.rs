//! Looks for files' numbers below some directories, one directory at a time, and unseen by the keeper.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, OsStr};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use causeway_watch::{
    Passes, STORE_PREFIX, fstat_unwatched, list_unwatched, lstat_unwatched,
    open_directory_unwatched,
};
use rustix::io::Errno;

use crate::descriptors::is_nfs_name;

/// For one part of a path. The names that NFS and the undo journal give a file do not count.
fn is_hidden(name: &[u8]) -> bool {
    name.starts_with(STORE_PREFIX.as_bytes()) || is_nfs_name(name)
}

fn c_path(path: &Path) -> Option<CString> {
    CString::new(path.as_os_str().as_bytes()).ok()
}

pub struct Walk {
    /// On any other, a number is another file's.
    device: Option<u64>,
    /// By their inode numbers, each with the name that was found.
    sought: BTreeMap<u64, Option<CString>>,
    passes: Passes,
}

impl Walk {
    pub fn new<'a>(roots: impl Iterator<Item = &'a [u8]>) -> Self {
        let passes = Passes::new(roots.map(|root| OsStr::from_bytes(root).into()));
        Self { device: None, sought: BTreeMap::new(), passes }
    }

    /// Adds a file, before the walk begins. That is beside the old name, or as near to it as there still is a directory.
    pub fn seek(&mut self, inode: u64, old_name: &[u8]) {
        let mut above = Path::new(OsStr::from_bytes(old_name)).ancestors().skip(1);
        let nearest =
            above.find_map(|path| Some((lstat_unwatched(&c_path(path)?).ok()?.st_dev, path)));
        if let Some((device, nearest)) = nearest {
            self.device.get_or_insert(device);
            self.passes.prefer(nearest.into());
        }
        self.sought.insert(inode, None);
    }

    pub fn has_ended(&self) -> bool {
        self.passes.has_ended()
    }

    pub fn take_name(&mut self, inode: u64) -> Option<CString> {
        self.sought.get_mut(&inode)?.take()
    }

    /// Nothing, if the next directory is left out.
    pub fn search_next(&mut self) -> Option<()> {
        let path = self.passes.next_directory()?;
        let directory = open_directory_unwatched(&c_path(&path)?);
        if matches!(directory, Err(Errno::NOENT)) {
            self.passes.note_absent(&path);
        }
        let directory = directory.ok()?;
        let status = fstat_unwatched(directory.as_fd()).ok()?;
        let is_wanted = Some(status.st_dev) == self.device;
        (is_wanted && self.passes.enter(status.st_dev, status.st_ino)).then_some(())?;
        let visit = |name: &CStr, number, kind| {
            let name = name.to_bytes();
            let inside = || path.join(OsStr::from_bytes(name));
            if matches!(name, b"." | b"..") || is_hidden(name) {
                return;
            }
            if let Some(found) = self.sought.get_mut(&number) {
                *found = found.take().or_else(|| c_path(&inside()));
            } else if matches!(kind, libc::DT_DIR | libc::DT_UNKNOWN) {
                self.passes.add_subdirectory(inside());
            }
        };
        let _ = list_unwatched(directory.as_fd(), visit);
        let status = fstat_unwatched(directory.as_fd()).ok()?;
        self.passes.note_listed(&path, (status.st_ctime, status.st_ctime_nsec as i64));
        Some(())
    }
}
