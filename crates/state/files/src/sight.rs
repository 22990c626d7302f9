//! What a node outside home may learn of the paths that lie outside the job's directories.

mod places;

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

pub use causeway_undo::system::describes_machine;
pub use places::{
    KERNEL, RUN, TEMPORARY, daemon_directories, is_fixed, is_system, is_under, temporary_folder,
};
use serde::{Deserialize, Serialize};

use crate::programs::CodeFile;
use crate::protocol::{BLOCK_BYTES, Stat};

/// A part takes about as long to hash as a round trip does.
const PART_BYTES: u64 = 64 << 20;

/// Paths are absolute, with no `..`, and no link before their last part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Answered with a [`Finding::Trail`] that has each of these.
    Find(Vec<OsString>),
    /// The same, for all that the job's programs look at as they start.
    FindStart,
    /// A rank wants a [`Sight::Withheld`] file. These parts of the node's copy, if it has one, must be
    /// [`Finding::Equal`].
    Want { path: OsString, own: Vec<(u64, Fingerprint)> },
    /// The same, where the node has a link with this text. It fails with `EINVAL` if home has no link.
    WantLink { path: OsString, own: OsString },
    /// A rank has found nothing at a path where only the node has something.
    Miss(OsString),
    /// A rank has followed a link to this path in a scratch directory, which only home has. It always fails.
    Lack(OsString),
    /// A rank lists a directory, in which the node has these names. Positions are home's own.
    List { path: OsString, own: Vec<OsString>, position: u64 },
    /// A rank tries to change this path. It always fails.
    Change(OsString, Change),
    /// A rank asks whether it may write to this path, or opens it for writing.
    MayWrite(OsString),
    /// A rank gives one of its node's own files this group. The answer is no bytes, if it may.
    MayGive(u32),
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
        /// Each says whether the job's user, and so any rank at home, could change what is there.
        sights: Vec<(OsString, Sight, bool)>,
        /// The code among these is about to be opened.
        needed: Vec<OsString>,
    },
    /// Names, each with the file type bits of its mode, and the position of any further ones.
    Names(Vec<(OsString, u32)>, Option<u64>),
    /// Home's file, and whether it [has settled](Stat::has_settled).
    Equal { stat: Stat, has_settled: bool },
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
    Code(Stat, CodeFile),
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

/// Tells two copies of a file apart, by their size and one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    /// The parts that hold some bytes. The last takes in the rest of the file, so that none is short
    /// enough to be guessed.
    pub fn parts(size: u64, bytes: Range<u64>) -> Range<u64> {
        let part = |offset: u64| (offset / PART_BYTES).min((size / PART_BYTES).max(1) - 1);
        if bytes.is_empty() { 0..0 } else { part(bytes.start)..part(bytes.end - 1) + 1 }
    }

    pub fn of(file: &File, part: u64) -> io::Result<Self> {
        let size = file.metadata()?.len();
        let (mut hasher, mut block) = (blake3::Hasher::new(), vec![0; BLOCK_BYTES as usize]);
        hasher.update(&size.to_le_bytes());
        let last = Self::parts(size, size..size + 1).start;
        let end = if part < last { (part + 1) * PART_BYTES } else { size };
        for offset in (part.min(last) * PART_BYTES..end).step_by(block.len()) {
            let block = &mut block[..(end - offset).min(BLOCK_BYTES) as usize];
            file.read_exact_at(block, offset)?;
            hasher.update(block);
        }
        Ok(Self(hasher.finalize().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_counts_in_the_part_that_holds_it() {
        let (file, size) = (tempfile::tempfile().unwrap(), 2 * PART_BYTES + 3);
        file.set_len(size).unwrap();
        assert_eq!(Fingerprint::parts(size, 0..u64::MAX), 0..2);
        for offset in [0, PART_BYTES - 1, PART_BYTES, size - 1] {
            let part = Fingerprint::parts(size, offset..offset + 1).start;
            let before = Fingerprint::of(&file, part).unwrap();
            file.write_all_at(b"x", offset).unwrap();
            assert_ne!(Fingerprint::of(&file, part).unwrap(), before, "at {offset}");
        }
    }
}
