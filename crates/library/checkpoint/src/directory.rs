//! The working directory, which a new copy enters by its name.

use std::ffi::CStr;

use causeway_watch::mounted::GROUP;
use rustix::fs::{Access, AtFlags, CWD, StatxFlags};

use crate::freeze::Purpose;
use crate::identity::is_in_job;
use crate::inventory::{Assumption, Inventory};
use crate::procfs;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, PathText, Text, failure};

/// No program is told what [`unique_name`] leads to, so that is no input.
pub const UNIQUE_PREFIX: &str = "causeway-look-";

pub struct Directory {
    pub path: PathText,
    /// The half of its number that every node shows alike, if it is the job's. Agents vouch for the others.
    inode: Option<u32>,
}

impl Directory {
    /// For a snapshot, the last survey has followed any rename on a mount, and [`assume`] has the agent look again.
    pub fn save(purpose: Purpose) -> Result<Directory, Failure> {
        if purpose != Purpose::Snapshot {
            follow_rename()?;
        }
        let inode = inode_at(&PathText::from_bytes(b"."))?;
        let path = procfs::directory_place()?;
        let directory = Directory { path, inode: is_in_job(path.bytes()).then_some(inode) };
        directory.check(&path).map(|()| directory)
    }

    /// In a copy that has been moved. A rollback has put every name back, but makes a removed directory anew.
    pub fn check_entered(&self) -> Result<(), Failure> {
        self.check(&PathText::from_bytes(b"."))
    }

    fn check(&self, path: &PathText) -> Result<(), Failure> {
        if self.inode.is_some_and(|inode| inode_at(path).ok() != Some(inode)) {
            return Err(failure!(
                "its working directory {} has been renamed or replaced",
                self.path
            ));
        }
        Ok(())
    }
}

/// Adds the directory of the rank or of a relative to what its agent must check.
pub fn assume(pid: u32, inventory: &mut Inventory) -> Result<(), Failure> {
    let link = Text::<32>::format(format_args!("/proc/{pid}/cwd"));
    if !is_mounted(link.as_c_str()) {
        return Ok(());
    }
    let what = "find its working directory";
    let found = rustix::fs::statx(CWD, link.as_c_str(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
    let (inode, path) = (found.or_cannot(what)?.stx_ino, procfs::place(format_args!("{link}")));
    inventory.add_assumption(path.or_cannot(what)?.bytes(), Assumption::Inode(inode))
}

fn is_mounted(path: &CStr) -> bool {
    rustix::fs::getxattr(path, GROUP, &mut [0; 0][..]).is_ok()
}

/// A renamed one shows as deleted too, from a use of its old name until its mount has followed it.
pub fn is_deleted() -> Result<bool, Failure> {
    let seems_so = || Ok(procfs::directory_place()?.bytes().ends_with(procfs::DELETED));
    Ok(seems_so()? && follow_rename().and_then(|()| seems_so())?)
}

/// A mount learns that another node has renamed it only when it next asks home for a name there. No cache holds this
/// name. Nothing, outside the job's directories.
pub fn unique_name() -> Result<Option<PathText>, Failure> {
    let name = || PathText::format(format_args!("{UNIQUE_PREFIX}{}", crate::now().as_nanos()));
    Ok(is_in_job(procfs::directory()?.bytes()).then(name))
}

fn follow_rename() -> Result<(), Failure> {
    if let Some(unique) = unique_name()? {
        let _absent = rustix::fs::access(unique.as_c_str(), Access::EXISTS);
    }
    Ok(())
}

fn inode_at(path: &PathText) -> Result<u32, Failure> {
    let found =
        rustix::fs::statx(CWD, path.as_c_str(), AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    Ok(found.or_cannot("find its working directory")?.stx_ino as u32)
}
