//! The pages that `MADV_GUARD_INSTALL` has made fault, as glibc 2.42 does below each thread's stack. No mapping shows them.

use std::os::fd::{AsRawFd, OwnedFd};

use crate::dump::{GUARD, each_entry, open_pagemap};
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::shared::image::{ADDRESS_END, Span};
use crate::shared::sys::{Attempt, Errno, PAGE, syscall};
use crate::shared::text::Failure;

pub struct Guards(List<Span>);

impl Guards {
    pub fn find() -> Result<Guards, Failure> {
        // The kernel checks that it knows the advice before it finds that there is nothing to do.
        if guard(Span::default()).is_err() {
            return Ok(Guards(List::new()));
        }
        let pagemap = open_pagemap()?;
        scan(&pagemap).or_else(|_| read(&pagemap)).map(Guards)
    }

    /// An older kernel has no such guards, and locked memory takes none. Pages without access fault alike.
    pub fn install(&self) -> Result<(), Failure> {
        self.0.iter().try_for_each(|&span| {
            // SAFETY: the program keeps nothing there.
            let forbid = |_| unsafe {
                syscall!(libc::SYS_mprotect, span.start, span.length(), libc::PROT_NONE)
            };
            guard(span).or_else(forbid).map(drop).or_cannot("make a guard page on the target")
        })
    }
}

fn guard(span: Span) -> Result<usize, Errno> {
    const MADV_GUARD_INSTALL: usize = 102;
    // SAFETY: the callers name no page that holds anything.
    unsafe { syscall!(libc::SYS_madvise, span.start, span.length(), MADV_GUARD_INSTALL) }
}

/// Has the kernel search, which passes over what was only reserved.
fn scan(pagemap: &OwnedFd) -> Result<List<Span>, Failure> {
    const PAGEMAP_SCAN: usize = 0xc060_6610;
    const PAGE_IS_GUARD: usize = 1 << 8;
    const WALK_END: usize = 4;
    let (mut spans, mut start) = (List::new(), 0);
    while start < ADDRESS_END {
        let mut found = [[0usize; 3]; 64];
        let (place, room) = (found.as_mut_ptr() as usize, found.len());
        let mut request =
            [96, 0, start, ADDRESS_END, 0, place, room, 0, 0, PAGE_IS_GUARD, 0, PAGE_IS_GUARD];
        // SAFETY: `request` is a `pm_scan_arg`, and `found` has so many `page_region`s as it says.
        let count = unsafe {
            syscall!(libc::SYS_ioctl, pagemap.as_raw_fd(), PAGEMAP_SCAN, request.as_mut_ptr())
        };
        for &[start, end, _] in &found[..count.or_cannot("scan the pagemap")?] {
            spans.push(Span { start, end })?;
        }
        start = request[WALK_END];
    }
    Ok(spans)
}

/// For a kernel that cannot search for them.
fn read(pagemap: &OwnedFd) -> Result<List<Span>, Failure> {
    let (mut spans, mut pushed) = (List::new(), Ok(()));
    mappings::each(|region| match region.classify()? {
        Kind::Kernel => Ok(()),
        _ => each_entry(pagemap, region.span, |start, entry| {
            if entry & GUARD != 0 {
                pushed = pushed.and(spans.push(Span { start, end: start + PAGE }));
            }
            Ok(())
        })
        .or_cannot("read the pagemap"),
    })?;
    pushed.map(|()| spans)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_the_pagemap_finds_what_the_kernels_search_does() {
        let (mut pages, pagemap) = (List::new(), open_pagemap().unwrap());
        pages.grow(3 * PAGE).unwrap();
        let start = pages.as_ptr() as usize + PAGE;
        let made = guard(Span { start, end: start + PAGE });
        // An older kernel has nothing to compare.
        let (Ok(_), Ok(searched)) = (made, scan(&pagemap)) else { return };
        for found in [searched, read(&pagemap).unwrap()] {
            assert_eq!(
                Vec::from_iter(found.iter().map(|it| (it.start, it.length()))),
                [(start, PAGE)]
            );
        }
    }
}
