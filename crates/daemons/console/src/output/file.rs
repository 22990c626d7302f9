//! A regular file as one of the job's streams. A rollback can cut that back, like any file of the job's.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;

use causeway_wire::SnapshotId;
use rustix::fs::{OFlags, fcntl_getfl};

/// With more notices than this to say again, the oldest snapshot's size is given up.
const NOTICES_MAX: usize = 10_000;

pub struct OutputFile {
    file: File,
    /// How many bytes this process has written to it.
    written: u64,
    marks: BTreeMap<SnapshotId, Extent>,
    /// Causeway's own lines since the oldest mark, each with [`Self::written`] before it. They outlast a cut.
    notices: VecDeque<(u64, String)>,
    is_shared: bool,
}

#[derive(Clone, Copy)]
struct Extent {
    size: u64,
    written: u64,
}

impl Extent {
    /// The file's size once this process has written so much in all, if no other has touched it.
    fn end(self, written: u64) -> u64 {
        self.size + written - self.written
    }
}

impl OutputFile {
    pub fn new(file: File) -> Self {
        Self {
            file,
            written: 0,
            marks: BTreeMap::new(),
            notices: VecDeque::new(),
            is_shared: false,
        }
    }

    /// Whether another process has been seen to write or cut it.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// Nothing, unless the next write would land at the end.
    fn size(&mut self) -> Option<u64> {
        let size = self.file.metadata().ok()?.len();
        let appends = fcntl_getfl(&self.file).ok()?.contains(OFlags::APPEND);
        (appends || self.file.stream_position().ok()? == size).then_some(size)
    }

    /// Comes before each write. Another job's rollback may have cut the file, and may yet restore its size.
    pub fn note_write(&mut self, bytes: usize) {
        if bytes > 0 && !self.marks.is_empty() {
            let (size, written, count) = (self.size(), self.written, self.marks.len());
            self.marks.retain(|_, then| size == Some(then.end(written)));
            self.is_shared |= self.marks.len() < count;
        }
        self.written += bytes as u64;
    }

    /// Comes before a line of Causeway's own is written.
    pub fn note_notice(&mut self, text: &str) {
        self.notices.push_back((self.written, text.into()));
        if self.notices.len() > NOTICES_MAX {
            self.marks.pop_first();
        }
        let oldest = self.marks.values().next().map_or(u64::MAX, |then| then.written);
        while self.notices.pop_front_if(|(at, _)| *at < oldest).is_some() {}
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        match self.size() {
            Some(size) => _ = self.marks.insert(snapshot, Extent { size, written: self.written }),
            None => self.is_shared = true,
        }
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        self.marks.retain(|snapshot, _| needed.contains(snapshot));
    }

    /// Makes the file as it was at the snapshot, and returns the notices that went with the cut. It is left alone
    /// if another writer has used it since, or if `set_aside` cannot keep what would go.
    pub fn cut_back(
        &mut self,
        snapshot: SnapshotId,
        set_aside: impl FnOnce(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<Option<Vec<String>>> {
        // Once abandoned lines have stayed, no mark so far stands for its snapshot.
        let mut marks = std::mem::take(&mut self.marks);
        let Some(&then) = marks.get(&snapshot) else { return Ok(None) };
        let end = then.end(self.written);
        // The copy takes time, in which another writer may come.
        let is_cut = self.size() == Some(end)
            && set_aside(&self.file, then.size..end).is_ok()
            && self.size() == Some(end)
            && self.file.set_len(then.size).is_ok();
        if !is_cut {
            self.is_shared = true;
            return Ok(None);
        }
        self.file.seek(SeekFrom::Start(then.size))?;
        marks.retain(|&other, _| other <= snapshot);
        (self.written, self.marks) = (then.written, marks);
        let first = self.notices.partition_point(|(at, _)| *at < then.written);
        Ok(Some(self.notices.drain(first..).map(|(_, text)| text).collect()))
    }
}
