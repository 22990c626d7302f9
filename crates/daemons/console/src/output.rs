//! Printing the ranks' output: each chunk once, in whole lines, and in each rank's order.

#[cfg(test)]
mod comparison;
mod file;
mod lists;
mod readings;
mod replay;
mod sink;
#[cfg(test)]
mod tests;
mod versions;
mod words;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::mem::take;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::{MemberId, SnapshotId};
use rustix::fs::{FileType, fstat};

use self::file::OutputFile;
use self::sink::Sink;

const DIFFERING_NOTE: &str = "note: ranks wrote some lines differently after the rollback; \
    the first versions stand, and the new ones follow here, on standard error:";

pub struct Printer<W> {
    sinks: [Sink<W>; 2],
    /// The next chunk of each copy.
    next: HashMap<CopyId, u64>,
    /// Whether [`DIFFERING_NOTE`] has been said since the last rollback.
    has_noted: bool,
}

impl<W: Write> Printer<W> {
    pub fn new(output: W, error: W, label: bool) -> Self {
        let mut sinks = [output, error].map(|to| Sink::new(to, label));
        sinks[1].replay.shares_standard_error = true;
        Self { sinks, next: HashMap::new(), has_noted: false }
    }

    /// Learns where the two writers lead.
    pub fn examine(&mut self, output: BorrowedFd, error: BorrowedFd) -> io::Result<()> {
        let (sink, first, second) = (&mut self.sinks[0], fstat(output)?, fstat(error)?);
        if (first.st_dev, first.st_ino) == (second.st_dev, second.st_ino) {
            sink.replay.shares_standard_error = true;
        } else if FileType::from_raw_mode(first.st_mode) == FileType::RegularFile {
            sink.file = Some(OutputFile::new(output.try_clone_to_owned()?.into()));
        }
        Ok(())
    }

    pub fn label(&mut self) {
        self.sinks.iter_mut().for_each(|sink| sink.label = true);
    }

    pub fn set_first_spawned(&mut self, member: MemberId) {
        self.sinks.iter_mut().for_each(|sink| sink.first_spawned = member);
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
        match chunk.channel {
            Channel::Output => self.sinks[0].add(copy.member, &chunk.bytes),
            Channel::Error => self.sinks[1].add(copy.member, &chunk.bytes),
            Channel::Command | Channel::Irreversible | Channel::InputAwaited => Ok(()),
        }
        .and(self.show_differing())
    }

    fn show_differing(&mut self) -> io::Result<()> {
        let lines = self.sinks.each_mut().map(|sink| take(&mut sink.replay.differing)).concat();
        if !lines.is_empty() && !std::mem::replace(&mut self.has_noted, true) {
            self.say(DIFFERING_NOTE)?;
        }
        self.sinks[1].print(lines)
    }

    /// Prints a line of Causeway's own.
    pub fn say(&mut self, text: &str) -> io::Result<()> {
        self.sinks[1].say(text)
    }

    /// Prints unfinished lines, such as a prompt for a person to see.
    pub fn release(&mut self) -> io::Result<()> {
        self.sinks.iter_mut().try_for_each(Sink::release)
    }

    /// For the job's end. It prints all that is left, and says where a stream is not that of one run.
    pub fn finish(&mut self) -> io::Result<()> {
        let abandoned = [self.sinks[0].finish()?, self.sinks[1].finish()?];
        self.show_differing()?;
        for (at, stream) in ["output", "error"].into_iter().enumerate() {
            if let count @ 1.. = abandoned[at] {
                self.say(&format!(
                    "note: standard {stream} also has lines from before a rollback ({count} in all), \
                     which ranks ended before they had caught up with"
                ))?;
            }
            if let count @ 1.. = take(&mut self.sinks[at].replay.uncompared) {
                self.say(&format!(
                    "note: {count} replayed lines of standard {stream} were skipped unseen, since \
                     their first versions were too old to compare"
                ))?;
            }
        }
        Ok(())
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        self.sinks.iter_mut().for_each(|sink| sink.mark(snapshot));
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        self.sinks.iter_mut().for_each(|sink| sink.retain_marks(needed));
    }

    pub fn has_mark(&self, snapshot: SnapshotId) -> bool {
        self.sinks[0].has_mark(snapshot)
    }

    /// Comes just before [`Self::roll_back`], and cuts standard output back if that is a file of its own.
    pub fn cut_back(
        &mut self,
        snapshot: SnapshotId,
        set_aside: impl FnOnce(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.sinks[0].cut_back(snapshot, set_aside)
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        self.has_noted = false;
        let [output, error] = &mut self.sinks;
        output.roll_back(snapshot).and(error.roll_back(snapshot))
    }
}
