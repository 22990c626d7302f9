//! Finds the other name of a file that is mapped as shared, and has lost its first.
//!
//! The kernel follows only a rename on its own node, and lets only root count the links of a file that is merely
//! mapped. So the job's directories and the temporary ones are searched, by home if it serves the file. No search
//! gives up. Under a name of the job's, the mapping goes on showing its file.

mod walk;

use std::ffi::{CStr, CString};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_watch::lstat_unwatched;
use causeway_watch::mounted::PATH_OF;
use rustix::fs::getxattr;
use rustix::io::Errno;

use self::walk::Walk;
use crate::birth::Inode;
use crate::identity::{is_in_job, job_directories, mounted_devices};
use crate::mappings::{self, Kind};
use crate::procfs::DELETED;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, Lossy, failure};
use crate::temporary::{is_temporary, temporary_directories};
use crate::{clock, descriptors};

/// After this the copy is refused, and the search goes on at the next.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);

/// Between two questions to home about one file.
const HOME_POLL: Duration = Duration::from_millis(20);

pub struct Search {
    /// A forked child has its parent's, and does not keep them up to date.
    process: u32,
    file: Inode,
    old_name: Vec<u8>,
    /// It is never freed, since a stopped process borrows it with no lock.
    new_name: Option<&'static CStr>,
    /// Nothing, once the search has ended.
    searcher: Option<Searcher>,
}

enum Searcher {
    /// It is asked through this mount.
    Home(CString),
    /// The files of one disk that one review has first missed share it.
    Walk(Arc<Mutex<Walk>>),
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
    let (mut searches, mut walks) = (Vec::<Search>::new(), Walks::new());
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
                None => Search::new(region.inode, old_name, &mut walks)?,
            });
        }
        Ok(())
    })?;
    let outcome = finish(&mut searches).and_then(|()| searches.iter().try_for_each(Search::check));
    *SEARCHES.lock().unwrap() = searches;
    outcome
}

/// The walks that have not begun, by their files' device.
type Walks = std::collections::BTreeMap<u64, Arc<Mutex<Walk>>>;

fn finish(searches: &mut [Search]) -> Result<(), Failure> {
    // The first round only tells home what to look for, and takes round trips for each file.
    searches.iter_mut().try_for_each(Search::advance)?;
    let deadline = clock::now() + SEARCH_TIME_MAX;
    while let Some(search) = searches.iter().find(|it| it.searcher.is_some()) {
        if clock::now() > deadline {
            return Err(search.unfinished());
        }
        if !searches.iter().any(|it| matches!(it.searcher, Some(Searcher::Walk(_)))) {
            std::thread::sleep(HOME_POLL);
        }
        searches.iter_mut().try_for_each(Search::advance)?;
    }
    Ok(())
}

impl Search {
    fn new(file: Inode, old_name: &[u8], walks: &mut Walks) -> Result<Self, Failure> {
        let is_mount = |root: &CString| lstat_unwatched(root).is_ok_and(|it| it.st_dev == file.0);
        let is_served = mounted_devices()?.contains(&file.0);
        let mount = job_directories().flat_map(CString::new).find(|it| is_served && is_mount(it));
        let searcher = match mount {
            // A descriptor tells its file's links, and refuses the copy if there are any.
            _ if descriptors::list(&[])?.iter().any(|it| it.inode == file) => None,
            Some(mount) => Some(Searcher::Home(mount)),
            None => {
                let roots = job_directories().chain(temporary_directories());
                let walk =
                    walks.entry(file.0).or_insert_with(|| Mutex::new(Walk::new(roots)).into());
                walk.lock().unwrap().seek(file.1, old_name);
                Some(Searcher::Walk(walk.clone()))
            }
        };
        let (process, old_name) = (std::process::id(), old_name.into());
        Ok(Self { process, file, old_name, new_name: None, searcher })
    }

    fn holds(&self) -> bool {
        self.process == std::process::id() && self.new_name.is_none_or(|it| self.is_name(it))
    }

    fn is_name(&self, path: &CStr) -> bool {
        lstat_unwatched(path).is_ok_and(|it| it.st_ino == self.file.1)
    }

    fn unfinished(&self) -> Failure {
        let old = Lossy(&self.old_name);
        failure!("it maps {old}, and is still looking for that file's new name; try again")
    }

    /// Searches one more directory, or asks home once.
    fn advance(&mut self) -> Result<(), Failure> {
        let (found, has_ended) = match &self.searcher {
            None => return Ok(()),
            Some(Searcher::Walk(walk)) => {
                let mut walk = walk.lock().unwrap();
                walk.search_next();
                (walk.take_name(self.file.1), walk.has_ended())
            }
            Some(Searcher::Home(mount)) => {
                let mut path = [0; libc::PATH_MAX as usize];
                match getxattr(mount, format!("{PATH_OF}{}", self.file.1), &mut path[..]) {
                    Err(Errno::NODATA) => (None, true),
                    length => {
                        let old = Lossy(&self.old_name);
                        let length =
                            length.or_cannot(format_args!("look for the new name of {old}"))?;
                        (CString::new(&path[..length]).ok().filter(|it| !it.is_empty()), false)
                    }
                }
            }
        };
        self.searcher.take_if(|_| has_ended || found.is_some());
        self.new_name = found.map(|name| &*Box::leak(name.into_boxed_c_str()));
        Ok(())
    }

    /// For a search that has ended.
    fn check(&self) -> Result<(), Failure> {
        let (old, Some(new)) = (Lossy(&self.old_name), self.new_name) else { return Ok(()) };
        if is_temporary(new.to_bytes()) {
            // No image would carry that file.
            Err(failure!("it maps {old}, which still has another name, {}", Lossy(new.to_bytes())))
        } else {
            self.is_name(new).then_some(()).ok_or_else(|| self.unfinished())
        }
    }
}
