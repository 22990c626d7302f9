//! The record that a keeper leaves beside each temporary file that its rank makes or changes.
//!
//! A record is a symbolic link, whose text is all there is to it. A file system logs that with its
//! directories, so a file that outlives a crash has a record that did too. Nothing here uses the heap.

use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use rustix::fs::{self, Mode, OFlags, RawDir};
use rustix::io::Errno;

use super::roots;
use super::store::{RECORDS, USES, find_store, join};
use crate::shared::sys::PAGE;
use crate::shared::text::number;

/// The rank's member number, and the name of the job's store.
pub const VARIABLE: &str = "CAUSEWAY_TEMPORARY_JOURNAL";

static OWN: OnceLock<(u32, Vec<u8>)> = OnceLock::new();

/// The identity of a file that is yet to be made.
pub const UNKNOWN: (u64, u64) = (0, 0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// The name was free, or its file was the job's making already.
    Made,
    /// The file came with an image.
    Placed,
    /// The file was there before the rank was watched, and the rank has changed or removed it.
    Changed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JournalRecord<'a> {
    pub deed: Deed,
    pub member: u32,
    /// False while the member is only arriving.
    pub has_run: bool,
    pub timeline: u32,
    /// The latest attempt for which the rank had been stopped, or that had started it.
    pub since: u32,
    /// The file's inode number and time of birth. Both are zero until the call that makes it has returned.
    pub identity: (u64, u64),
    /// Those of a file that has the name until the call has run, as in a rename. Otherwise [`UNKNOWN`].
    pub displaced: (u64, u64),
    pub path: &'a [u8],
}

impl<'a> JournalRecord<'a> {
    pub fn text(&self) -> Vec<u8> {
        let Self { deed, member, has_run, timeline, since, identity, displaced, path } = *self;
        let files = [identity, displaced].map(|(inode, birth)| format!("{inode} {birth}"));
        let head = format!(
            "{} {member} {} {timeline} {since} {} ",
            deed as u8,
            u8::from(has_run),
            files.join(" ")
        );
        [head.as_bytes(), path].concat()
    }

    pub fn parse(text: &'a [u8]) -> Option<Self> {
        let mut words = text.splitn(10, |&byte| byte == b' ');
        let mut next = || number(words.next()?, 10);
        Some(Self {
            deed: *[Deed::Made, Deed::Placed, Deed::Changed].get(next()? as usize)?,
            member: next()? as u32,
            has_run: next()? != 0,
            timeline: next()? as u32,
            since: next()? as u32,
            identity: (next()?, next()?),
            displaced: (next()?, next()?),
            path: words.next()?,
        })
    }
}

/// Visits the records in a directory, unless another user has made it.
pub fn each_record(directory: &CStr, mut visit: impl FnMut(JournalRecord)) {
    each_link(directory, |text| _ = JournalRecord::parse(text).map(&mut visit));
}

fn each_link(directory: &CStr, mut visit: impl FnMut(&[u8])) {
    let how = OFlags::DIRECTORY | OFlags::CLOEXEC | OFlags::NOFOLLOW;
    let Ok(directory) = fs::open(directory, how, Mode::empty()) else { return };
    if !fs::fstat(&directory).is_ok_and(|it| it.st_uid == rustix::process::geteuid().as_raw()) {
        return;
    }
    let (mut buffer, mut text) = ([MaybeUninit::uninit(); PAGE], [0; PAGE]);
    let mut entries = RawDir::new(&directory, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        if let Ok(length) = fs::readlinkat_raw(&directory, entry.file_name(), &mut text[..]) {
            visit(&text[..length]);
        }
    }
}

pub fn load() {
    let text = std::env::var_os(VARIABLE).unwrap_or_default();
    let mut words = text.as_bytes().splitn(2, |&byte| byte == b' ');
    if let Some((member, place)) = words.next().and_then(|it| number(it, 10)).zip(words.next()) {
        let _ = OWN.set((member as u32, place.to_vec()));
    }
}

/// Visits the job's records on this node, and says of each whether it is this rank's.
pub fn each_here(mut visit: impl FnMut(JournalRecord, bool)) -> Result<(), Errno> {
    let is_own = |member| OWN.get().is_some_and(|own| own.0 == member);
    in_stores(RECORDS, |directory| each_record(directory, |it| visit(it, is_own(it.member))))
}

/// Visits the path of each file on this node that the job has used, and has not made.
pub fn each_used(mut visit: impl FnMut(&[u8])) -> Result<(), Errno> {
    in_stores(USES, |directory| each_link(directory, &mut visit))
}

fn in_stores(directory: &str, mut visit: impl FnMut(&CStr)) -> Result<(), Errno> {
    let Some((_, name)) = OWN.get() else { return Ok(()) };
    for root in roots::all() {
        let Some(store) = find_store(root, name)? else { continue };
        visit(join(store.bytes(), directory.as_bytes()).as_c_str());
    }
    Ok(())
}
