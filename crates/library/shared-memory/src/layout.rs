//! Where things are in the segment's file, and the mappings that reach them.
//!
//! The file has room for every ring that could exist. It is sparse, and a ring is mapped on first
//! use, so a pair that never talks costs nothing.

#![allow(unsafe_code)]

use std::arch::asm;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::ring::{LINE_BYTES, Memory, STAMP_BYTES, Word};

/// The agent's slot. Ranks have the others.
pub const AGENT: usize = 0;
pub const SLOTS: usize = 2048;
/// A rank has an outbox for each of two lanes to each of eight domains.
pub const OUTBOXES: usize = 16;
/// After all outboxes, each rank has one more ring to the agent, for parcels that overtake. They lie
/// where the pairs' rings to slot 0 would, so the file is as it was for libraries that lack them.
pub const FIRST_EXPRESS: usize = SLOTS * OUTBOXES;

const PAGE_BYTES: usize = 4096;
pub const CONTROL_BLOCK_BYTES: usize = 2 * PAGE_BYTES;
/// The head, the stalled flag and the bound have a pair of cache lines to themselves.
const RING_HEADER_BYTES: usize = 2 * LINE_BYTES;
const RING_BYTES: usize = 256 << 10;
/// An inbox takes whatever the network brings, so it is deeper.
const INBOX_BYTES: usize = 1 << 20;

const INBOXES_AT: usize = SLOTS * CONTROL_BLOCK_BYTES;
const OUTBOXES_AT: usize = INBOXES_AT + SLOTS * (PAGE_BYTES + INBOX_BYTES);
const PAIRS_AT: usize = OUTBOXES_AT + SLOTS * OUTBOXES * (PAGE_BYTES + RING_BYTES);
const FILE_BYTES: usize = PAIRS_AT + SLOTS * SLOTS * (PAGE_BYTES + RING_BYTES);

/// A ring, named by its reader and by its number among that reader's rings. The agent's rings are
/// the outboxes, rank by rank, and then the express rings. A rank's rings are numbered by the process that writes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RingId {
    pub reader: usize,
    pub number: usize,
}

impl RingId {
    pub fn writer(self) -> usize {
        match (self.reader, self.number) {
            (AGENT, FIRST_EXPRESS..) => self.number - FIRST_EXPRESS,
            (AGENT, _) => self.number / OUTBOXES,
            _ => self.number,
        }
    }
}

/// The segment's file.
pub struct File(OwnedFd);

impl File {
    pub fn create() -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("causeway-segment", flags)?;
        rustix::fs::ftruncate(&file, FILE_BYTES as u64).map_err(|errno| match errno {
            rustix::io::Errno::FBIG => io::Error::other(format!(
                "shared memory is a sparse file of {} GiB, which the agent's limit on file size forbids; \
                 start it under `ulimit -f unlimited`",
                FILE_BYTES.div_ceil(1 << 30)
            )),
            errno => errno.into(),
        })?;
        // No rank can shorten the file under another's mapping.
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok(Self(file))
    }

    pub fn open(file: OwnedFd) -> io::Result<Self> {
        if rustix::fs::fstat(&file)?.st_size as usize != FILE_BYTES {
            return Err(io::Error::other("the agent's segment has another version's layout"));
        }
        Ok(Self(file))
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    pub fn control_blocks(&self) -> io::Result<Mapping> {
        Mapping::new(self, 0, SLOTS * CONTROL_BLOCK_BYTES)
    }

    pub fn ring(&self, RingId { reader, number }: RingId) -> io::Result<RingMemory> {
        let (area, index, bytes) = match (reader, number) {
            (AGENT, FIRST_EXPRESS..) => (PAIRS_AT, number - FIRST_EXPRESS, RING_BYTES),
            (AGENT, _) => (OUTBOXES_AT, number, RING_BYTES),
            (_, AGENT) => (INBOXES_AT, reader, INBOX_BYTES),
            _ => (PAIRS_AT, reader * SLOTS + number, RING_BYTES),
        };
        let stride = PAGE_BYTES + bytes;
        let mapping = Mapping::new(self, area + index * stride, stride)?;
        Ok(RingMemory { mapping, lines: (bytes / LINE_BYTES) as u64 })
    }

    /// Marks a slot as this process's until it closes the file or dies. A ring has one writer and one
    /// reader only because no two processes hold one slot, even if the agent has given up on one.
    pub fn occupy(&self, slot: usize) -> io::Result<()> {
        self.lock(libc::F_SETLK, slot).map(drop)
    }

    pub fn is_occupied(&self, slot: usize) -> bool {
        !self.lock(libc::F_GETLK, slot).is_ok_and(|lock| lock.l_type == libc::F_UNLCK as _)
    }

    /// The number by which this process knows the one that holds a slot, if it can see it.
    pub fn holder(&self, slot: usize) -> Option<i32> {
        Some(self.lock(libc::F_GETLK, slot).ok()?.l_pid).filter(|&process| process > 0)
    }

    fn lock(&self, command: libc::c_int, slot: usize) -> io::Result<libc::flock> {
        let mut lock = libc::flock {
            l_type: libc::F_WRLCK as _,
            l_whence: libc::SEEK_SET as _,
            l_start: slot as _,
            l_len: 1,
            l_pid: 0,
        };
        // SAFETY: both commands take a pointer to a `flock`, which outlives the call.
        match unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut lock) } {
            0 => Ok(lock),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// A shared mapping of part of the file.
pub struct Mapping {
    base: NonNull<u8>,
    bytes: usize,
}

// SAFETY: a mapping belongs to the process and not to a thread.
unsafe impl Send for Mapping {}
// SAFETY: a shared reference gives only atomics and bytes that the ring protocol holds still.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn new(file: &File, offset: usize, bytes: usize) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a free address, and the advice covers only the new mapping.
        let base = unsafe {
            let null = std::ptr::null_mut();
            let base = rustix::mm::mmap(
                null,
                bytes,
                protection,
                MapFlags::SHARED,
                &file.0,
                offset as u64,
            )?;
            // A core file has no use for rings, and writing one would fill their holes.
            let _ = rustix::mm::madvise(base, bytes, Advice::LinuxDontDump);
            base
        };
        Ok(Self { base: NonNull::new(base.cast()).ok_or(io::ErrorKind::OutOfMemory)?, bytes })
    }

    pub fn range(&self) -> Range<usize> {
        self.base.addr().get()..self.base.addr().get() + self.bytes
    }

    #[inline]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8) && offset + 8 <= self.bytes);
        // SAFETY: the word is aligned and inside the mapping, which outlives the reference.
        unsafe { AtomicU64::from_ptr(self.base.as_ptr().add(offset).cast()) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping's own, and no reference into it outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.base.as_ptr().cast(), self.bytes) };
    }
}

pub struct RingMemory {
    mapping: Mapping,
    lines: u64,
}

impl RingMemory {
    pub fn range(&self) -> Range<usize> {
        self.mapping.range()
    }

    #[inline]
    fn word(&self, word: Word) -> &AtomicU64 {
        self.mapping.word(match word {
            Word::Head => 0,
            Word::Stalled => 8,
            Word::Bound => 16,
            Word::Stamp(line) => RING_HEADER_BYTES + line * LINE_BYTES,
        })
    }

    #[inline]
    fn body(&self, line: usize, length: usize) -> *mut u8 {
        let offset = RING_HEADER_BYTES + line * LINE_BYTES + STAMP_BYTES;
        assert!(offset + length <= self.mapping.bytes);
        self.mapping.base.as_ptr().wrapping_add(offset)
    }
}

impl Memory for RingMemory {
    #[inline]
    fn lines(&self) -> u64 {
        self.lines
    }

    #[inline]
    fn load(&self, word: Word, order: Ordering) -> u64 {
        self.word(word).load(order)
    }

    #[inline]
    fn store(&self, word: Word, value: u64, order: Ordering) {
        self.word(word).store(value, order);
    }

    #[inline]
    fn swap(&self, word: Word, value: u64) -> u64 {
        self.word(word).swap(value, Ordering::AcqRel)
    }

    #[inline]
    fn fence(&self) {
        fence(Ordering::SeqCst);
    }

    #[inline]
    fn prefetch(&self, line: usize, to_write: bool) {
        let at = self.body(line, 0);
        // SAFETY: a prefetch reads and changes nothing, and a processor that lacks one ignores it.
        unsafe {
            match to_write {
                true => {
                    asm!("prefetchw [{}]", in(reg) at, options(nostack, readonly, preserves_flags))
                }
                false => {
                    asm!("prefetcht0 [{}]", in(reg) at, options(nostack, readonly, preserves_flags))
                }
            }
        }
    }

    #[inline]
    fn fill(&mut self, line: usize, length: usize, write: impl FnOnce(&mut [u8])) {
        // SAFETY: `body` checks the bounds, and the reader does not look past an unwritten stamp.
        write(unsafe { std::slice::from_raw_parts_mut(self.body(line, length), length) });
    }

    #[inline]
    fn view<T>(&self, line: usize, length: usize, read: impl FnOnce(&[u8]) -> T) -> T {
        // SAFETY: `body` checks the bounds, and the writer does not pass the head.
        read(unsafe { std::slice::from_raw_parts(self.body(line, length), length) })
    }
}
