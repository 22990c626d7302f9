//! What an interval's records say, and what they are called.

use std::fmt;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_access::{Edited, FileId, Original, Question};
use causeway_watch::Found;
use serde::{Deserialize, Deserializer, Serialize};

use crate::base::identity::{Birth, hash};

/// Overwritten bytes are saved in these units. A smaller one would cost a network's file system more
/// in names than it saves in bytes, and a larger one would make each rewritten header dear.
pub const BLOCK_BYTES: u64 = 1 << 20;

/// The hash of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameId(u128);

impl NameId {
    pub fn of(path: &Path) -> Self {
        Self(hash(path.as_os_str().as_bytes()))
    }
}

/// The name of something in an interval's directory. They sort in the order in which a merge moves them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// One block's old bytes.
    Block(FileId, u64),
    /// All the bytes of a file that was emptied. The blocks of the same interval are older.
    Whole(FileId),
    /// A [`Shape`].
    Shape(FileId),
    /// A file's [`Attributes`](crate::base::attributes::Attributes).
    Attributes(FileId),
    /// A directory's attributes, which go with its name.
    DirectoryAttributes(NameId),
    /// A [`Was`].
    Name(NameId),
    /// The first [`Answer`](causeway_access::Answer) to a question about a name.
    Answer(NameId, Question),
    /// Says that the job has had another one too.
    Unsteady(NameId),
    /// Says that another host's own disk has given another one.
    Uneven(NameId),
    /// The first [`Listing`](causeway_access::Listing) of a directory.
    Listing(NameId),
    /// The first name that the job has taken from a file.
    FirstName(FileId),
    /// Says that a noted name is on a disk that only this [kernel](crate::base::identity::own_kernel) has.
    OnDisk(NameId, u64),
    /// One writer's [`IntentLog`](crate::base::intent_log::IntentLog), whose file is named `ledger-` and a number.
    IntentLog(u64),
    /// One writer's [`Trail`](crate::base::trail::Trail).
    Trail(u64),
    /// A [`DirectoryTime`](crate::base::directory_times::DirectoryTime).
    DirectoryTime(NameId),
    /// Says that the job has found a recorded name free, since it last put a file there.
    Missed(NameId),
    /// The [order](crate::base::listing_order) of a directory's first listing.
    Order(NameId),
}

impl Key {
    pub fn has_bytes(&self) -> bool {
        matches!(self, Self::Block(..) | Self::Whole(_) | Self::Trail(_))
    }

    /// The one whose old state this holds a part of.
    pub fn file(&self) -> Option<FileId> {
        match *self {
            Self::Block(id, _) | Self::Whole(id) | Self::Shape(id) | Self::Attributes(id) => {
                Some(id)
            }
            _ => None,
        }
    }

    pub fn is_note(&self) -> bool {
        matches!(
            self,
            Self::Answer(..)
                | Self::Unsteady(_)
                | Self::Uneven(_)
                | Self::Listing(_)
                | Self::FirstName(_)
                | Self::Missed(_)
        )
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (kind, numbers) = text.split_once('-')?;
        let numbers = numbers.split('-').map(|number| u128::from_str_radix(number, 16).ok());
        let id = |volume, inode| FileId { volume: volume as u64, inode: inode as u64 };
        Some(match (kind, &numbers.collect::<Option<Vec<_>>>()?[..]) {
            ("block", &[volume, inode, index]) => Self::Block(id(volume, inode), index as u64),
            ("whole", &[volume, inode]) => Self::Whole(id(volume, inode)),
            ("shape", &[volume, inode]) => Self::Shape(id(volume, inode)),
            ("attributes", &[volume, inode]) => Self::Attributes(id(volume, inode)),
            ("attributes", &[hash]) => Self::DirectoryAttributes(NameId(hash)),
            ("name", &[hash]) => Self::Name(NameId(hash)),
            ("answer", &[hash, question]) => Self::Answer(
                NameId(hash),
                *Question::ALL.iter().find(|&&it| it as u128 == question)?,
            ),
            ("unsteady", &[hash]) => Self::Unsteady(NameId(hash)),
            ("uneven", &[hash]) => Self::Uneven(NameId(hash)),
            ("missed", &[hash]) => Self::Missed(NameId(hash)),
            ("listing", &[hash]) => Self::Listing(NameId(hash)),
            ("first", &[volume, inode]) => Self::FirstName(id(volume, inode)),
            ("disk", &[hash, kernel]) => Self::OnDisk(NameId(hash), kernel as u64),
            ("ledger", &[writer]) => Self::IntentLog(writer as u64),
            ("trail", &[writer]) => Self::Trail(writer as u64),
            ("order", &[hash]) => Self::Order(NameId(hash)),
            ("time", &[hash]) => Self::DirectoryTime(NameId(hash)),
            _ => return None,
        })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(file, index) => write!(f, "block-{file}-{index:x}"),
            Self::Whole(file) => write!(f, "whole-{file}"),
            Self::Shape(file) => write!(f, "shape-{file}"),
            Self::Attributes(file) => write!(f, "attributes-{file}"),
            Self::DirectoryAttributes(NameId(hash)) => write!(f, "attributes-{hash:x}"),
            Self::Name(NameId(hash)) => write!(f, "name-{hash:x}"),
            Self::Answer(NameId(hash), question) => {
                write!(f, "answer-{hash:x}-{:x}", *question as u8)
            }
            Self::Unsteady(NameId(hash)) => write!(f, "unsteady-{hash:x}"),
            Self::Uneven(NameId(hash)) => write!(f, "uneven-{hash:x}"),
            Self::Missed(NameId(hash)) => write!(f, "missed-{hash:x}"),
            Self::Listing(NameId(hash)) => write!(f, "listing-{hash:x}"),
            Self::Order(NameId(hash)) => write!(f, "order-{hash:x}"),
            Self::FirstName(file) => write!(f, "first-{file}"),
            Self::OnDisk(NameId(hash), kernel) => write!(f, "disk-{hash:x}-{kernel:x}"),
            Self::IntentLog(writer) => write!(f, "ledger-{writer:x}"),
            Self::Trail(writer) => write!(f, "trail-{writer:x}"),
            Self::DirectoryTime(NameId(hash)) => write!(f, "time-{hash:x}"),
        }
    }
}

/// For the last field of a record, which release 0.5 did not write.
pub fn or_unknown<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// What a name stood for when its interval began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Was {
    Absent,
    /// Anything but a directory. The interval has kept it, or it has only gone to another recorded name.
    File {
        id: FileId,
        /// Its names then, but for the journal's.
        #[serde(deserialize_with = "or_unknown")]
        links: Option<u32>,
    },
    Directory {
        mode: u32,
        id: FileId,
        #[serde(deserialize_with = "or_unknown")]
        birth: Option<Birth>,
    },
}

impl Was {
    /// A file is kept, so its number is its own.
    pub fn may_be(&self, file: &Birth) -> bool {
        match self {
            Self::Directory { birth: Some(birth), .. } => birth.may_be(file),
            _ => self.inode() == Some(file.inode),
        }
    }

    pub fn file(self) -> Option<FileId> {
        if let Self::File { id, .. } = self { Some(id) } else { None }
    }

    pub fn inode(self) -> Option<u64> {
        match self {
            Self::Absent => None,
            Self::File { id, .. } | Self::Directory { id, .. } => Some(id.inode),
        }
    }
}

impl From<Was> for Original {
    fn from(was: Was) -> Self {
        match was {
            Was::Absent => Self::Absent,
            Was::File { id, .. } => Self::File(id),
            Was::Directory { .. } => Self::Directory,
        }
    }
}

/// All but the bytes of a regular file, when its interval began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub size: u64,
    pub mode: u32,
    /// The time of modification, since 1970.
    pub modified: Duration,
    /// Its names, but for the journal's.
    pub links: u32,
    /// It was changed through a name whose own changes are not recorded, and which may therefore go.
    pub has_exempt_name: bool,
    #[serde(deserialize_with = "or_unknown")]
    pub birth: Option<Birth>,
}

impl Shape {
    /// Whether the two are of different files, which have had one number in turn.
    pub fn is_of_other_file(&self, other: &Self) -> bool {
        self.birth.zip(other.birth).is_some_and(|(one, other)| !one.may_be(&other))
    }

    /// `name` is the one by which the job first changed the file.
    pub fn edited(&self, name: PathBuf) -> Edited {
        Edited { name, has_other_names: self.links > 1 }
    }

    pub fn of(file: &Found) -> Self {
        let (stat, time) = (&file.stat, file.stat.stx_mtime);
        let modified = Duration::new(time.tv_sec.max(0) as u64, time.tv_nsec);
        let mode = u32::from(stat.stx_mode) & 0o7777;
        Self {
            size: stat.stx_size,
            mode,
            modified,
            links: stat.stx_nlink,
            has_exempt_name: false,
            birth: None,
        }
    }
}

pub fn stamp_of(file: &Found) -> u64 {
    Shape::of(file).modified.as_nanos().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use causeway_wire::codec;

    use super::*;

    #[test]
    fn the_records_of_the_last_release_are_read() {
        let id = FileId { volume: 0, inode: 7 };
        assert_eq!(codec::decode::<Was>(&[1, 0, 7]).unwrap(), Was::File { id, links: None });
        assert_eq!(
            codec::decode::<Was>(&[2, 5, 0, 7]).unwrap(),
            Was::Directory { mode: 5, id, birth: None }
        );
        let shape: Shape = codec::decode(&[9, 5, 3, 0, 1, 1]).unwrap();
        assert_eq!((shape.size, shape.has_exempt_name, shape.birth), (9, true, None));
    }
}
