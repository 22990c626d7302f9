//! Writes the calling process's image to a socket, straight from its memory.

use std::os::fd::{OwnedFd, RawFd};

use rustix::fs::{Mode, OFlags};

use crate::lending::Lender;
use crate::mappings::{self, Kind, Region};
use crate::segments::Segments;
use crate::shared::image::{Fingerprint, Header, Index, Mapping, Opening, READ, Record, Run, Span};
use crate::shared::sys::{self, Attempt, Errno, PAGE, syscall};
use crate::shared::text::{Failure, PathText};
use crate::views::Views;

// Bits of a pagemap entry.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const FROM_FILE: u64 = 1 << 61;
pub const GUARD: u64 = 1 << 58;

/// `openings` gives the flags and the path of each [`Opening`].
pub fn write<'a>(
    socket: RawFd,
    header: &Header,
    (views, segments): (&Views, &Segments),
    openings: impl Iterator<Item = (OFlags, &'a [u8])>,
) -> Result<(), Failure> {
    let pagemap = open_pagemap()?;
    // The restorer can begin with the header, and the mappings take milliseconds to list.
    sys::send(socket, header.bytes()).or_cannot("send the image")?;
    let sent = size_of::<Header>();
    let mut table = Table { socket, page: [0; PAGE], sent, length: sent };
    for (flags, path) in openings {
        table.push(Opening { flags: flags.bits() as usize, path_length: path.len() }.bytes())?;
        table.push(path)?;
    }
    write_mappings(table, &pagemap, views)?;
    let mut pages = Pages {
        socket,
        lender: Lender::new(socket),
        pagemap: &pagemap,
        index: Index::zeroed(),
        bytes: 0,
    };
    mappings::each(|region| match region.classify()? {
        Kind::Kernel | Kind::Segment | Kind::File { shared: true } => Ok(()),
        _ if views.contains(region) => Ok(()),
        kind => pages.add_region(region, kind).or_cannot("send the image"),
    })?;
    segments.pages().try_for_each(|page| pages.add_page(page, READ)).or_cannot("send the image")?;
    let end = Index::zeroed();
    let sent = pages.flush().and_then(|()| pages.lender.await_return());
    sent.and_then(|()| sys::send(socket, end.bytes())).or_cannot("send the image")
}

fn write_mappings(mut table: Table, pagemap: &OwnedFd, views: &Views) -> Result<(), Failure> {
    let mut last = (PathText::EMPTY, Fingerprint::default());
    mappings::each_with_advice(|region| {
        let mut mapping = Mapping { advice: region.advice, ..Mapping::zeroed() };
        (mapping.span, mapping.protection) = (region.span, region.protection);
        mapping.kind = match region.classify()? {
            Kind::Kernel => return Ok(()),
            _ if views.contains(region) => Mapping::ANONYMOUS,
            Kind::Anonymous | Kind::Copied | Kind::Segment => Mapping::ANONYMOUS,
            Kind::Stack => Mapping::STACK,
            Kind::File { shared: false } => Mapping::PRIVATE_FILE,
            Kind::File { shared: true } => Mapping::SHARED_FILE,
        };
        if !mapping.has_file() {
            return table.push(mapping.bytes());
        }
        if last.0.bytes() != region.name {
            let path = PathText::from_bytes(region.name);
            last = (path, fingerprint(region, &path, pagemap)?);
        }
        let path = region.original_path();
        (mapping.offset, mapping.fingerprint, mapping.path_length) =
            (region.offset, last.1, path.len());
        mapping.inode = region.inode.1;
        table.push(mapping.bytes())?;
        table.push(path)
    })?;
    table.push(Mapping::zeroed().bytes())?;
    table.push(&[0; PAGE][..(PAGE - table.length) % PAGE])
}

/// Memory shows the file that is really mapped, and costs no round trip to a file server.
fn fingerprint(
    region: &Region,
    path: &PathText,
    pagemap: &OwnedFd,
) -> Result<Fingerprint, Failure> {
    let (first, mut entry) = (region.span.start, [0; 8]);
    rustix::io::pread(pagemap, &mut entry, (first / PAGE * 8) as u64)
        .or_cannot("read the pagemap")?;
    let is_original = region.offset == 0 && !is_written(u64::from_ne_bytes(entry));
    if is_original && region.protection & READ != 0 && is_backed(first, region) {
        // SAFETY: the page is readable, and no other thread runs.
        return Ok(Fingerprint::of(unsafe { &*(first as *const [u8; PAGE]) }));
    }
    Ok(Fingerprint::open(path.as_c_str()).or_cannot(format_args!("read {path}"))?.1)
}

struct Table {
    socket: RawFd,
    page: [u8; PAGE],
    /// So much of the page's start has gone already.
    sent: usize,
    length: usize,
}

impl Table {
    fn push(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        for &byte in bytes {
            self.page[self.length] = byte;
            self.length = (self.length + 1) % PAGE;
            if self.length == 0 {
                let unsent = &self.page[core::mem::take(&mut self.sent)..];
                sys::send(self.socket, unsent).or_cannot("send the image")?;
            }
        }
        Ok(())
    }
}

struct Pages<'a> {
    socket: RawFd,
    lender: Lender,
    pagemap: &'a OwnedFd,
    index: Index,
    /// In the runs of the index.
    bytes: usize,
}

impl Pages<'_> {
    /// Pages are chosen by what the kernel says of them, never by protection: RELRO pages and even
    /// inaccessible ones hold data.
    fn add_region(&mut self, region: &Region, kind: Kind) -> Result<(), Errno> {
        if region.protection & READ != 0 {
            return self.add_readable_region(region, kind);
        }
        protect(region.span, READ)?;
        let result = self.add_readable_region(region, kind).and_then(|()| self.flush());
        protect(region.span, region.protection).and(result)
    }

    fn add_readable_region(&mut self, region: &Region, kind: Kind) -> Result<(), Errno> {
        each_entry(self.pagemap, region.span, |page, entry| {
            let wanted = match kind {
                Kind::File { .. } => is_written(entry),
                Kind::Copied => is_backed(page, region) && !is_zero(page),
                _ => is_written(entry) && !is_zero(page),
            };
            if wanted { self.add_page(page, region.protection) } else { Ok(()) }
        })
    }

    fn add_page(&mut self, page: usize, protection: usize) -> Result<(), Errno> {
        if self.index.count == Index::RUNS_MAX || self.bytes >= Index::BYTES_MAX {
            self.flush()?;
        }
        self.bytes += PAGE;
        match self.index.runs[..self.index.count].last_mut() {
            Some(run) if run.span.end == page && run.protection == protection => {
                run.span.end += PAGE
            }
            _ => {
                let span = Span { start: page, end: page + PAGE };
                self.index.runs[self.index.count] = Run { span, protection };
                self.index.count += 1;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<(), Errno> {
        if self.index.count > 0 {
            sys::send(self.socket, self.index.bytes())?;
            for run in &self.index.runs[..self.index.count] {
                self.lender.send(run.span)?;
            }
            (self.index, self.bytes) = (Index::zeroed(), 0);
        }
        Ok(())
    }
}

pub fn open_pagemap() -> Result<OwnedFd, Failure> {
    rustix::fs::open(c"/proc/self/pagemap", OFlags::CLOEXEC, Mode::empty())
        .or_cannot("open /proc/self/pagemap")
}

/// Visits each page's address with its entry.
pub fn each_entry(
    pagemap: &OwnedFd,
    span: Span,
    mut visit: impl FnMut(usize, u64) -> Result<(), Errno>,
) -> Result<(), Errno> {
    let mut buffer = [0; 2 * PAGE];
    for first in span.range().step_by(buffer.len() / 8 * PAGE) {
        let count = ((span.end - first) / PAGE).min(buffer.len() / 8);
        let entries = &mut buffer[..count * 8];
        if rustix::io::pread(pagemap, &mut *entries, (first / PAGE * 8) as u64)? != count * 8 {
            return Err(Errno(libc::EIO));
        }
        for (page, &entry) in (first..).step_by(PAGE).zip(entries.as_chunks().0) {
            visit(page, u64::from_ne_bytes(entry))?;
        }
    }
    Ok(())
}

/// Whether a pagemap entry shows a page that only the process has.
pub fn is_written(entry: u64) -> bool {
    entry & (PRESENT | SWAPPED) != 0 && entry & (FROM_FILE | GUARD) == 0
}

fn protect(span: Span, protection: usize) -> Result<(), Errno> {
    // SAFETY: no other thread runs, and the old protection is back before any does.
    unsafe { syscall!(libc::SYS_mprotect, span.start, span.length(), protection) }.map(drop)
}

/// Whether a page can be read. One past the end of its file cannot.
pub fn is_backed(page: usize, region: &Region) -> bool {
    // SAFETY: this only faults the page in.
    let touch = || unsafe { syscall!(libc::SYS_madvise, page, PAGE, libc::MADV_POPULATE_READ) };
    region.name == b"[vdso]" || touch() != Err(Errno(libc::EFAULT))
}

pub fn is_zero(page: usize) -> bool {
    // SAFETY: the page is mapped and readable. The reads are volatile since it may be this very stack.
    let word = |at| unsafe { (page as *const u64).add(at).read_volatile() };
    // A cache line at a time, without a branch for each word.
    (0..PAGE / 8).step_by(8).all(|at| {
        word(at)
            | word(at + 1)
            | word(at + 2)
            | word(at + 3)
            | word(at + 4)
            | word(at + 5)
            | word(at + 6)
            | word(at + 7)
            == 0
    })
}
