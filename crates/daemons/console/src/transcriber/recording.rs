//! Keeps the [`Record`] in step with the transcript, whatever its disk does.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_wire::{SnapshotId, codec};

use super::{RETRY_DELAY, Transcriber};
use crate::journal_lock::JournalLock;
use crate::record::Record;
use crate::transcript::{Entry, Transcript};

/// How often a record that is behind is written anew.
const MENDING_PERIOD: Duration = Duration::from_secs(1);

/// Its record is locked only with the transcript.
#[derive(Default)]
pub struct Recording {
    /// The undo journal, from the first mark until the job has ended.
    journal: Mutex<Option<PathBuf>>,
    journal_lock: Mutex<Option<Arc<JournalLock>>>,
    record: Mutex<Option<Record>>,
}

impl Transcriber {
    /// This never blocks.
    pub fn journal_lock(&self) -> Option<Arc<JournalLock>> {
        self.recording.journal_lock.lock().unwrap().clone()
    }

    pub(super) fn with_record<T>(&self, work: impl FnOnce(&mut Record) -> T) -> Option<T> {
        self.recording.record.lock().unwrap().as_mut().map(work)
    }

    /// Puts the transcript on the disk, and keeps it there from now on, even if this try fails.
    pub fn record_in(&self, journal: &Path) -> io::Result<()> {
        let mut transcript = self.open();
        *self.recording.journal.lock().unwrap() = Some(journal.into());
        // A journal that somebody has removed is made again at the next mark.
        if self.journal_lock().is_some_and(|journal_lock| journal_lock.is_lost()) {
            self.recording.journal_lock.lock().unwrap().take();
        }
        self.rewrite(&mut transcript)
    }

    /// From now on the record is `resume`'s.
    pub fn stop_recording(&self) -> Option<Arc<JournalLock>> {
        let mut transcript = self.open();
        self.mend(&mut transcript);
        self.recording.journal.lock().unwrap().take();
        self.recording.record.lock().unwrap().take();
        self.recording.journal_lock.lock().unwrap().take()
    }

    fn rewrite(&self, transcript: &mut Transcript) -> io::Result<()> {
        let Some(journal) = self.recording.journal.lock().unwrap().clone() else { return Ok(()) };
        let take = || JournalLock::take(&journal, || self.confirm_primary()).map(Arc::new);
        let journal_lock = self.journal_lock().map_or_else(take, Ok)?;
        *self.recording.journal_lock.lock().unwrap() = Some(journal_lock.clone());
        transcript.printer.sync().map_err(|error| {
            let told = io::Error::other(super::describe_break(&error));
            self.fail(error);
            told
        })?;
        *self.recording.record.lock().unwrap() = Some(Record::write(&journal_lock, transcript)?);
        // Until the disk has its name, a record does not hold what is added to it.
        journal_lock.sync().inspect_err(|_| drop(self.recording.record.lock().unwrap().take()))
    }

    /// For when the printer has done what its entries alone do not explain.
    fn rewrite_or_fall_behind(&self, transcript: &mut Transcript) {
        if self.rewrite(transcript).is_err() {
            self.with_record(Record::fall_behind);
        }
    }

    fn mend(&self, transcript: &mut Transcript) {
        if self.with_record(|record| record.is_behind()) != Some(false) {
            self.rewrite_or_fall_behind(transcript);
        }
    }

    pub async fn mend_record(self: Arc<Self>) {
        loop {
            tokio::time::sleep(MENDING_PERIOD).await;
            let transcriber = self.clone();
            let _ = tokio::task::spawn_blocking(move || transcriber.mend(&mut transcriber.open()))
                .await;
        }
    }

    /// As [`Transcript::apply`].
    pub(super) fn apply(&self, transcript: &mut Transcript, entry: &Entry) -> io::Result<()> {
        let effects = entry.may_be_effect().then(|| transcript.effects.clone());
        let surprises = transcript.printer.surprises();
        self.with_record(|record| record.enter(entry));
        let printed = transcript.apply(entry);
        if transcript.printer.surprises() != surprises
            || self.with_record(|record| record.is_long()) == Some(true)
        {
            self.rewrite_or_fall_behind(transcript);
        }
        if effects.is_some_and(|before| before != transcript.effects) {
            self.save_effects(transcript);
        } else if matches!(
            entry,
            Entry::Safe(_) | Entry::RollBack(..) | Entry::RollBackToMemory(..) | Entry::Kept(_)
        ) {
            self.with_record(|record| record.sync().unwrap_or_else(|_| record.fall_behind()));
        }
        printed
    }

    /// Returns only once no `resume` could go back past them unawares.
    fn save_effects(&self, transcript: &mut Transcript) {
        let Some(journal) = self.recording.journal.lock().unwrap().clone() else { return };
        for tries in 0_u64.. {
            let saved = self.with_record(|record| record.save_effects(&transcript.effects));
            if saved.is_some_and(|it| it.is_ok()) || self.rewrite(transcript).is_ok() {
                return;
            }
            self.recording.record.lock().unwrap().take();
            self.confirm_primary();
            if self.journal_lock().is_some_and(|journal_lock| journal_lock.is_taken_over()) {
                return;
            }
            let Err(error) = Record::void(&journal) else { return };
            if tries == 0 {
                eprintln!(
                    "causeway: the job waits until {} can be written: {error}",
                    journal.display()
                );
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Comes just before [`Entry::RollBack`] or [`Entry::Kept`].
    pub fn cut_back(
        &self,
        snapshot: SnapshotId,
        set_aside: impl FnMut(&File, Range<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut transcript = self.open();
        let cut = transcript.printer.cut_back(snapshot, set_aside);
        self.rewrite_or_fall_behind(&mut transcript);
        cut
    }

    /// As [`Transcript::follow`].
    pub fn follow(
        &self,
        earlier: Transcript,
        snapshot: SnapshotId,
        set_aside: impl FnMut(&File, Range<u64>) -> io::Result<()>,
    ) {
        let mut transcript = self.open();
        let entry = || Entry::Resumed(snapshot, Some(codec::encode(&earlier)));
        let stored = self.spool.as_ref().map_or(Ok(()), |spool| spool.append(&entry()));
        let printed = transcript.follow(earlier, snapshot, set_aside);
        printed.and(stored).unwrap_or_else(|error| self.fail(error));
    }
}
