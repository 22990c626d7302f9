//! Finds the store in which each answer to a writer's calls is noted.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use causeway_access::Question;
use causeway_access::system::may_differ_between_nodes;
use causeway_watch::{Found, Naming};

use super::{Writer, irreversible, nearest_directory};
use crate::base::looks::{self, Seen};
use crate::base::scope;
use crate::recording::answers::AnswerRecorder;
use crate::recording::calls::Refusal;
use crate::recording::store_writer::StoreWriter;
use crate::recording::walk;

/// For a file that has been removed.
fn last_name(file: &Found) -> Option<PathBuf> {
    let shown = file.name().ok()?;
    Some(OsStr::from_bytes(shown.as_os_str().as_bytes().strip_suffix(b" (deleted)")?).into())
}

/// Linux makes up a name for a file from `O_TMPFILE` or `memfd_create`.
fn was_named(file: &Found, shown: &Path) -> bool {
    !shown.ends_with(format!("#{}", file.stat.stx_ino))
        && !shown.as_os_str().as_bytes().starts_with(b"/memfd:")
}

impl Writer {
    fn notes_answers(&mut self) -> Result<bool, Refusal> {
        match self.read_heads() {
            // What an old timeline reads has no effect.
            Err(Refusal::Fenced) => Ok(false),
            outcome => outcome.map(|()| {
                self.store_writers.iter().any(|store_writer| store_writer.interval().is_some())
            }),
        }
    }

    /// An answer is noted in the store that would have a change of its name.
    fn with_answer_recorder(
        &mut self,
        (name, question): (&Path, Option<Question>),
        found: Option<&Found>,
        note: impl FnOnce(&mut AnswerRecorder) -> io::Result<()>,
    ) -> Result<(), Refusal> {
        if !self.scope.may_be_input(name) {
            return Ok(());
        }
        let Some(near) = found.cloned().or_else(|| nearest_directory(name)) else { return Ok(()) };
        let beside = self.with_store().find(|&at| self.store_writers[at].device == near.device());
        let is_on_disk = scope::is_a_hosts_input(&self.scope, name, &near, beside.is_some());
        if is_on_disk
            && may_differ_between_nodes(name, question)
            && !self.scope.shares_consoles_kernel()
        {
            return Ok(());
        }
        let note = |answer_recorder: &mut AnswerRecorder| {
            if is_on_disk {
                answer_recorder.note_own_disk(name)?;
            }
            note(answer_recorder)
        };
        let at = beside.or_else(|| self.with_store().next());
        at.and_then(|at| self.store_writers[at].answer_recorder()).map_or(Ok(()), note).map_err(
            |error| {
                Refusal::Irreversible(format!(
                    "its look at {} could not be noted: {error}",
                    name.display()
                ))
            },
        )
    }

    pub(super) fn before_listing(&mut self, directory: &Found) -> Result<(), Refusal> {
        let (true, Ok(name)) = (self.notes_answers()?, directory.name()) else { return Ok(()) };
        self.with_answer_recorder((&name, None), Some(directory), |answer_recorder| {
            answer_recorder.before_listing(directory, &name)
        })
    }

    pub(super) fn before_naming(&mut self, naming: &Naming) -> Result<(), Refusal> {
        if !self.notes_answers()? {
            return Ok(());
        }
        walk::walk(naming).into_iter().try_for_each(|step| {
            let (name, found) = (&step.name, step.found.as_ref());
            self.with_answer_recorder((name, Some(step.question)), found, |answer_recorder| {
                answer_recorder.before(name, step.question, found)
            })
        })
    }

    /// For a call that moves a file's time of change, and leaves its bytes.
    pub(super) fn before_handling(&mut self, file: &Found, name: &Path) -> Result<(), Refusal> {
        if !(looks::is_large(file) && self.notes_answers()?) {
            return Ok(());
        }
        self.with_answer_recorder((name, Some(Question::Bytes)), Some(file), |answer_recorder| {
            answer_recorder.before_handling(name)
        })
    }

    /// Whether a rank should wait before it gets this answer.
    pub fn holds_back(&mut self, name: &Path, question: Question) -> bool {
        self.notes_answers() == Ok(true)
            && self
                .store_writers
                .iter_mut()
                .filter_map(StoreWriter::answer_recorder)
                .any(|it| it.holds_back(name, question))
    }

    pub fn note_seen(
        &mut self,
        name: &Path,
        question: Question,
        seen: Seen,
    ) -> Result<(), Refusal> {
        self.in_open_interval(|this| match this.notes_answers()? {
            true => this.with_answer_recorder((name, Some(question)), None, |answer_recorder| {
                answer_recorder.note(name, question, seen)
            }),
            false => Ok(()),
        })
    }

    /// An archiver may have taken a replay's half-written file for the lost course's finished one.
    pub(super) fn before_nameless_write(&mut self, file: &Found) -> Result<(), Refusal> {
        if self.timeline.0 == 0 || !self.notes_answers()? {
            return Ok(());
        }
        let known =
            self.interval_writers().find_map(|interval_writer| interval_writer.name_of(file));
        let Some(name) = known.or_else(|| last_name(file)) else { return Ok(()) };
        let may_be_moved = self.scope.may_be_input(&name) && was_named(file, &name);
        let mut answer_recorders =
            self.store_writers.iter_mut().filter_map(StoreWriter::answer_recorder);
        answer_recorders
            .try_for_each(|it| it.note_nameless_write(file, &name, may_be_moved))
            .map_err(irreversible(&name))
    }
}
