//! What a process holds of segments, and the role that its agent gives it for each.

use std::ops::Range;
use std::os::fd::RawFd;

use serde::{Deserialize, Serialize};

use super::window::resident_bytes;
use crate::birth::Inode;
use crate::descriptors;
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::procfs::{DELETED, MEMFD};
use crate::shared::image::{HOLDINGS, NUMBERS_NAME, Record, Span};
use crate::shared::sys::{self, Attempt, syscall};
use crate::shared::text::{Failure, failure};
use crate::system_v::{self, SystemV};
use crate::temporary::{self, LEDGER_NAME, TemporaryFiles};

// The ways to hold a segment, the best for reading it first. The first two are names among the process's temporary files.
const OUTPUT: u64 = 0;
const INPUT: u64 = 1;
const DESCRIPTOR: u64 = 2;
const MAPPING: u64 = 3;
/// Its file is not the process's to carry, unless that has it among its temporary files too.
const MAPPING_BY_NAME: u64 = 4;
// A System V object, which only the process that has made it may carry.
const MADE: u64 = 5;
const USED: u64 = 6;
/// It is no holding, but one of the [`votes`](super::votes), with its number in place of an offset.
const VOTE: u64 = 7;
// A deleted file on a disk. It is a segment only if several ranks hold it, and one of them can write it.
const FILE_WRITTEN: u64 = 8;
const FILE_READ: u64 = 9;
const FILE_MAPPED: u64 = 10;

/// One name, descriptor or mapping of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct Holding {
    device: u64,
    inode: u64,
    way: u64,
    descriptor: i64,
    pub(super) start: usize,
    pub(super) end: usize,
    /// From where on the process can reach the segment.
    pub(super) offset: usize,
    pub resident_bytes: u64,
    /// Nonzero if it was made in /dev/shm. glibc makes a semaphore there under a name that it removes at once, so the
    /// file may have another.
    may_have_name: u64,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Holding {}

impl Holding {
    pub fn is_system_v(&self) -> bool {
        self.system_v().is_some()
    }

    pub(super) fn voting((device, inode): Inode, number: u64) -> Holding {
        Holding { device, inode, way: VOTE, offset: number as usize, ..Holding::zeroed() }
    }

    /// Its number, if it is a vote. Its [`segment`](Self::segment) is then the subject.
    pub fn vote(&self) -> Option<u64> {
        (self.way == VOTE).then_some(self.offset as u64)
    }

    pub fn segment(&self) -> Inode {
        (self.device, self.inode)
    }

    pub fn descriptor(&self) -> Option<RawFd> {
        matches!(self.way, DESCRIPTOR | FILE_WRITTEN | FILE_READ)
            .then_some(self.descriptor as RawFd)
    }

    pub fn is_deleted_file(&self) -> bool {
        self.way >= FILE_WRITTEN
    }

    /// If this is true of all the holdings of a file, each holder can do with a copy of its own.
    pub fn only_reads_file(&self) -> bool {
        self.way > FILE_WRITTEN
    }

    /// Whether this is only a temporary file of the process's, which it may not have open.
    pub fn is_name(&self) -> bool {
        self.way <= INPUT
    }

    pub(super) fn is_output(&self) -> bool {
        self.way == OUTPUT
    }

    pub(super) fn is_mapping_by_name(&self) -> bool {
        self.way == MAPPING_BY_NAME
    }

    /// Its kind and id, and whether the process has made it.
    pub(super) fn system_v(&self) -> Option<(SystemV, i32, bool)> {
        let kind =
            SystemV::from_number(self.device as u8).filter(|_| matches!(self.way, MADE | USED))?;
        Some((kind, self.inode as i32, self.way == MADE))
    }

    /// A segment is read through the holding for which this is least.
    pub fn shortfall(&self) -> (u64, usize) {
        (self.way, self.offset)
    }

    pub fn may_have_name(&self) -> bool {
        self.may_have_name != 0
    }

    pub(super) fn span(&self) -> Span {
        Span { start: self.start, end: self.end }
    }

    /// Reads what a stopped process has sent after its count of bytes.
    pub fn decode_all(bytes: &[u8]) -> Vec<Holding> {
        bytes.chunks_exact(size_of::<Holding>()).map(Holding::from_bytes).collect()
    }

    /// Whether two processes' descriptors have one offset, as after one was sent to the other. In doubt they have.
    pub fn shares_opening(&self, pid: u32, other: &Holding, other_pid: u32) -> bool {
        const KCMP_FILE: usize = 0;
        self.descriptor().zip(other.descriptor()).is_some_and(|(own, theirs)| {
            // SAFETY: the call takes no pointer.
            let order = unsafe { syscall!(libc::SYS_kcmp, pid, other_pid, KCMP_FILE, own, theirs) };
            !matches!(order, Ok(1..))
        })
    }
}

/// What a process is to do about one [`Holding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct Role {
    /// The segment's name among the new copies, or the result of a vote.
    pub key: u64,
    /// How many other processes hold the segment.
    pub sharers: u64,
    /// Nonzero for the one holding through which it is read.
    pub carries: u64,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Role {}

impl Role {
    /// The key of a deleted file that nobody can write. It has no carrier.
    pub const OWN_COPY: u64 = 0;

    pub fn encode_all(roles: &[Role]) -> Vec<u8> {
        roles.iter().flat_map(Record::bytes).copied().collect()
    }
}

/// Whether a mapping with this name shows a POSIX segment or semaphore that still has its name.
pub fn is_named_segment(name: &[u8]) -> bool {
    name.starts_with(POSIX_DIRECTORY) && !name.ends_with(DELETED) && temporary::is_temporary(name)
}

/// Whether a mapping or descriptor with this name in /proc shows a segment with no name. The library's own lists are each rank's
/// alone, though its keeper and commands have them too.
pub fn is_segment(name: &[u8]) -> bool {
    let is_ours = |name: &[u8]| [LEDGER_NAME.as_bytes(), NUMBERS_NAME.to_bytes()].contains(&name);
    name.starts_with(b"[anon_shmem:")
        || name.strip_suffix(DELETED).is_some_and(|name| {
            name.strip_prefix(MEMFD).is_some_and(|name| !is_ours(name))
                || name.starts_with(POSIX_DIRECTORY)
                || name == b"/dev/zero"
        })
}

/// Whether a mapping or descriptor with this name in /proc shows a deleted file that is not in memory.
pub fn is_deleted_file(name: &[u8]) -> bool {
    name.starts_with(b"/")
        && !name.starts_with(MEMFD)
        && !is_segment(name)
        && (name.ends_with(DELETED) || descriptors::is_nfs_name(name))
}

const POSIX_DIRECTORY: &[u8] = b"/dev/shm/";

/// All that the process holds, but for these descriptors and the mappings that begin in these ranges.
pub fn list(
    ours: &[RawFd],
    our_ranges: &[Range<usize>],
    temporary: &TemporaryFiles,
) -> Result<List<Holding>, Failure> {
    let mut holdings = List::new();
    let of = |(device, inode), way, name: &[u8]| {
        let may_have_name = (name.starts_with(POSIX_DIRECTORY) && name.ends_with(DELETED)).into();
        Holding { device, inode, way, may_have_name, ..Holding::zeroed() }
    };
    mappings::each(|region| {
        let (Span { start, end }, offset) = (region.span, region.offset);
        let is_ours = our_ranges.iter().any(|range| range.contains(&start));
        match region.classify() {
            _ if is_ours || !region.is_shared => return Ok(()),
            Ok(Kind::Segment) => {}
            Ok(kind) if kind == Kind::Copied || is_deleted_file(region.name) => {
                return holdings.push(of(region.inode, FILE_MAPPED, b""));
            }
            _ => return Ok(()),
        }
        if system_v::is_attachment(region.name) {
            SystemV::Segment.note(region.inode.1 as i32);
            let object = system_v::identity(std::process::id(), SystemV::Segment, region.inode.1);
            return holdings.push(Holding {
                resident_bytes: resident_bytes(region.span),
                ..of(object, USED, b"")
            });
        }
        let way = if is_named_segment(region.name) { MAPPING_BY_NAME } else { MAPPING };
        let resident_bytes = resident_bytes(region.span);
        holdings.push(Holding {
            start,
            end,
            offset,
            resident_bytes,
            ..of(region.inode, way, region.name)
        })
    })?;
    let mappings = holdings.len();
    for descriptor in descriptors::list(ours)?.iter() {
        let Some(path) = descriptor.path() else { continue };
        if descriptor.file_type.is_file() && is_deleted_file(path.bytes()) {
            let way = if descriptor.writes() { FILE_WRITTEN } else { FILE_READ };
            let file = of(descriptor.inode, way, b"");
            holdings.push(Holding { descriptor: descriptor.number.into(), ..file })?;
        }
        if !descriptor.is_segment(&path) {
            continue;
        }
        let is_mapped = holdings[..mappings].iter().any(|it| it.segment() == descriptor.inode);
        holdings.push(Holding {
            descriptor: descriptor.number.into(),
            resident_bytes: if is_mapped {
                0
            } else {
                descriptors::stored_bytes(descriptor.number)
            },
            ..of(descriptor.inode, DESCRIPTOR, path.bytes())
        })?;
    }
    // Ranks that have only read a file are not tied by it, so each carries its own copy.
    for file in temporary.lone_files().filter(|file| file.path.starts_with(POSIX_DIRECTORY)) {
        let mut is_mapped = false;
        for mapping in holdings[..mappings].iter_mut().filter(|it| it.segment() == file.inode) {
            (is_mapped, mapping.resident_bytes, mapping.may_have_name) = (true, 0, 0);
        }
        if file.is_written || is_mapped {
            let way = if file.is_written { OUTPUT } else { INPUT };
            holdings.push(Holding {
                resident_bytes: file.stored_bytes,
                ..of(file.inode, way, file.path)
            })?;
        }
    }
    for (kind, id, is_made) in system_v::objects() {
        let object = system_v::identity(std::process::id(), kind, id as u64);
        holdings.push(of(object, if is_made { MADE } else { USED }, b""))?;
    }
    Ok(holdings)
}

/// Tells the agent what a stopped process holds. If that is anything, it waits until its whole company stands still.
pub fn declare(stream: RawFd, holdings: &[Holding]) -> Result<List<Role>, Failure> {
    let length = size_of_val(holdings).to_le_bytes();
    let mut parts = [&HOLDINGS[..], &length].into_iter().chain(holdings.iter().map(Record::bytes));
    parts.try_for_each(|part| sys::send(stream, part)).or_cannot("send the image")?;
    let mut roles = List::new();
    for _ in holdings {
        let mut role = Role::zeroed();
        if sys::fill(stream, role.bytes_mut()) != Ok(size_of::<Role>()) {
            return Err(failure!("its agent has given the copy up"));
        }
        roles.push(role)?;
    }
    Ok(roles)
}
