//! One name of a census. It goes to clouds, and may be any user's, so it holds only hashes.

use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_checkpoint::temporary::{Entry, Site};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PathHash(pub u64);

impl PathHash {
    pub fn of(path: &Path) -> Self {
        Self(hash(path.as_os_str().as_bytes()))
    }
}

pub fn hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

/// Tells the versions of a file apart. A copy that came with an image has its original's.
pub fn version(status: &Metadata) -> u64 {
    let parts = [status.size() as i64, status.mtime(), status.mtime_nsec()];
    hash(parts.map(i64::to_le_bytes).as_flattened())
}

pub fn seal(status: &Metadata) -> u64 {
    causeway_checkpoint::temporary::seal(status.ino(), (status.ctime(), status.ctime_nsec()))
}

/// How many names a regular file has. Anything else has none.
pub fn links(status: &Metadata) -> u64 {
    if status.is_file() { status.nlink() } else { 0 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A file or link in this version.
    File,
    /// A directory, all of whose names were counted.
    Directory,
    /// A directory that is another user's, or was too large to count.
    UncountedDirectory,
}

impl Kind {
    pub fn is_directory(self) -> bool {
        matches!(self, Self::Directory | Self::UncountedDirectory)
    }
}

const KINDS: [Kind; 3] = [Kind::File, Kind::Directory, Kind::UncountedDirectory];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counted {
    pub site: Site,
    pub kind: Kind,
    /// Whether it belongs to the job's user.
    pub is_users: bool,
    /// Whether a rank has made or written it.
    pub is_written: bool,
    pub name: PathHash,
    pub parent: PathHash,
    /// A file's [`version`], or a directory's mode.
    pub version: u64,
    /// See [`links`].
    pub links: u64,
    pub seal: u64,
}

impl Counted {
    /// As a record of a rank's ledger.
    pub fn record(&self) -> Vec<u8> {
        let Self { site, kind, is_users, is_written, name, parent, version, links, seal } = *self;
        let numbers = [
            kind as u64,
            is_users.into(),
            is_written.into(),
            name.0,
            parent.0,
            version,
            links,
            seal,
        ];
        let text = numbers.map(|number| format!("{number:x}")).join(" ");
        [&[Entry::Counted as u8], site.bytes(), text.as_bytes()].concat()
    }

    pub fn parse(record: &[u8]) -> Option<Self> {
        let (site, text) = Site::split(Entry::Counted.of(record)?)?;
        let mut words = str::from_utf8(text).ok()?.split(' ');
        let mut next = || u64::from_str_radix(words.next()?, 16).ok();
        Some(Self {
            site,
            kind: *KINDS.get(next()? as usize)?,
            is_users: next()? != 0,
            is_written: next()? != 0,
            name: PathHash(next()?),
            parent: PathHash(next()?),
            version: next()?,
            links: next()?,
            seal: next()?,
        })
    }
}
