//! The console's side of the checksums of one file.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rangemap::RangeSet;
use rustix::io::Errno;

use crate::base::checksums::{
    BUFFER_BYTES, CELL_BYTES, Content, Piece, SplitCells, cells_split_by, intersection, relative,
};
use crate::base::disk;
use crate::base::old_file::OldFile;
use crate::base::record::BLOCK_BYTES;
use crate::base::trail::{Entry, Event, FileTrail};

/// Bytes that no recorded call can have left.
pub struct Unexplained {
    /// Some are where a write of the job's is known to have landed.
    pub is_over_the_jobs: bool,
}

/// Reads all that the job has changed in a file. Below `old_size` it had the bytes of `old`.
pub fn unexplained(
    path: &Path,
    file_trail: &FileTrail,
    (old, old_size): (Option<&OldFile>, u64),
    is_local: bool,
) -> io::Result<Option<Unexplained>> {
    let entries = file_trail.of(path, is_local);
    let (candidates, mut proof) = (Candidates::of(&entries), Proof::begin(path)?);
    let mut spoiled = Spoiled::new();
    for (range, piece) in &candidates.placed {
        proof.by_piece(range, piece, &mut spoiled)?;
    }
    proof.by_split_cells(&entries, spoiled)?;
    for unwritten in candidates.replaced.gaps(&(0..u64::MAX)) {
        old.map_or(Ok(()), |old| proof.by_old_bytes(&unwritten, old))?;
        proof.by_zeros(&intersection(&unwritten, &(old_size..u64::MAX)))?;
    }
    proof.by_chains(&candidates.adrift)?;
    let is_over_the_jobs = proof.left.iter().any(|range| candidates.replaced.overlaps(range));
    Ok((!proof.left.is_empty()).then_some(Unexplained { is_over_the_jobs }))
}

/// What a file may hold.
#[derive(Default)]
struct Candidates<'a> {
    /// Each piece, in the ranges that its own writer is not known to have written again.
    placed: Vec<(Range<u64>, &'a Piece)>,
    /// The pieces that may have landed elsewhere, because another call came first.
    adrift: Vec<&'a Piece>,
    /// Where the old bytes are known to be gone.
    replaced: RangeSet<u64>,
}

impl<'a> Candidates<'a> {
    fn of(entries: &[&'a Entry]) -> Self {
        let is_undone = entries.iter().any(|it| matches!(it.event, Event::Undone));
        let landed = entries.iter().filter(|it| matches!(it.event, Event::Landed) && !is_undone);
        let landed: HashSet<_> = landed.map(|it| it.call).collect();
        let is_shared = entries.windows(2).any(|it| it[0].call.writer != it[1].call.writer);
        let mut latest_first = entries.to_vec();
        latest_first.sort_by_key(|it| Reverse(it.call.serial));
        let (mut candidates, mut by_writer) = (Self::default(), HashMap::<_, RangeSet<u64>>::new());
        for Entry { call, event } in latest_first {
            let Event::Puts { pieces, is_append } = event else { continue };
            let (later, has_landed) =
                (by_writer.entry(call.writer).or_default(), landed.contains(call));
            for piece in pieces {
                candidates.placed.extend(later.gaps(&piece.range()).map(|range| (range, piece)));
                later.extend(has_landed.then(|| piece.range()));
            }
            if !has_landed || *is_append && is_shared {
                candidates.adrift.extend(pieces);
            }
        }
        // The file is read in order, and is compared with zeros only where nothing else fits.
        candidates
            .placed
            .sort_by_key(|(range, it)| (matches!(it.content, Content::Zeros), range.start));
        Self { replaced: by_writer.into_values().flatten().collect(), ..candidates }
    }
}

/// Where cells are expected whose checksum the file no longer has, by their offset and that checksum.
type Spoiled = HashMap<(u64, u32), Vec<Range<u64>>>;

struct Proof {
    file: File,
    size: u64,
    /// The bytes that were last read, and their offset.
    window: (Vec<u8>, u64),
    /// What is still to be explained.
    left: RangeSet<u64>,
}

impl Proof {
    fn begin(path: &Path) -> io::Result<Self> {
        let file = disk::open_afresh(path)?;
        let size = file.metadata()?.len();
        let left = RangeSet::from_iter((size > 0).then_some(0..size));
        Ok(Self { file, size, window: (Vec::new(), 0), left })
    }

    fn read(&mut self, range: &Range<u64>) -> io::Result<&[u8]> {
        let (bytes, start) = &mut self.window;
        if range.start < *start || range.end > *start + bytes.len() as u64 {
            *start = range.start - range.start % BUFFER_BYTES;
            bytes.resize(
                (range.end.next_multiple_of(BUFFER_BYTES).min(self.size) - *start) as usize,
                0,
            );
            self.file.read_exact_at(bytes, *start)?;
        }
        Ok(&bytes[relative(range, *start)])
    }

    fn left_in(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let parts = self.left.overlapping(range).map(|left| intersection(left, range));
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// Explains each byte in a range that is as expected.
    fn compare(&mut self, range: &Range<u64>, expected: &[u8]) -> io::Result<()> {
        for part in self.left_in(range) {
            let (expected, found) = (&expected[relative(&part, range.start)], self.read(&part)?);
            if found == expected {
                self.left.remove(part);
                continue;
            }
            let same = Vec::from_iter(found.iter().zip(expected).map(|(one, other)| one == other));
            let mut at = part.start;
            for run in same.chunk_by(bool::eq) {
                if run[0] {
                    self.left.remove(at..at + run.len() as u64);
                }
                at += run.len() as u64;
            }
        }
        Ok(())
    }

    fn by_piece(
        &mut self,
        range: &Range<u64>,
        piece: &Piece,
        spoiled: &mut Spoiled,
    ) -> io::Result<()> {
        let sums = match &piece.content {
            Content::Bytes(bytes) => {
                return self.compare(range, &bytes[relative(range, piece.offset)]);
            }
            Content::Zeros => return self.by_zeros(range),
            Content::Cells(sums) => sums,
        };
        for part in split(range.clone(), CELL_BYTES) {
            if !self.left.overlaps(&part) {
                continue;
            }
            let start = part.start - part.start % CELL_BYTES;
            let (cell, sum) =
                (start..start + CELL_BYTES, sums[((start - piece.offset) / CELL_BYTES) as usize]);
            if cell.end <= self.size && crc32fast::hash(self.read(&cell)?) == sum {
                self.left.remove(part);
            } else {
                spoiled.entry((start, sum)).or_default().push(part);
            }
        }
        Ok(())
    }

    /// A cell that some writer has seen with the expected checksum gives the expected bytes.
    fn by_split_cells(&mut self, entries: &[&Entry], mut spoiled: Spoiled) -> io::Result<()> {
        let mut cells = SplitCells::default();
        for entry in entries {
            let changed = match &entry.event {
                _ if spoiled.is_empty() => break,
                Event::Splits(start, bytes) => {
                    cells.0.insert(*start, bytes.to_vec());
                    BTreeSet::from([*start])
                }
                Event::Puts { pieces, .. } => {
                    pieces.iter().for_each(|piece| cells.apply(piece));
                    pieces.iter().flat_map(|piece| cells_split_by(&piece.range())).collect()
                }
                Event::Touches | Event::Landed | Event::Undone => continue,
            };
            for (&start, cell) in changed.iter().filter_map(|start| cells.0.get_key_value(start)) {
                for part in spoiled.remove(&(start, crc32fast::hash(cell))).unwrap_or_default() {
                    self.compare(&part, &cell[relative(&part, start)])?;
                }
            }
        }
        Ok(())
    }

    fn by_zeros(&mut self, range: &Range<u64>) -> io::Result<()> {
        static ZEROS: [u8; BUFFER_BYTES as usize] = [0; _];
        for Range { mut start, end } in self.left_in(range) {
            while start < end {
                let data = match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(start)) {
                    Err(Errno::NXIO) => end,
                    data => data?.min(end),
                };
                let part = start..if start < data { data } else { end.min(start + BUFFER_BYTES) };
                match start < data {
                    true => self.left.remove(part.clone()),
                    false => self.compare(&part, &ZEROS)?,
                }
                start = part.end;
            }
        }
        Ok(())
    }

    fn by_old_bytes(&mut self, range: &Range<u64>, old: &OldFile) -> io::Result<()> {
        for part in split(intersection(range, &(0..old.shape.size.min(self.size))), BLOCK_BYTES) {
            let (saved, offset) = match (old.blocks.get(&(part.start / BLOCK_BYTES)), &old.whole) {
                (Some(block), _) => (block, part.start % BLOCK_BYTES),
                (None, Some(whole)) => (whole, part.start),
                // A rollback leaves these bytes alone.
                (None, None) => {
                    self.left.remove(part);
                    continue;
                }
            };
            let saved = disk::open_as_owner(saved, File::options().read(true))?;
            let length =
                (part.end - part.start).min(saved.metadata()?.len().saturating_sub(offset));
            let mut bytes = vec![0; length as usize];
            saved.read_exact_at(&mut bytes, offset)?;
            self.compare(&(part.start..part.start + length), &bytes)?;
        }
        Ok(())
    }

    /// Explains runs of pieces that have landed one behind the other, in any order, from where one was meant to.
    fn by_chains(&mut self, adrift: &[&Piece]) -> io::Result<()> {
        if self.left.is_empty() {
            return Ok(());
        }
        let mut links = HashSet::new();
        for piece in adrift {
            match &piece.content {
                Content::Bytes(bytes) => _ = links.insert((bytes.len(), crc32fast::hash(bytes))),
                Content::Cells(sums) => {
                    links.extend(sums.iter().map(|&sum| (CELL_BYTES as usize, sum)))
                }
                Content::Zeros => {}
            }
        }
        let lengths = BTreeSet::from_iter(links.iter().map(|&(length, _)| length));
        let mut starts = Vec::from_iter(adrift.iter().map(|piece| piece.offset));
        starts.sort_by_key(|&start| Reverse(start));
        let mut tried = HashSet::new();
        while let Some(start) = starts.pop() {
            if !self.left.overlaps(&(start..u64::MAX)) || !tried.insert(start) {
                continue;
            }
            let bytes = self.read(&(start..self.size.min(start + 2 * CELL_BYTES)))?;
            let (mut hasher, mut hashed, mut longest) = (crc32fast::Hasher::new(), 0, None);
            for &length in lengths.range(..=bytes.len()) {
                hasher.update(&bytes[std::mem::replace(&mut hashed, length)..length]);
                if links.contains(&(length, hasher.clone().finalize())) {
                    starts.push(*longest.insert(start + length as u64));
                }
            }
            longest.into_iter().for_each(|end| self.left.remove(start..end));
        }
        Ok(())
    }
}

/// The part of a range in each aligned unit.
fn split(range: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.start - range.start % unit..range.end).step_by(unit as usize);
    starts
        .map(move |start| intersection(&range, &(start..start + unit)))
        .filter(|it| !it.is_empty())
}
