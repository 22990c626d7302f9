//! The console's side: opening and merging intervals, and rolling back.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Instant;

use causeway_wire::{SnapshotId, Timeline};

use crate::clash::{self, Clash};
use crate::disk::{self, explain, tolerate};
use crate::ledger::Trust;
use crate::past::{self, Past};
use crate::recorder::Places;
use crate::restore::{Aside, restore};
use crate::store::{NOTICE_AGE_MAX, Notice, Store};

/// The file that keeps a rollback's set-aside files past the end of the job.
const KEEP: &str = "keep";

/// All that it knows is in the stores, so another process can take its place.
#[derive(Clone)]
pub struct Journal {
    stores: Vec<Store>,
}

/// What a rollback did.
#[derive(Debug, Default)]
pub struct Undone {
    /// Files that may have held another writer's bytes too.
    pub doubts: Vec<PathBuf>,
}

impl Journal {
    /// Touches no disk. A directory in which the user may not write gets no store.
    pub fn new(places: &Places) -> Self {
        let is_writable =
            |root: &&Path| rustix::fs::access(*root, rustix::fs::Access::WRITE_OK).is_ok();
        let roots = places.roots.iter().map(Path::new).filter(is_writable);
        Self { stores: roots.map(|root| Store { directory: root.join(&places.store) }).collect() }
    }

    /// The stores, which exist from the first mark.
    pub fn directories(&self) -> impl Iterator<Item = &Path> {
        self.stores.iter().map(|store| store.directory.as_path())
    }

    fn existing(&self) -> impl Iterator<Item = &Store> {
        self.stores.iter().filter(|store| store.notice_path().exists())
    }

    /// Begins the interval after a snapshot. A rollback can go there only if every writer was paused.
    pub fn mark(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<()> {
        self.stores.iter().try_for_each(|store| {
            let begun = store.make().and_then(|()| store.begin(timeline, snapshot));
            begun.map_err(explain("write in", &store.directory))
        })
    }

    /// Stops the recording, until the next mark.
    pub fn rest(&self, timeline: Timeline) -> io::Result<()> {
        self.existing().try_for_each(|store| store.post(Notice { timeline, snapshot: None }))
    }

    /// Frees what only a rollback to some other snapshot would need. All of `needed` must have been
    /// taken in full: only that shows that no writer is left in an earlier interval.
    pub fn keep_only(&self, needed: &BTreeSet<SnapshotId>) -> io::Result<()> {
        for store in self.existing() {
            let (mut intervals, undone) = store.intervals()?;
            undone.iter().try_for_each(|interval| store.discard(interval))?;
            intervals.retain(|interval| Some(&interval.snapshot) <= needed.last());
            let mut earlier = None;
            for interval in &intervals {
                if needed.contains(&interval.snapshot) {
                    earlier = Some(interval);
                    continue;
                }
                earlier.map_or(Ok(()), |earlier| past::merge(earlier, interval))?;
                store.discard(interval)?;
            }
        }
        Ok(())
    }

    /// Stops the writers of older timelines, and puts the files back as they were at a snapshot. It
    /// changes nothing if it finds a clash, or if this rollback is done already.
    pub fn roll_back(&self, timeline: Timeline, snapshot: SnapshotId) -> io::Result<Undone> {
        let is_due = |store: &&Store| !store.interval(timeline, snapshot).directory.exists();
        let due: Vec<_> = self.stores.iter().filter(is_due).collect();
        for store in &due {
            store
                .post(Notice { timeline, snapshot: None })
                .map_err(explain("write in", &store.directory))?;
        }
        let (fenced_at, mut undone, mut work) = (Instant::now(), Undone::default(), Vec::new());
        for store in due {
            let (mut intervals, _) = store.intervals()?;
            intervals.retain(|interval| interval.snapshot >= snapshot);
            if intervals.first().is_none_or(|first| first.snapshot != snapshot) {
                let cause = format!("{} has lost its records", store.directory.display());
                return Err(io::Error::other(cause));
            }
            let mut past = Past::read(&intervals)?;
            if !disk::is_local(&store.directory) || past.account.trust < Trust::Local {
                std::thread::sleep(NOTICE_AGE_MAX.saturating_sub(fenced_at.elapsed()));
                past = Past::read(&intervals)?;
            }
            let clashes =
                if past.is_disturbed { Vec::new() } else { clash::find(&past, store.root())? };
            if let Some(Clash { name, evidence, .. }) =
                clashes.iter().find(|clash| clash.is_certain)
            {
                let name = name.display();
                return Err(io::Error::other(format!(
                    "{name} {evidence}, so another process writes there too"
                )));
            }
            undone.doubts.extend(clashes.into_iter().map(|clash| clash.name));
            work.push((store, intervals, past));
        }
        for (store, intervals, past) in work {
            let aside = Aside {
                directory: store.aside(timeline),
                root: store.root(),
                parking: &intervals[0].directory,
            };
            if !undone.doubts.is_empty() {
                std::fs::create_dir_all(store.directory.join(KEEP))?;
            }
            intervals.last().map_or(Ok(()), |last| last.mark_disturbed())?;
            let confirm = || store.confirm(Notice { timeline, snapshot: None });
            restore(&past, &aside, confirm).and_then(|()| confirm())?;
        }
        self.mark(timeline, snapshot).map(|()| undone)
    }

    /// Removes the journal of a job that has ended, and returns the directories of set-aside files
    /// that stay. Only success shows that the job has passed those points again.
    pub fn close(&self, has_succeeded: bool) -> io::Result<Vec<PathBuf>> {
        let mut staying = Vec::new();
        for store in self.existing() {
            let is_kept = !has_succeeded || store.directory.join(KEEP).exists();
            // A writer that was given up may still have the notice open.
            store.post(Notice { timeline: Timeline(u32::MAX), snapshot: None })?;
            let (intervals, undone) = store.intervals()?;
            intervals.iter().chain(&undone).try_for_each(|interval| store.discard(interval))?;
            for aside in store.asides()? {
                if is_kept { staying.push(aside) } else { std::fs::remove_dir_all(aside)? }
            }
            std::fs::remove_file(store.notice_path())?;
            tolerate(io::ErrorKind::NotFound, std::fs::remove_dir(store.directory.join(KEEP)))?;
            tolerate(io::ErrorKind::DirectoryNotEmpty, std::fs::remove_dir(&store.directory))?;
        }
        Ok(staying)
    }
}
