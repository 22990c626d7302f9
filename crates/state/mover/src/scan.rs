//! Reads a running rank's pages from outside, to find those that could go ahead of it.
//!
//! The rank may change a page at any moment. That is harmless, since pages go by their content and
//! the image decides what the rank holds.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;

pub use causeway_checkpoint::carrier::rank_pid;
use causeway_checkpoint::carrier::{self, PAGE};

use crate::ArrivalPages;
use crate::pages::{Key, Offer, Page, Seed};

/// The most pages that one rank offers: 8 GiB of memory, and 16 MiB of keys.
pub const OFFERED_PAGES_MAX: usize = 1 << 21;
const BATCH_PAGES: usize = 64;

/// The distinct pages that a rank had written when it was scanned.
pub struct Scan {
    memory: File,
    seed: Seed,
    arrival_pages: Option<ArrivalPages>,
    /// The settled ones first, and otherwise in the order of their addresses.
    pages: Vec<Seen>,
}

#[derive(Clone, Copy)]
struct Seen {
    key: Key,
    address: usize,
    is_settled: bool,
}

impl Scan {
    /// This fails where the kernel does not let an agent read its own descendants.
    pub fn of(pid: u32, seed: Seed, arrival_pages: Option<ArrivalPages>) -> io::Result<Scan> {
        Self::of_some(pid, seed, arrival_pages, |_| true)
    }

    /// Reads only the pages whose addresses are `wanted`.
    pub fn of_some(
        pid: u32,
        seed: Seed,
        arrival_pages: Option<ArrivalPages>,
        wanted: impl Fn(usize) -> bool,
    ) -> io::Result<Scan> {
        let pagemap = File::open(format!("/proc/{pid}/pagemap"))?;
        let memory = File::open(format!("/proc/{pid}/mem"))?;
        let mut scan = Scan { memory, seed, arrival_pages, pages: Vec::new() };
        let maps = fs::read(format!("/proc/{pid}/maps"))?;
        let mut batch = vec![[0; PAGE]; BATCH_PAGES];
        for range in maps.split(|&byte| byte == b'\n').filter_map(carrier::writable_range) {
            for start in range.clone().step_by(BATCH_PAGES * PAGE) {
                if scan.pages.len() + BATCH_PAGES <= OFFERED_PAGES_MAX {
                    scan.add(
                        &pagemap,
                        start..range.end.min(start + BATCH_PAGES * PAGE),
                        &wanted,
                        &mut batch,
                    )?;
                }
            }
        }
        scan.pages.sort_unstable_by_key(|page| page.key);
        scan.pages.dedup_by_key(|page| page.key);
        scan.pages.sort_unstable_by_key(|page| (!page.is_settled, page.address));
        Ok(scan)
    }

    fn add(
        &mut self,
        pagemap: &File,
        range: Range<usize>,
        wanted: impl Fn(usize) -> bool,
        batch: &mut [Page],
    ) -> io::Result<()> {
        let entries = &mut [[0; 8]; BATCH_PAGES][..range.len() / PAGE];
        pagemap.read_exact_at(entries.as_flattened_mut(), (range.start / PAGE * 8) as u64)?;
        let is_read = |(entry, address): (&[u8; 8], usize)| {
            carrier::is_written(u64::from_ne_bytes(*entry)) && wanted(address)
        };
        let reads = Vec::from_iter(entries.iter().zip(range.clone().step_by(PAGE)).map(is_read));
        let mut address = range.start;
        for run in reads.chunk_by(bool::eq) {
            let pages = &mut batch[..run.len()];
            // The rank may have unmapped them since.
            if run[0] && self.memory.read_exact_at(pages.as_flattened_mut(), address as u64).is_ok()
            {
                let found = pages
                    .iter()
                    .zip((address..).step_by(PAGE))
                    .filter(|(page, _)| **page != [0; PAGE]);
                self.pages.extend(found.map(|(page, address)| {
                    Seen {
                        key: self.seed.key(page),
                        address,
                        is_settled: self
                            .arrival_pages
                            .as_ref()
                            .is_some_and(|arrival_pages| arrival_pages.holds(page)),
                    }
                }));
            }
            address += run.len() * PAGE;
        }
        Ok(())
    }

    /// A rank that goes to its node alone offers only its settled pages.
    pub fn offer(&self, has_company: bool) -> Offer {
        let settled = self.pages.partition_point(|page| page.is_settled);
        let offered = if has_company { &self.pages[..] } else { &self.pages[..settled] };
        Offer { keys: offered.iter().map(|page| page.key).collect(), settled }
    }

    fn read(&self, Seen { key, address, .. }: Seen) -> Option<Page> {
        let mut page = [0; PAGE];
        self.memory.read_exact_at(&mut page, address as u64).ok()?;
        (self.seed.key(&page) == key).then_some(page)
    }

    /// The pages at these positions among the keys, but for those that have changed since.
    pub fn supply(self, positions: Vec<usize>) -> impl Read + Send + 'static {
        let pages =
            positions.into_iter().filter_map(move |position| self.read(*self.pages.get(position)?));
        Supply { pages, page: VecDeque::new() }
    }
}

struct Supply<I> {
    pages: I,
    page: VecDeque<u8>,
}

impl<I: Iterator<Item = Page>> Read for Supply<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.page.is_empty() {
            self.page.extend(self.pages.next().as_ref().map_or(&[][..], |page| page));
        }
        self.page.read(buffer)
    }
}
