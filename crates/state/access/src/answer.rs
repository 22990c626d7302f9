//! What a job asks the file system about a name, and when two answers are the same.

use serde::{Deserialize, Serialize};

/// The questions differ only for regular files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// Whether a file is there, as `unlink` or an exclusive create finds out.
    Kind,
    /// What `stat` says.
    Status,
    /// What an `open` for reading leads to.
    Contents,
    /// What a descriptor or mapping leads to that a rank had at the snapshot.
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    Absent,
    /// Its times and size do not count, since they change with every name that the job itself makes.
    Directory,
    /// The hash of its text.
    Link(u128),
    /// A pipe, socket or device.
    Special,
    File(Version),
}

/// It stands for one file on every host, for as long as that has a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    pub volume: u64,
    pub inode: u64,
}

impl std::fmt::Display for FileId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}-{:x}", self.volume, self.inode)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    pub file: FileId,
    pub size: u64,
    /// In nanoseconds since 1970.
    pub modified: i128,
    /// The same, for its inode. There is none for a file that the journal may have linked or restored.
    pub changed: Option<i128>,
    /// Of its bytes, if they are few.
    pub hash: Option<u128>,
}

/// What is known of only one cannot tell them apart.
fn agree<T: PartialEq>(one: Option<T>, other: Option<T>) -> Option<bool> {
    Some(one? == other?)
}

impl Version {
    pub fn has_stamp_of(&self, other: &Self) -> bool {
        (self.size, self.modified) == (other.size, other.modified)
            && agree(self.changed, other.changed).unwrap_or(true)
    }

    fn has_bytes_of(&self, other: &Self) -> bool {
        agree(self.hash, other.hash).unwrap_or_else(|| self.has_stamp_of(other))
    }
}

impl Answer {
    pub fn without_time_of_change(self) -> Self {
        match self {
            Self::File(version) => Self::File(Version { changed: None, ..version }),
            other => other,
        }
    }
}

impl Question {
    /// Whether a job that asked this, and was told `then`, would learn the same from `now`.
    pub fn is_same(self, then: &Answer, now: &Answer) -> bool {
        match (self, then, now) {
            (Self::Kind, Answer::File(_), Answer::File(_)) => true,
            (Self::Status, Answer::File(then), Answer::File(now)) => then.has_stamp_of(now),
            (Self::Contents, Answer::File(then), Answer::File(now)) => then.has_bytes_of(now),
            (Self::Open, Answer::File(then), Answer::File(now)) if then.file == now.file => {
                then.has_bytes_of(now)
            }
            // A descriptor does not follow the name. The image holds its file, or the rank cannot be restored.
            (Self::Open, ..) => true,
            _ => then == now,
        }
    }
}
