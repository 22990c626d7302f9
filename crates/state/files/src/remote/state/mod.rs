//! What a volume knows and has open. Nothing here calls home or answers the kernel.

mod batches;
pub mod extents;
pub mod holds;
pub mod inodes;
pub mod knowledge;
pub mod leasing;
pub mod names;
mod numbers;
mod rooms;
pub mod standing;
pub mod twin;

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::PathBuf;

use causeway_fence::Mark;
use fuser::INodeNo;

use self::batches::Batches;
use self::holds::Holds;
use self::inodes::Inodes;
use self::knowledge::Asked;
use self::numbers::Numbers;
use self::rooms::Rooms;
use super::reader::ReadAhead;
use crate::protocol::{BlobId, Handle, Stat};

/// The kernel's `__FMODE_EXEC`, among the flags of an open.
const OPENED_BY_EXEC: u32 = 0x20;

const PAGE_BYTES: u64 = 4096;

pub struct State {
    pub inodes: Inodes,
    pub files: HashMap<Handle, OpenFile>,
    /// The files that the mount itself keeps open.
    pub standing: HashMap<INodeNo, Handle>,
    pub holds: Holds,
    /// The files, other than code, of which the kernel has read pages.
    pub mapped: HashSet<INodeNo>,
    /// Whether a message must refresh any of the mapped files.
    pub has_exposed_mappings: bool,
    pub rooms: Rooms,
    pub batches: Batches,
    pub numbers: Numbers,
    /// Whether something has been renamed into another volume, while the kernel keeps it in this one.
    pub has_strays: bool,
    /// The pipes and sockets that this node has made.
    pub own_specials: HashSet<INodeNo>,
}

#[derive(Default)]
pub struct OpenFile {
    pub is_writable: bool,
    /// Home's.
    pub device: u64,
    /// It is known to be a program or a library.
    pub is_code: bool,
    /// The fence's mark after its last write.
    pub last_write: Option<Mark>,
    /// How many deferred writes it has had, and how many of them a `close` or a sync has followed.
    pub writes: u64,
    pub flushed_writes: u64,
    /// Whether a lock was ever asked for through it.
    pub has_locked: bool,
    pub last_append: Option<Append>,
    /// The thread of a keeper that has a copy of the descriptor for a moment. Its `close` is not the rank's.
    pub borrower: Option<u32>,
    pub read_ahead: ReadAhead,
    /// What its last read from home brought.
    pub fetched: Range<u64>,
}

/// The last append through a descriptor, and what has been read on from there.
#[derive(Clone, Copy)]
pub struct Append {
    /// Where the kernel takes it to have ended.
    pub believed_end: u64,
    /// Absent if only home knows.
    pub end: Option<u64>,
}

impl State {
    pub fn new(root: PathBuf) -> Self {
        Self {
            inodes: Inodes::new(root),
            files: HashMap::new(),
            standing: HashMap::new(),
            holds: Holds::default(),
            mapped: HashSet::new(),
            rooms: Rooms::default(),
            batches: Batches::default(),
            has_exposed_mappings: false,
            numbers: Numbers::default(),
            has_strays: false,
            own_specials: HashSet::new(),
        }
    }

    pub fn add_file(&mut self, inode: INodeNo, handle: Handle, flags: u32) {
        let inode = self.inodes.get(inode);
        inode.handles.push(handle);
        let is_writable = flags as i32 & libc::O_ACCMODE != libc::O_RDONLY;
        let (device, is_code) = (inode.device, flags & OPENED_BY_EXEC != 0);
        self.files.insert(handle, OpenFile { is_writable, device, is_code, ..OpenFile::default() });
    }

    pub fn is_open_for_writing(&mut self, inode: INodeNo) -> bool {
        self.inodes.get(inode).handles.iter().any(|handle| self.files[handle].is_writable)
    }

    /// One that reaches this file at home, whatever its name is.
    pub fn handle_for(&mut self, number: INodeNo) -> Option<Handle> {
        let inode = self.inodes.find(number)?;
        let held = self.holds.get(number).filter(|held| held.1.matches(inode.identity));
        let standing = || inode.standing.as_ref()?.open_handle();
        inode.handles.first().copied().or(held.map(|held| held.0)).or_else(standing)
    }

    /// What is known of a file, however old, if by that it has all that is mapped. Growth then takes no question.
    pub fn covering_stat(&mut self, number: INodeNo) -> Option<Stat> {
        let inode = self.inodes.find(number)?;
        let (stat, mapped_end) = (inode.knowledge.as_ref()?.stat, inode.mapped_end);
        // Loads reach all of the last page, whatever the kernel's size.
        let unit = if self.is_open_for_writing(number) { 1 } else { PAGE_BYTES };
        (stat.size.next_multiple_of(unit) >= mapped_end).then_some(stat)
    }

    /// With none, the file's watcher must end.
    pub fn paged_handle(&mut self, number: INodeNo) -> Option<Handle> {
        let inode = self.inodes.find(number)?;
        inode.has_page_watcher = self.mapped.contains(&number) && !inode.handles.is_empty();
        inode.handles.first().copied().filter(|_| inode.has_page_watcher)
    }

    /// As of that question or a later one, if no store can come from this node.
    pub fn unwritten_version(&mut self, number: INodeNo, asked: Asked) -> Option<BlobId> {
        let known = self.inodes.find(number)?.knowledge.as_ref()?;
        let blob = known.blob.filter(|_| known.asked.stamp >= asked.stamp);
        blob.filter(|_| !self.is_open_for_writing(number))
    }

    /// The mapped files that this node or another may change with no word to the other.
    pub fn exposed(&mut self) -> Vec<INodeNo> {
        let mut numbers: Vec<_> = self.mapped.iter().copied().collect();
        numbers.retain(|&number| {
            self.is_open_for_writing(number) || !self.inodes.get(number).leasing.covers_pages
        });
        numbers
    }
}
