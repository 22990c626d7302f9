//! The working directory, which a new copy enters by its name.

use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::identity::is_in_job;
use crate::list::List;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, PathText, failure};
use crate::{descriptors, procfs, replaced};

pub struct Directory {
    pub path: PathText,
    /// The half of its number that every node shows alike, if it is the job's. Agents vouch for the others.
    inode: Option<u32>,
}

impl Directory {
    pub fn save() -> Result<Directory, Failure> {
        let known_path = procfs::directory()?;
        if let Some(inode) = ask_home(known_path)?
            && procfs::directory_place()?.bytes() == known_path.bytes()
        {
            return Ok(Directory { path: known_path, inode: Some(inode) });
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

/// Gives the directory's number, if it is the job's and `path` leads to it.
///
/// A mount learns that another node has renamed it only when it next asks home for a name there, so this asks for one
/// that no cache holds. The open files are looked up in the same round trip. Their checks then find the answers here,
/// where each would keep the whole job stopped for a round trip of its own.
fn ask_home(path: PathText) -> Result<Option<u32>, Failure> {
    let (mut names, is_jobs) = (List::new(), is_in_job(path.bytes()));
    let mut add = |path: PathText| names.extend(path.as_c_str().to_bytes_with_nul()).map(drop);
    if is_jobs {
        add(PathText::from_bytes(b"."))?;
        add(path)?;
        add(PathText::format(format_args!("causeway-look-{}", crate::now().as_nanos())))?;
    }
    let all = descriptors::list(&[])?;
    let served = all.iter().filter(|descriptor| descriptors::is_served(descriptor.number));
    served.filter_map(|descriptor| descriptor.path()).try_for_each(add)?;
    Ok(match replaced::look_up_with(&names, libc::AT_STATX_FORCE_SYNC)?[..] {
        [Some(own), Some(named), ..] if is_jobs && own == named => Some(own.1 as u32),
        _ => None,
    })
}

fn inode_at(path: &PathText) -> Result<u32, Failure> {
    let found =
        rustix::fs::statx(CWD, path.as_c_str(), AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    Ok(found.or_cannot("find its working directory")?.stx_ino as u32)
}
