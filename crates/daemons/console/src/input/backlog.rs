//! The part of a stream that is still needed: its newest bytes in memory, older ones on disk.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use causeway_keeper::INPUT_BYTES_IN_FLIGHT_MAX;

/// More than a move can ask for again, so only a job with snapshots ever uses the disk.
pub const MEMORY_BYTES_MAX: usize = 16 << 20;
const _: () = assert!(MEMORY_BYTES_MAX >= 2 * INPUT_BYTES_IN_FLIGHT_MAX);

/// Disk space is freed in whole files, since NFS 3 cannot punch holes. Each takes a descriptor.
const SEGMENT_BYTES_MAX: u64 = 1 << 30;

#[derive(Default)]
pub struct Backlog {
    /// Where segments are made. They have no names, so they go with this process.
    pub directory: PathBuf,
    segments: VecDeque<Segment>,
    /// The offset of `memory`.
    start: u64,
    memory: VecDeque<u8>,
}

struct Segment {
    offsets: Range<u64>,
    file: File,
}

impl Backlog {
    pub fn starting_at(start: u64) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn end(&self) -> u64 {
        self.start + self.memory.len() as u64
    }

    #[cfg(test)]
    pub fn memory_bytes(&self) -> usize {
        self.memory.len()
    }

    /// Moves bytes to the disk until memory has room for so many. An error loses none.
    pub fn make_room(&mut self, length: usize) -> io::Result<()> {
        let excess = (self.memory.len() + length).saturating_sub(MEMORY_BYTES_MAX);
        if excess > 0 {
            self.spill(&Vec::from_iter(self.memory.range(..excess).copied()))?;
            self.memory.drain(..excess);
            self.start += excess as u64;
        }
        Ok(())
    }

    /// Takes the piece in any case. An error says that older bytes were lost.
    pub fn push(&mut self, piece: &[u8]) -> io::Result<()> {
        let saved = self.make_room(piece.len());
        if saved.is_err() {
            self.forget_before(self.end() + piece.len() as u64 - MEMORY_BYTES_MAX as u64);
        }
        self.memory.extend(piece);
        saved
    }

    fn spill(&mut self, bytes: &[u8]) -> io::Result<()> {
        let is_full = |last: &Segment| last.offsets.end - last.offsets.start >= SEGMENT_BYTES_MAX;
        if self.segments.back().is_none_or(is_full) {
            let file = tempfile::tempfile_in(&self.directory)?;
            self.segments.push_back(Segment { offsets: self.start..self.start, file });
        }
        let Segment { offsets, file } = self.segments.back_mut().expect("there is a segment");
        assert_eq!(offsets.end, self.start, "the segments end where memory begins");
        file.write_all_at(bytes, offsets.end - offsets.start)?;
        offsets.end += bytes.len() as u64;
        Ok(())
    }

    pub fn forget_before(&mut self, offset: u64) {
        self.segments.retain(|segment| segment.offsets.end > offset);
        let unneeded = offset.clamp(self.start, self.end()) - self.start;
        self.memory.drain(..unneeded as usize);
        self.start += unneeded;
    }

    /// Gives no bytes only at the end.
    pub fn read(&self, offset: u64, length_max: usize) -> io::Result<Vec<u8>> {
        if let Some(at) = offset.checked_sub(self.start) {
            return Ok(self.memory.range(at as usize..).take(length_max).copied().collect());
        }
        let segment = self.segments.iter().find(|segment| segment.offsets.contains(&offset));
        let Segment { offsets, file } = segment.ok_or(io::ErrorKind::NotFound)?;
        let mut bytes = vec![0; length_max.min((offsets.end - offset) as usize)];
        file.read_exact_at(&mut bytes, offset - offsets.start)?;
        Ok(bytes)
    }
}
