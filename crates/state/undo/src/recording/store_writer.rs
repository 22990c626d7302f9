//! What one writer knows of one store.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Instant;

use causeway_watch::{Found, Stores, is_local};
use causeway_wire::Timeline;

use crate::base::disk;
use crate::base::ledger::WriterId;
use crate::base::store::interval::Interval;
use crate::base::store::{NOTICE_AGE_MAX, Notice, Store};
use crate::recording::answers::Noter;
use crate::recording::interval_writer::Page;

/// One store, and what this writer has done in its open interval.
pub struct Shelf {
    pub store: Store,
    /// All of the job's.
    stores: Stores,
    pub device: u64,
    is_local: bool,
    notice_file: Option<File>,
    pub notice: Option<Notice>,
    pub read_at: Option<Instant>,
    pub page: Option<Page>,
    pub noter: Option<Noter>,
    pub has_mappings: bool,
}

impl Shelf {
    pub fn new(directory: PathBuf, stores: Stores, timeline: Timeline) -> Self {
        Self {
            device: Found::at(disk::parent(&directory).into()).map_or(0, |root| root.device()),
            is_local: is_local(disk::parent(&directory)),
            store: Store { directory },
            stores,
            notice_file: None,
            // A rollback has begun this timeline, and has left a notice.
            notice: (timeline.0 > 0).then_some(Notice { timeline, snapshot: None }),
            read_at: None,
            page: None,
            noter: None,
            has_mappings: false,
        }
    }

    pub fn pause(&mut self) {
        (self.page, self.noter, self.read_at, self.notice_file) = (None, None, None, None);
    }

    pub fn read_notice(&mut self) -> io::Result<()> {
        if !self.is_local {
            if self.read_at.is_some_and(|at| at.elapsed() < NOTICE_AGE_MAX) {
                return Ok(());
            }
            self.notice_file = None;
            if self.notice.is_none() {
                // This makes the host forget that it did not find the store before.
                let _ = [self.store.root(), &self.store.directory]
                    .map(|path| Found::named(path.into()));
            }
        }
        let began = Instant::now();
        if self.notice_file.is_none() {
            self.notice_file = match File::open(self.store.notice_path()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && self.notice.is_none() => {
                    None
                }
                opened => Some(opened?),
            };
        }
        let notice = self.notice_file.as_ref().map_or(Ok(None), Notice::read)?;
        self.page.take_if(|page| notice != self.notice || page.is_crowded());
        self.noter.take_if(|_| notice != self.notice);
        (self.notice, self.read_at) = (notice, Some(began));
        Ok(())
    }

    /// The open one.
    pub fn interval(&self) -> Option<Interval> {
        let Notice { timeline, snapshot } = self.notice?;
        Some(self.store.interval(timeline, snapshot?))
    }

    pub fn noter(&mut self) -> Option<&mut Noter> {
        if self.noter.is_none() {
            self.noter =
                Some(Noter::new(self.interval()?, self.device, self.is_local).while_open());
        }
        self.noter.as_mut()
    }

    pub fn page(&mut self, writer: WriterId) -> io::Result<Option<&mut Page>> {
        if self.page.is_none()
            && let Some(interval) = self.interval()
        {
            self.page = Some(Page::open(
                interval,
                self.stores.clone(),
                writer,
                self.device,
                self.is_local,
            )?);
        }
        Ok(self.page.as_mut())
    }
}
