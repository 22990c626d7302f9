//! What a job asks the file system about a name, and when two answers are the same.

use serde::{Deserialize, Serialize};

/// The questions differ only for regular files, and for the attributes of directories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// Whether a file is there, as `unlink` or an exclusive create finds out.
    Kind,
    /// What `stat`, `fstat` or `getxattr` says.
    Status,
    /// What an `open` for reading leads to.
    Contents,
    /// What a descriptor or mapping leads to that a rank had at the snapshot.
    Open,
    /// What a large input holds as the job renames or links it, after which its time of change says nothing.
    Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    Absent,
    /// The hash of its attributes, unless the job may have changed them. Its times and size do not count, since
    /// they change with every name that the job itself makes.
    Directory(Option<u64>),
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
    /// The one on which it was seen. A rollback may move the time of change.
    pub timeline: u32,
    /// The host that has it on a disk of its own. The same file on another has another time of change.
    pub host: Option<u64>,
    /// The hash of the file's bytes, if they are few or it has no time of change.
    pub hash: Option<u128>,
    /// The hash of its mode and extended attributes.
    pub attributes: Option<u64>,
}

/// What is known of only one cannot tell them apart.
fn agree<T: PartialEq>(one: Option<T>, other: Option<T>) -> Option<bool> {
    Some(one? == other?)
}

impl Answer {
    /// Whether the two tell of files that different hosts have on their own disks.
    pub fn has_other_host_than(&self, other: &Self) -> bool {
        matches!((self, other), (Self::File(one), Self::File(other)) if agree(one.host, other.host) == Some(false))
    }
}

impl Version {
    pub fn has_stamp_of(&self, other: &Self) -> bool {
        (self.size, self.modified) == (other.size, other.modified)
            && ((self.timeline, self.host) != (other.timeline, other.host)
                || agree(self.changed, other.changed).unwrap_or(true))
            && self.has_attributes_of(other)
    }

    fn has_attributes_of(&self, other: &Self) -> bool {
        agree(self.attributes, other.attributes).unwrap_or(true)
    }

    /// A descriptor gives a file's bytes and extended attributes with no call that is seen.
    fn reads_like(&self, other: &Self) -> bool {
        agree(self.hash, other.hash).unwrap_or_else(|| self.has_stamp_of(other))
            && self.has_attributes_of(other)
    }
}

impl Question {
    pub const ALL: [Self; 5] = [Self::Kind, Self::Status, Self::Contents, Self::Open, Self::Bytes];

    /// Whether a job that asked this, and was told `then`, would learn the same from `now`.
    pub fn is_same(self, then: &Answer, now: &Answer) -> bool {
        match (self, then, now) {
            (Self::Kind, Answer::File(_), Answer::File(_)) => true,
            (Self::Status, Answer::File(then), Answer::File(now)) => then.has_stamp_of(now),
            (Self::Contents | Self::Bytes, Answer::File(then), Answer::File(now)) => {
                then.reads_like(now)
            }
            (Self::Open, Answer::File(then), Answer::File(now)) if then.file == now.file => {
                then.reads_like(now)
            }
            // A descriptor does not follow the name. See `Replay::follow`.
            (Self::Open, ..) => true,
            (_, &Answer::Directory(then), &Answer::Directory(now)) => {
                self == Self::Kind || agree(then, now).unwrap_or(true)
            }
            _ => then == now,
        }
    }
}
