//! What a descriptor can do to its file.

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OpenFor {
    Reading,
    Appending,
    WritingAtOffset,
    /// It has a shared lock on a directory or an empty file, which must stand for other files.
    Guarding,
    /// It reads, as a mapping may too, and the snapshot holds the bytes. So the file needs its name only as the snapshot
    /// is taken. One that writes as well is listed again for that.
    ReadingWithSpare,
}

impl OpenFor {
    pub fn writes(self) -> bool {
        matches!(self, Self::Appending | Self::WritingAtOffset)
    }
}

impl From<OFlags> for OpenFor {
    fn from(flags: OFlags) -> Self {
        match (flags.intersects(OFlags::WRONLY | OFlags::RDWR), flags.contains(OFlags::APPEND)) {
            (false, _) => Self::Reading,
            (true, true) => Self::Appending,
            (true, false) => Self::WritingAtOffset,
        }
    }
}
