//! A writer's side of the checksums of one file.
//!
//! While a call is open, its range is unknown in the ledger, and shares change only under that cover. So a writer
//! that dies at any instant leaves no checksum that is checked and false.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, BufRead};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use causeway_watch::{Edit, Found};
use rangemap::RangeSet;

use super::{Author, Content, Extent, Handle, by_block, checksum, checksum_in, intersection};
use crate::identity::FileId;
use crate::ledger::{Ledger, Line, Slot, WriterId};
use crate::record::BLOCK_BYTES;
use crate::recorder::{Caller, Ending};

/// Past this many lines beyond one a block, scattered writes make whole blocks unknown.
const FRAGMENTS_MAX: usize = 4096;

pub struct Summer {
    id: FileId,
    author: Author,
    /// By block.
    shares: BTreeMap<u64, Vec<Part>>,
    fragments: usize,
    unknown: RangeSet<u64>,
    /// The line that was last added to `unknown`.
    last_unknown: Option<(Range<u64>, Slot)>,
    /// From where on this writer may have displaced others' bytes.
    displaced: Option<(u64, Slot)>,
    calls: HashMap<Caller, OpenWrite>,
    /// The last write and its checksums, until the next edit.
    last: Option<(Range<u64>, Vec<u32>)>,
}

/// The parts of a share may overlap.
struct Part {
    bytes: Range<u64>,
    sum: u32,
    slot: Slot,
}

struct OpenWrite {
    edit: Edit,
    bytes: Range<u64>,
    size_before: u64,
    cover: Slot,
    /// Another open call may write the same bytes, before or after.
    is_raced: bool,
    /// Nothing until its bytes have been asked for, and an error if they could not be summed.
    sums: Option<io::Result<Sums>>,
    /// The checksums of the call before, if that had the same range.
    repeats: Option<Vec<u32>>,
}

/// For each block of a write.
struct Sums {
    new: Vec<u32>,
    /// Of the bytes of this writer's share that it overwrites.
    old: Vec<u32>,
}

impl OpenWrite {
    /// Where its bytes may land.
    fn reach(&self) -> Range<u64> {
        match self.edit {
            Edit::Append { .. } => self.bytes.start..u64::MAX,
            _ => self.bytes.clone(),
        }
    }
}

impl Summer {
    pub fn new(id: FileId, writer: WriterId, made_the_file: bool) -> Self {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let serial = SERIAL.fetch_add(1, Ordering::Relaxed);
        Self {
            id,
            author: Author { writer, serial, handle: None, made_the_file },
            shares: BTreeMap::new(),
            fragments: 0,
            unknown: RangeSet::new(),
            last_unknown: None,
            displaced: None,
            calls: HashMap::new(),
            last: None,
        }
    }

    fn line(&self, bytes: Range<u64>, content: Content) -> Line {
        Line::Extent(self.id, Extent { author: self.author, bytes, content })
    }

    pub fn before(
        &mut self,
        ledger: &mut Ledger,
        caller: Caller,
        file: &Found,
        edit: Edit,
        is_local: bool,
    ) -> io::Result<()> {
        // A call that took long to record is shown again.
        if self.calls.get(&caller).is_some_and(|call| call.edit == edit) {
            return Ok(());
        }
        let handle = Handle::of(&file.path, is_local);
        if handle != self.author.handle {
            let made_the_file = self.author.made_the_file && self.author.handle.is_none();
            *self = Self::new(self.id, self.author.writer, made_the_file);
            self.author.handle = handle;
        }
        let (size_before, last) = (file.stat.stx_size, self.last.take());
        let bytes = match edit {
            Edit::Write { offset, length } => offset..offset.saturating_add(length),
            Edit::Append { length } => size_before..size_before.saturating_add(length),
            Edit::Resize(size) => return self.cut(ledger, size),
            Edit::Map { offset } => return self.give_up(ledger, offset..u64::MAX),
            // No file has this byte. The line only says which file the job has changed.
            Edit::Attributes | Edit::Times => return self.displace(ledger, u64::MAX - 1),
        };
        if bytes.is_empty() {
            return Ok(());
        }
        // This host's idea of the size is right only if no other appends too.
        if matches!(edit, Edit::Append { .. }) && !is_local {
            self.displace(ledger, size_before)?;
        }
        let repeats = last.filter(|(last, _)| *last == bytes).map(|(_, sums)| sums);
        let cover = ledger.reserve();
        let mut call =
            OpenWrite { edit, bytes, size_before, cover, is_raced: false, sums: None, repeats };
        ledger.set(cover, &self.line(call.reach(), Content::Unknown))?;
        call.is_raced = self.race(&call.reach());
        self.calls.insert(caller, call);
        Ok(())
    }

    /// Says whether any open call may write in this range.
    fn race(&mut self, bytes: &Range<u64>) -> bool {
        let mut is_raced = false;
        for call in self.calls.values_mut() {
            if !intersection(&call.reach(), bytes).is_empty() {
                (call.is_raced, is_raced) = (true, true);
            }
        }
        is_raced
    }

    /// Sums the bytes that a caller's open write carries to `file`.
    pub fn carry(&mut self, caller: Caller, file: &Path, source: &mut dyn BufRead) {
        let Some(mut call) = self.calls.remove(&caller) else { return };
        let mut sum = || {
            // The kernel refuses such an offset.
            i64::try_from(call.bytes.end).map_err(io::Error::other)?;
            let new = by_block(call.bytes.clone()).map(|bytes| checksum(source, &bytes));
            let new = new.collect::<io::Result<_>>()?;
            // This also holds if a signal kept the first call from running, and the second is its restart.
            let old =
                call.repeats.take().map_or_else(|| self.overwritten(file, &call.bytes), Ok)?;
            Ok(Sums { new, old })
        };
        if call.sums.is_none() {
            call.sums = Some(sum());
        }
        self.calls.insert(caller, call);
    }

    /// For each block of a range, the checksum of this writer's bytes in it.
    fn overwritten(&self, path: &Path, bytes: &Range<u64>) -> io::Result<Vec<u32>> {
        let mut file = None;
        let in_block = |bytes: Range<u64>| {
            let Some(parts) = self.shares.get(&(bytes.start / BLOCK_BYTES)) else { return Ok(0) };
            if parts.iter().all(|part| intersection(&part.bytes, &bytes) == part.bytes) {
                return Ok(parts.iter().fold(0, |sum, part| sum ^ part.sum));
            }
            let ours = parts.iter().map(|part| intersection(&part.bytes, &bytes));
            let mut sum = 0;
            for bytes in RangeSet::from_iter(ours.filter(|bytes| !bytes.is_empty())) {
                let opened = file.take().map_or_else(|| File::open(path), Ok)?;
                sum ^= checksum_in(file.insert(opened), &bytes)?;
            }
            Ok(sum)
        };
        by_block(bytes.clone()).map(in_block).collect()
    }

    /// Ends a call that has left the file with this `size`.
    pub fn after(
        &mut self,
        ledger: &mut Ledger,
        caller: Caller,
        size: Option<u64>,
        ending: Ending,
    ) -> io::Result<()> {
        let Some(call) = self.calls.remove(&caller) else { return Ok(()) };
        let (end, is_append) = (call.bytes.end, matches!(call.edit, Edit::Append { .. }));
        let has_run = match ending {
            Ending::Returned => true,
            Ending::Exited => false,
            Ending::Presumed => end - call.bytes.start <= BLOCK_BYTES,
        };
        let is_written = call.size_before < end && size == Some(end)
            || has_run && !is_append && size >= Some(end);
        match call.sums {
            Some(Ok(Sums { new, old })) if is_written && !call.is_raced => {
                for (bytes, (new, old)) in by_block(call.bytes.clone()).zip(new.iter().zip(old)) {
                    self.add(ledger, bytes, new ^ old)?;
                }
                self.last = Some((call.bytes, new));
            }
            _ if is_append => {
                self.give_up(ledger, call.bytes.start..size.unwrap_or(u64::MAX).max(end))?
            }
            _ => self.give_up(ledger, call.bytes)?,
        }
        ledger.erase(call.cover)
    }

    /// Adds a range within one block to its share, whose checksum changes by `difference`.
    fn add(&mut self, ledger: &mut Ledger, bytes: Range<u64>, difference: u32) -> io::Result<()> {
        let parts = self.shares.entry(bytes.start / BLOCK_BYTES).or_default();
        let touches = |part: &Part| part.bytes.start <= bytes.end && bytes.start <= part.bytes.end;
        let at = parts.iter().rposition(touches).unwrap_or(parts.len());
        if at == parts.len() {
            self.fragments += usize::from(at > 0);
            if at > 0 && self.fragments > FRAGMENTS_MAX {
                return self.give_up(ledger, bytes);
            }
            parts.push(Part { bytes: bytes.clone(), sum: 0, slot: ledger.reserve() });
        }
        let part = &mut parts[at];
        part.bytes = part.bytes.start.min(bytes.start)..part.bytes.end.max(bytes.end);
        part.sum ^= difference;
        let (slot, bytes, content) = (part.slot, part.bytes.clone(), Content::Summed(part.sum));
        ledger.set(slot, &self.line(bytes, content))
    }

    /// Makes a range unknown for good.
    fn give_up(&mut self, ledger: &mut Ledger, mut bytes: Range<u64>) -> io::Result<()> {
        if self.fragments > FRAGMENTS_MAX {
            let end = bytes.end.checked_next_multiple_of(BLOCK_BYTES).unwrap_or(u64::MAX);
            bytes = bytes.start - bytes.start % BLOCK_BYTES..end;
        }
        if bytes.is_empty() || self.unknown.gaps(&bytes).next().is_none() {
            return Ok(());
        }
        let (bytes, slot) = match self.last_unknown.take() {
            Some((last, slot)) if (last.start..=last.end).contains(&bytes.start) => {
                (last.start..bytes.end, slot)
            }
            _ => {
                self.fragments += 1;
                (bytes, ledger.reserve())
            }
        };
        ledger.set(slot, &self.line(bytes.clone(), Content::Unknown))?;
        self.unknown.insert(bytes.clone());
        self.last_unknown = Some((bytes, slot));
        Ok(())
    }

    fn displace(&mut self, ledger: &mut Ledger, start: u64) -> io::Result<()> {
        let slot = match self.displaced {
            Some((from, _)) if from <= start => return Ok(()),
            Some((_, slot)) => slot,
            None => ledger.reserve(),
        };
        ledger.set(slot, &self.line(start..u64::MAX, Content::Displaced))?;
        self.displaced = Some((start, slot));
        Ok(())
    }

    /// Drops each share that reaches past this size.
    fn cut(&mut self, ledger: &mut Ledger, size: u64) -> io::Result<()> {
        let mut dropped = self.shares.split_off(&(size / BLOCK_BYTES));
        let is_spared =
            |_: &u64, parts: &mut Vec<Part>| parts.iter().all(|it| it.bytes.end <= size);
        self.shares.extend(dropped.extract_if(.., is_spared));
        let dropped = Vec::from_iter(dropped.into_values().flatten());
        let start = dropped.iter().map(|part| part.bytes.start).fold(size, u64::min);
        self.race(&(start..u64::MAX));
        self.displace(ledger, start)?;
        if dropped.is_empty() {
            return Ok(());
        }
        let cover = ledger.add(&self.line(start..u64::MAX, Content::Unknown))?;
        dropped.iter().try_for_each(|part| ledger.erase(part.slot))?;
        ledger.erase(cover)
    }
}
