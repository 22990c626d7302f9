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
use crate::temporary::LEDGER_NAME;

const NO_DESCRIPTOR: i64 = -1;

/// One mapping or descriptor of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct Holding {
    device: u64,
    inode: u64,
    descriptor: i64,
    pub(super) start: usize,
    pub(super) end: usize,
    /// From where on the process can reach the segment.
    pub offset: usize,
    pub resident_bytes: u64,
    /// Nonzero if it was made in /dev/shm. glibc makes a semaphore there under a name that it removes at once, so the
    /// file may have another.
    may_have_name: u64,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Holding {}

impl Holding {
    pub fn segment(&self) -> Inode {
        (self.device, self.inode)
    }

    pub fn descriptor(&self) -> Option<RawFd> {
        (self.descriptor != NO_DESCRIPTOR).then_some(self.descriptor as RawFd)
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
    /// The segment's name among the new copies.
    pub key: u64,
    /// How many other processes hold the segment.
    pub sharers: u64,
    /// Nonzero for the one holding through which it is read.
    pub carries: u64,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Role {}

impl Role {
    pub fn encode_all(roles: &[Role]) -> Vec<u8> {
        roles.iter().flat_map(Record::bytes).copied().collect()
    }
}

/// Whether a mapping or descriptor with this name in /proc shows a segment. The library's own lists are each rank's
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

const POSIX_DIRECTORY: &[u8] = b"/dev/shm/";

/// All that the process holds, but for these descriptors and the mappings that begin in these ranges.
pub fn list(ours: &[RawFd], our_ranges: &[Range<usize>]) -> Result<List<Holding>, Failure> {
    let mut holdings = List::new();
    let of = |(device, inode), name: &[u8]| Holding {
        device,
        inode,
        descriptor: NO_DESCRIPTOR,
        may_have_name: name.starts_with(POSIX_DIRECTORY).into(),
        ..Holding::zeroed()
    };
    for descriptor in descriptors::list(ours)?.iter() {
        if let Some(path) = descriptor.path().filter(|path| descriptor.is_segment(path)) {
            let number = descriptor.number.into();
            holdings.push(Holding { descriptor: number, ..of(descriptor.inode, path.bytes()) })?;
        }
    }
    let descriptors = holdings.len();
    mappings::each(|region| {
        let (Span { start, end }, offset) = (region.span, region.offset);
        let is_ours = our_ranges.iter().any(|range| range.contains(&start));
        if is_ours || !matches!(region.classify(), Ok(Kind::Segment)) {
            return Ok(());
        }
        holdings.push(Holding { start, end, offset, ..of(region.inode, region.name) })
    })?;
    // This maps memory, and so waits until the list of mappings has been read.
    for holding in &mut holdings[descriptors..] {
        holding.resident_bytes = resident_bytes(holding.span());
    }
    for at in 0..descriptors {
        let (segment, mapped) = (holdings[at].segment(), &holdings[descriptors..]);
        if let Some(number) = holdings[at].descriptor()
            && mapped.iter().all(|other| other.segment() != segment)
        {
            holdings[at].resident_bytes = descriptors::stored_bytes(number);
        }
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
