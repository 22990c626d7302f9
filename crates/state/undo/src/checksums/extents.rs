//! The console's side of the checksums of one file.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

use rangemap::{RangeMap, RangeSet};

use super::{Author, Content, Extent, Handle, checksum_in, intersection};
use crate::disk;
use crate::record::BLOCK_BYTES;

/// What all ledgers say, each line with the number of its ledger.
#[derive(Default)]
pub struct Extents(Vec<(usize, Extent)>);

#[derive(Default)]
pub struct Share {
    bytes: RangeSet<u64>,
    sum: u32,
}

/// A merge that has stopped half-way leaves one author's lines in two ledgers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ShareId {
    ledger: usize,
    author: Author,
    block: u64,
}

impl ShareId {
    fn of((ledger, extent): &(usize, Extent)) -> Self {
        Self { ledger: *ledger, author: extent.author, block: extent.bytes.start / BLOCK_BYTES }
    }
}

impl Extents {
    pub fn add(&mut self, ledger: usize, extent: Extent) {
        self.0.extend((!extent.bytes.is_empty()).then_some((ledger, extent)));
    }

    /// Whether one of the ledgers is that of the writer which made the file.
    pub fn has_maker(&self) -> bool {
        self.0.iter().any(|(_, extent)| extent.author.made_the_file)
    }

    /// Whether this is the file, and the job has changed no other with its number.
    pub fn are_all_of(&self, file: &Path, is_local: bool) -> bool {
        let handles = self.0.iter().filter_map(|(_, extent)| extent.author.handle);
        Handle::of(file, is_local).is_some_and(|it| HashSet::from([it]) == handles.collect())
    }

    /// The shares that this file must still hold. Other files may have had its number.
    pub fn shares_in(&self, file: &Path, is_local: bool) -> Vec<Share> {
        let Some(handle) = Handle::of(file, is_local) else { return Vec::new() };
        let handles: HashSet<_> = self.0.iter().map(|(_, extent)| extent.author.handle).collect();
        let is_other = |it: Handle| it.is_local == is_local && it != handle;
        let lines = self.0.iter().filter(|(_, extent)| !extent.author.handle.is_some_and(is_other));
        // Where handles cannot be compared, this is the file if the job has written only one.
        let is_it = |it: Handle| it == handle || handles.len() == 1;
        let shares = intact_shares(lines.collect()).into_iter();
        shares.filter(|(id, _)| id.author.handle.is_some_and(is_it)).map(|(_, it)| it).collect()
    }

    /// Lines that say the same, with all of each writer's intervals as one.
    pub fn merged(&self) -> Vec<Extent> {
        let (intact, mut latest) = (intact_shares(self.0.iter().collect()), HashMap::new());
        for (_, Extent { author, .. }) in &self.0 {
            let merged = latest.entry((author.writer, author.handle)).or_insert(*author);
            merged.serial = merged.serial.max(author.serial);
            merged.made_the_file |= author.made_the_file;
        }
        let mut shares = HashMap::<_, Share>::new();
        let mut others = HashMap::<_, RangeSet<u64>>::new();
        for line @ (_, Extent { author, bytes, content }) in &self.0 {
            let (id, author) = (ShareId::of(line), latest[&(author.writer, author.handle)]);
            let ranges = match *content {
                Content::Summed(sum) if intact.contains_key(&id) => {
                    let share = shares.entry((author, id.block)).or_default();
                    share.sum ^= sum;
                    &mut share.bytes
                }
                Content::Summed(_) => others.entry((author, Content::Displaced)).or_default(),
                content => others.entry((author, content)).or_default(),
            };
            ranges.insert(bytes.clone());
        }
        let shares = shares.into_iter().flat_map(|((author, _), Share { bytes, mut sum })| {
            let mut content = move || Content::Summed(std::mem::take(&mut sum));
            bytes.into_iter().map(move |bytes| Extent { author, bytes, content: content() })
        });
        let others = others.into_iter().flat_map(|((author, content), ranges)| {
            ranges.into_iter().map(move |bytes| Extent { author, bytes, content })
        });
        shares.chain(others).collect()
    }
}

/// The shares that none of the job's other writes can have changed.
fn intact_shares(mut lines: Vec<&(usize, Extent)>) -> HashMap<ShareId, Share> {
    lines.sort_by_key(|(_, extent)| extent.author.serial);
    let (mut latest, mut unknown) = (RangeMap::<u64, Author>::new(), RangeSet::new());
    let mut shares = HashMap::<_, Share>::new();
    for line @ (_, Extent { author, bytes, content }) in lines {
        let others = latest.overlapping(bytes).filter(|(_, other)| other.writer != author.writer);
        unknown.extend(others.map(|(theirs, _)| intersection(theirs, bytes)));
        latest.insert(bytes.clone(), *author);
        match *content {
            Content::Summed(sum) => {
                let share = shares.entry(ShareId::of(line)).or_default();
                share.bytes.insert(bytes.clone());
                share.sum ^= sum;
            }
            Content::Displaced => {}
            Content::Unknown => unknown.insert(bytes.clone()),
        }
    }
    shares.retain(|id, share| {
        share.bytes.iter().all(|bytes| {
            !unknown.overlaps(bytes) && latest.overlapping(bytes).all(|(_, it)| *it == id.author)
        })
    });
    shares
}

impl Share {
    pub fn is_in(&self, path: &Path) -> io::Result<bool> {
        let file = disk::open_afresh(path)?;
        let mut sums = self.bytes.iter().map(|bytes| checksum_in(&file, bytes));
        match sums.try_fold(0, |all, sum| sum.map(|sum| all ^ sum)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            sum => Ok(sum? == self.sum),
        }
    }
}
