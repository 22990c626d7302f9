//! A carrier's own mapping of all of a segment, through which its pages go into the image.
//!
//! In a new copy the same addresses are private memory that holds those pages.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::fs::{self, MemfdFlags, Mode, OFlags};
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use super::holdings::Holding;
use crate::descriptors::reopen;
use crate::dump::is_zero;
use crate::list::List;
use crate::shared::image::{READ, Span};
use crate::shared::sys::{Attempt, Errno, PAGE, syscall};
use crate::shared::text::Failure;
use crate::{birth, mappings};

/// A new copy holds this much of a segment twice.
const COPIED_PAGES_MAX: usize = 1024;

pub struct Window {
    span: Span,
    /// Where in the segment it begins.
    offset: usize,
    /// The segment's length.
    pub size: usize,
    /// For each page, the lowest bit says whether it may hold data.
    pages: List<u8>,
}

impl Window {
    pub fn onto_file(number: RawFd) -> Result<Window, Failure> {
        let file = reopen(number, OFlags::RDONLY).or_cannot("open its shared memory")?;
        let status = fs::fstat(&file).or_cannot("measure its shared memory")?;
        let size = status.st_size as usize;
        let length = size.next_multiple_of(PAGE).max(PAGE);
        // SAFETY: the kernel chooses the place.
        let start = unsafe {
            mm::mmap(std::ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, &file, 0)
        };
        let start = start.or_cannot("map its shared memory")? as usize;
        let span = Span { start, end: start + length };
        Window { span, offset: 0, size, pages: List::new() }.with_pages(status.st_dev)
    }

    /// Takes over a new attachment of a System V segment.
    pub fn of_attachment(span: Span) -> Result<Window, Failure> {
        let (this, mut device) =
            (Window { span, offset: 0, size: span.length(), pages: List::new() }, 0);
        mappings::each(|region| {
            device = if region.span.start == span.start { region.inode.0 } else { device };
            Ok(())
        })?;
        this.with_pages(device)
    }

    /// From where a mapping begins to the segment's end, which other processes may reach.
    pub fn around(holding: &Holding) -> Result<Window, Failure> {
        let (mapping, offset) = (holding.span(), holding.offset);
        let what = "map all of its shared memory";
        // With no old length this leaves the old mapping as it is.
        let span =
            remap(Span { end: mapping.start, ..mapping }, mapping.length()).or_cannot(what)?;
        let mut this = Window { span, offset, size: 0, pages: List::new() };
        // SAFETY: the mapping is this window's own.
        unsafe { syscall!(libc::SYS_mprotect, span.start, span.length(), READ) }.or_cannot(what)?;
        while exists(this.span.end - PAGE).or_cannot(what)? {
            this.span = remap(this.span, 2 * this.span.length()).or_cannot(what)?;
        }
        let (mut least, mut most) = (0, this.span.length() / PAGE - 1);
        while least < most {
            let middle = least.midpoint(most);
            match exists(this.span.start + middle * PAGE).or_cannot(what)? {
                true => least = middle + 1,
                false => most = middle,
            }
        }
        this.size = offset + least * PAGE;
        this.with_pages(holding.segment().0)
    }

    /// To read a hole would fill it, so only what the kernel has is read. It calls a page absent that is in swap, or on a disk.
    fn with_pages(mut self, device: u64) -> Result<Window, Failure> {
        self.pages.grow((self.size - self.offset).div_ceil(PAGE))?;
        look(self.span.start, &mut self.pages).or_cannot("examine its shared memory")?;
        let mut is_swapped = false;
        if crate::procfs::field(format_args!("/proc/meminfo"), "SwapTotal:", 10) != Some(0) {
            mappings::each_with_advice(|region| {
                is_swapped |= region.is_swapped && region.span.range().contains(&self.span.start);
                Ok(())
            })?;
        }
        if is_swapped || !is_plain_memory(device) {
            self.pages.fill(1);
        }
        Ok(self)
    }

    /// The address of each page that is not all zeros.
    pub fn data(&self) -> impl Iterator<Item = usize> {
        self.data_among(0..self.pages.len())
    }

    fn data_among(&self, pages: std::ops::Range<usize>) -> impl Iterator<Item = usize> {
        let present = pages.filter(|&at| self.pages[at] & 1 == 1);
        present.map(|at| self.span.start + at * PAGE).filter(|&page| !is_zero(page))
    }

    /// A new copy moves the pages into the segment's new file with this.
    pub fn empty_into(&self, file: BorrowedFd) -> Result<(), Errno> {
        fs::ftruncate(file, self.size as u64)?;
        self.empty(|run| self.write(file, run))
    }

    /// The same for a new mapping of all of the segment.
    pub fn empty_into_memory(&self, place: Span) -> Result<(), Errno> {
        assert_eq!(place.length(), self.span.length());
        self.empty(|run| {
            let to = (place.start + run.start - self.span.start) as *mut u8;
            // SAFETY: the run is within this window, and the place is as long.
            unsafe { to.copy_from_nonoverlapping(run.start as *const u8, run.length()) };
            Ok(())
        })
    }

    /// Moves that mapping to where the emptied window was.
    pub fn keep_until_dropped(&self, place: Span) -> Result<(), Errno> {
        let (length, how) = (self.span.length(), libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED);
        // SAFETY: only this window's own pages are replaced.
        unsafe { syscall!(libc::SYS_mremap, place.start, length, length, how, self.span.start) }
            .map(drop)
    }

    fn empty(&self, write: impl Fn(Span) -> Result<(), Errno>) -> Result<(), Errno> {
        for first in (0..self.pages.len()).step_by(COPIED_PAGES_MAX) {
            let part = first..self.pages.len().min(first + COPIED_PAGES_MAX);
            let mut data = self.data_among(part.clone()).peekable();
            while let Some(start) = data.next() {
                let mut end = start + PAGE;
                while data.next_if_eq(&end).is_some() {
                    end += PAGE;
                }
                write(Span { start, end })?;
            }
            let start = (self.span.start + first * PAGE) as *mut _;
            // SAFETY: these pages are this window's own, and are not read again.
            unsafe { mm::madvise(start, part.len() * PAGE, Advice::LinuxDontNeed) }?;
        }
        Ok(())
    }

    fn write(&self, file: BorrowedFd, mut run: Span) -> Result<(), Errno> {
        run.end = run.end.min(self.span.start + self.size - self.offset);
        while run.start < run.end {
            let place = self.offset + run.start - self.span.start;
            // SAFETY: the call only reads the window.
            run.start += unsafe {
                syscall!(libc::SYS_pwrite64, file.as_raw_fd(), run.start, run.length(), place)
            }?;
        }
        Ok(())
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // SAFETY: the mapping is this window's own.
        let _ = unsafe { mm::munmap(self.span.start as *mut _, self.span.length()) };
    }
}

/// Whether this is the device of memfds, or a tmpfs at /dev/shm. Huge pages are on neither.
fn is_plain_memory(device: u64) -> bool {
    let is_it = |file: OwnedFd| {
        fs::fstatfs(&file).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC)
            && birth::identify(file.as_fd()).is_some_and(|((found, _), _)| found == device)
    };
    fs::memfd_create(c"", MemfdFlags::CLOEXEC).is_ok_and(is_it)
        || fs::open(c"/dev/shm", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).is_ok_and(is_it)
}

/// `old` must be empty, or a window's.
fn remap(old: Span, length: usize) -> Result<Span, Errno> {
    // SAFETY: nothing refers to the old place.
    let start = unsafe {
        syscall!(libc::SYS_mremap, old.start, old.length(), length, libc::MREMAP_MAYMOVE)
    }?;
    Ok(Span { start, end: start + length })
}

/// Whether a readable page lies before its file's end.
fn exists(page: usize) -> Result<bool, Errno> {
    // SAFETY: this only faults the page in.
    match unsafe { syscall!(libc::SYS_madvise, page, PAGE, libc::MADV_POPULATE_READ) } {
        Err(Errno(libc::EFAULT)) => Ok(false),
        other => other.map(|_| true),
    }
}

fn look(start: usize, pages: &mut [u8]) -> Result<(), Errno> {
    // SAFETY: the kernel writes one byte for each page.
    unsafe { syscall!(libc::SYS_mincore, start, pages.len() * PAGE, pages.as_mut_ptr()) }.map(drop)
}

/// How much of a mapping is in memory. A running process may have unmapped it since.
pub fn resident_bytes(mapping: Span) -> u64 {
    let mut pages = [0; PAGE];
    let count = |start: usize| {
        let pages = &mut pages[..PAGE.min((mapping.end - start) / PAGE)];
        look(start, pages).map_or(0, |()| pages.iter().filter(|&&page| page & 1 == 1).count())
    };
    (mapping.range().step_by(PAGE * PAGE).map(count).sum::<usize>() * PAGE) as u64
}
