//! What one writer knows of one store.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Instant;

use causeway_watch::{Found, Stores, is_local};
use causeway_wire::Timeline;

use crate::base::disk;
use crate::base::intent_log::WriterId;
use crate::base::store::interval::Interval;
use crate::base::store::{HEAD_AGE_MAX, Store, StoreHead};
use crate::recording::answers::AnswerRecorder;
use crate::recording::interval_writer::IntervalWriter;

/// One store, and what this writer has done in its open interval.
pub struct StoreWriter {
    pub store: Store,
    /// All of the job's.
    stores: Stores,
    pub device: u64,
    is_local: bool,
    head_file: Option<File>,
    pub head: Option<StoreHead>,
    pub read_at: Option<Instant>,
    pub interval_writer: Option<IntervalWriter>,
    pub answer_recorder: Option<AnswerRecorder>,
    pub has_mappings: bool,
}

impl StoreWriter {
    pub fn new(directory: PathBuf, stores: Stores, timeline: Timeline) -> Self {
        Self {
            device: Found::at(disk::parent(&directory).into()).map_or(0, |root| root.device()),
            is_local: is_local(disk::parent(&directory)),
            store: Store { directory },
            stores,
            head_file: None,
            // A rollback has begun this timeline, and has left a head file.
            head: (timeline.0 > 0).then_some(StoreHead { timeline, snapshot: None }),
            read_at: None,
            interval_writer: None,
            answer_recorder: None,
            has_mappings: false,
        }
    }

    pub fn pause(&mut self) {
        (self.interval_writer, self.answer_recorder, self.read_at, self.head_file) =
            (None, None, None, None);
    }

    pub fn read_head(&mut self) -> io::Result<()> {
        if !self.is_local {
            if self.read_at.is_some_and(|at| at.elapsed() < HEAD_AGE_MAX) {
                return Ok(());
            }
            self.head_file = None;
            if self.head.is_none() {
                // This makes the host forget that it did not find the store before.
                let _ = [self.store.root(), &self.store.directory]
                    .map(|path| Found::named(path.into()));
            }
        }
        let began = Instant::now();
        if self.head_file.is_none() {
            self.head_file = match File::open(self.store.head_path()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && self.head.is_none() => {
                    None
                }
                opened => Some(opened?),
            };
        }
        let head = self.head_file.as_ref().map_or(Ok(None), StoreHead::read)?;
        self.interval_writer
            .take_if(|interval_writer| head != self.head || interval_writer.is_crowded());
        self.answer_recorder.take_if(|_| head != self.head);
        (self.head, self.read_at) = (head, Some(began));
        Ok(())
    }

    /// The open one.
    pub fn interval(&self) -> Option<Interval> {
        let StoreHead { timeline, snapshot } = self.head?;
        Some(self.store.interval(timeline, snapshot?))
    }

    pub fn answer_recorder(&mut self) -> Option<&mut AnswerRecorder> {
        if self.answer_recorder.is_none() {
            self.answer_recorder = Some(
                AnswerRecorder::new(self.interval()?, self.device, self.is_local).while_open(),
            );
        }
        self.answer_recorder.as_mut()
    }

    pub fn interval_writer(&mut self, writer: WriterId) -> io::Result<Option<&mut IntervalWriter>> {
        if self.interval_writer.is_none()
            && let Some(interval) = self.interval()
        {
            self.interval_writer = Some(IntervalWriter::open(
                interval,
                self.stores.clone(),
                writer,
                self.device,
                self.is_local,
            )?);
        }
        Ok(self.interval_writer.as_mut())
    }
}
