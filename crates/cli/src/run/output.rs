//! Printing the ranks' output: each chunk once, in whole lines, and in each rank's order.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::MemberId;

/// A longer line is printed in pieces.
const LINE_BYTES_MAX: usize = 1 << 20;

pub struct Printer<W> {
    sinks: [Sink<W>; 2],
    label: bool,
    /// The next chunk of each copy.
    next: HashMap<CopyId, u64>,
}

struct Sink<W> {
    writer: W,
    /// Unfinished lines. They belong to members, so one may be finished by a rank's next copy.
    held: BTreeMap<MemberId, Vec<u8>>,
    /// The member whose unfinished line was printed last.
    in_line: Option<MemberId>,
}

impl<W: Write> Printer<W> {
    pub fn new(output: W, error: W, label: bool) -> Self {
        let sinks =
            [output, error].map(|writer| Sink { writer, held: BTreeMap::new(), in_line: None });
        Self { sinks, label, next: HashMap::new() }
    }

    /// Prints a chunk unless it is a repeat, and returns the number of the copy's next.
    pub fn print(&mut self, copy: CopyId, chunk: Chunk) -> io::Result<u64> {
        let next = self.next.entry(copy).or_default();
        if chunk.number == *next {
            *next += 1;
            let sink = &mut self.sinks[usize::from(chunk.channel == Channel::Error)];
            let mut text = sink.held.remove(&copy.member).unwrap_or_default();
            let whole = chunk
                .bytes
                .iter()
                .rposition(|&byte| byte == b'\n')
                .map_or(0, |at| text.len() + at + 1);
            text.extend(chunk.bytes);
            let rest = text.split_off(if text.len() - whole > LINE_BYTES_MAX {
                text.len()
            } else {
                whole
            });
            sink.held.extend((!rest.is_empty()).then_some((copy.member, rest)));
            sink.write(copy.member, &text, self.label)?;
        }
        Ok(*next)
    }

    /// Prints the unfinished lines: at the job's end, or a prompt for a person to see.
    pub fn release(&mut self) -> io::Result<()> {
        for sink in &mut self.sinks {
            for (member, text) in std::mem::take(&mut sink.held) {
                sink.write(member, &text, self.label)?;
            }
        }
        Ok(())
    }
}

impl<W: Write> Sink<W> {
    fn write(&mut self, member: MemberId, text: &[u8], label: bool) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(text.len());
        for line in text.split_inclusive(|&byte| byte == b'\n') {
            if self.in_line.take_if(|other| *other != member).is_some() {
                bytes.push(b'\n');
            }
            if label && self.in_line.is_none() {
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
            let copy = CopyId { member: MemberId(member), made_by: AttemptId(attempt) };
            let chunk = Chunk { number, channel: Channel::Output, bytes: text.into() };
            assert_eq!(printer.print(copy, chunk).unwrap(), number + 1);
        }
        printer.release().unwrap();
        assert_eq!(printer.sinks[0].writer, b"[0] a\n[1] x\n[0] bc\n[0] d\n[1] yz");
    }
}
