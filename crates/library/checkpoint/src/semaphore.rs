//! POSIX semaphores that have lost their names, such as Python's `multiprocessing.Lock`.
//!
//! Each is a shared mapping of one page. It travels as its content, and the new copy shares it with the children
//! that it forks. The process cannot see who else has it, so its agent looks, before the stop and during it.

use std::os::fd::{AsFd, OwnedFd};

use rustix::fs::MemfdFlags;

use crate::birth::Inode;
use crate::descriptors::write_all;
use crate::mappings::Region;
use crate::procfs::{DELETED, MEMFD};
use crate::shared::image::{READ, WRITE};
use crate::shared::sys::{Errno, PAGE};

/// The name of the memfd that holds one after a move.
const CARRIED_NAME: &str = "causeway-semaphore";

/// One mapping of a semaphore whose first name is gone. glibc makes a semaphore under a name that it removes at once, so
/// the file may have another.
pub struct Semaphore {
    pub address: usize,
    pub inode: Inode,
    /// Whether its file is in /dev/shm.
    pub may_have_name: bool,
}

impl Semaphore {
    /// Reads a line of /proc/*/maps.
    pub fn parse(line: &[u8]) -> Option<Semaphore> {
        Self::of(&Region::parse(line).ok()?)
    }

    pub(crate) fn of(region: &Region) -> Option<Semaphore> {
        let name = region.name.strip_suffix(DELETED)?;
        let may_have_name = name.starts_with(b"/dev/shm/sem.");
        let is_carried = name.strip_prefix(MEMFD) == Some(CARRIED_NAME.as_bytes());
        let is_whole = region.offset == 0 && region.span.length() == PAGE;
        let is_usable = region.is_shared && region.protection == READ | WRITE;
        ((may_have_name || is_carried) && is_whole && is_usable).then_some(Semaphore {
            address: region.span.start,
            inode: region.inode,
            may_have_name,
        })
    }

    /// It must be the calling process's, and no other thread may run.
    pub(crate) fn content(&self) -> [u8; PAGE] {
        // SAFETY: the page is mapped and readable.
        unsafe { (self.address as *const [u8; PAGE]).read() }
    }
}

/// Makes the file for a new copy to map.
pub(crate) fn new_file(content: &[u8; PAGE]) -> Result<OwnedFd, Errno> {
    let file = rustix::fs::memfd_create(CARRIED_NAME, MemfdFlags::CLOEXEC)?;
    write_all(file.as_fd(), content).map(|()| file)
}
