//! Printing the ranks' output: each chunk once, in whole lines, and in each rank's order.
//!
//! After a rollback a rank skips as many lines as it had printed past the snapshot. Their text may
//! differ, as a time does, so bytes are not counted.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::{MemberId, SnapshotId};

/// A longer line is printed in pieces.
const LINE_BYTES_MAX: usize = 1 << 20;

/// How much of its latest skipped text a rank that fails is allowed to show.
const LAST_WORDS_BYTES_MAX: usize = 2 << 10;

pub struct Printer<W> {
    sinks: [Sink<W>; 2],
    /// The next chunk of each copy.
    next: HashMap<CopyId, u64>,
}

struct Sink<W> {
    writer: W,
    label: bool,
    /// They belong to members, so a line may be finished by a rank's next copy.
    texts: BTreeMap<MemberId, Text>,
    marks: BTreeMap<SnapshotId, BTreeMap<MemberId, Position>>,
    /// The member whose unfinished line was printed last.
    in_line: Option<MemberId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    line: u64,
    column: usize,
}

/// One member's writing on one stream.
#[derive(Default)]
struct Text {
    /// How far it is on the present timeline.
    written: Position,
    printed: Position,
    /// An unfinished line, from `printed` on.
    held: Vec<u8>,
    /// The end of what was skipped, for as long as it is behind.
    skipped: Vec<u8>,
}

impl Text {
    /// Returns what can be printed now.
    fn add(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut ready = Vec::new();
        for mut piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            let (start, ends_line) = (self.written, piece.ends_with(b"\n"));
            self.written = match ends_line {
                true => Position { line: start.line + 1, column: 0 },
                false => Position { column: start.column + piece.len(), ..start },
            };
            if start.line < self.printed.line {
                self.skipped.extend(piece);
                continue;
            }
            self.skipped.clear();
            let repeated = self.printed.column.saturating_sub(start.column);
            piece = &piece[repeated.min(piece.len() - usize::from(ends_line))..];
            self.held.extend(piece);
            if ends_line || self.held.len() > LINE_BYTES_MAX {
                ready.extend(self.release());
            }
        }
        self.skipped.drain(..self.skipped.len().saturating_sub(LAST_WORDS_BYTES_MAX));
        ready
    }

    fn release(&mut self) -> Vec<u8> {
        self.printed = self.printed.max(self.written);
        std::mem::take(&mut self.held)
    }

    fn go_back(&mut self, to: Position) {
        let is_in_held_line = to.line == self.printed.line;
        let kept = if is_in_held_line { to.column.saturating_sub(self.printed.column) } else { 0 };
        self.held.truncate(kept);
        self.skipped.clear();
        self.written = to;
    }
}

impl<W: Write> Printer<W> {
    pub fn new(output: W, error: W, label: bool) -> Self {
        let sink = |writer| Sink {
            writer,
            label,
            texts: BTreeMap::new(),
            marks: BTreeMap::new(),
            in_line: None,
        };
        Self { sinks: [output, error].map(sink), next: HashMap::new() }
    }

    pub fn label(&mut self) {
        self.sinks.iter_mut().for_each(|sink| sink.label = true);
    }

    /// The number of the chunk that a copy is to send next.
    pub fn next(&self, copy: CopyId) -> u64 {
        self.next.get(&copy).copied().unwrap_or(0)
    }

    /// Prints a chunk, unless it is a repeat.
    pub fn print(&mut self, copy: CopyId, chunk: &Chunk) -> io::Result<()> {
        if chunk.number != self.next(copy) {
            return Ok(());
        }
        self.next.insert(copy, chunk.number + 1);
        let sink = match chunk.channel {
            Channel::Output => &mut self.sinks[0],
            Channel::Error => &mut self.sinks[1],
            Channel::Command | Channel::Irreversible => return Ok(()),
        };
        let ready = sink.texts.entry(copy.member).or_default().add(&chunk.bytes);
        sink.write(copy.member, &ready)
    }

    /// Prints a line of Causeway's own.
    pub fn say(&mut self, text: &str) -> io::Result<()> {
        let sink = &mut self.sinks[1];
        let break_line = if sink.in_line.take().is_some() { "\n" } else { "" };
        sink.writer.write_all(format!("{break_line}causeway: {text}\n").as_bytes())
    }

    /// Prints the unfinished lines: at the job's end, or a prompt for a person to see.
    pub fn release(&mut self) -> io::Result<()> {
        for sink in &mut self.sinks {
            let held = sink.texts.iter_mut().map(|(&member, text)| (member, text.release()));
            for (member, text) in held.collect::<Vec<_>>() {
                sink.write(member, &text)?;
            }
        }
        Ok(())
    }

    /// A rank that fails before it has caught up may have said why in the place of a line that it had printed.
    pub fn show_last_words(&mut self, member: MemberId) -> io::Result<()> {
        let take = |sink: &mut Sink<W>| {
            sink.texts.get_mut(&member).map(|text| std::mem::take(&mut text.skipped))
        };
        let words: Vec<u8> = self.sinks.iter_mut().filter_map(take).flatten().collect();
        if words.is_empty() {
            return Ok(());
        }
        self.say(&format!(
            "rank {} had not caught up since the rollback; this is the last that it wrote:",
            member.0
        ))?;
        self.sinks[1].write(member, &words)
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        for Sink { texts, marks, .. } in &mut self.sinks {
            let positions = texts.iter().map(|(&member, text)| (member, text.written));
            marks.entry(snapshot).or_insert_with(|| positions.collect());
        }
    }

    pub fn retain_marks(&mut self, is_needed: impl Fn(SnapshotId) -> bool) {
        self.sinks
            .iter_mut()
            .for_each(|sink| sink.marks.retain(|&snapshot, _| is_needed(snapshot)));
    }

    pub fn has_mark(&self, snapshot: SnapshotId) -> bool {
        self.sinks[0].marks.contains_key(&snapshot)
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) {
        for Sink { texts, marks, .. } in &mut self.sinks {
            let Some(mark) = marks.get(&snapshot) else { continue };
            for (member, text) in texts {
                text.go_back(mark.get(member).copied().unwrap_or_default());
            }
        }
    }
}

impl<W: Write> Sink<W> {
    fn write(&mut self, member: MemberId, text: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(text.len());
        for line in text.split_inclusive(|&byte| byte == b'\n') {
            if self.in_line.take_if(|other| *other != member).is_some() {
                bytes.push(b'\n');
            }
            if self.label && self.in_line.is_none() {
                write!(bytes, "[{}] ", member.0)?;
            }
            bytes.extend(line);
            self.in_line = (!line.ends_with(b"\n")).then_some(member);
        }
        self.writer.write_all(&bytes)
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::AttemptId;

    use super::*;

    fn print(printer: &mut Printer<Vec<u8>>, member: u32, attempt: u32, number: u64, text: &str) {
        let copy = CopyId { member: MemberId(member), made_by: AttemptId(attempt) };
        printer
            .print(copy, &Chunk { number, channel: Channel::Output, bytes: text.into() })
            .unwrap();
        assert_eq!(printer.next(copy), number + 1);
    }

    #[test]
    fn a_line_stays_whole_through_other_ranks_repeats_and_a_move() {
        let mut printer = Printer::new(Vec::new(), Vec::new(), true);
        let chunks = [
            (0, 0, 0, "a\nb"),
            (1, 0, 0, "x\ny"),
            (0, 0, 0, "a\nb"),
            (0, 1, 0, "c\nd"),
            (1, 0, 1, "z"),
        ];
        for (member, attempt, number, text) in chunks {
            print(&mut printer, member, attempt, number, text);
        }
        printer.release().unwrap();
        assert_eq!(printer.sinks[0].writer, b"[0] a\n[1] x\n[0] bc\n[0] d\n[1] yz");
    }

    #[test]
    fn text_comes_once_wherever_the_snapshot_the_prompt_and_two_rollbacks_fall() {
        let text = "ab\n\ncde\nf";
        let points = || 0..=text.len();
        for (mark, first, second) in
            points().flat_map(|a| points().flat_map(move |b| points().map(move |c| (a, b, c))))
        {
            for prompts in [false, true].into_iter().filter(|_| mark <= first.min(second)) {
                let mut printer = Printer::new(Vec::new(), Vec::new(), false);
                print(&mut printer, 0, 0, 0, &text[..mark]);
                printer.mark(SnapshotId(1));
                for (attempt, end) in [(1, first), (2, second)] {
                    print(&mut printer, 0, attempt, 0, &text[mark..end]);
                    prompts.then(|| printer.release().unwrap());
                    printer.roll_back(SnapshotId(1));
                }
                print(&mut printer, 0, 3, 0, &text[mark..]);
                printer.release().unwrap();
                assert_eq!(
                    printer.sinks[0].writer,
                    text.as_bytes(),
                    "{mark} {first} {second} {prompts}"
                );
            }
        }
    }

    #[test]
    fn lines_are_skipped_whatever_their_length_and_shown_if_the_rank_fails_in_them() {
        let mut printer = Printer::new(Vec::new(), Vec::new(), false);
        printer.mark(SnapshotId(1));
        print(&mut printer, 0, 0, 0, "took 9 s\n");
        print(&mut printer, 1, 0, 0, "fine\nfine\n");
        printer.roll_back(SnapshotId(1));
        print(&mut printer, 0, 1, 0, "took 10 s\nnext\n");
        print(&mut printer, 1, 1, 0, "no memory\n");
        [0, 1].into_iter().for_each(|member| printer.show_last_words(MemberId(member)).unwrap());
        let [output, error] = printer.sinks.map(|sink| String::from_utf8(sink.writer).unwrap());
        assert_eq!(output, "took 9 s\nfine\nfine\nnext\n");
        assert!(
            error.starts_with("causeway: rank 1 ") && error.ends_with(":\nno memory\n"),
            "{error}"
        );
    }
}
