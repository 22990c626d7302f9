//! A regular file as one of the job's streams. A rollback can cut that back, like any file of the job's.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use causeway_wire::SnapshotId;
use rustix::fs::{OFlags, fcntl_getfl};
use serde::{Deserialize, Serialize};

/// With more notices than this to say again, the oldest snapshot's size is given up.
const NOTICES_MAX: usize = 10_000;

/// So many of its last bytes tell a file from a later one with its inode number.
const ANCHOR_BYTES: u64 = 4096;

#[derive(Serialize, Deserialize)]
pub struct OutputFile {
    /// There is none in one that was read from a record.
    #[serde(skip)]
    file: Option<File>,
    anchor: Option<Anchor>,
    /// How many bytes this process has written to it.
    written: u64,
    marks: BTreeMap<SnapshotId, Extent>,
    /// Causeway's own lines since the oldest mark, each with [`Self::written`] before it. They outlast a cut.
    notices: VecDeque<(u64, String)>,
    is_shared: bool,
}

/// The file as it was when it was last synced.
#[derive(PartialEq, Serialize, Deserialize)]
struct Anchor {
    inode: u64,
    size: u64,
    last_bytes: Vec<u8>,
}

impl Anchor {
    fn of(file: &File, size: u64) -> io::Result<Self> {
        let last_bytes = read(file, size.saturating_sub(ANCHOR_BYTES)..size)?;
        Ok(Self { inode: file.metadata()?.ino(), size, last_bytes })
    }
}

/// As many of these bytes as the file has. Its own descriptor may be for writing only.
fn read(file: &File, offsets: Range<u64>) -> io::Result<Vec<u8>> {
    let mut file = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(offsets.start))?;
    file.take(offsets.end - offsets.start).read_to_end(&mut bytes).map(|_| bytes)
}

/// What a destination has of an earlier console's stream.
pub enum Found {
    /// All of it, up to so many of the bytes that its record shows as owed.
    Stream(usize),
    /// Some of it, and nobody can tell which lines.
    Doubt,
    Nothing,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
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
            file: Some(file),
            anchor: None,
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
    fn size(&self) -> Option<u64> {
        let mut file = self.file.as_ref()?;
        let size = file.metadata().ok()?.len();
        let appends = fcntl_getfl(file).ok()?.contains(OFlags::APPEND);
        (appends || file.stream_position().ok()? == size).then_some(size)
    }

    /// With the bytes of failed writes, which `resume` will add.
    fn size_with(&self, owed: usize) -> Option<u64> {
        Some(self.size()? + owed as u64)
    }

    /// Comes before it is written into a record.
    pub fn sync(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        match file.sync_data() {
            Err(error) if error.kind() != io::ErrorKind::InvalidInput => return Err(error),
            _ => self.anchor = Anchor::of(file, file.metadata()?.len()).ok(),
        }
        Ok(())
    }

    /// For one from a record, by which `later` bytes have followed its sync, and `taken` of them were written. If the
    /// record `is_whole`, no others were. From now on it stands for `present`, if that is the same file.
    pub fn find_in(&mut self, present: &Self, later: &[u8], taken: usize, is_whole: bool) -> Found {
        let look = || {
            let (anchor, file) = self.anchor.as_ref().zip(present.file.as_ref())?;
            present
                .size()
                .filter(|_| Anchor::of(file, anchor.size).is_ok_and(|it| it == *anchor))?;
            let added = read(file, anchor.size..anchor.size + later.len() as u64 + 1).ok()?;
            Some((file.try_clone().ok()?, anchor.size, added))
        };
        let Some((file, size, added)) = look() else { return Found::Nothing };
        let equal = added.iter().zip(later).take_while(|(one, other)| one == other).count();
        self.file = Some(file);
        if equal == added.len() || is_whole && equal == later.len() {
            Found::Stream(equal)
        } else if is_whole && (equal >= taken || self.is_shared) {
            Found::Stream(taken)
        } else if size == 0 && taken > 0 && !added[..equal].contains(&b'\n') {
            Found::Nothing
        } else {
            Found::Doubt
        }
    }

    /// Comes before each write. Another job's rollback may have cut the file, and may yet restore its size.
    pub fn note_write(&mut self, bytes: usize, owed: usize) {
        if bytes > 0 && !self.marks.is_empty() && self.file.is_some() {
            let (size, written, count) = (self.size_with(owed), self.written, self.marks.len());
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

    pub fn mark(&mut self, snapshot: SnapshotId, owed: usize) {
        match self.size_with(owed) {
            Some(size) => _ = self.marks.insert(snapshot, Extent { size, written: self.written }),
            None => self.is_shared |= self.file.is_some(),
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
        let Some((&then, mut file)) = marks.get(&snapshot).zip(self.file.as_ref()) else {
            return Ok(None);
        };
        let end = then.end(self.written);
        // The copy takes time, in which another writer may come.
        let is_cut = self.size() == Some(end)
            && set_aside(file, then.size..end).is_ok()
            && self.size() == Some(end)
            && file.set_len(then.size).is_ok();
        if !is_cut {
            self.is_shared = true;
            return Ok(None);
        }
        file.seek(SeekFrom::Start(then.size))?;
        marks.retain(|&other, _| other <= snapshot);
        (self.written, self.marks) = (then.written, marks);
        let first = self.notices.partition_point(|(at, _)| *at < then.written);
        Ok(Some(self.notices.drain(first..).map(|(_, text)| text).collect()))
    }
}
