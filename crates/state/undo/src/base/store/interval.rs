//! The directory of records for the time from one snapshot to the next.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use causeway_watch::Found;
use causeway_wire::{SnapshotId, Timeline};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base::attributes::Attributes;
use crate::base::disk::{self, tolerate};
use crate::base::link_record;
use crate::base::record::{Key, stamp_of};
use crate::base::store::{Store, StoreHead};

/// Release 0.5 stored no plan, and made this as a rollback began to change the files.
const DISTURBED: &str = "disturbed";
/// A file and a broken link that are as old as the interval. A purge or a tidy user that takes its records,
/// which are such things too, takes one of these.
const CANARY_FILE: &str = "canary";
const CANARY_LINK: &str = "canary-link";
/// The canary file's name once the journal has made room for the job.
const GIVEN_WAY: &str = "spent";
/// Comes between the name that an interval will have and a random number.
pub const DRAFT_INFIX: &str = ".draft-";
/// In an interval, it says that all which the job had written by its start is on the disk.
const SYNCED: &str = "synced";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub snapshot: SnapshotId,
    pub timeline: Timeline,
    pub directory: PathBuf,
}

/// An interval that counts only once it is whole. It is removed unless it is published.
pub struct DraftInterval {
    pub interval: Interval,
    place: PathBuf,
}

impl DraftInterval {
    pub fn of(interval: Interval) -> io::Result<Self> {
        let mut draft = Self { place: interval.directory.clone(), interval };
        let directory = &mut draft.interval.directory;
        directory.as_mut_os_string().push(format!("{DRAFT_INFIX}{:x}", rand::random::<u32>()));
        disk::make_private_directory(directory)?;
        std::fs::write(directory.join(CANARY_FILE), "A rollback needs all that is here.\n")?;
        std::os::unix::fs::symlink("nothing", directory.join(CANARY_LINK))?;
        Ok(draft)
    }

    /// For a rollback this is the commit: it ends the intervals that were undone.
    pub fn publish(self) -> io::Result<()> {
        std::fs::rename(&self.interval.directory, &self.place)
    }
}

impl Drop for DraftInterval {
    fn drop(&mut self) {
        // One that stays goes at the next rollback, or with the store.
        let _ = std::fs::remove_dir_all(&self.interval.directory);
    }
}

impl Interval {
    pub fn new(store: &Path, timeline: Timeline, snapshot: SnapshotId) -> Self {
        Self { snapshot, timeline, directory: store.join(format!("{}-{}", timeline.0, snapshot.0)) }
    }

    pub fn parse(store: &Path, name: &OsStr) -> Option<Self> {
        let (timeline, snapshot) = name.to_str()?.split_once('-')?;
        Some(Self::new(store, Timeline(timeline.parse().ok()?), SnapshotId(snapshot.parse().ok()?)))
    }

    pub fn has_canaries(&self) -> io::Result<bool> {
        let has = |name| disk::look(&self.directory.join(name)).map(|found| found.is_some());
        Ok(has(CANARY_FILE)? && has(CANARY_LINK)?)
    }

    /// When it began, as its disk stamps files.
    pub fn stamp(&self) -> io::Result<u64> {
        Ok(stamp_of(&Found::named(self.directory.join(CANARY_FILE))?))
    }

    /// Comes before its old bytes and files are given up. Its notes and intent logs stay whole.
    pub fn give_way(&self) -> io::Result<()> {
        let renamed =
            std::fs::rename(self.directory.join(CANARY_FILE), self.directory.join(GIVEN_WAY));
        renamed.or_else(|_| self.mark_damaged())
    }

    /// Comes after it has given way, before its other records are given up too.
    pub fn forfeit_notes(&self) -> io::Result<()> {
        tolerate(io::ErrorKind::NotFound, std::fs::remove_file(self.directory.join(CANARY_LINK)))
    }

    pub fn has_notes(&self) -> bool {
        self.directory.join(CANARY_LINK).is_symlink()
    }

    pub fn has_given_way(&self) -> bool {
        self.directory.join(GIVEN_WAY).exists() && self.has_notes()
    }

    pub fn mark_damaged(&self) -> io::Result<()> {
        tolerate(io::ErrorKind::NotFound, std::fs::remove_file(self.directory.join(CANARY_FILE)))
    }

    pub fn store(&self) -> Store {
        Store { directory: disk::parent(&self.directory).into() }
    }

    /// Its directory in an annex.
    pub fn within(&self, annex: &Path) -> PathBuf {
        annex.join(self.directory.file_name().unwrap_or_default())
    }

    pub fn path(&self, key: Key) -> PathBuf {
        self.directory.join(key.to_string())
    }

    pub fn has(&self, key: Key) -> io::Result<bool> {
        Ok(disk::look(&self.path(key))?.is_some())
    }

    /// A host may remember that a name was absent, until it sees that the directory has changed.
    pub fn has_afresh(&self, key: Key, is_local: bool) -> io::Result<bool> {
        if !is_local {
            Found::named(self.directory.clone())?;
        }
        self.has(key)
    }

    /// A snapshot that is given up may open the next interval while ranks run, and what writers save
    /// there they then change. So a state is sure to be the old one only if this holds after it was read.
    pub fn confirm_open(&self) -> io::Result<()> {
        self.store().confirm(StoreHead { timeline: self.timeline, snapshot: Some(self.snapshot) })
    }

    /// False if the head file cannot be read.
    pub fn is_over(&self) -> bool {
        self.confirm_open().is_err_and(|error| error.raw_os_error().is_none())
    }

    /// In their order.
    pub fn keys(&self) -> io::Result<Vec<Key>> {
        let mut keys = Vec::new();
        for entry in self.directory.read_dir()? {
            keys.extend(entry?.file_name().to_str().and_then(Key::parse));
        }
        keys.sort();
        Ok(keys)
    }

    /// Offers a record about a path, and returns the one that counts: the first that any writer offered.
    pub fn offer<T: Serialize + DeserializeOwned>(
        &self,
        key: Key,
        record: T,
        about: &Path,
    ) -> io::Result<T> {
        debug_assert_eq!(
            Key::parse(&key.to_string()),
            Some(key),
            "no listing would find the record"
        );
        match link_record::write(&self.path(key), &record, about) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(self.read(key)?.0),
            made => made.map(|()| record),
        }
    }

    /// Saves the attributes of a file, unless somebody has.
    pub fn save_attributes(&self, key: Key, file: &Path) -> io::Result<()> {
        if self.has(key)? {
            return Ok(());
        }
        let attributes = Attributes::of(file)?;
        self.confirm_open()?;
        // The record of its name or shape says which path it is about.
        self.offer(key, attributes, Path::new("/")).map(drop)
    }

    /// A record, and the path that it is about.
    pub fn read<T: DeserializeOwned>(&self, key: Key) -> io::Result<(T, PathBuf)> {
        link_record::read(&self.path(key))
    }

    pub fn is_disturbed(&self) -> bool {
        self.directory.join(DISTURBED).exists()
    }
}

/// False if its snapshot was given up, or is still being taken.
pub fn is_synced(interval: &Interval) -> bool {
    interval.directory.join(SYNCED).exists()
}

pub fn note_synced(interval: &Interval) -> io::Result<()> {
    interval.directory.ancestors().take(3).try_for_each(disk::sync)?;
    File::create(interval.directory.join(SYNCED)).map(drop)
}
