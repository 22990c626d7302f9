//! Finds the other name of a file of the job's that is mapped as shared, and has lost its first.
//!
//! The kernel follows only a rename on its own node. Under that other name, the mapping goes on showing its file.

use std::ffi::{CStr, CString};
use std::os::fd::AsFd;
use std::sync::Mutex;

use causeway_watch::{list_unwatched, lstat_unwatched};
use rustix::fs::{Mode, OFlags};

use crate::birth::Inode;
use crate::descriptors::is_nfs_name;
use crate::identity::is_in_job;
use crate::mappings::{self, Kind};
use crate::shared::text::Failure;

pub struct Search {
    /// A forked child has its parent's, and does not keep them up to date.
    process: u32,
    file: Inode,
    old_name: Vec<u8>,
    /// It is never freed, since a stopped process borrows it with no lock.
    new_name: Option<&'static CStr>,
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

/// A listing in a cloud counts as an input of the job's, so none is repeated while an `earlier` outcome holds.
pub fn review(earlier: &[Search]) -> Result<(), Failure> {
    let mut lost = Vec::new();
    mappings::each(|region| {
        if region.is_shared
            && matches!(region.classify(), Ok(Kind::Copied))
            && is_in_job(region.name)
        {
            lost.push((region.inode, region.name.to_vec()));
        }
        Ok(())
    })?;
    lost.dedup();
    let search = |(file, old_name): (Inode, Vec<u8>)| {
        let known = earlier.iter().find(|it| it.file == file && it.old_name == old_name);
        let leads_to_it = |name| lstat_unwatched(name).is_ok_and(|it| it.st_ino == file.1);
        let new_name = match known {
            Some(known) if known.new_name.is_none_or(leads_to_it) => known.new_name,
            _ => find_beside(&old_name, file.1).map(|name| &*Box::leak(name.into_boxed_c_str())),
        };
        Search { process: std::process::id(), file, old_name, new_name }
    };
    let searches = lost.into_iter().map(search).collect();
    *SEARCHES.lock().unwrap() = searches;
    Ok(())
}

fn find_beside(old_name: &[u8], inode: u64) -> Option<CString> {
    let directory = &old_name[..=old_name.iter().rposition(|&byte| byte == b'/')?];
    let opened = rustix::fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
    let mut found = None;
    let visit = |name: &CStr, number| {
        if number == inode && !is_nfs_name(name.to_bytes()) {
            found = CString::new([directory, name.to_bytes()].concat()).ok();
        }
    };
    list_unwatched(opened.ok()?.as_fd(), visit).ok()?;
    found
}
