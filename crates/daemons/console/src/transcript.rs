//! All that a console must remember about its job's streams, as the sum of a list of entries.
//!
//! A detached job's entries are also stored. Replaying them gives the next console its state, and
//! `attach` the output. Every job with a snapshot has a [record](crate::record) of it, for `resume`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::{MemberId, NodeId, SnapshotId, Timeline, codec};
use serde::{Deserialize, Serialize};

use super::effects::Effects;
use super::output::Printer;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Output(CopyId, Chunk),
    /// The job was started with `--label`.
    Labelled,
    /// A line of Causeway's own.
    Notice(String),
    /// The file server has made a change that it could not record.
    Irreversible(String),
    Mark(SnapshotId),
    /// No other mark is needed any more.
    Keep(Vec<SnapshotId>),
    RollBack(Timeline, SnapshotId),
    /// This node has files open through the console. Those do not outlive it.
    Serving(NodeId),
    /// The file server has failed a rank, so the job must not succeed.
    FilesFailed,
    /// The job has ended. Only older releases list any members.
    Closed(Vec<MemberId>),
    /// The last entry.
    Exit(u8),
    /// Only older releases write it.
    Founded(MemberId),
    /// This snapshot is on disks.
    Safe(SnapshotId),
    /// The job was started with `--output live`.
    Live,
    /// A rank is about to get its first input.
    InputRead,
    /// The job has ended, and `resume` would run it on from this snapshot.
    Kept(SnapshotId),
    /// It does so. The job's encoded [`Transcript`] comes with it, unless the entries before this one add up to that.
    Resumed(SnapshotId, Option<Vec<u8>>),
    /// As `RollBack`, to a snapshot that is not safe.
    RollBackToMemory(Timeline, SnapshotId),
}

impl Entry {
    pub fn may_be_effect(&self) -> bool {
        match self {
            Self::Output(_, chunk) => !matches!(chunk.channel, Channel::Output | Channel::Error),
            _ => matches!(self, Self::Irreversible(_) | Self::InputRead),
        }
    }
}

pub type Sink = Box<dyn Write + Send>;

#[derive(Serialize, Deserialize)]
pub struct Transcript {
    pub printer: Printer<Sink>,
    latest_mark: Option<SnapshotId>,
    pub effects: Effects,
    /// The timeline of the last rollback that is done.
    pub timeline: Timeline,
    pub served: BTreeSet<NodeId>,
    pub have_files_failed: bool,
    pub is_closed: bool,
    /// Whether the job that it has closed may be resumed.
    #[serde(skip)]
    pub is_kept: bool,
    pub exit_status: Option<u8>,
}

impl Transcript {
    pub fn new(printer: Printer<Sink>) -> Self {
        Self {
            printer,
            latest_mark: None,
            effects: Effects::default(),
            timeline: Timeline::default(),
            served: BTreeSet::new(),
            have_files_failed: false,
            is_closed: false,
            is_kept: false,
            exit_status: None,
        }
    }

    pub fn unprinted() -> Self {
        Self::new(Printer::new(Box::new(io::sink()), Box::new(io::sink()), false))
    }

    /// An error comes from printing, and leaves the state right.
    pub fn apply(&mut self, entry: &Entry) -> io::Result<()> {
        match entry {
            Entry::Output(copy, chunk) => {
                if let Some(after) = self.latest_mark
                    && chunk.number == self.printer.next(*copy)
                {
                    self.note_effect(after, copy.member, chunk);
                }
                self.printer.print(*copy, chunk)?;
            }
            Entry::Labelled => self.printer.label(),
            Entry::Notice(text) => self.printer.say(text)?,
            Entry::Irreversible(text) => {
                if let Some(after) = self.latest_mark {
                    self.effects.irreversible.note(after, text.clone());
                }
            }
            Entry::InputRead => self.effects.has_read_input = true,
            &Entry::Mark(snapshot) => {
                self.latest_mark = Some(snapshot);
                self.printer.mark(snapshot)?;
            }
            &Entry::Safe(snapshot) => self.printer.cover(snapshot)?,
            Entry::Live => self.printer.go_live()?,
            Entry::Keep(needed) => {
                self.effects.keep_for(needed);
                self.printer.retain_marks(needed)?;
            }
            &Entry::RollBack(timeline, snapshot) | &Entry::RollBackToMemory(timeline, snapshot) => {
                self.served.clear();
                self.effects.roll_back(snapshot);
                (self.timeline, self.latest_mark) = (timeline, Some(snapshot));
                match entry {
                    Entry::RollBack(..) => self.printer.roll_back(snapshot)?,
                    _ => self.printer.roll_back_to_memory(snapshot),
                }
            }
            &Entry::Serving(node) => _ = self.served.insert(node),
            Entry::FilesFailed => self.have_files_failed = true,
            Entry::Closed(_) => {
                self.is_closed = true;
                self.printer.finish()?;
            }
            &Entry::Kept(snapshot) => {
                (self.is_closed, self.is_kept) = (true, true);
                self.printer.roll_back(snapshot)?;
            }
            &Entry::Resumed(snapshot, None) => {
                (self.is_closed, self.is_kept) = (false, false);
                self.printer.forget_copies();
                self.printer.roll_back(snapshot)?;
            }
            Entry::Resumed(snapshot, Some(earlier)) => {
                let keep_nowhere = |_: &File, _| Err(io::ErrorKind::Unsupported.into());
                self.follow(codec::decode(earlier)?, *snapshot, keep_nowhere)?;
            }
            Entry::Founded(_) => {}
            &Entry::Exit(status) => self.exit_status = Some(status),
        }
        let is_barred = |mark| self.effects.bars(mark).next().is_some();
        // No rollback can take back what is held.
        if self.printer.is_holding() && self.latest_mark.is_some_and(is_barred) {
            self.printer.let_go()?;
        }
        Ok(())
    }

    fn note_effect(&mut self, after: SnapshotId, member: MemberId, chunk: &Chunk) {
        let (text, rank) = (|| String::from_utf8_lossy(&chunk.bytes), member.0);
        match chunk.channel {
            Channel::Command => self
                .effects
                .commands
                .note(after, format!("rank {rank} ran `{}`", text().escape_debug())),
            Channel::Irreversible => {
                self.effects.irreversible.note(after, format!("rank {rank}: {}", text()))
            }
            Channel::Contact => self.effects.note_contact(after, member, &text()),
            Channel::Output
            | Channel::Error
            | Channel::InputAwaited
            | Channel::Notice
            | Channel::Changed => {}
        }
    }

    /// Goes on from a kept job's. Its effects stand until the rollback with which the resumed job begins.
    pub fn follow(
        &mut self,
        earlier: Self,
        snapshot: SnapshotId,
        set_aside: impl FnMut(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.effects = earlier.effects;
        self.printer.follow(earlier.printer, snapshot, set_aside)
    }
}
