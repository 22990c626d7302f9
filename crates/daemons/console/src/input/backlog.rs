//! The part of a stream that is still needed: its newest bytes in memory, older ones on disk.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use causeway_keeper::INPUT_BYTES_IN_FLIGHT_MAX;

use super::source::InputFile;

/// More than a move can ask for again, so only a job with snapshots ever uses the disk.
pub const MEMORY_BYTES_MAX: usize = 16 << 20;
const _: () = assert!(MEMORY_BYTES_MAX >= 2 * INPUT_BYTES_IN_FLIGHT_MAX);

/// Disk space is freed in whole files, since NFS 3 cannot punch holes. Each takes a descriptor.
const SEGMENT_BYTES_MAX: u64 = 1 << 30;

#[derive(Default)]
pub struct Backlog {
    /// Where segments are made. They have no names, so they go with this process.
    pub directory: PathBuf,
    /// Bytes that this file still has are not copied.
    pub source: Option<Arc<InputFile>>,
    segments: VecDeque<Segment>,
    /// The offset of `memory`.
    start: u64,
    memory: VecDeque<u8>,
}

struct Segment {
    offsets: Range<u64>,
    storage: Storage,
}

enum Storage {
    Copy(File),
    /// With the hash of its bytes.
    Source(Arc<InputFile>, blake3::Hash),
}

/// The most that one of the console's streams may take on this file's disk, since the job's writes come first.
pub fn share_of_disk(file: &File) -> u64 {
    // Some file systems in user space say nothing.
    let disk = rustix::fs::fstatvfs(file).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize) / 4)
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
        let added = self.start..self.start + bytes.len() as u64;
        if let Some(source) = &self.source
            && source.read(self.start, bytes.len()).is_ok_and(|found| found == bytes)
        {
            let storage = Storage::Source(source.clone(), blake3::hash(bytes));
            self.segments.push_back(Segment { offsets: added, storage });
            return Ok(());
        }
        let copied = |it: &Segment| match it.storage {
            Storage::Copy(_) => Some(it.offsets.end - it.offsets.start),
            Storage::Source(..) => None,
        };
        if self.segments.back().and_then(copied).is_none_or(|bytes| bytes >= SEGMENT_BYTES_MAX) {
            let storage = Storage::Copy(tempfile::tempfile_in(&self.directory)?);
            self.segments.push_back(Segment { offsets: self.start..self.start, storage });
        }
        let total = self.segments.iter().filter_map(copied).sum::<u64>() + bytes.len() as u64;
        let Some(Segment { offsets, storage: Storage::Copy(file) }) = self.segments.back_mut()
        else {
            unreachable!("the last segment is a copy");
        };
        assert_eq!(offsets.end, self.start, "the segments end where memory begins");
        if total > share_of_disk(file) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(bytes, offsets.end - offsets.start)?;
        offsets.end = added.end;
        Ok(())
    }

    pub fn forget_before(&mut self, offset: u64) {
        while self.segments.pop_front_if(|segment| segment.offsets.end <= offset).is_some() {}
        let unneeded = offset.clamp(self.start, self.end()) - self.start;
        self.memory.drain(..unneeded as usize);
        self.start += unneeded;
    }

    /// Drops the bytes from this offset on. It has no [source](Self::source).
    pub fn truncate(&mut self, offset: u64) {
        assert!(self.source.is_none(), "a source's segment cannot be cut");
        self.memory.truncate(offset.saturating_sub(self.start) as usize);
        self.start = self.start.min(offset);
        while self.segments.pop_back_if(|segment| segment.offsets.start >= offset).is_some() {}
        self.segments.back_mut().into_iter().for_each(|last| last.offsets.end = self.start);
    }

    /// Gives no bytes only at the end.
    pub fn read(&self, offset: u64, length_max: usize) -> io::Result<Vec<u8>> {
        if let Some(at) = offset.checked_sub(self.start) {
            return Ok(self.memory.range(at as usize..).take(length_max).copied().collect());
        }
        let segment =
            self.segments.get(self.segments.partition_point(|it| it.offsets.end <= offset));
        let segment = segment.filter(|it| it.offsets.contains(&offset));
        let Segment { offsets, storage } = segment.ok_or(io::ErrorKind::NotFound)?;
        let (at, length) =
            (offset - offsets.start, length_max.min((offsets.end - offset) as usize));
        match storage {
            Storage::Copy(file) => {
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, at).map(|()| bytes)
            }
            Storage::Source(file, hash) => {
                let all = file.read(offsets.start, (offsets.end - offsets.start) as usize)?;
                match blake3::hash(&all) == *hash {
                    true => Ok(all[at as usize..][..length].into()),
                    false => Err(io::Error::other("the file has changed since the job read it")),
                }
            }
        }
    }
}
