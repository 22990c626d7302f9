//! A writer's side of the checksums of one file.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use causeway_access::FileId;
use causeway_watch::{Edit, Found};

use crate::base::checksums::{
    CELL_BYTES, Content, Piece, SplitCells, cells_split_by, intersection,
};
use crate::base::record::BLOCK_BYTES;
use crate::base::trail::{CallId, Event, Handle, Trail};
use crate::recording::calls::{Caller, Ending};

/// A cell that is forgotten goes into the trail again.
const SPLIT_CELLS_MAX: usize = 8;

pub struct Checksummer {
    id: FileId,
    /// The file that `split` is of.
    handle: Option<Handle>,
    split: SplitCells,
    calls: HashMap<Caller, OpenCall>,
}

#[derive(Clone)]
struct OpenCall {
    id: CallId,
    file: PathBuf,
    edit: Edit,
    /// What it asks to write. A copy may ask for more than there is.
    asked: Range<u64>,
    size_before: u64,
    /// Another open call may write the same bytes, before or after.
    is_raced: bool,
    /// Where its bytes end, once they are in the trail.
    end: Option<u64>,
}

impl OpenCall {
    fn is_append(&self) -> bool {
        matches!(self.edit, Edit::Append { .. })
    }

    /// Where its bytes may land.
    fn reach(&self) -> Range<u64> {
        self.asked.start..if self.is_append() { u64::MAX } else { self.asked.end }
    }
}

impl Checksummer {
    pub fn new(id: FileId) -> Self {
        Self { id, handle: None, split: SplitCells::default(), calls: HashMap::new() }
    }

    pub fn before(
        &mut self,
        trail: &mut Trail,
        caller: Caller,
        file: &Found,
        edit: Edit,
    ) -> io::Result<()> {
        // A call that took long to record is shown again.
        if self.calls.get(&caller).is_some_and(|call| call.edit == edit) {
            return Ok(());
        }
        let size_before = file.stat.stx_size;
        let asked = match edit {
            Edit::Write { offset, length } => offset..offset.saturating_add(length),
            Edit::Append { length } => size_before..size_before.saturating_add(length),
            Edit::Resize(size) => size..u64::MAX,
            Edit::Map { .. } | Edit::Attributes | Edit::Times => 0..0,
        };
        let (id, file) = (trail.new_call(Some(&file.path)), file.path.clone());
        if std::mem::replace(&mut self.handle, id.handle) != id.handle {
            self.split.0.clear();
            trail.add(self.id, id, Event::Touches)?;
        }
        if asked.is_empty() {
            return Ok(());
        }
        let mut call = OpenCall { id, file, edit, asked, size_before, is_raced: false, end: None };
        for other in self.calls.values_mut() {
            if !intersection(&other.reach(), &call.reach()).is_empty() {
                (other.is_raced, call.is_raced) = (true, true);
            }
        }
        self.note_split(trail, &call, cells_split_by(&call.asked))?;
        self.calls.insert(caller, call);
        let Edit::Resize(offset) = edit else { return Ok(()) };
        self.put(trail, caller, |_| Ok(vec![Piece { offset, content: Content::Zeros }]))
    }

    /// Records what these cells hold, unless the trail shows that already.
    fn note_split(
        &mut self,
        trail: &mut Trail,
        call: &OpenCall,
        starts: impl Iterator<Item = u64>,
    ) -> io::Result<()> {
        let file = std::cell::LazyCell::new(|| File::open(&call.file));
        for start in starts.filter(|start| start.saturating_add(CELL_BYTES) <= call.size_before) {
            let mut cell = vec![0; CELL_BYTES as usize];
            let is_read = file.as_ref().is_ok_and(|it| it.read_exact_at(&mut cell, start).is_ok());
            if is_read && self.split.0.get(&start) != Some(&cell) {
                trail.add(self.id, call.id, Event::Splits(start, cell.clone().into()))?;
                if self.split.0.len() >= SPLIT_CELLS_MAX {
                    self.split.0.clear();
                }
                self.split.0.insert(start, cell);
            }
        }
        Ok(())
    }

    /// Records what an open call puts in the range that it asks for, unless that is done.
    fn put(
        &mut self,
        trail: &mut Trail,
        caller: Caller,
        pieces: impl FnOnce(&Range<u64>) -> io::Result<Vec<Piece>>,
    ) -> io::Result<()> {
        let Some(call) = self.calls.get(&caller).filter(|call| call.end.is_none()).cloned() else {
            return Ok(());
        };
        let pieces = pieces(&call.asked)?;
        let mut split = Vec::from_iter(pieces.iter().flat_map(|it| cells_split_by(&it.range())));
        split.dedup();
        split.retain(|&start| cells_split_by(&call.asked).all(|noted| noted != start));
        self.note_split(trail, &call, split.into_iter())?;
        pieces.iter().for_each(|piece| self.split.apply(piece));
        let end = Some(pieces.last().map_or(call.asked.start, |piece| piece.range().end));
        let event = Event::Puts { pieces, is_append: call.is_append() };
        trail.add(self.id, call.id, event).inspect_err(|_| self.split.0.clear())?;
        self.calls.insert(caller, OpenCall { end, ..call });
        Ok(())
    }

    /// Takes the bytes of a caller's open write. They go to these `runs`, counted from where it begins.
    pub fn carry(
        &mut self,
        trail: &mut Trail,
        caller: Caller,
        source: &mut dyn Read,
        runs: &[Range<u64>],
    ) -> io::Result<()> {
        self.put(trail, caller, |asked| {
            let (mut pieces, place) = (Vec::new(), |at| asked.start.saturating_add(at));
            for run in runs {
                pieces.extend(Piece::all_of(
                    source,
                    place(run.start)..place(run.end).min(asked.end),
                )?);
            }
            Ok(pieces)
        })
    }

    /// Ends a call that has left the file like this.
    pub fn after(
        &mut self,
        trail: &mut Trail,
        caller: Caller,
        file: Option<&Found>,
        ending: Ending,
    ) -> io::Result<()> {
        // Some bytes cannot be seen beforehand, such as those in a pipe.
        let read_back = file.map_or(Ok(()), |Found { path, stat, .. }| {
            self.put(trail, caller, |asked| read(path, asked.start..asked.end.min(stat.stx_size)))
        });
        let (Some(call), Some(file)) = (self.calls.remove(&caller), file) else { return Ok(()) };
        let (Some(end), size) = (call.end, file.stat.stx_size) else { return read_back };
        let has_run = match ending {
            Ending::Returned => true,
            Ending::Exited => false,
            Ending::Presumed => end - call.asked.start <= BLOCK_BYTES,
        };
        let has_landed = call.size_before < end && size == end
            || has_run && !call.is_append() && end == call.asked.end && size >= end;
        match has_landed && !call.is_raced {
            true => trail.add(self.id, call.id, Event::Landed),
            false => Ok(()),
        }
    }
}

fn read(path: &Path, range: Range<u64>) -> io::Result<Vec<Piece>> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(range.start))?;
    Piece::all_of(&mut file, range)
}
