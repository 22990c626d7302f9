//! Shows that each byte which a rollback would undo is the job's.
//!
//! Before a call runs, its writer adds what it will put where to a *trail*. A byte is the job's if some call in
//! the trails can have left it. That needs no order among writers and no call's outcome. See `journal/undone-bytes.md`.

use std::collections::HashMap;
use std::io::{self, Read};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// An aligned cell lies within a page, so it reaches a file whole even if its writer dies. A smaller one costs
/// more checksums, and a larger one more bytes at the ends of each write.
pub const CELL_BYTES: u64 = 1024;
/// Bytes are summed in portions that stay in the processor's cache.
pub const BUFFER_BYTES: u64 = 128 << 10;

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub offset: u64,
    pub content: Content,
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    /// Bytes that fill no cell.
    Bytes(Bytes),
    /// The CRC-32 of each.
    Cells(Vec<u32>),
    /// As far as the file may grow: what follows a cut.
    Zeros,
}

impl Piece {
    pub fn range(&self) -> Range<u64> {
        self.offset..match &self.content {
            Content::Bytes(bytes) => self.offset + bytes.len() as u64,
            Content::Cells(sums) => self.offset + sums.len() as u64 * CELL_BYTES,
            Content::Zeros => u64::MAX,
        }
    }

    /// The pieces of a write that puts the next bytes of `source` in this range.
    pub fn all_of(source: &mut dyn Read, range: Range<u64>) -> io::Result<Vec<Self>> {
        // The kernel refuses such an offset.
        i64::try_from(range.end.max(range.start)).map_err(io::Error::other)?;
        let cells = range.start.next_multiple_of(CELL_BYTES)..range.end - range.end % CELL_BYTES;
        let cells = if cells.is_empty() { range.end..range.end } else { cells };
        let parts = [range.start..cells.start, cells.clone(), cells.end..range.end];
        let piece = |part: Range<u64>| {
            let mut buffer = vec![0; (part.end - part.start).min(BUFFER_BYTES) as usize];
            if part != cells {
                source.read_exact(&mut buffer)?;
                return Ok(Self { offset: part.start, content: Content::Bytes(buffer.into()) });
            }
            let mut sums = Vec::new();
            for start in part.clone().step_by(buffer.len()) {
                let portion = &mut buffer[..(part.end - start).min(BUFFER_BYTES) as usize];
                source.read_exact(portion)?;
                sums.extend(portion.chunks(CELL_BYTES as usize).map(crc32fast::hash));
            }
            Ok(Self { offset: part.start, content: Content::Cells(sums) })
        };
        let parts = parts.into_iter().filter(|part| !part.is_empty());
        let pieces = parts.map(piece).collect::<io::Result<Vec<Self>>>()?;
        debug_assert!(
            pieces.is_sorted_by(|one, next| one.range().end == next.offset),
            "the pieces of a write leave a gap or overlap"
        );
        Ok(pieces)
    }
}

/// The cells that a writer has overwritten in part, by offset: as it found them, with its bytes on top. Without
/// what it found, nobody could check the rest of such a cell against an earlier write's checksum.
#[derive(Default)]
pub struct SplitCells(pub HashMap<u64, Vec<u8>>);

impl SplitCells {
    pub fn apply(&mut self, piece: &Piece) {
        let Content::Bytes(bytes) = &piece.content else { return };
        for start in cells_split_by(&piece.range()) {
            let Some(cell) = self.0.get_mut(&start) else { continue };
            let both = intersection(&piece.range(), &(start..start + CELL_BYTES));
            cell[relative(&both, start)].copy_from_slice(&bytes[relative(&both, piece.offset)]);
        }
    }
}

/// The offsets of the cells that a range begins or ends in the middle of.
pub fn cells_split_by(range: &Range<u64>) -> impl Iterator<Item = u64> + use<> {
    let [first, last] = [range.start, range.end]
        .map(|edge| Some(edge - edge % CELL_BYTES).filter(|&start| start != edge));
    first.into_iter().chain(last.filter(|_| last != first))
}

pub fn intersection(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub fn relative(range: &Range<u64>, origin: u64) -> Range<usize> {
    (range.start - origin) as usize..(range.end - origin) as usize
}

pub fn buffered(source: impl Read, length: u64) -> impl io::BufRead {
    io::BufReader::with_capacity(length.min(BUFFER_BYTES) as usize, source)
}
