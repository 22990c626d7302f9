//! Printing the ranks' output: each chunk once, in whole lines, and in each rank's order.
//!
//! A rollback takes lines back, and no rule here reads their words. A file that only this process writes is cut
//! back. A pipe of its own gets a line only once a safe snapshot covers it. Lines that cannot be taken back stay,
//! and their replay is skipped until it differs. See `journal/holding-output.md`.

mod arrears;
pub mod delays;
mod file;
mod held;
mod lines;
mod outlet;
#[cfg(test)]
mod property;
mod sending;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::SnapshotId;
use rustix::fs::fstat;
use serde::{Deserialize, Serialize};

use self::arrears::Arrears;
use self::lines::Source;
use self::outlet::{Destination, Outlet};
use self::sending::Tally;

const SPOILT_NOTE: &str = "a rollback went back past lines that standard output had given, and their replay \
    differs. The job's files are right, and a marker there says which lines no longer count. \
    Send it to a file of its own, or accept such markers with `--output live`";

const REPEAT_NOTE: &str = "note: the output begins with lines that the job's earlier `run` had yet to give. \
    If it was lost just as it wrote them, the first of them may have come twice";

/// When standard output gets its lines, if it is a pipe of its own.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputMode {
    /// Once a snapshot covers them, so that no rollback takes them back
    Safe,
    /// At once. After a rollback, a rank's lines come again from the first that differs
    Live,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Printer<W> {
    /// Standard output's, and then standard error's unless both lead to one place.
    outlets: Vec<Outlet<W>>,
    /// The next chunk of each copy.
    next: HashMap<CopyId, u64>,
    /// The offset in standard input at which the rank that reads it waits.
    awaited_input: Option<u64>,
    arrears: Arrears,
    is_finished: bool,
    /// An earlier console's standard output [was](Self::is_spoilt).
    was_spoilt: bool,
    /// See [`Self::recall`].
    recalled: ([u64; 2], bool),
}

impl<W: Write> Printer<W> {
    /// For writers that can take nothing back, and are given each line at once.
    pub fn new(output: W, error: W, label: bool) -> Self {
        let mut this =
            Self::of([output, error].map(|to| Outlet::new(to, Destination::Other)).into());
        label.then(|| this.label());
        this
    }

    fn of(outlets: Vec<Outlet<W>>) -> Self {
        Self {
            outlets,
            next: HashMap::new(),
            awaited_input: None,
            arrears: Arrears::default(),
            is_finished: false,
            was_spoilt: false,
            recalled: Default::default(),
        }
    }

    /// For the writers of these descriptors.
    pub fn on(output: (W, BorrowedFd), error: (W, BorrowedFd)) -> io::Result<Self> {
        let (first, second) = (fstat(output.1)?, fstat(error.1)?);
        let outlet = Outlet::new(output.0, Destination::of(output.1)?);
        Ok(Self::of(match (first.st_dev, first.st_ino) == (second.st_dev, second.st_ino) {
            true => vec![outlet],
            false => vec![outlet.exact(), Outlet::new(error.0, Destination::of(error.1)?)],
        }))
    }

    fn errors(&mut self) -> &mut Outlet<W> {
        self.outlets.last_mut().expect("there is an outlet")
    }

    /// One stream's failure must not leave the other behind.
    fn each(&mut self, step: impl FnMut(&mut Outlet<W>) -> io::Result<()>) -> io::Result<()> {
        Vec::from_iter(self.outlets.iter_mut().map(step)).into_iter().collect()
    }

    pub fn label(&mut self) {
        self.outlets.iter_mut().for_each(Outlet::label);
    }

    /// For [`OutputMode::Live`].
    pub fn go_live(&mut self) -> io::Result<()> {
        self.each(Outlet::go_live)
    }

    /// From now on, held output that is too much for memory goes there.
    pub fn spill_to(&mut self, directory: &Path) {
        self.outlets[0].spill_to(directory);
    }

    /// The number of the chunk that a copy is to send next.
    pub fn next(&self, copy: CopyId) -> u64 {
        self.next.get(&copy).copied().unwrap_or(0)
    }

    /// A resumed job may use the ids of its lost course again.
    pub fn forget_copies(&mut self) {
        self.next.clear();
    }

    /// Prints or holds a chunk, unless it is a repeat.
    pub fn print(&mut self, copy: CopyId, chunk: &Chunk) -> io::Result<()> {
        if chunk.number != self.next(copy) {
            return Ok(());
        }
        self.next.insert(copy, chunk.number + 1);
        let source = Source { member: copy.member, channel: chunk.channel };
        if matches!(chunk.channel, Channel::Output | Channel::Error) {
            self.arrears.count(copy.member, &chunk.bytes);
        }
        match chunk.channel {
            Channel::Output | Channel::Error => self.add(source, &chunk.bytes),
            Channel::InputAwaited => {
                self.awaited_input = chunk.bytes[..].try_into().ok().map(u64::from_le_bytes);
                Ok(())
            }
            Channel::Notice => self.say(&String::from_utf8_lossy(&chunk.bytes)),
            Channel::Command | Channel::Irreversible | Channel::Contact | Channel::Changed => {
                Ok(())
            }
        }
    }

    fn add(&mut self, source: Source, bytes: &[u8]) -> io::Result<()> {
        match source.channel {
            Channel::Error => self.errors().add(source, bytes),
            _ => self.outlets[0].add(source, bytes),
        }
    }

    /// Prints a line of Causeway's own.
    pub fn say(&mut self, text: &str) -> io::Result<()> {
        self.errors().say(text)
    }

    /// Prints unfinished lines on a terminal, such as a prompt for a person to see.
    pub fn show_prompts(&mut self) -> io::Result<()> {
        self.each(Outlet::show_prompts)
    }

    pub fn is_holding(&self) -> bool {
        self.outlets[0].is_holding()
    }

    /// Whether each rank has printed as many lines as it had before any rollback.
    pub fn has_caught_up(&mut self, newest: causeway_wire::MemberId) -> bool {
        self.arrears.settle(newest)
    }

    pub fn awaited_input(&self) -> Option<u64> {
        self.awaited_input
    }

    /// Prints all that is held, and holds nothing more until the next mark.
    pub fn let_go(&mut self) -> io::Result<()> {
        self.each(Outlet::let_go)
    }

    /// For the job's end. It prints all that is left.
    pub fn finish(&mut self) -> io::Result<()> {
        let is_first = !std::mem::replace(&mut self.is_finished, true);
        self.each(Outlet::finish)?;
        if is_first && self.is_spoilt() { self.say(SPOILT_NOTE) } else { Ok(()) }
    }

    /// Whether standard output has lines that no longer count, where its reader may rely on having none.
    /// The command must then not exit with 0.
    pub fn is_spoilt(&self) -> bool {
        self.was_spoilt || self.outlets[0].is_spoilt()
    }

    pub fn mark(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        self.arrears.mark(snapshot);
        self.each(|outlet| outlet.mark(snapshot))
    }

    /// This snapshot is safe.
    pub fn cover(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        self.each(|outlet| outlet.cover(snapshot))
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) -> io::Result<()> {
        self.arrears.retain_marks(needed);
        self.each(|outlet| outlet.retain_marks(needed))
    }

    pub fn has_mark(&self, snapshot: SnapshotId) -> bool {
        // Standard error is never held, so its marks are up to date.
        self.outlets.last().is_some_and(|outlet| outlet.has_mark(snapshot))
    }

    /// Comes just before [`Self::roll_back`], and cuts back each stream that is a file with no other writer.
    pub fn cut_back(
        &mut self,
        snapshot: SnapshotId,
        mut set_aside: impl FnMut(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.each(|outlet| outlet.cut_back(snapshot, &mut set_aside))
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        self.awaited_input = None;
        self.arrears.roll_back(snapshot);
        self.each(|outlet| outlet.roll_back(snapshot))
    }

    /// As [`Self::roll_back`], for a snapshot that is not safe. It lets no held line go.
    pub fn roll_back_to_memory(&mut self, snapshot: SnapshotId) {
        self.awaited_input = None;
        self.arrears.roll_back(snapshot);
        self.outlets.iter_mut().for_each(|outlet| outlet.roll_back_to_memory(snapshot));
    }
}

/// For the console's [record](crate::record).
impl<W: Write> Printer<W> {
    pub fn sync(&mut self) -> io::Result<()> {
        self.each(Outlet::sync)
    }

    /// It grows when a disk or another process changes where lines go, which no replay of its entries would.
    pub fn surprises(&self) -> usize {
        self.outlets.iter().map(Outlet::surprises).sum()
    }

    /// For standard output and standard error.
    pub fn tally(&mut self, tallies: [Tally; 2]) {
        self.outlets.iter_mut().zip(tallies).for_each(|(it, tally)| it.sender.tally = Some(tally));
    }

    /// What its encoding leaves out, in pieces for [`Self::hold_again`].
    pub fn held(&self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        self.outlets[0].hold.iter().flat_map(held::HeldOutput::bytes)
    }

    pub fn hold_again(&mut self, piece: &[u8]) -> io::Result<()> {
        self.outlets[0].hold.iter_mut().try_for_each(|hold| hold.restore(piece))
    }

    /// Takes note of what its tallies had last heard, and of whether its record had all that it was given to print.
    pub fn recall(&mut self, given: [u64; 2], is_whole: bool) {
        self.recalled = (given, is_whole);
    }

    /// Goes on from one that was read from a record and rolled back to the snapshot, which is to be marked next.
    pub fn follow(
        &mut self,
        earlier: Self,
        snapshot: SnapshotId,
        mut set_aside: impl FnMut(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        (self.was_spoilt, self.arrears) = (earlier.is_spoilt(), earlier.arrears);
        let (given, is_whole) = earlier.recalled;
        let (is_alike, last) =
            (self.outlets.len() == earlier.outlets.len(), self.outlets.len() - 1);
        let mut leftovers = Vec::new();
        for (at, outlet) in earlier.outlets.into_iter().enumerate() {
            let (own, facts) = (&mut self.outlets[at.min(last)], (given[at], is_whole, is_alike));
            leftovers.push(own.follow(outlet, facts, snapshot, &mut set_aside));
        }
        let mut outcomes =
            Vec::from_iter(leftovers.iter_mut().flat_map(|it| it.failure.take().map(Err)));
        if leftovers.iter().any(|it| it.may_repeat) {
            outcomes.push(self.say(REPEAT_NOTE));
        }
        if leftovers[0].is_ahead {
            outcomes.push(self.say(&format!(
                "note: the lines that the job printed after snapshot {} no longer count, and come again here",
                snapshot.0
            )));
        }
        for (source, bytes) in leftovers.iter().flat_map(|it| &it.unfinished) {
            outcomes.push(self.add(*source, bytes));
        }
        outcomes.into_iter().collect()
    }
}
