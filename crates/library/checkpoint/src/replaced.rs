//! Finds the mapped files whose names now lead to other files, or to none.
//!
//! The kernel marks a mapping as deleted only if the name went on this node. A program that is rebuilt
//! on another host keeps its name here, and a target that opened it would map the wrong bytes.

use std::ffi::{CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::sync::Mutex;

use crate::birth::Inode;
use crate::mappings::{self, Kind};
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::sys::{self, Errno};
use crate::shared::text::Failure;

/// Each look-up may cross the wide area, and this many cover most programs' libraries at once.
const LOOKUPS_MAX: usize = 256;

/// Only the thread that surveys and freezes takes this.
static REPLACED: Mutex<Vec<Inode>> = Mutex::new(Vec::new());

/// Whether the last [`review`] found that this mapped file has lost its name.
pub fn is_replaced(inode: Inode) -> bool {
    REPLACED.lock().unwrap().contains(&inode)
}

/// Looks up the name of every mapped file. One that goes later is caught by the restorer.
pub fn review() -> Result<(), Failure> {
    REPLACED.lock().unwrap().clear();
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
    for batch in files.chunks(LOOKUPS_MAX) {
        for ((inode, name), found) in batch.iter().zip(look_up(batch)) {
            if found != Ok(inode.1)
                && !(found.is_ok() && is_on_overlay(OsStr::from_bytes(name.to_bytes())))
            {
                REPLACED.lock().unwrap().push(*inode);
            }
        }
    }
    Ok(())
}

/// The inode number that each name leads to.
fn look_up(files: &[(Inode, CString)]) -> Vec<Result<u64, Errno>> {
    // SAFETY: the structure is plain numbers.
    let mut statuses = vec![unsafe { std::mem::zeroed::<libc::stat>() }; files.len()];
    let syscalls: Vec<AsyncSyscall> = files.iter().map(|_| AsyncSyscall::new()).collect();
    let mask = sys::set_signal_mask(!0);
    for (((_, name), status), syscall) in files.iter().zip(&mut statuses).zip(&syscalls) {
        let arguments = [name.as_ptr() as usize, &raw mut *status as usize, 0];
        // SAFETY: signals are blocked, and the name and status stay in place until it is finished below.
        unsafe { syscall.start(libc::SYS_stat, arguments) };
    }
    let outcomes: Vec<_> = syscalls.iter().map(AsyncSyscall::finish).collect();
    sys::set_signal_mask(mask);
    outcomes.into_iter().zip(statuses).map(|(found, status)| found.map(|_| status.st_ino)).collect()
}

/// A mapping there may show the inode of the layer below. Its names change only on this node.
pub fn is_on_overlay(name: &OsStr) -> bool {
    rustix::fs::statfs(name).is_ok_and(|system| system.f_type == libc::OVERLAYFS_SUPER_MAGIC)
}
