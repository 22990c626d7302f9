//! What a node outside home may learn of the paths that lie outside the job's directories.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::programs::Cargo;
use crate::protocol::{BLOCK_BYTES, Stat};

/// The distribution's programs and libraries with their own data, and what chooses among them.
const SYSTEM: [&str; 17] = [
    "/bin",
    "/etc/alternatives",
    "/etc/ld.so.cache",
    "/etc/ld.so.preload",
    "/etc/localtime",
    "/lib",
    "/lib32",
    "/lib64",
    "/sbin",
    "/usr/bin",
    "/usr/include",
    "/usr/lib",
    "/usr/lib32",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/sbin",
    "/usr/share",
];

/// These describe a running kernel and its daemons, so home's are never shown.
pub const KERNEL: [&str; 3] = ["/dev", "/proc", "/sys"];

/// Each node has its own.
const TEMPORARY: [&str; 2] = ["/tmp", "/var/tmp"];

/// A longer file is compared by this many blocks, evenly spread. Every node reads them.
const COMPARED_BLOCKS_MAX: u64 = 256;

pub fn is_under(path: &Path, places: &[impl AsRef<Path>]) -> bool {
    places.iter().any(|place| path.starts_with(place))
}

pub fn is_system(path: &Path) -> bool {
    is_under(path, &SYSTEM)
}

/// The folder in `/tmp` or `/var/tmp` that holds `path`. If it holds one of the job's directories, it is seen as at home.
pub fn temporary_folder(path: &Path) -> Option<PathBuf> {
    let top = TEMPORARY.into_iter().find(|top| path.starts_with(top))?;
    Some(Path::new(top).join(path.strip_prefix(top).ok()?.iter().next()?))
}

/// Paths are absolute, with no `..`, and no link before their last part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Answered with a [`Finding::Trail`] that has each of these.
    Find(Vec<OsString>),
    /// The same, for all that the job's programs look at as they start.
    FindStart,
    /// A rank wants a [`Sight::Withheld`] file. This succeeds if the node has an equal copy.
    Want { path: OsString, own: Option<Fingerprint> },
    /// A rank lists a directory, in which the node has these names. Positions are home's own.
    List { path: OsString, own: Vec<OsString>, position: u64 },
    /// A rank tries to change this path. It always fails.
    Change(OsString, Change),
    /// A rank asks whether it may write to this path, or opens it for writing.
    MayWrite(OsString),
}

/// Each needs other rights.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    Content,
    /// Making, removing or renaming it.
    Name,
    /// Its mode, owner or times.
    Attributes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// The paths that were asked for, and each that the kernel will ask for if it follows a link there.
    Trail {
        sights: Vec<(OsString, Sight)>,
        /// The code among these is about to be opened.
        needed: Vec<OsString>,
    },
    /// Names, each with the file type bits of its mode, and the position of any further ones.
    Names(Vec<(OsString, u32)>, Option<u64>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sight {
    /// What a rank at home would be told, usually `ENOENT`.
    Error(i32),
    /// It may be passed through. What is in it is served only if it `is_target` of a link.
    Directory {
        stat: Stat,
        is_target: bool,
        /// Absent if there are too many.
        names: Option<NameSet>,
        /// As [`Finding::Names`], for some of the system's directories.
        listing: Option<Vec<(OsString, u32)>>,
    },
    Link(OsString),
    /// A program or library, to be fetched by its hash.
    Code(Stat, Cargo),
    /// The target of a user's link, to be read like a served file. It is an `output` if it has changed
    /// since the job began.
    Target {
        output: bool,
    },
    /// It exists, and the node may not read it.
    Withheld,
}

/// Says which names a directory lacks, and no more than asking for each would.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameSet(Arc<[[u8; 3]]>);

impl NameSet {
    pub fn of(names: impl Iterator<Item = OsString>) -> Self {
        let mut hashes: Vec<_> = names.map(|name| Self::hash(&name)).collect();
        hashes.sort_unstable();
        Self(hashes.into())
    }

    /// A false "yes" costs a round trip, and comes once in 1,000 at worst.
    pub fn may_hold(&self, name: &OsStr) -> bool {
        self.0.binary_search(&Self::hash(name)).is_ok()
    }

    fn hash(name: &OsStr) -> [u8; 3] {
        blake3::hash(name.as_encoded_bytes()).as_bytes().as_chunks().0[0]
    }
}

/// Tells two copies of a file apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    pub fn of(file: &File) -> io::Result<Self> {
        let size = file.metadata()?.len();
        let (mut hasher, mut block) = (blake3::Hasher::new(), vec![0; BLOCK_BYTES as usize]);
        hasher.update(&size.to_le_bytes());
        let blocks = size.div_ceil(BLOCK_BYTES);
        let compared = blocks.min(COMPARED_BLOCKS_MAX);
        for index in 0..compared {
            let offset = index * (blocks - 1) / (compared - 1).max(1) * BLOCK_BYTES;
            let block = &mut block[..(size - offset).min(BLOCK_BYTES) as usize];
            file.read_exact_at(block, offset)?;
            hasher.update(block);
        }
        Ok(Self(hasher.finalize().into()))
    }
}
