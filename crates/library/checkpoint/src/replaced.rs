//! Finds the mapped files whose names now lead to other files, or to none.
//!
//! The kernel marks a mapping as deleted only if the name went on this node. A program that is rebuilt
//! on another host keeps its name here, and a target that opened it would map the wrong bytes.

use std::ffi::{CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::sync::Mutex;

use crate::birth::Inode;
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::renamed;
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::sys;
use crate::shared::text::Failure;

/// Each look-up may cross the wide area, and this many cover most programs' libraries at once.
const LOOKUPS_MAX: usize = 256;

/// Only the thread that surveys and freezes takes this.
static REPLACED: Mutex<Vec<Inode>> = Mutex::new(Vec::new());

/// Whether the last [`review`] found that this mapped file has lost its name.
pub fn is_replaced(inode: Inode) -> bool {
    // A child may have been forked while that thread had the lock.
    REPLACED.try_lock().is_ok_and(|replaced| replaced.contains(&inode))
}

/// Looks up the name of every mapped file. One that goes later is caught by the restorer.
pub fn review() -> Result<(), Failure> {
    REPLACED.lock().unwrap().clear();
    let searches = renamed::withdraw();
    let (mut files, mut shipped) = (Vec::new(), Vec::new());
    mappings::each(|region| {
        if let (Ok(Kind::File { .. }), Ok(name)) = (region.classify(), CString::new(region.name)) {
            if region.original_path() != region.name {
                shipped.push((region.inode, region.original_path().to_vec()));
            }
            files.push((region.inode, name));
        }
        Ok(())
    })?;
    files.dedup();
    shipped.dedup();
    // An image knows a file by its first name, which a shipped copy may share with a newer file.
    for (inode, path) in &shipped {
        let has_twin = shipped.iter().any(|other| other.0 != *inode && other.1 == *path);
        if has_twin || files.iter().any(|(_, name)| name.as_bytes() == path) {
            REPLACED.lock().unwrap().push(*inode);
        }
    }
    let mut names: Vec<u8> =
        files.iter().flat_map(|(_, name)| name.as_bytes_with_nul()).copied().collect();
    // In the same round trip, a mount follows a rename of the working directory.
    names.extend(
        crate::directory::unique_name()?.iter().flat_map(|it| it.as_c_str().to_bytes_with_nul()),
    );
    for ((inode, name), found) in files.iter().zip(look_up(&names)?.iter()) {
        let may_differ = || is_on_overlay(OsStr::from_bytes(name.to_bytes()));
        if !found.is_some_and(|(_, found)| found == inode.1 || may_differ()) {
            REPLACED.lock().unwrap().push(*inode);
        }
    }
    renamed::review(searches)
}

/// The file that each name leads to. A zero follows each. This uses no heap.
pub fn look_up(names: &[u8]) -> Result<List<Option<Inode>>, Failure> {
    let (mut lookups, mut found) = (List::new(), List::new());
    for name in names.split_inclusive(|&byte| byte == 0) {
        // SAFETY: the structure is plain numbers.
        lookups.push((name, unsafe { std::mem::zeroed::<libc::stat>() }, AsyncSyscall::new()))?;
    }
    let mask = sys::set_signal_mask(!0);
    for batch in lookups.chunks_mut(LOOKUPS_MAX) {
        for (name, status, syscall) in batch.iter_mut() {
            // A keeper would take them one at a time, so they carry the mark that passes it.
            let (base, mark) = (libc::AT_FDCWD as usize, causeway_watch::PASS as usize);
            let arguments = [base, name.as_ptr() as usize, &raw mut *status as usize, 0, 0, mark];
            // SAFETY: signals are blocked, and the name and status stay in place until it is finished below.
            unsafe { syscall.start(libc::SYS_newfstatat, arguments) };
        }
        batch.iter().for_each(|(.., syscall)| _ = syscall.finish());
    }
    sys::set_signal_mask(mask);
    for (_, status, syscall) in lookups.iter() {
        found.push(syscall.finish().ok().map(|_| (status.st_dev, status.st_ino)))?;
    }
    Ok(found)
}

/// A mapping there may show the inode of the layer below. Its names change only on this node.
pub fn is_on_overlay(name: &OsStr) -> bool {
    rustix::fs::statfs(name).is_ok_and(|system| system.f_type == libc::OVERLAYFS_SUPER_MAGIC)
}
