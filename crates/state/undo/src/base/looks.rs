//! Asks the disk what a job's call is about to be told.

use std::ffi::OsString;
use std::fs::{DirEntry, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use causeway_access::{Answer, EntryKind, FileId, Listing, Question, Version};
use causeway_watch::{Found, Stores, is_dead_end};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::base::attributes::Attributes;
use crate::base::disk::is_store;
use crate::base::identity::{self, nanoseconds};
use crate::base::store::Store;

/// A larger file is known by its size and times, if its time of change can be used.
const HASHED_BYTES_MAX: u64 = 1 << 20;

/// What a mount has told a rank about a name, perhaps from its cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Seen {
    Absent,
    Present,
    /// A regular file, and its time of modification in nanoseconds since 1970.
    File {
        size: u64,
        modified: i128,
    },
    /// Whatever home finds.
    Unknown,
    /// Whatever home finds, and the names in it.
    Listed,
}

impl Seen {
    pub fn describes(self, found: Option<&Found>) -> bool {
        match (self, found) {
            (Self::File { size, modified }, Some(Found { stat, .. })) => {
                (size, modified) == (stat.stx_size, nanoseconds(stat.stx_mtime))
            }
            (Self::File { .. } | Self::Present, None) | (Self::Absent, Some(_)) => false,
            _ => true,
        }
    }
}

/// A name that the user cannot reach is as good as absent.
pub fn look(name: &Path) -> io::Result<Option<Found>> {
    match Found::named(name.into()) {
        Err(error) if is_dead_end(&error) => Ok(None),
        found => found.map(Some),
    }
}

/// It reads no regular file; see [`hash`].
pub fn answer(found: &Found, file: FileId, store: &Store, timeline: u32) -> Answer {
    let stat = &found.stat;
    let attributes = || Attributes::of(&found.path).ok().map(|it| it.hash());
    match found.kind() {
        FileType::Directory => Answer::Directory(attributes()),
        FileType::Symlink => {
            let text = found.path.read_link().unwrap_or_default();
            Answer::Link(identity::hash(text.as_os_str().as_bytes()))
        }
        FileType::RegularFile => Answer::File(Version {
            file,
            size: stat.stx_size,
            modified: nanoseconds(stat.stx_mtime),
            changed: time_of_change(found, store),
            timeline,
            host: None,
            hash: None,
            attributes: attributes(),
        }),
        _ => Answer::Special,
    }
}

/// There is none while the journal has a link to the file, whose removal will move this time.
pub fn time_of_change(file: &Found, store: &Store) -> Option<i128> {
    let is_kept =
        file.stat.stx_nlink > 1 && Stores(vec![store.directory.clone()]).own_links(file).is_some();
    (!is_kept).then(|| nanoseconds(file.stat.stx_ctime))
}

/// A hash shows what times miss: two writes in one step of the disk's clock, a store through another process's
/// mapping, and, with no time of change, a time that was set back.
pub fn needs_hash(version: &Version, question: Question) -> bool {
    match question {
        Question::Kind | Question::Status => false,
        Question::Contents | Question::Open => {
            version.size <= HASHED_BYTES_MAX || version.changed.is_none()
        }
        Question::Bytes => true,
    }
}

pub fn is_large(file: &Found) -> bool {
    file.kind().is_file() && file.stat.stx_size > HASHED_BYTES_MAX
}

/// Hashes a file's first `size` bytes.
pub fn hash(file: &Path, size: u64) -> Option<u128> {
    let mut rest = File::open(file).ok()?.take(size);
    let mut sum = 0u128;
    loop {
        let mut piece = sum.to_le_bytes().to_vec();
        if rest.by_ref().take(HASHED_BYTES_MAX).read_to_end(&mut piece).ok()? == 0 {
            return Some(sum);
        }
        sum = identity::hash(&piece);
    }
}

/// It leaves out the journal's names, and those under which NFS keeps removed files that are still open.
pub fn listing(directory: &Path) -> io::Result<Option<Listing>> {
    let entries = match directory.read_dir() {
        Err(error) if is_dead_end(&error) => return Ok(None),
        entries => entries?,
    };
    let is_hidden = |name: &OsString| is_store(name) || name.as_bytes().starts_with(b".nfs");
    let entries = entries.map(|entry| entry.map(|it| (it.file_name(), kind_of(&it))));
    let shown = entries.filter(|entry| !entry.as_ref().is_ok_and(|(name, _)| is_hidden(name)));
    shown.collect::<io::Result<_>>().map(Some)
}

fn kind_of(entry: &DirEntry) -> EntryKind {
    match entry.file_type() {
        Ok(kind) if kind.is_file() => EntryKind::File,
        Ok(kind) if kind.is_dir() => EntryKind::Directory,
        Ok(kind) if kind.is_symlink() => EntryKind::Link,
        Ok(_) => EntryKind::Special,
        Err(_) => EntryKind::Unknown,
    }
}
