//! Gives out a file that a rank has written, part by part, to one that began with the same shared disk.

use std::ffi::OsString;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use causeway_checkpoint::temporary::Deed;
use serde::{Deserialize, Serialize};

use crate::holders::open_plainly;
use crate::journal::is_users;
use crate::{Journal, Origin};

const EXCERPT_BYTES_MAX: u64 = 4 << 20;

/// Asks the node of a file's writer for an [`Excerpt`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub origin: Origin,
    pub writer: u32,
    pub path: OsString,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    /// There are none only at the end.
    pub(crate) bytes: bytes::Bytes,
    pub(crate) mode: u32,
    pub(crate) modified: SystemTime,
}

impl Journal {
    /// Like an input, a file stays on its node if it is private, another user's or `is_secret`. See [`Census::take`](crate::Census::take).
    pub fn excerpt(
        &self,
        reading: &Reading,
        is_secret: impl Fn(&Path, &Path) -> bool,
    ) -> Option<Excerpt> {
        let path = Path::new(&reading.path);
        self.root_of(path).filter(|&root| self.directories.named.iter().any(|it| it == root))?;
        let here = self.reach(path);
        here.symlink_metadata().ok().filter(|it| it.is_file() && it.mode() & 0o044 != 0)?;
        let mut file = open_plainly(&here)?;
        let status = file.metadata().ok().filter(is_users)?;
        self.author(path, &status)
            .filter(|it| {
                it.member == reading.writer && matches!(it.deed, Deed::Made | Deed::Changed)
            })
            .filter(|_| !is_secret(path, &here))?;
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(reading.offset)).ok()?;
        file.take(EXCERPT_BYTES_MAX).read_to_end(&mut bytes).ok()?;
        Some(Excerpt {
            bytes: bytes.into(),
            mode: status.mode(),
            modified: status.modified().ok()?,
        })
    }
}
