//! The file in which one writer says, in one interval, what its calls put where.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use causeway_access::FileId;
use causeway_watch::{Found, handle_of};
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::base::checksums::Piece;
use crate::base::disk::{self, in_parallel};
use crate::base::identity::hash;
use crate::base::intent_log::WriterId;
use crate::base::record::Key;
use crate::base::store::interval::Interval;

pub struct Trail {
    file: File,
    length: u64,
    synced: u64,
    writer: WriterId,
    is_local: bool,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Entry(FileId, Entry),
    /// No write of this trail was left unsent on a lost host.
    Complete,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub call: CallId,
    pub event: Event,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId {
    pub writer: WriterId,
    /// Orders the calls of one writer.
    pub serial: u64,
    pub handle: Option<Handle>,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    /// It is its writer's first on this file, and may change no byte.
    Touches,
    /// The call will overwrite a part of the cell at this offset, which holds these bytes.
    Splits(u64, Bytes),
    /// It may put any of these in the file.
    Puts { pieces: Vec<Piece>, is_append: bool },
    /// It has put them all there.
    Landed,
    /// A rollback has undone some of the file's calls.
    Undone,
}

/// Tells a file from an earlier one with its inode number. A file server's differ from its clients'.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handle {
    is_local: bool,
    hash: u64,
}

impl Handle {
    fn of(file: &Path, is_local: bool) -> Option<Self> {
        let handle = handle_of(disk::pin_target(file).ok()?.as_fd()).ok()?;
        Some(Self { is_local, hash: hash(&handle) as u64 })
    }
}

impl Trail {
    pub fn create(interval: &Interval, writer: WriterId, is_local: bool) -> io::Result<Self> {
        let file = File::create_new(interval.path(Key::Trail(rand::random())))?;
        let mut trail = Self { file, length: 0, synced: 0, writer, is_local };
        if is_local {
            trail.append(&Record::Complete)?;
        }
        Ok(trail)
    }

    fn append(&mut self, record: &Record) -> io::Result<()> {
        let frame = codec::frame(record);
        self.file.write_all_at(&frame, self.length).map(|()| self.length += frame.len() as u64)
    }

    pub fn new_call(&self, file: Option<&Path>) -> CallId {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        CallId {
            writer: self.writer,
            serial: SERIAL.fetch_add(1, Ordering::Relaxed),
            handle: file.and_then(|file| Handle::of(file, self.is_local)),
        }
    }

    pub fn add(&mut self, id: FileId, call: CallId, event: Event) -> io::Result<()> {
        self.append(&Record::Entry(id, Entry { call, event }))
    }

    /// Takes all that a file holds for the job's. One that cannot be read stays unexplained.
    pub fn adopt(&mut self, id: FileId, file: &Found) -> io::Result<()> {
        let read = || Piece::all_of(&mut File::open(&file.path)?, 0..file.stat.stx_size);
        let (Ok(pieces), call) = (read(), self.new_call(Some(&file.path))) else { return Ok(()) };
        self.add(id, call, Event::Puts { pieces, is_append: false })?;
        self.add(id, call, Event::Landed)
    }

    pub fn note_undone(&mut self, id: FileId) -> io::Result<()> {
        self.add(id, self.new_call(None), Event::Undone)
    }

    /// Sends it to a file server, ahead of the writes that are still in this host's cache.
    pub fn send(&mut self) {
        if !self.is_local && self.synced < self.length && self.file.sync_data().is_ok() {
            self.synced = self.length;
        }
    }
}

impl Drop for Trail {
    fn drop(&mut self) {
        if !self.is_local {
            // Without this, its calls only count as unfinished.
            let _ = self.append(&Record::Complete);
        }
    }
}

/// What the trails say of one inode number. The entries of each trail are together and in order.
#[derive(Default)]
pub struct FileTrail(pub Vec<Entry>);

impl FileTrail {
    /// From now on any of the file's old bytes may be back.
    pub fn allow_for_undoing(&mut self) {
        let undone = self
            .0
            .last()
            .map(|last| Entry { call: CallId { handle: None, ..last.call }, event: Event::Undone });
        self.0.extend(undone);
    }

    /// From now on it is about any file with the right bytes.
    pub fn allow_for_copies(&mut self) {
        self.0.iter_mut().for_each(|entry| entry.call.handle = None);
    }

    /// Whether this is the file, and the job has changed no other with its number.
    pub fn is_all_of(&self, file: &Path, is_local: bool) -> bool {
        let handles = self.0.iter().filter_map(|entry| entry.call.handle);
        Handle::of(file, is_local).is_some_and(|it| HashSet::from([it]) == handles.collect())
    }

    /// The entries that may be about this file.
    pub fn of(&self, file: &Path, is_local: bool) -> Vec<&Entry> {
        let handle = Handle::of(file, is_local);
        let is_other = |it: Handle| it.is_local == is_local && handle.is_some_and(|own| own != it);
        let is_of_one_file = self.0.windows(2).all(|it| it[0].call.handle == it[1].call.handle);
        let counts = |Entry { call, event }: &&Entry| match event {
            Event::Landed => call.handle.is_some() && (call.handle == handle || is_of_one_file),
            _ => true,
        };
        self.0.iter().filter(|it| !it.call.handle.is_some_and(is_other)).filter(counts).collect()
    }
}

pub fn file_trails(intervals: &[Interval]) -> io::Result<HashMap<FileId, FileTrail>> {
    let mut file_trails = HashMap::<_, FileTrail>::new();
    for interval in intervals {
        let mut keys = interval.keys()?;
        keys.retain(|key| matches!(key, Key::Trail(_)));
        let trails = in_parallel(&keys, |&key| Ok(parse(&std::fs::read(interval.path(key))?)))?;
        for (id, entry) in trails.into_iter().flatten() {
            file_trails.entry(id).or_default().0.push(entry);
        }
    }
    Ok(file_trails)
}

/// A lost writer's trail may end in the middle of a record.
fn parse(mut bytes: &[u8]) -> Vec<(FileId, Entry)> {
    let next = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        bytes = rest;
        codec::decode(body).ok()
    };
    let (mut entries, mut is_complete) = (Vec::new(), false);
    for record in std::iter::from_fn(next) {
        match record {
            Record::Entry(id, entry) => entries.push((id, entry)),
            Record::Complete => is_complete = true,
        }
    }
    entries.retain(|(_, entry)| is_complete || !matches!(entry.event, Event::Landed));
    entries
}
