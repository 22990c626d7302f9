//! All that a console must remember about its job's streams, as the sum of a list of entries.
//!
//! A detached job's entries are also stored. Replaying them gives the next console its state, and
//! `attach` the output.

use std::collections::BTreeSet;
use std::io::{self, Write};

use causeway_keeper::{Channel, Chunk};
use causeway_membership::CopyId;
use causeway_wire::{Allowances, MemberId, NodeId, SnapshotId, Timeline};
use serde::{Deserialize, Serialize};

use super::contacts::Contacts;
use super::kept::Effects;
use super::output::Printer;

/// Of each kind, this many effects are kept for each snapshot, and named by a rollback.
const EFFECTS_KEPT_MAX: usize = 3;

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
    /// A rollback would now go to this snapshot.
    Safe(SnapshotId),
    /// The job was started with `--output live`.
    Live,
}

pub type Sink = Box<dyn Write + Send>;

/// Something that happened after a snapshot, and that a rollback does not take back.
struct Effect {
    after: SnapshotId,
    channel: Channel,
    text: String,
}

pub struct Transcript {
    pub printer: Printer<Sink>,
    latest_mark: Option<SnapshotId>,
    effects: Vec<Effect>,
    contacts: Contacts,
    /// The timeline of the last rollback that is done.
    pub timeline: Timeline,
    pub served: BTreeSet<NodeId>,
    pub have_files_failed: bool,
    pub has_read_input: bool,
    pub is_closed: bool,
    pub exit_status: Option<u8>,
}

impl Transcript {
    pub fn new(printer: Printer<Sink>) -> Self {
        Self {
            printer,
            latest_mark: None,
            effects: Vec::new(),
            contacts: Contacts::default(),
            timeline: Timeline::default(),
            served: BTreeSet::new(),
            have_files_failed: false,
            has_read_input: false,
            is_closed: false,
            exit_status: None,
        }
    }

    /// An error comes from printing, and leaves the state right.
    pub fn apply(&mut self, entry: &Entry) -> io::Result<()> {
        match entry {
            Entry::Output(copy, chunk) => {
                if chunk.number == self.printer.next(*copy) {
                    let text = || String::from_utf8_lossy(&chunk.bytes);
                    match (chunk.channel, copy.member.0) {
                        (Channel::Command, rank) => self.note(
                            chunk.channel,
                            format!("rank {rank} ran `{}`", text().escape_debug()),
                        ),
                        (Channel::Irreversible, rank) => {
                            self.note(chunk.channel, format!("rank {rank}: {}", text()))
                        }
                        (Channel::Contact, _) => {
                            if let Some(after) = self.latest_mark {
                                self.contacts.note(after, copy.member, &text());
                            }
                        }
                        (Channel::Output | Channel::Error | Channel::InputAwaited, _) => {}
                    }
                }
                self.printer.print(*copy, chunk)?;
            }
            Entry::Labelled => self.printer.label(),
            Entry::Notice(text) => self.printer.say(text)?,
            Entry::Irreversible(text) => self.note(Channel::Irreversible, text.clone()),
            &Entry::Mark(snapshot) => {
                self.latest_mark = Some(snapshot);
                self.printer.mark(snapshot)?;
            }
            &Entry::Safe(snapshot) => self.printer.cover(snapshot)?,
            Entry::Live => self.printer.go_live()?,
            Entry::Keep(needed) => {
                self.contacts.keep_for(needed);
                self.effects
                    .retain(|effect| needed.iter().any(|&snapshot| snapshot <= effect.after));
                self.printer.retain_marks(needed)?;
            }
            &Entry::RollBack(timeline, snapshot) => {
                self.served.clear();
                self.effects.retain(|effect| effect.after < snapshot);
                (self.timeline, self.latest_mark) = (timeline, Some(snapshot));
                self.printer.roll_back(snapshot)?;
            }
            &Entry::Serving(node) => _ = self.served.insert(node),
            Entry::FilesFailed => self.have_files_failed = true,
            Entry::Closed(_) => {
                self.is_closed = true;
                self.printer.finish()?;
            }
            Entry::Founded(_) => {}
            &Entry::Exit(status) => self.exit_status = Some(status),
        }
        let is_barred = |mark| self.effects_since(mark, Channel::Irreversible).next().is_some();
        // No rollback can take back what is held.
        if self.printer.is_holding() && self.latest_mark.is_some_and(is_barred) {
            self.printer.let_go()?;
        }
        Ok(())
    }

    fn note(&mut self, channel: Channel, text: String) {
        let Some(after) = self.latest_mark else { return };
        if self.effects_since(after, channel).count() < EFFECTS_KEPT_MAX {
            self.effects.push(Effect { after, channel, text });
        }
    }

    /// What the job has done since a snapshot that rules a rollback to it out.
    pub fn obstacles(
        &self,
        snapshot: SnapshotId,
        allowances: &Allowances,
    ) -> impl Iterator<Item = String> {
        let effects = self.effects_since(snapshot, Channel::Irreversible);
        let effects = effects.map(|effect| format!("something cannot be undone ({effect})"));
        effects.chain(self.contacts.obstacles(snapshot, &allowances.may_repeat))
    }

    pub fn lasting_effects(&self) -> Effects {
        let irreversible = self.effects.iter().filter(|it| it.channel == Channel::Irreversible);
        Effects {
            irreversible: irreversible.map(|it| (it.after, it.text.clone())).collect(),
            contacts: self.contacts.clone(),
            has_read_input: self.has_read_input,
        }
    }

    /// The first few, if there are many.
    pub fn effects_since(
        &self,
        snapshot: SnapshotId,
        channel: Channel,
    ) -> impl Iterator<Item = &str> {
        let since = self
            .effects
            .iter()
            .filter(move |effect| effect.after >= snapshot && effect.channel == channel);
        since.map(|effect| effect.text.as_str()).take(EFFECTS_KEPT_MAX)
    }
}
