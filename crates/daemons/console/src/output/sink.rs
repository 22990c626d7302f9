//! One of the job's streams: whole lines from many members, through rollbacks.

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Write};
use std::mem::take;
use std::ops::Range;

use causeway_wire::{MemberId, SnapshotId};

use super::file::OutputFile;
use super::replay::{Due, Line, Replay};
use super::versions::Outline;

/// A longer line counts as several.
const LINE_BYTES_MAX: usize = 1 << 20;

pub struct Sink<W> {
    pub writer: W,
    /// What the writer writes to, for as long as every rollback could cut it back.
    pub file: Option<OutputFile>,
    pub label: bool,
    /// Members from this one on were spawned, and a replay may give them other numbers.
    pub first_spawned: MemberId,
    pub replay: Replay,
    /// They belong to members, so a line may be finished by a rank's next copy.
    unfinished: BTreeMap<MemberId, Vec<u8>>,
    /// What is printed of each member's next line, such as a prompt.
    shown: BTreeMap<MemberId, Vec<u8>>,
    marks: BTreeMap<SnapshotId, Mark>,
    /// The member whose unfinished line was printed last.
    in_line: Option<MemberId>,
}

struct Mark {
    cursors: BTreeMap<MemberId, Cursor>,
    in_line: Option<MemberId>,
}

struct Cursor {
    line_count: u64,
    unfinished: Vec<u8>,
}

fn line_count(mark: &Mark, member: MemberId) -> u64 {
    mark.cursors.get(&member).map_or(0, |cursor| cursor.line_count)
}

impl<W: Write> Sink<W> {
    pub fn new(writer: W, label: bool) -> Self {
        Self {
            writer,
            file: None,
            label,
            first_spawned: MemberId(u32::MAX),
            replay: Replay::default(),
            unfinished: BTreeMap::new(),
            shown: BTreeMap::new(),
            marks: BTreeMap::new(),
            in_line: None,
        }
    }

    pub fn add(&mut self, member: MemberId, mut bytes: &[u8]) -> io::Result<()> {
        let (mut due, text) = (Due::new(), self.unfinished.entry(member).or_default());
        let label = (self.label && member < self.first_spawned).then_some(member);
        let may_repeat = !self.marks.is_empty();
        let is_compared = may_repeat || self.replay.has_old_lines();
        while !bytes.is_empty() {
            let fitting = &bytes[..bytes.len().min(LINE_BYTES_MAX - text.len())];
            let end = fitting.iter().position(|&byte| byte == b'\n');
            text.extend(bytes.split_off(..end.map_or(fitting.len(), |at| at + 1)).unwrap_or(&[]));
            if end.is_some() || text.len() == LINE_BYTES_MAX {
                let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((label, &text));
                let outline =
                    if is_compared { Outline::of(label, text) } else { Outline::default() };
                let line = Line { hash, outline, text: take(text) };
                self.replay.add(member, line, may_repeat, &mut due);
            }
        }
        self.print(due)
    }

    /// Prints the unfinished lines that are new, for a person to see.
    pub fn release(&mut self) -> io::Result<()> {
        self.print_unfinished(false)
    }

    /// For the job's end. Returns how many printed lines were not written again after a rollback.
    pub fn finish(&mut self) -> io::Result<u64> {
        let mut due = Due::new();
        let abandoned = self.replay.finish(&mut due);
        self.print(due)?;
        self.print_unfinished(true).map(|()| abandoned)
    }

    fn print_unfinished(&mut self, is_last: bool) -> io::Result<()> {
        let is_due = |(member, text): &(&MemberId, &Vec<u8>)| {
            let is_shown = self.shown.get(member).map_or(&[][..], Vec::as_slice).starts_with(text);
            !is_shown && (is_last || !self.replay.is_behind(**member))
        };
        let texts = self.unfinished.iter().filter(is_due).map(|(&at, text)| (at, text.clone()));
        for (member, text) in Vec::from_iter(texts) {
            let mut due = Due::new();
            self.replay.decide(member, true, &mut due);
            due.push((member, text.clone()));
            self.print(due)?;
            self.shown.insert(member, text);
        }
        Ok(())
    }

    pub fn print(&mut self, due: Due) -> io::Result<()> {
        let mut bytes = Vec::new();
        for (member, text) in due {
            let rest = text.strip_prefix(&self.shown.remove(&member).unwrap_or_default()[..]);
            if self.in_line.take_if(|other| *other != member || rest.is_none()).is_some() {
                bytes.push(b'\n');
            }
            if self.label && self.in_line.is_none() {
                write!(bytes, "[{}] ", member.0)?;
            }
            bytes.extend(rest.unwrap_or(&text));
            self.in_line = (!text.ends_with(b"\n")).then_some(member);
        }
        self.write(&bytes)
    }

    /// Prints a line of Causeway's own.
    pub fn say(&mut self, text: &str) -> io::Result<()> {
        let break_line = if self.in_line.take().is_some() { "\n" } else { "" };
        self.write(format!("{break_line}causeway: {text}\n").as_bytes())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.iter_mut().for_each(|file| file.note_write(bytes.len()));
        self.writer.write_all(bytes)
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        let cursor = |(&member, text): (&MemberId, &Vec<u8>)| {
            let line_count = self.replay.line_count(member);
            (member, Cursor { line_count, unfinished: text.clone() })
        };
        self.marks.entry(snapshot).or_insert_with(|| {
            self.file.iter_mut().for_each(|file| file.mark(snapshot));
            Mark { cursors: self.unfinished.iter().map(cursor).collect(), in_line: self.in_line }
        });
    }

    pub fn has_mark(&self, snapshot: SnapshotId) -> bool {
        self.marks.contains_key(&snapshot)
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        self.marks.retain(|snapshot, _| needed.contains(snapshot));
        self.file.iter_mut().for_each(|file| file.retain_marks(needed));
        let oldest = self.marks.values().next();
        self.replay.forget(|member| oldest.map_or(u64::MAX, |mark| line_count(mark, member)));
    }

    /// Takes the lines since a snapshot out of the stream if it can, so that their replay is simply printed.
    pub fn cut_back(
        &mut self,
        snapshot: SnapshotId,
        set_aside: impl FnOnce(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        // Once abandoned lines have stayed, no later size of the file stands for a snapshot.
        if let (Some(mut file), Some(mark)) = (self.file.take(), self.marks.get(&snapshot))
            && file.cut_back(snapshot, set_aside)?
        {
            self.replay.unprint(|member| line_count(mark, member));
            (self.file, self.in_line) = (Some(file), mark.in_line);
        }
        Ok(())
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        let (Some(mark), mut due) = (self.marks.get(&snapshot), Due::new()) else { return Ok(()) };
        self.replay.go_back(|member| line_count(mark, member), &mut due);
        for (member, text) in &mut self.unfinished {
            *text = mark.cursors.get(member).map_or(Vec::new(), |it| it.unfinished.clone());
        }
        self.print(due)
    }
}
