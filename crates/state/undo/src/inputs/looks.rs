//! Asks the disk what a job's call is about to be told.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use causeway_access::{Answer, FileId, Listing, Question, Version};
use causeway_watch::{Found, is_dead_end};
use rustix::fs::{FileType, StatxTimestamp};
use serde::{Deserialize, Serialize};

use crate::identity;
use crate::store::is_store;

/// A larger file is known only by its size and times.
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
}

impl Seen {
    pub(super) fn describes(self, found: Option<&Found>) -> bool {
        match (self, found) {
            (Self::File { size, modified }, Some(Found { stat, .. })) => {
                (size, modified) == (stat.stx_size, nanoseconds(stat.stx_mtime))
            }
            (Self::File { .. } | Self::Present, None) | (Self::Absent, Some(_)) => false,
            _ => true,
        }
    }
}

pub fn nanoseconds(time: StatxTimestamp) -> i128 {
    i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec)
}

/// A name that the user cannot reach is as good as absent.
pub fn look(name: &Path) -> io::Result<Option<Found>> {
    match Found::named(name.into()) {
        Err(error) if is_dead_end(&error) => Ok(None),
        found => found.map(Some),
    }
}

/// It reads no regular file; see [`hash`].
pub fn answer(found: &Found, file: FileId) -> Answer {
    let stat = &found.stat;
    match found.kind() {
        FileType::Directory => Answer::Directory,
        FileType::Symlink => {
            let text = found.path.read_link().unwrap_or_default();
            Answer::Link(identity::hash(text.as_os_str().as_bytes()))
        }
        FileType::RegularFile => Answer::File(Version {
            file,
            size: stat.stx_size,
            modified: nanoseconds(stat.stx_mtime),
            // The second name may be the journal's, whose removal will move this time.
            changed: (stat.stx_nlink == 1).then(|| nanoseconds(stat.stx_ctime)),
            hash: None,
        }),
        _ => Answer::Special,
    }
}

/// Of a small file that the job reads. It shows what times miss: two writes in one step of the disk's clock, and
/// a store through another process's mapping.
pub fn hash(file: &Found, question: Question) -> Option<u128> {
    let is_read = matches!(question, Question::Contents | Question::Open);
    (is_read && file.stat.stx_size <= HASHED_BYTES_MAX).then_some(())?;
    let mut bytes = Vec::new();
    File::open(&file.path).ok()?.take(HASHED_BYTES_MAX + 1).read_to_end(&mut bytes).ok()?;
    Some(identity::hash(&bytes))
}

/// It leaves out the journal's names, and those under which NFS keeps removed files that are still open.
pub fn listing(directory: &Path) -> io::Result<Option<Listing>> {
    let entries = match directory.read_dir() {
        Err(error) if is_dead_end(&error) => return Ok(None),
        entries => entries?,
    };
    let is_hidden = |name: &OsString| is_store(name) || name.as_bytes().starts_with(b".nfs");
    let names = entries.map(|entry| Ok(entry?.file_name()));
    let names = names.filter(|name| !name.as_ref().is_ok_and(is_hidden));
    Ok(Some(Listing::new(names.collect::<io::Result<_>>()?)))
}
