//! The working directory, which a new copy enters by its name.

use rustix::fs::{Access, AtFlags, CWD, StatxFlags};

use crate::identity::is_in_job;
use crate::procfs;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, PathText, failure};

pub struct Directory {
    pub path: PathText,
    /// The half of its number that every node shows alike, if it is the job's. Agents vouch for the others.
    inode: Option<u32>,
}

impl Directory {
    pub fn save() -> Result<Directory, Failure> {
        follow_rename()?;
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

/// A renamed one shows as deleted too, from a use of its old name until its mount has followed it.
pub fn is_deleted() -> Result<bool, Failure> {
    let seems_so = || Ok(procfs::directory_place()?.bytes().ends_with(procfs::DELETED));
    Ok(seems_so()? && follow_rename().and_then(|()| seems_so())?)
}

/// A mount learns that another node has renamed it only when it next asks home for a name there. No cache holds the
/// name that this asks for.
fn follow_rename() -> Result<(), Failure> {
    if is_in_job(procfs::directory()?.bytes()) {
        let unique = PathText::format(format_args!("causeway-look-{}", crate::now().as_nanos()));
        let _absent = rustix::fs::access(unique.as_c_str(), Access::EXISTS);
    }
    Ok(())
}

fn inode_at(path: &PathText) -> Result<u32, Failure> {
    let found =
        rustix::fs::statx(CWD, path.as_c_str(), AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    Ok(found.or_cannot("find its working directory")?.stx_ino as u32)
}
