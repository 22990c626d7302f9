//! What a descriptor can do to its file.

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OpenFor {
    Reading,
    Appending,
    WritingAtOffset,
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
