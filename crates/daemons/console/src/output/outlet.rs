//! One place that output goes to. Bytes pass its [`HeldOutput`], if it has one, and then its [`Lines`].

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;

use causeway_wire::SnapshotId;
use rustix::fs::{FileType, fstat};
use serde::{Deserialize, Serialize};

use super::file::{Found, OutputFile};
use super::held::{HeldOutput, Item};
use super::lines::{Lines, Source};
use super::sending::Sender;

#[derive(Serialize, Deserialize)]
pub enum Destination {
    Terminal,
    /// Or a socket.
    Pipe,
    File(OutputFile),
    /// Such as `/dev/null`.
    Other,
}

impl Destination {
    pub fn of(stream: BorrowedFd) -> io::Result<Self> {
        Ok(match FileType::from_raw_mode(fstat(stream)?.st_mode) {
            FileType::RegularFile => {
                Self::File(OutputFile::new(stream.try_clone_to_owned()?.into()))
            }
            FileType::Fifo | FileType::Socket => Self::Pipe,
            _ if stream.is_terminal() => Self::Terminal,
            _ => Self::Other,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Outlet<W> {
    pub sender: Sender<W>,
    destination: Destination,
    /// There is one if the reader may rely on getting the surviving timeline's lines and no others.
    pub hold: Option<HeldOutput>,
    lines: Lines,
    /// How often the hold has had no room.
    overflows: usize,
}

/// What is left to do for an earlier console's stream once it has been [followed](Outlet::follow).
#[derive(Default)]
pub struct Leftover {
    pub unfinished: Vec<(Source, Vec<u8>)>,
    /// It went to another place, which has lines from after the snapshot.
    pub is_ahead: bool,
    /// Bytes were given that it may have been giving as it was lost.
    pub may_repeat: bool,
    pub failure: Option<io::Error>,
}

impl<W: Write> Outlet<W> {
    pub fn new(writer: W, destination: Destination) -> Self {
        Self {
            sender: Sender::new(writer),
            destination,
            hold: None,
            lines: Lines::default(),
            overflows: 0,
        }
    }

    /// For a standard output that standard error does not share. A program may read that.
    pub fn exact(self) -> Self {
        let is_read = matches!(self.destination, Destination::Pipe | Destination::File(_));
        Self { hold: is_read.then(HeldOutput::new), ..self }
    }

    pub fn label(&mut self) {
        self.lines.label();
    }

    pub fn go_live(&mut self) -> io::Result<()> {
        let printed = self.let_go();
        self.hold = None;
        printed
    }

    pub fn spill_to(&mut self, directory: &Path) {
        self.hold.iter_mut().for_each(|hold| hold.spill_to(directory));
    }

    pub fn is_holding(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| !hold.is_empty())
    }

    pub fn is_spoilt(&self) -> bool {
        self.hold.is_some() && self.lines.has_marker()
    }

    pub fn has_mark(&self, snapshot: SnapshotId) -> bool {
        self.lines.has_mark(snapshot)
    }

    fn file(&mut self) -> Option<&mut OutputFile> {
        if let Destination::File(file) = &mut self.destination { Some(file) } else { None }
    }

    pub fn add(&mut self, source: Source, bytes: &[u8]) -> io::Result<()> {
        self.enter(Item::Bytes(source, bytes.into()))
    }

    pub fn mark(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        self.enter(Item::Mark(snapshot))
    }

    /// Such a file need not wait, since a rollback can take its lines back.
    fn can_cut(&self) -> bool {
        matches!(&self.destination, Destination::File(file) if !file.is_shared())
    }

    fn enter(&mut self, item: Item) -> io::Result<()> {
        let can_cut = self.can_cut();
        let Some(hold) = &mut self.hold else { return self.print(item) };
        let must_wait = hold.is_waiting() && !can_cut;
        let outcome = must_wait.then(|| hold.push(&item));
        if let Item::Mark(snapshot) = item {
            hold.mark(snapshot);
        }
        match outcome {
            None => self.print(item),
            Some(Ok(())) => Ok(()),
            // With no room to wait in, lines go early. If a rollback passes them, it shows.
            Some(Err(_)) => {
                self.overflows += 1;
                self.let_go().and(self.print(item))
            }
        }
    }

    /// Changes the hold, and prints what is due then. It goes on after a failed write, so that the marks stay right.
    fn release(&mut self, change: impl FnOnce(&mut HeldOutput)) -> io::Result<()> {
        self.hold.as_mut().map(change);
        let mut printed = Ok(());
        while let Some(item) = self.hold.as_mut().map_or(Ok(None), HeldOutput::pop)? {
            printed = printed.and(self.print(item));
        }
        printed
    }

    fn print(&mut self, item: Item) -> io::Result<()> {
        match item {
            Item::Bytes(source, bytes) => self.lines.add(source, &bytes),
            Item::Mark(snapshot) => {
                // A file that is ahead of the ranks has no size that stands for the snapshot.
                if !self.lines.has_mark(snapshot) && self.lines.has_caught_up() {
                    let owed = self.sender.owed.len();
                    self.file().into_iter().for_each(|file| file.mark(snapshot, owed));
                }
                self.lines.mark(snapshot);
            }
        }
        self.write()
    }

    fn write(&mut self) -> io::Result<()> {
        let (bytes, owed) = (self.lines.poll(), self.sender.owed.len());
        self.file().into_iter().for_each(|file| file.note_write(bytes.len(), owed));
        self.sender.send(&bytes, matches!(self.destination, Destination::Pipe))
    }

    pub fn surprises(&self) -> usize {
        self.overflows + usize::from(!self.can_cut())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file().map_or(Ok(()), OutputFile::sync)
    }

    /// Goes on from a stream that was read from a record, and that has been rolled back to the snapshot. Its tally had
    /// last heard `given`. With `is_alike`, the two carry the same channels.
    pub fn follow(
        &mut self,
        mut earlier: Self,
        (given, is_whole, is_alike): (u64, bool, bool),
        snapshot: SnapshotId,
        set_aside: impl FnOnce(&File, Range<u64>) -> io::Result<()>,
    ) -> Leftover {
        let taken = earlier.sender.taken_by(given);
        let owed = std::mem::take(&mut earlier.sender.owed);
        let found = match (&mut earlier.destination, &self.destination) {
            (Destination::File(file), Destination::File(present)) => {
                file.find_in(present, &owed, taken, is_whole)
            }
            // Its reader may rely on getting each line once.
            (Destination::Pipe, _) if earlier.hold.is_some() && is_alike => Found::Stream(taken),
            _ => Found::Nothing,
        };
        let missing = &owed[if let Found::Stream(count) = found { count } else { taken }..];
        let mut written = self.sender.send(missing, matches!(self.destination, Destination::Pipe));
        let is_exact =
            matches!((&found, &earlier.destination), (Found::Stream(_), Destination::File(_)));
        let mut leftover =
            Leftover { may_repeat: !missing.is_empty() && !is_exact, ..Leftover::default() };
        if let Found::Stream(_) = found {
            // A file that lacks some of the stream is not cut.
            written = written.and_then(|()| earlier.cut_back(snapshot, set_aside));
            written = written.and(self.sender.send(&earlier.sender.owed, false));
        }
        let is_ahead = earlier.lines.has_printed_since(snapshot);
        match found {
            Found::Stream(_) if is_alike => {
                self.lines.go_on_from(earlier.lines);
                return Leftover { failure: written.err(), ..leftover };
            }
            Found::Stream(_) if !is_ahead => {}
            Found::Stream(_) | Found::Doubt => self.lines.withdraw(&format!(
                "the job goes on from snapshot {}; the lines above that it printed after that no longer count",
                snapshot.0
            )),
            Found::Nothing => leftover.is_ahead = is_ahead,
        }
        leftover.unfinished = earlier.lines.unfinished_at(snapshot);
        Leftover { failure: written.and(self.write()).err(), ..leftover }
    }

    pub fn say(&mut self, text: &str) -> io::Result<()> {
        self.file().into_iter().for_each(|file| file.note_notice(text));
        self.lines.say(text);
        self.write()
    }

    pub fn show_prompts(&mut self) -> io::Result<()> {
        if matches!(self.destination, Destination::Terminal) {
            self.lines.show_unfinished();
        }
        self.write()
    }

    pub fn let_go(&mut self) -> io::Result<()> {
        self.release(HeldOutput::let_go)
    }

    pub fn cover(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        self.release(|hold| hold.cover(snapshot))
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) -> io::Result<()> {
        let printed = self.release(|hold| hold.retain_marks(needed));
        self.lines.retain_marks(needed);
        self.file().into_iter().for_each(|file| file.retain_marks(needed));
        printed
    }

    pub fn finish(&mut self) -> io::Result<()> {
        self.let_go()?;
        self.lines.finish();
        self.write()
    }

    pub fn cut_back(
        &mut self,
        snapshot: SnapshotId,
        set_aside: impl FnOnce(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        let Destination::File(file) = &mut self.destination else { return Ok(()) };
        if !self.lines.has_printed_since(snapshot) || !self.sender.owed.is_empty() {
            return Ok(());
        }
        let Some(notices) = file.cut_back(snapshot, set_aside)? else { return Ok(()) };
        self.lines.cut_back(snapshot);
        // All that is held has come later still.
        self.hold.iter_mut().for_each(|hold| hold.truncate(snapshot));
        notices.iter().try_for_each(|text| self.say(text))
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) -> io::Result<()> {
        let printed = self.cover(snapshot);
        self.hold.iter_mut().for_each(|hold| hold.roll_back(snapshot));
        self.lines.roll_back(snapshot);
        printed
    }

    pub fn roll_back_to_memory(&mut self, snapshot: SnapshotId) {
        self.hold.iter_mut().for_each(|hold| hold.truncate(snapshot));
        self.lines.roll_back(snapshot);
    }
}
