//! Finds the other name of a file that is mapped as shared, and has lost its first.
//!
//! The kernel follows only a rename on its own node, and lets only root count the links of a file that is merely
//! mapped. So the job's directories and the temporary ones are searched. Under a name of the job's, the mapping goes
//! on showing its file.

mod walk;

use std::ffi::{CStr, CString};
use std::sync::Mutex;
use std::time::Duration;

use causeway_watch::lstat_unwatched;
use causeway_watch::mounted::PATH_OF;
use rustix::fs::getxattr;
use rustix::io::Errno;

use self::walk::Walk;
use crate::birth::Inode;
use crate::identity::{is_in_job, job_directories};
use crate::mappings::{self, Kind};
use crate::procfs::DELETED;
use crate::shared::text::{Failure, Lossy, failure};
use crate::temporary::{is_temporary, temporary_directories};
use crate::{clock, descriptors};

/// After this the file's mount is asked. If that leaves doubt, the copy is refused and the search goes on at the next.
/// In a cloud each directory costs round trips.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);

pub struct Search {
    /// A forked child has its parent's, and does not keep them up to date.
    process: u32,
    file: Inode,
    old_name: Vec<u8>,
    /// It is never freed, since a stopped process borrows it with no lock.
    new_name: Option<&'static CStr>,
    walk: Walk,
}

/// Only the thread that surveys and freezes changes this.
static SEARCHES: Mutex<Vec<Search>> = Mutex::new(Vec::new());

/// The name under which the last [`review`] found this file.
pub fn new_name(file: Inode) -> Option<&'static [u8]> {
    let is_its = |it: &&Search| it.file == file && it.process == std::process::id();
    Some(SEARCHES.try_lock().ok()?.iter().find(is_its)?.new_name?.to_bytes())
}

/// Mappings go by the kernel's names again.
pub fn withdraw() -> Vec<Search> {
    std::mem::take(&mut SEARCHES.lock().unwrap())
}

/// A file with no name never gets one again, so no search is repeated while its `earlier` outcome holds.
pub fn review(mut earlier: Vec<Search>) -> Result<(), Failure> {
    let mut searches = Vec::<Search>::new();
    earlier.retain(Search::holds);
    mappings::each(|region| {
        let is_lost =
            matches!(region.classify(), Ok(Kind::Copied)) || descriptors::is_nfs_name(region.name);
        if region.is_shared
            && is_lost
            && (is_in_job(region.name) || is_temporary(region.name))
            && searches.iter().all(|it| it.file != region.inode)
        {
            let old_name = region.name.strip_suffix(DELETED).unwrap_or(region.name);
            let is_its = |it: &mut Search| it.file == region.inode && it.old_name == old_name;
            searches.push(match earlier.extract_if(.., is_its).next() {
                Some(known) => known,
                None => Search::new(region.inode, old_name)?,
            });
        }
        Ok(())
    })?;
    let deadline = clock::now() + SEARCH_TIME_MAX;
    let outcome = searches.iter_mut().try_for_each(|search| search.finish(deadline));
    *SEARCHES.lock().unwrap() = searches;
    outcome
}

fn keep(name: CString) -> &'static CStr {
    Box::leak(name.into_boxed_c_str())
}

impl Search {
    fn new(file: Inode, old_name: &[u8]) -> Result<Self, Failure> {
        // A descriptor tells its file's links, and refuses the copy if there are any.
        let walk = match descriptors::list(&[])?.iter().any(|it| it.inode == file) {
            true => Walk::default(),
            false => Walk::new(old_name, job_directories().chain(temporary_directories())),
        };
        let (process, old_name) = (std::process::id(), old_name.into());
        Ok(Self { process, file, old_name, new_name: None, walk })
    }

    fn holds(&self) -> bool {
        self.process == std::process::id() && self.new_name.is_none_or(|it| self.is_name(it))
    }

    fn is_name(&self, path: &CStr) -> bool {
        !path.to_bytes().split(|&byte| byte == b'/').any(walk::is_hidden)
            && lstat_unwatched(path).is_ok_and(|it| it.st_ino == self.file.1)
    }

    /// See [`PATH_OF`]. The error is `NODATA` if the file has no name, and another if it is not served.
    fn path_at_home(&self) -> Result<CString, Errno> {
        let is_its =
            |root: &CString| lstat_unwatched(root).is_ok_and(|it| it.st_dev == self.file.0);
        let mount = job_directories().flat_map(CString::new).find(is_its).ok_or(Errno::XDEV)?;
        let mut path = [0; libc::PATH_MAX as usize];
        let length = getxattr(mount, format!("{PATH_OF}{}", self.file.1), &mut path[..])?;
        CString::new(&path[..length]).map_err(|_| Errno::INVAL)
    }

    /// The rest of a search may take minutes. Replacing an input, archiving one and removing a temporary file are
    /// everyday acts, which must not hold a rank for so long.
    fn is_worth_a_refusal(&self, path_at_home: &Result<CString, Errno>) -> bool {
        let may_be_in_job = match path_at_home {
            Ok(path) => path.is_empty() || is_in_job(path.as_bytes()),
            Err(error) => *error != Errno::NODATA && is_in_job(&self.old_name),
        };
        let is_taken = |name: CString| lstat_unwatched(&name).is_ok();
        may_be_in_job && !CString::new(&*self.old_name).is_ok_and(is_taken)
    }

    fn finish(&mut self, deadline: Duration) -> Result<(), Failure> {
        let old = Lossy(&self.old_name);
        while self.new_name.is_none() && !self.walk.has_ended() {
            self.new_name = self.walk.search_next(self.file.1).map(keep);
            if self.new_name.is_none() && !self.walk.has_ended() && clock::now() > deadline {
                match self.path_at_home() {
                    Ok(path) if is_in_job(path.as_bytes()) && self.is_name(&path) => {
                        self.new_name = Some(keep(path))
                    }
                    answer if self.is_worth_a_refusal(&answer) => {
                        return Err(failure!(
                            "it maps {old}, and is still looking for that file's new name; try again"
                        ));
                    }
                    _ => self.walk = Walk::default(),
                }
            }
        }
        match self.new_name.map(CStr::to_bytes).filter(|new| is_temporary(new)) {
            // No image would carry that file.
            Some(new) => {
                Err(failure!("it maps {old}, which still has another name, {}", Lossy(new)))
            }
            None => Ok(()),
        }
    }
}
