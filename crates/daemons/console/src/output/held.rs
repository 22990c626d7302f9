//! Output that waits until no likely rollback can take it back.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use causeway_wire::{SnapshotId, codec};
use serde::{Deserialize, Serialize};

use super::lines::Source;
use crate::input::backlog::Backlog;

#[derive(Serialize, Deserialize)]
pub enum Item {
    Bytes(Source, Vec<u8>),
    Mark(SnapshotId),
}

/// A queue of items, of which those are due that come before the snapshot to which a rollback would go.
#[derive(Serialize, Deserialize)]
#[serde(from = "Outline")]
pub struct HeldOutput {
    /// Each item's length, and then the item.
    #[serde(skip)]
    backlog: Backlog,
    /// The offset of the first item.
    start: u64,
    /// Where each snapshot lies that is, or may become, the one for a rollback.
    marks: BTreeMap<SnapshotId, u64>,
    /// The last that was known to be safe.
    safe: Option<SnapshotId>,
}

/// The fields of a [`HeldOutput`] but for its [bytes](HeldOutput::bytes), which may be too many for memory.
type Outline = (u64, BTreeMap<SnapshotId, u64>, Option<SnapshotId>);

const PIECE_BYTES: usize = 1 << 20;

impl From<Outline> for HeldOutput {
    fn from((start, marks, safe): Outline) -> Self {
        let mut backlog = Backlog::starting_at(start);
        backlog.directory = std::env::temp_dir();
        Self { backlog, start, marks, safe }
    }
}

impl HeldOutput {
    pub fn new() -> Self {
        Outline::default().into()
    }

    /// All that it holds, in pieces for [`Self::restore`].
    pub fn bytes(&self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let (end, piece) = (self.backlog.end(), PIECE_BYTES);
        (self.start..end)
            .step_by(piece)
            .map(move |at| self.read(at, piece.min((end - at) as usize)))
    }

    pub fn restore(&mut self, piece: &[u8]) -> io::Result<()> {
        self.backlog.push(piece)
    }

    pub fn spill_to(&mut self, directory: &Path) {
        self.backlog.directory = directory.into();
    }

    pub fn is_empty(&self) -> bool {
        self.start == self.backlog.end()
    }

    /// Whether an item that came now would have to wait.
    pub fn is_waiting(&self) -> bool {
        !self.marks.is_empty()
    }

    /// An error says that memory is full and the disk takes no more. The item is not held then.
    pub fn push(&mut self, item: &Item) -> io::Result<()> {
        let bytes = codec::encode(item);
        let record = [&bytes.len().to_ne_bytes()[..], &bytes].concat();
        self.backlog.make_room(record.len())?;
        self.backlog.push(&record)
    }

    /// Comes after the snapshot's own item.
    pub fn mark(&mut self, snapshot: SnapshotId) {
        self.marks.entry(snapshot).or_insert(self.backlog.end());
    }

    pub fn cover(&mut self, snapshot: SnapshotId) {
        self.marks.retain(|&other, _| other >= snapshot);
        self.safe = self.safe.max(Some(snapshot));
    }

    /// If the safe snapshot goes and an older one stays, a rollback to that has begun, and will drop what is held.
    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        let passed = self.safe.filter(|safe| needed.iter().any(|older| older < safe));
        self.marks.retain(|snapshot, _| needed.contains(snapshot) || passed == Some(*snapshot));
    }

    pub fn let_go(&mut self) {
        self.marks.clear();
    }

    /// The next item that is due.
    pub fn pop(&mut self) -> io::Result<Option<Item>> {
        let first_mark = self.marks.values().next().copied();
        if self.start >= first_mark.unwrap_or(self.backlog.end()) {
            return Ok(None);
        }
        let header = self.read(self.start, size_of::<usize>())?;
        let start = self.start + header.len() as u64;
        let length = usize::from_ne_bytes(header.try_into().expect("a header has that length"));
        let item = codec::decode(&self.read(start, length)?)?;
        self.start = start + length as u64;
        self.backlog.forget_before(self.start);
        Ok(Some(item))
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let piece = self.backlog.read(offset + bytes.len() as u64, length - bytes.len())?;
            assert!(!piece.is_empty(), "items are held whole");
            bytes.extend(piece);
        }
        Ok(bytes)
    }

    /// Drops what has come after the snapshot. All before it waits on for a safe one.
    pub fn truncate(&mut self, snapshot: SnapshotId) {
        let end = self.marks.get(&snapshot).map_or(self.start, |&at| at.max(self.start));
        self.backlog.truncate(end);
        self.marks.retain(|&other, _| other < snapshot);
        self.marks.insert(snapshot, end);
    }

    /// Drops all that is held, which must all have come after the snapshot.
    pub fn roll_back(&mut self, snapshot: SnapshotId) {
        self.start = self.backlog.end();
        self.backlog.forget_before(self.start);
        (self.marks, self.safe) = ([(snapshot, self.start)].into(), Some(snapshot));
    }
}
