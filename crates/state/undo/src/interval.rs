//! The directory of records for the time from one snapshot to the next.

use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use causeway_wire::{SnapshotId, Timeline, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::attributes::Attributes;
use crate::disk::{self, tolerate};
use crate::record::Key;
use crate::store::{Notice, Store};

/// The longest symbolic link that XFS takes, which is the least among the usual file systems.
const LINK_BYTES_MAX: usize = 1023;

/// Says that a rollback has begun to change the files, which therefore no longer match the ledgers.
const DISTURBED: &str = "disturbed";

/// A file and a broken link that are as old as the interval. A purge or a tidy user that takes its records,
/// which are such things too, takes one of these.
const CANARY_FILE: &str = "canary";
const CANARY_LINK: &str = "canary-link";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    pub snapshot: SnapshotId,
    pub timeline: Timeline,
    pub directory: PathBuf,
}

impl Interval {
    pub fn new(store: &Path, timeline: Timeline, snapshot: SnapshotId) -> Self {
        Self { snapshot, timeline, directory: store.join(format!("{}-{}", timeline.0, snapshot.0)) }
    }

    pub fn parse(store: &Path, name: &OsStr) -> Option<Self> {
        let (timeline, snapshot) = name.to_str()?.split_once('-')?;
        Some(Self::new(store, Timeline(timeline.parse().ok()?), SnapshotId(snapshot.parse().ok()?)))
    }

    pub fn make(&self) -> io::Result<()> {
        tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&self.directory))?;
        std::fs::write(self.directory.join(CANARY_FILE), "A rollback needs all that is here.\n")?;
        let linked = std::os::unix::fs::symlink("nothing", self.directory.join(CANARY_LINK));
        tolerate(io::ErrorKind::AlreadyExists, linked)
    }

    pub fn has_canaries(&self) -> io::Result<bool> {
        let has = |name| disk::look(&self.directory.join(name)).map(|found| found.is_some());
        Ok(has(CANARY_FILE)? && has(CANARY_LINK)?)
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

    /// A snapshot that is given up may open the next interval while ranks run, and what writers save
    /// there they then change. So a state is sure to be the old one only if this holds after it was read.
    pub fn confirm_open(&self) -> io::Result<()> {
        self.store().confirm(Notice { timeline: self.timeline, snapshot: Some(self.snapshot) })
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
    ///
    /// A record is the text of a symbolic link. One call makes that whole, and a file server has it on
    /// its disk before it answers.
    pub fn offer<T: Serialize + DeserializeOwned>(
        &self,
        key: Key,
        record: T,
        about: &Path,
    ) -> io::Result<T> {
        let text =
            [hex::encode(codec::encode(&record)).as_bytes(), about.as_os_str().as_bytes()].concat();
        let made = if text.len() <= LINK_BYTES_MAX {
            std::os::unix::fs::symlink(OsStr::from_bytes(&text), self.path(key))
        } else {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            file.write_all(&text)?;
            file.as_file().sync_data()?;
            std::fs::hard_link(file.path(), self.path(key))
        };
        match made {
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
        let mut text = match self.path(key).read_link() {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                std::fs::read(self.path(key))?
            }
            link => link?.into_os_string().into_vec(),
        };
        let about = text.split_off(text.iter().position(|&byte| byte == b'/').unwrap_or(0));
        let record = codec::decode(&hex::decode(text).map_err(io::Error::other)?)?;
        Ok((record, OsString::from_vec(about).into()))
    }

    pub fn mark_disturbed(&self) -> io::Result<()> {
        tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(self.directory.join(DISTURBED)))
    }

    pub fn is_disturbed(&self) -> bool {
        self.directory.join(DISTURBED).exists()
    }
}
