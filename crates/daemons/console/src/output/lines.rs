//! Makes one stream of whole lines from many sources, and decides what a replay adds to it. It does no I/O.
//!
//! A source's replay is skipped for as long as it equals the lines that are printed already. At the first
//! difference a marker withdraws the rest of those, and all that follows is printed.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::take;

use causeway_keeper::Channel;
use causeway_wire::{MemberId, SnapshotId};
use serde::{Deserialize, Serialize};

/// A longer line counts as several.
const LINE_BYTES_MAX: usize = 1 << 20;

/// These take 64 MiB. A line whose hash is forgotten counts as different.
pub const HASHES_MAX: usize = 8 << 20;

/// It is a member's, so a line may be finished by a rank's next copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    pub member: MemberId,
    pub channel: Channel,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Lines {
    courses: BTreeMap<Source, Course>,
    marks: BTreeMap<SnapshotId, Mark>,
    /// The length of all [`Course::hashes`].
    hash_count: usize,
    page: Page,
}

/// One source's lines.
#[derive(Default, Serialize, Deserialize)]
struct Course {
    position: Position,
    /// How many lines the stream has that no marker has withdrawn. After a rollback that is more than were written.
    printed: u64,
    /// Those of the last printed lines, as far back as a rollback may go.
    hashes: VecDeque<u64>,
    /// What is printed of the line after those, such as a prompt.
    shown: Vec<u8>,
}

/// How far a source is on the present timeline.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Position {
    written: u64,
    unfinished: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Mark {
    positions: BTreeMap<Source, Position>,
    in_line: Option<Source>,
}

/// The end of the stream.
#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// What has yet to be written.
    bytes: Vec<u8>,
    is_labelled: bool,
    /// The source whose unfinished line was printed last.
    in_line: Option<Source>,
    has_marker: bool,
}

impl Page {
    fn print(&mut self, source: Source, text: &[u8]) {
        if self.in_line.take_if(|other| *other != source).is_some() {
            self.bytes.push(b'\n');
        }
        if self.is_labelled && self.in_line.is_none() {
            self.bytes.extend(format!("[{}] ", source.member.0).bytes());
        }
        self.bytes.extend(text);
        self.in_line = (!text.ends_with(b"\n")).then_some(source);
    }

    fn say(&mut self, text: &str) {
        let line_break = if self.in_line.take().is_some() { "\n" } else { "" };
        self.bytes.extend(format!("{line_break}causeway: {text}\n").bytes());
    }
}

impl Course {
    /// How many printed lines the present timeline has yet to write.
    fn lag(&self) -> usize {
        (self.printed - self.position.written) as usize
    }

    fn expected_hash(&self) -> Option<u64> {
        self.hashes.get(self.hashes.len().checked_sub(self.lag())?).copied()
    }

    /// The stream no longer has the lines that lie ahead.
    fn forget_ahead(&mut self) {
        self.hashes.truncate(self.hashes.len().saturating_sub(self.lag()));
        self.printed = self.position.written;
        self.shown.clear();
    }

    /// Prints what the stream lacks of the source's next line.
    fn print(&mut self, source: Source, text: &[u8], page: &mut Page) {
        if self.lag() > 0 || !text.starts_with(&self.shown) {
            let count = self.lag() + usize::from(!self.shown.is_empty());
            let stream = if source.channel == Channel::Error { "error" } else { "output" };
            page.say(&format!(
                "rank {} differs after the rollback; its last {count} lines of standard {stream} above no longer count",
                source.member.0
            ));
            page.has_marker = true;
            self.forget_ahead();
        }
        if text.len() > self.shown.len() {
            page.print(source, &text[self.shown.len()..]);
        }
        self.shown.clear();
    }

    /// Prints or skips the line that is complete now.
    fn end_line(&mut self, source: Source, may_repeat: bool, page: &mut Page) {
        let text = take(&mut self.position.unfinished);
        let hash = || BuildHasherDefault::<DefaultHasher>::new().hash_one(&text);
        if self.expected_hash().is_none_or(|expected| expected != hash()) {
            self.print(source, &text, page);
            self.printed += 1;
            if may_repeat { self.hashes.push_back(hash()) } else { self.hashes.clear() }
        }
        self.position.written += 1;
    }
}

impl Mark {
    fn written(&self, source: Source) -> u64 {
        self.positions.get(&source).map_or(0, |position| position.written)
    }
}

impl Lines {
    /// Takes the bytes that the stream is to get.
    pub fn poll(&mut self) -> Vec<u8> {
        take(&mut self.page.bytes)
    }

    pub fn label(&mut self) {
        self.page.is_labelled = true;
    }

    pub fn has_marker(&self) -> bool {
        self.page.has_marker
    }

    pub fn say(&mut self, text: &str) {
        self.page.say(text);
    }

    /// Says that lines above no longer count, where it is not known which.
    pub fn withdraw(&mut self, text: &str) {
        self.say(text);
        self.page.has_marker = true;
    }

    /// What each source had written of a line at the snapshot.
    pub fn unfinished_at(&self, snapshot: SnapshotId) -> Vec<(Source, Vec<u8>)> {
        let positions = self.marks.get(&snapshot).into_iter().flat_map(|mark| &mark.positions);
        positions.map(|(&source, position)| (source, position.unfinished.clone())).collect()
    }

    /// Goes on with another stream's lines. Its markers are no concern of this one's.
    pub fn go_on_from(&mut self, earlier: Self) {
        let page = Page { in_line: earlier.page.in_line, ..take(&mut self.page) };
        *self = Self { page, marks: BTreeMap::new(), ..earlier };
    }

    pub fn add(&mut self, source: Source, mut bytes: &[u8]) {
        let course = self.courses.entry(source).or_default();
        self.hash_count -= course.hashes.len();
        while !bytes.is_empty() {
            let text = &mut course.position.unfinished;
            let fitting = &bytes[..bytes.len().min(LINE_BYTES_MAX - text.len())];
            let end = fitting.iter().position(|&byte| byte == b'\n');
            let (piece, rest) = bytes.split_at(end.map_or(fitting.len(), |at| at + 1));
            text.extend(piece);
            bytes = rest;
            if end.is_some() || text.len() == LINE_BYTES_MAX {
                course.end_line(source, !self.marks.is_empty(), &mut self.page);
            }
        }
        self.hash_count += course.hashes.len();
        while self.hash_count > HASHES_MAX {
            let longest = self.courses.values_mut().max_by_key(|course| course.hashes.len());
            let hashes = &mut longest.expect("some source has hashes").hashes;
            self.hash_count -= hashes.drain(..hashes.len().div_ceil(4)).len();
        }
    }

    /// Prints the unfinished lines, as far as they are new.
    pub fn show_unfinished(&mut self) {
        for (&source, course) in &mut self.courses {
            if course.lag() == 0 && !course.shown.starts_with(&course.position.unfinished) {
                let text = course.position.unfinished.clone();
                course.print(source, &text, &mut self.page);
                course.shown = text;
            }
        }
    }

    /// For the job's end. A source that has not caught up differs too.
    pub fn finish(&mut self) {
        for (source, mut course) in take(&mut self.courses) {
            let text = take(&mut course.position.unfinished);
            course.print(source, &text, &mut self.page);
        }
        self.hash_count = 0;
        self.marks.clear();
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        let position = |(&source, course): (&Source, &Course)| (source, course.position.clone());
        self.marks.entry(snapshot).or_insert_with(|| Mark {
            positions: self.courses.iter().map(position).collect(),
            in_line: self.page.in_line,
        });
    }

    pub fn has_mark(&self, snapshot: SnapshotId) -> bool {
        self.marks.contains_key(&snapshot)
    }

    /// Whether the stream has no line that the present timeline has yet to write.
    pub fn has_caught_up(&self) -> bool {
        self.courses.values().all(|course| course.lag() == 0)
    }

    pub fn has_printed_since(&self, snapshot: SnapshotId) -> bool {
        self.marks.get(&snapshot).is_some_and(|mark| {
            self.courses.iter().any(|(&source, course)| course.printed > mark.written(source))
        })
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        self.marks.retain(|snapshot, _| needed.contains(snapshot));
        let oldest = self.marks.values().next();
        for (&source, course) in &mut self.courses {
            let first = oldest.map_or(course.position.written, |mark| mark.written(source));
            let unneeded = course.hashes.len().saturating_sub((course.printed - first) as usize);
            self.hash_count -= course.hashes.drain(..unneeded).len();
        }
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) {
        self.marks.retain(|&other, _| other <= snapshot);
        let Some(mark) = self.marks.get(&snapshot) else { return };
        for (source, course) in &mut self.courses {
            course.position = mark.positions.get(source).cloned().unwrap_or_default();
            assert!(
                course.position.written <= course.printed,
                "no line before a mark is withdrawn"
            );
        }
    }

    /// As [`Self::roll_back`], for a stream that has been cut back to how it was at the snapshot.
    pub fn cut_back(&mut self, snapshot: SnapshotId) {
        self.roll_back(snapshot);
        self.courses.values_mut().for_each(Course::forget_ahead);
        self.hash_count = self.courses.values().map(|course| course.hashes.len()).sum();
        self.page.in_line = self.marks.get(&snapshot).and_then(|mark| mark.in_line);
    }
}
