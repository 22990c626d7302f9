//! Reads an interval's records of names and of changed files.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use causeway_access::FileId;
use causeway_watch::Found;

use crate::base::disk::in_parallel;
use crate::base::record::{Key, Shape, Was};
use crate::base::store::interval::Interval;

pub struct OldFile {
    /// Its name when the job first changed it.
    pub name: PathBuf,
    pub shape: Shape,
    pub whole: Option<PathBuf>,
    /// The saved blocks, which go on top of `whole`.
    pub blocks: BTreeMap<u64, PathBuf>,
}

impl OldFile {
    pub fn has_bytes(&self) -> bool {
        self.whole.is_some() || !self.blocks.is_empty()
    }

    pub fn differs_from(&self, now: &Found) -> bool {
        self.has_bytes() || now.stat.stx_size != self.shape.size
    }

    /// Whether it was changed through a temporary name, or after its removal, for which NFS and Linux make up names.
    pub fn is_nameless(&self) -> bool {
        let last = self.name.file_name().unwrap_or_default().as_encoded_bytes();
        self.shape.has_exempt_name || last.starts_with(b".nfs") || last.ends_with(b" (deleted)")
    }

    /// Whether this is the file, and not a later one with its number.
    pub fn is(&self, id: FileId, found: &Found) -> bool {
        found.stat.stx_ino == id.inode && self.shape.birth.is_none_or(|birth| birth.is_of(found))
    }
}

pub fn read_names(interval: &Interval, keys: &[Key]) -> io::Result<Vec<(Was, PathBuf)>> {
    let named = Vec::from_iter(keys.iter().filter(|key| matches!(key, Key::Name(_))));
    in_parallel(&named, |&&key| interval.read(key))
}

pub fn read_file(interval: &Interval, id: FileId) -> io::Result<OldFile> {
    let (shape, name) = interval.read(Key::Shape(id))?;
    Ok(OldFile { name, shape, whole: None, blocks: BTreeMap::new() })
}

/// Without their bytes.
pub fn read_files(interval: &Interval, keys: &[Key]) -> io::Result<Vec<(FileId, OldFile)>> {
    let shaped = keys.iter().filter(|key| matches!(key, Key::Shape(_))).filter_map(Key::file);
    in_parallel(&Vec::from_iter(shaped), |&id| Ok((id, read_file(interval, id)?)))
}
