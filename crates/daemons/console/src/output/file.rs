//! A regular file as the job's standard output. A rollback can cut that back, like any file of the job's.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;

use causeway_wire::SnapshotId;
use rustix::fs::{OFlags, fcntl_getfl};

pub struct OutputFile {
    file: File,
    /// How many bytes this process has written to it.
    written: u64,
    marks: BTreeMap<SnapshotId, Extent>,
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
        Self { file, written: 0, marks: BTreeMap::new() }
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
            let (size, written) = (self.size(), self.written);
            self.marks.retain(|_, then| size == Some(then.end(written)));
        }
        self.written += bytes as u64;
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        if let Some(size) = self.size() {
            self.marks.entry(snapshot).or_insert(Extent { size, written: self.written });
        }
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        self.marks.retain(|snapshot, _| needed.contains(snapshot));
    }

    /// Says whether the file is as it was at the snapshot. It is left alone if another writer has used it
    /// since, or if `set_aside` cannot keep what would go.
    pub fn cut_back(
        &mut self,
        snapshot: SnapshotId,
        set_aside: impl FnOnce(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<bool> {
        let Some(&then) = self.marks.get(&snapshot) else { return Ok(false) };
        let end = then.end(self.written);
        if end > then.size {
            // The copy takes time, in which another writer may come.
            let is_cut = self.size() == Some(end)
                && set_aside(&self.file, then.size..end).is_ok()
                && self.size() == Some(end)
                && self.file.set_len(then.size).is_ok();
            if !is_cut {
                return Ok(false);
            }
            self.file.seek(SeekFrom::Start(then.size))?;
        }
        self.written = then.written;
        self.marks.retain(|&other, _| other <= snapshot);
        Ok(true)
    }
}
