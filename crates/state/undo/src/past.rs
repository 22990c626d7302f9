//! How things stood at a snapshot, as its interval and all later ones tell it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use crate::attributes::Attributes;
use crate::disk::{self, Entry, in_parallel};
use crate::interval::Interval;
use crate::ledger::Account;
use crate::record::{FileId, Key, Shape, Was};

/// Of several records about one thing, the earliest holds.
#[derive(Default)]
pub struct Past {
    /// A directory comes before what it holds.
    pub names: BTreeMap<PathBuf, Was>,
    /// The store's names for the files of `names`.
    pub kept: HashMap<FileId, PathBuf>,
    pub files: BTreeMap<FileId, OldFile>,
    /// The records of attributes, by their keys.
    attributes: HashMap<Key, Attributes>,
    pub account: Account,
    pub is_disturbed: bool,
}

pub struct OldFile {
    /// Its name when the job first changed it.
    pub name: PathBuf,
    pub shape: Shape,
    pub whole: Option<PathBuf>,
    /// These go on top of `whole`.
    pub blocks: BTreeMap<u64, PathBuf>,
}

impl OldFile {
    pub fn has_bytes(&self) -> bool {
        self.whole.is_some() || !self.blocks.is_empty()
    }
}

/// Where a file whose bytes or shape the job has changed is now.
pub enum Whereabouts<'a> {
    Kept(&'a Path),
    InPlace(Entry),
    /// It was made after the snapshot, and goes with its name. Or it is temporary, and an image has it.
    New,
    /// Somebody else has moved, removed or replaced it.
    Gone,
}

impl Past {
    pub fn read(intervals: &[Interval]) -> io::Result<Self> {
        let mut past = Self::default();
        for interval in intervals {
            past.add(interval).map_err(disk::explain("read", &interval.directory))?;
        }
        Ok(past)
    }

    fn add(&mut self, interval: &Interval) -> io::Result<()> {
        let keys = interval.keys()?;
        self.account.add(Account::read(interval, &keys)?);
        self.is_disturbed |= interval.is_disturbed();
        let shaped = keys.iter().filter_map(|key| match key {
            Key::Shape(id) if !self.files.contains_key(id) => Some(*id),
            _ => None,
        });
        let old_file = |&id: &FileId| {
            let (shape, name) = interval.read(Key::Shape(id))?;
            Ok((id, OldFile { name, shape, whole: None, blocks: BTreeMap::new() }))
        };
        let files = in_parallel(&Vec::from_iter(shaped), old_file)?;
        self.files.extend(files);
        let is_wanted = |key: &&Key| {
            matches!(key, Key::Attributes(_) | Key::DirectoryAttributes(_))
                && !self.attributes.contains_key(key)
        };
        let wanted = Vec::from_iter(keys.iter().filter(is_wanted));
        self.attributes.extend(in_parallel(&wanted, |&&key| Ok((key, interval.read(key)?.0)))?);
        let named = Vec::from_iter(keys.iter().copied().filter(|key| matches!(key, Key::Name(_))));
        for (was, name) in in_parallel(&named, |&key| interval.read(key))? {
            if let (false, Was::File(id)) = (self.names.contains_key(&name), was) {
                self.kept.entry(id).or_insert_with(|| interval.path(Key::Kept(id)));
            }
            self.names.entry(name).or_insert(was);
        }
        // Blocks sort before the whole file, so only an earlier interval's whole file hides them.
        for key in keys {
            let (Key::Block(id, _) | Key::Whole(id)) = key else { continue };
            let Some(file) = self.files.get_mut(&id).filter(|file| file.whole.is_none()) else {
                continue;
            };
            match key {
                Key::Block(_, index) => {
                    _ = file.blocks.entry(index).or_insert_with(|| interval.path(key))
                }
                _ => file.whole = Some(interval.path(key)),
            }
        }
        Ok(())
    }

    /// Gives `file` the attributes that were saved under a key, if any were.
    pub fn restore_attributes(&self, key: Key, file: &Path) -> io::Result<()> {
        self.attributes.get(&key).map_or(Ok(()), |attributes| attributes.restore(file))
    }

    pub fn locate(&self, id: FileId) -> io::Result<Whereabouts<'_>> {
        if let Some(kept) = self.kept.get(&id) {
            return Ok(Whereabouts::Kept(kept));
        }
        let name = &self.files[&id].name;
        if self.names.contains_key(name) {
            return Ok(Whereabouts::New);
        }
        let last = name.file_name().unwrap_or_default().as_encoded_bytes();
        Ok(match Entry::taken(name)? {
            Some((entry, found)) if found.stat.stx_ino == id.inode => Whereabouts::InPlace(entry),
            _ if self.files[&id].shape.has_exempt_name => Whereabouts::New,
            // It was written after its removal, for which NFS and Linux make up these names.
            _ if last.starts_with(b".nfs") || last.ends_with(b" (deleted)") => Whereabouts::New,
            _ => Whereabouts::Gone,
        })
    }
}

/// Moves into an interval what only the next one knows. Until that is discarded, both together still
/// say the same at every step.
pub fn merge(earlier: &Interval, later: &Interval) -> io::Result<()> {
    let (ours, theirs) = (earlier.keys()?, later.keys()?);
    let known: HashSet<_> = ours.iter().collect();
    let mut account = Account::read(earlier, &ours)?;
    account.add(Account::read(later, &theirs)?);
    let take = |key| match known.contains(&key) {
        true => Ok(()),
        false => disk::link_or_copy(&later.path(key), &earlier.path(key)),
    };
    for &key in theirs.iter().filter(|key| !known.contains(key)) {
        match key {
            Key::Block(id, _) if known.contains(&Key::Whole(id)) => {}
            Key::Block(..) | Key::Whole(_) | Key::Shape(_) => take(key)?,
            Key::Attributes(_) | Key::DirectoryAttributes(_) => take(key)?,
            Key::Name(_) => {
                if let (Was::File(id), _) = later.read(key)? {
                    take(Key::Kept(id))?;
                }
                take(key)?;
            }
            Key::Kept(_) | Key::Ledger(_) => {}
        }
    }
    account.save(earlier)?;
    let mut ledgers = ours.iter().filter(|key| matches!(key, Key::Ledger(_)));
    ledgers.try_for_each(|&key| std::fs::remove_file(earlier.path(key)))
}
