//! Printing the ranks' output: each chunk once, in whole lines, and in each rank's order.

mod text;

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::{MemberId, SnapshotId};

use self::text::{Cursor, Text};

/// The ranks share so many hashes of a stream's lines, which take 64 MB. A replayed line that has none
/// is shown as if it differed.
const LINES_COMPARED_MAX: usize = 16 << 20;

const DIFFERING_NOTE: &str = "note: ranks wrote some lines differently after the rollback; \
    the first versions stand, and the new ones follow here, on standard error:";

pub struct Printer<W> {
    sinks: [Sink<W>; 2],
    /// The next chunk of each copy.
    next: HashMap<CopyId, u64>,
    /// Whether [`DIFFERING_NOTE`] has been said since the last rollback.
    has_noted: bool,
}

struct Sink<W> {
    writer: W,
    label: bool,
    /// They belong to members, so a line may be finished by a rank's next copy.
    texts: BTreeMap<MemberId, Text>,
    marks: BTreeMap<SnapshotId, BTreeMap<MemberId, Cursor>>,
    /// The member whose unfinished line was printed last.
    in_line: Option<MemberId>,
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
        Self { sinks: [output, error].map(sink), next: HashMap::new(), has_noted: false }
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
        let first_line = sink
            .marks
            .values()
            .next()
            .map_or(u64::MAX, |oldest| oldest.get(&copy.member).map_or(0, Cursor::line));
        let share = LINES_COMPARED_MAX / sink.texts.len().max(1);
        let text = sink.texts.entry(copy.member).or_default();
        let ready = text.add(&chunk.bytes, !sink.marks.is_empty());
        text.forget_lines(first_line, share);
        let stream = usize::from(chunk.channel == Channel::Error);
        let shown = self.show_differing(copy.member, &ready.differing);
        self.sinks[stream].write(copy.member, &ready.new).and(shown)
    }

    /// Such lines go to standard error. Most only have another time in them, and standard output is to
    /// have the lines of one run.
    fn show_differing(&mut self, member: MemberId, lines: &[u8]) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_noted, true) {
            self.say(DIFFERING_NOTE)?;
        }
        self.sinks[1].write(member, lines)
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

    /// For the job's end. A rank that failed, or took another course after a rollback, may have written
    /// new lines in the places of old ones.
    pub fn show_skipped(&mut self, culprits: &[MemberId]) -> io::Result<()> {
        let mut last_words = Vec::new();
        let mut others = Vec::new();
        for (stream, sink) in self.sinks.iter_mut().enumerate() {
            for (&member, text) in &mut sink.texts {
                let has_stopped = text.is_behind() || culprits.contains(&member);
                match text.take_differing() {
                    lines if lines.is_empty() => {}
                    lines if has_stopped => last_words.push((stream, member, lines)),
                    lines => others.push((member, lines)),
                }
            }
        }
        others.iter().try_for_each(|(member, lines)| self.show_differing(*member, lines))?;
        if !last_words.is_empty() {
            self.say("ranks ended before they had caught up with their output from before the rollback; these lines of theirs were new:")?;
        }
        last_words
            .iter()
            .try_for_each(|(stream, member, lines)| self.sinks[*stream].write(*member, lines))
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        for Sink { texts, marks, .. } in &mut self.sinks {
            let positions = texts.iter().map(|(&member, text)| (member, text.written.clone()));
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

    pub fn roll_back(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        let mut waiting = Vec::new();
        for Sink { texts, marks, .. } in &mut self.sinks {
            let Some(mark) = marks.get(&snapshot) else { continue };
            for (member, text) in texts {
                waiting
                    .push((*member, text.go_back(mark.get(member).cloned().unwrap_or_default())));
            }
        }
        let shown =
            waiting.iter().try_for_each(|(member, lines)| self.show_differing(*member, lines));
        self.has_noted = false;
        shown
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
                    printer.roll_back(SnapshotId(1)).unwrap();
                }
                print(&mut printer, 0, 3, 0, &text[mark..]);
                printer.release().unwrap();
                assert_eq!(
                    printer.sinks[0].writer,
                    text.as_bytes(),
                    "{mark} {first} {second} {prompts}"
                );
                printer.show_skipped(&[]).unwrap();
                assert_eq!(printer.sinks[1].writer, b"", "{mark} {first} {second} {prompts}");
            }
        }
    }

    /// What is printed if a rank writes `before`, rolls back to its start, writes `after` and ends.
    fn replay(before: &str, after: &str, culprits: &[MemberId]) -> [String; 2] {
        let mut printer = Printer::new(Vec::new(), Vec::new(), false);
        printer.mark(SnapshotId(1));
        print(&mut printer, 0, 0, 0, before);
        printer.roll_back(SnapshotId(1)).unwrap();
        for (number, letter) in (0..).zip(after.chars()) {
            print(&mut printer, 0, 1, number, &letter.to_string());
        }
        printer.release().unwrap();
        printer.show_skipped(culprits).unwrap();
        printer.sinks.map(|sink| String::from_utf8(sink.writer).unwrap())
    }

    #[test]
    fn lines_are_skipped_whatever_their_length() {
        let noted = format!("causeway: {DIFFERING_NOTE}\ntook 10 s\n");
        assert_eq!(replay("took 9 s\n", "took 10 s\nnext\n", &[]), ["took 9 s\nnext\n", &noted]);
        assert_eq!(replay("took 9 s\nend\n", "took 10 s\nend\n", &[]), ["took 9 s\nend\n", &noted]);
    }

    #[test]
    fn a_rank_that_takes_another_course_and_runs_on_shows_each_new_line_and_no_old_one() {
        let lines = |word, numbers: std::ops::Range<u32>| -> String {
            numbers.map(|number| format!("{word} {number}\n")).collect()
        };
        let (before, other) = (lines("step", 0..9000), lines("other", 3000..9000));
        let after = format!("{}{other}end\n", lines("step", 0..3000));
        let [output, error] = replay(&before, &after, &[]);
        assert!(output == before + "end\n");
        assert!(error == format!("causeway: {DIFFERING_NOTE}\n{other}"));
    }

    #[test]
    fn new_text_is_shown_in_the_place_of_a_prompt_and_before_a_second_rollback() {
        let mut printer = Printer::new(Vec::new(), Vec::new(), false);
        printer.mark(SnapshotId(1));
        print(&mut printer, 0, 0, 0, "1\n2\nyour name? ");
        printer.release().unwrap();
        printer.roll_back(SnapshotId(1)).unwrap();
        print(&mut printer, 0, 1, 0, "one\n");
        printer.mark(SnapshotId(2));
        printer.roll_back(SnapshotId(2)).unwrap();
        print(&mut printer, 0, 2, 0, "2\nbye\n");
        let note = format!("causeway: {DIFFERING_NOTE}\n");
        assert_eq!(printer.sinks[1].writer, format!("{note}one\n{note}bye\n").as_bytes());
    }

    #[test]
    fn a_rank_that_ends_before_it_has_caught_up_shows_its_new_lines() {
        let [output, error] = replay("1\n2\n3\n4\n", "1\nstopped\nok", &[]);
        assert_eq!(output, "1\n2\n3\n4\nstopped\nok");
        assert!(error.contains("before they had caught up"), "{error}");
        assert_eq!(replay("1\n2\n", "1\nno memory\n", &[MemberId(0)])[0], "1\n2\nno memory\n");

        let [output, error] = replay("1\n2\n", "1\nstopped\n", &[]);
        assert!(output == "1\n2\n" && error.ends_with(":\nstopped\n"), "{error}");
    }
}
