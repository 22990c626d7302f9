//! Finds the locks that only a mapping holds.
//!
//! A lock lasts as long as its opening, which a mapping keeps when the descriptor has been closed. A new copy
//! maps an opening of its own, and would lose the lock.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use causeway_watch::mounted::OWN_LOCKS;

use crate::birth::Inode;
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::shared::image::EXECUTE;
use crate::shared::sys::{Attempt, each_line};
use crate::shared::text::{Failure, PathText, failure, number, words};

static HAS_TAKEN_OWNERLESS: AtomicBool = AtomicBool::new(false);

/// Says that the process asks for an open file description's lock, for which the kernel names no owner.
pub fn note_ownerless_lock() {
    HAS_TAKEN_OWNERLESS.store(true, SeqCst);
}

/// This needs no heap.
pub fn check_mapped_locks() -> Result<(), Failure> {
    let files = candidates()?;
    if files.is_empty() {
        return Ok(());
    }
    let held = |path| Err(failure!("it holds a lock on {path} through a mapping"));
    for (_, path) in files.iter() {
        if has_served_lock(path)? {
            return held(path);
        }
    }
    each_line(format_args!("/proc/locks"), |line| {
        let Some(lock) = Listed::parse(line) else { return Ok(()) };
        let mut locked = files.iter().filter(|(inode, _)| inode.1 == lock.inode.1);
        locked.try_for_each(|(inode, path)| match lock.kind {
            b"FLOCK" if lock.owner == Some(std::process::id().into()) => held(path),
            b"OFDLCK" if !HAS_TAKEN_OWNERLESS.load(SeqCst) => Ok(()),
            b"OFDLCK"
                if *inode == lock.inode && lock.start < super::locks::MARKERS_START as u64 =>
            {
                Err(failure!("it maps {path}, whose record lock it may hold through that mapping"))
            }
            _ => Ok(()),
        })
    })
}

/// The mapped files on which no descriptor holds a lock. Reading the kernel's table holds up the node's locks, so
/// code and the system's files are taken to have none.
fn candidates() -> Result<List<(Inode, PathText)>, Failure> {
    let (mut excluded, mut files) = (List::new(), List::new());
    mappings::each(|region| match region.protection & EXECUTE {
        0 => Ok(()),
        _ => excluded.push(region.inode),
    })?;
    let descriptors = super::list(&[])?;
    mappings::each(|region| {
        if !matches!(region.classify(), Ok(Kind::File { .. }))
            || region.original_path().starts_with(b"/usr/")
            || excluded.contains(&region.inode)
        {
            return Ok(());
        }
        excluded.push(region.inode)?;
        let mut open = descriptors.iter().filter(|it| it.inode.1 == region.inode.1);
        match open.any(|it| super::locks::holds_any(it.number)) {
            true => Ok(()),
            false => files.push((region.inode, PathText::from_bytes(region.name))),
        }
    })?;
    Ok(files)
}

/// This kernel has no record of a served file's locks, so its mount is asked.
fn has_served_lock(path: &PathText) -> Result<bool, Failure> {
    use rustix::io::Errno;
    let arguments = [path.as_c_str().as_ptr() as usize, OWN_LOCKS.as_ptr() as usize, 0, 0, 0];
    // SAFETY: both names end in a zero, and with no room the call only gives a length.
    match unsafe { causeway_watch::unwatched(libc::SYS_getxattr, arguments) } {
        Err(error @ (Errno::IO | Errno::NOTCONN | Errno::NOMEM)) => {
            Err(error).or_cannot(format_args!("list its locks on {path}"))
        }
        // File systems refuse a name that they do not know in many ways.
        length => Ok(length.is_ok_and(|length| length > 0)),
    }
}

/// A line of /proc/locks.
struct Listed<'a> {
    kind: &'a [u8],
    owner: Option<u64>,
    inode: Inode,
    start: u64,
}

impl Listed<'_> {
    /// A waiter's line gives nothing.
    fn parse(line: &[u8]) -> Option<Listed<'_>> {
        let mut fields = words(line).skip(1);
        let (kind, owner) = (fields.next()?, number(fields.nth(2)?, 10));
        let mut file = fields.next()?.split(|&byte| byte == b':');
        let mut part = |radix| number(file.next()?, radix);
        let inode = (rustix::fs::makedev(part(16)? as u32, part(16)? as u32), part(10)?);
        Some(Listed { kind, owner, inode, start: number(fields.next()?, 10)? })
    }
}
