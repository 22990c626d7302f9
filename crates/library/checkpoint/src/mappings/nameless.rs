//! Mappings of files that have lost their names. They arrive as anonymous memory, which turns to zeros when a program
//! gives it back to the kernel, so a new copy puts a file behind each again.

use std::os::fd::AsRawFd;

use rustix::fs::{self, MemfdFlags};
use rustix::mm::{self, MapFlags, ProtFlags};

use crate::dump::{is_backed, is_zero};
use crate::list::List;
use crate::mappings::{self, Kind, Region};
use crate::shared::image::{Mapping, READ, Span, WRITE};
use crate::shared::sys::{Attempt, Errno, PAGE, syscall};
use crate::shared::text::Failure;

/// A new copy holds this much of a mapping twice.
const COPIED_BYTES_MAX: usize = 4 << 20;

struct Nameless {
    /// It ends with its file.
    span: Span,
    protection: usize,
    advice: u64,
}

pub struct NamelessMappings(List<Nameless>);

impl NamelessMappings {
    /// A mapping that can be written stays anonymous: each page that the program wrote would take memory twice.
    pub fn save() -> Result<Self, Failure> {
        let is_nameless = |region: &Region| {
            region.name.starts_with(b"/")
                && region.protection & (READ | WRITE) == READ
                && matches!(region.classify(), Ok(Kind::Copied))
        };
        let mut all = List::new();
        mappings::each_chosen_with_advice(is_nameless, |region| {
            let Region { protection, advice, .. } = *region;
            all.push(Nameless { span: backed_part(region), protection, advice })
        })?;
        Ok(Self(all))
    }

    /// Call this before the [`Views`](crate::views::Views) are mapped, which replace some of these.
    pub fn restore(&self) -> Result<(), Failure> {
        self.0.iter().try_for_each(Nameless::restore).or_cannot("map a deleted file on the target")
    }
}

impl Nameless {
    fn restore(&self) -> Result<(), Errno> {
        let file = fs::memfd_create(c"causeway-mapped", MemfdFlags::CLOEXEC)?;
        fs::ftruncate(&file, self.span.length() as u64)?;
        let protection = ProtFlags::from_bits_retain(self.protection as u32);
        let flags = MapFlags::PRIVATE | MapFlags::FIXED;
        for start in self.span.range().step_by(COPIED_BYTES_MAX) {
            let part = start..self.span.end.min(start + COPIED_BYTES_MAX);
            for page in part.clone().step_by(PAGE).filter(|&page| !is_zero(page)) {
                let offset = page - self.span.start;
                // SAFETY: the call only reads the page.
                if unsafe { syscall!(libc::SYS_pwrite64, file.as_raw_fd(), page, PAGE, offset) }?
                    < PAGE
                {
                    return Err(Errno(libc::ENOSPC));
                }
            }
            let offset = (start - self.span.start) as u64;
            // SAFETY: the file holds the same bytes, and nothing can write to them.
            unsafe { mm::mmap(start as *mut _, part.len(), protection, flags, &file, offset) }?;
        }
        Mapping::advise(self.span, self.advice);
        Ok(())
    }
}

/// The pages of a readable mapping that lie before its file's end.
fn backed_part(region: &Region) -> Span {
    let (start, mut least, mut most) = (region.span.start, 0, region.span.length() / PAGE);
    while least < most {
        let middle = usize::midpoint(least, most);
        match is_backed(start + middle * PAGE, region) {
            true => least = middle + 1,
            false => most = middle,
        }
    }
    Span { start, end: start + least * PAGE }
}
