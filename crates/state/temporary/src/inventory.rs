//! What the job's user has on the own disks of a host's first node, whoever has put it there.
//!
//! Each census there takes it, and it travels in the ranks' ledgers. Like a census it holds only hashes.
//! See `journal/writes-to-a-nodes-own-disk.md`.

use std::collections::{HashMap, VecDeque};
use std::fs::{DirEntry, Metadata};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use causeway_access::system::{NameList, describes_machine, is_software, lies_in};
use causeway_checkpoint::temporary::{Entry, boot_id, is_cache};
use causeway_watch::{Disk, is_unwritable};

use crate::Directories;
use crate::census::list;
use crate::counted::PathHash;
use crate::disk_report::is_stageable;

/// No further directory of a disk is opened once this many of its names have been read. Outer ones come first.
const NAMES_ON_ONE_DISK_MAX: usize = 16 << 10;

/// No job script stages a file there, and to root it would all look like the user's.
const DAEMONS_PLACES: NameList =
    &[("/", "boot dev lost+found run snap"), ("/var", "backups db lib log mail spool")];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    /// A link, or a directory whose names are not listed.
    Opaque,
    File {
        bytes: u64,
    },
    Directory {
        permissions: u32,
    },
}

#[derive(Debug, Default, PartialEq)]
pub struct Inventory {
    /// The boot of the node that it describes.
    boot: String,
    /// When the walk began, since 1970.
    taken: Duration,
    /// By name, with the name of its directory.
    items: HashMap<PathHash, (PathHash, Item)>,
    /// Whether the user can stage files on an own disk below each mount point, and below each directory that differs from its parent.
    writable: HashMap<PathHash, bool>,
}

impl Inventory {
    /// `mounts` are all of the node's mount points, each with whether its type is a local one. No other is touched,
    /// since its server may not answer.
    pub fn take(mounts: &HashMap<PathBuf, bool>, directories: &Directories) -> Self {
        let counts = |path: &Path| may_be_staged(path, directories);
        let is_own = |top: &Path| {
            top.metadata().is_ok_and(|it| matches!(Disk::of(top, it.dev()), Ok(Some(_))))
        };
        let taken = UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut this = Self { boot: boot_id(), taken, ..Self::default() };
        for (top, &is_local) in mounts.iter().filter(|(top, _)| counts(top)) {
            this.writable.insert(PathHash::of(top), false);
            if is_local && is_own(top) {
                this.walk(top, |path| counts(path) && !mounts.contains_key(path));
            }
        }
        this
    }

    fn walk(&mut self, top: &Path, counts: impl Fn(&Path) -> bool) {
        let is_writable = !is_unwritable(top);
        self.writable.insert(PathHash::of(top), is_writable);
        let (mut unopened, mut read) = (VecDeque::from([(top.to_owned(), 0, is_writable)]), 0);
        while read < NAMES_ON_ONE_DISK_MAX
            && let Some((directory, permissions, is_writable)) = unopened.pop_front()
        {
            let Some(entries) = list(&directory) else { continue };
            let parent = PathHash::of(&directory);
            self.items.entry(parent).and_modify(|it| it.1 = Item::Directory { permissions });
            read += entries.len();
            for path in entries.iter().map(DirEntry::path).filter(|path| counts(path)) {
                let Ok(status) = path.symlink_metadata() else { continue };
                if is_stageable(&status) {
                    let file = status.is_file().then_some(Item::File { bytes: status.len() });
                    self.items.insert(PathHash::of(&path), (parent, file.unwrap_or(Item::Opaque)));
                }
                if status.is_dir() {
                    let is_open = !is_unwritable(&path);
                    self.writable
                        .extend((is_open != is_writable).then(|| (PathHash::of(&path), is_open)));
                    unopened.push_back((path, status.mode() & 0o777, is_open));
                }
            }
        }
    }

    /// Whether a ledger's record is an inventory of this node.
    pub fn describes_this_node(record: &[u8]) -> bool {
        Entry::Inventory.of(record).is_some_and(|it| it.starts_with(boot_id().as_bytes()))
    }

    /// Whether the file's last change came before the walk.
    pub fn is_newer_than(&self, status: &Metadata) -> bool {
        Duration::new(status.ctime() as u64, status.ctime_nsec() as u32) < self.taken
    }

    /// Whether a job script could stage a file there.
    pub fn is_writable(&self, path: &Path) -> bool {
        !self.writable.is_empty()
            && path.ancestors().find_map(|step| self.writable.get(&PathHash::of(step)))
                == Some(&true)
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn get(&self, name: PathHash) -> Option<Item> {
        Some(self.items.get(&name)?.1)
    }

    pub fn names_in(&self, directory: PathHash) -> impl Iterator<Item = PathHash> {
        self.items.iter().filter(move |(_, (parent, _))| *parent == directory).map(|it| *it.0)
    }

    /// As a record of a rank's ledger.
    pub fn record(&self) -> Vec<u8> {
        let mut text = format!("{} {}", self.boot, self.taken.as_nanos());
        for (name, (parent, item)) in &self.items {
            text += &format!(" {:x},{:x}", name.0, parent.0);
            match item {
                Item::Opaque => {}
                Item::File { bytes } => text += &format!(",f,{bytes:x}"),
                Item::Directory { permissions } => text += &format!(",d,{permissions:x}"),
            }
        }
        for (name, &is_writable) in &self.writable {
            text += &format!(" {}{:x}", if is_writable { '+' } else { '-' }, name.0);
        }
        [&[Entry::Inventory as u8], text.as_bytes()].concat()
    }

    pub fn parse(record: &[u8]) -> Option<Self> {
        let mut words = str::from_utf8(Entry::Inventory.of(record)?).ok()?.split(' ');
        let item = |word: &str| {
            let mut numbers = word.split(',').map_while(|it| u64::from_str_radix(it, 16).ok());
            let (name, parent) = (PathHash(numbers.next()?), PathHash(numbers.next()?));
            let item = match numbers.next().zip(numbers.next()) {
                Some((0xf, bytes)) => Item::File { bytes },
                Some((0xd, mode)) => Item::Directory { permissions: mode as u32 },
                _ => Item::Opaque,
            };
            Some((name, (parent, item)))
        };
        let (boot, taken) =
            (words.next()?.into(), Duration::from_nanos(words.next()?.parse().ok()?));
        let place = |word: &str| {
            Some((PathHash(u64::from_str_radix(&word[1..], 16).ok()?), word.starts_with('+')))
        };
        let (places, items): (Vec<_>, Vec<_>) = words.partition(|it| it.starts_with(['+', '-']));
        let items = items.into_iter().map(item).collect::<Option<_>>()?;
        Some(Self {
            boot,
            taken,
            items,
            writable: places.into_iter().map(place).collect::<Option<_>>()?,
        })
    }
}

/// Whether a name is one that an inventory is about. Its directory must be one too.
pub(crate) fn may_be_staged(path: &Path, directories: &Directories) -> bool {
    !(directories.see_to(path) || is_nodes_business(path))
}

/// Whether each node may differ there with no harm. A hidden name holds settings or keys, which no cloud is shown.
fn is_nodes_business(path: &Path) -> bool {
    is_software(path)
        || describes_machine(path)
        || lies_in(path, DAEMONS_PLACES)
        || is_cache(path.as_os_str().as_bytes())
        || path.file_name().is_some_and(|name| name.as_bytes().starts_with(b"."))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_directory_that_the_walk_has_not_reached_is_not_called_empty() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        for crowd in 0..=NAMES_ON_ONE_DISK_MAX / 1000 {
            fs::create_dir_all(at(&format!("{crowd}/inner"))).unwrap();
            (0..1000).for_each(|it| fs::write(at(&format!("{crowd}/{it}")), "").unwrap());
        }
        let mut inventory = Inventory { boot: boot_id(), ..Inventory::default() };
        inventory.walk(top.path(), |_| true);
        let get = |name| inventory.get(PathHash::of(&at(name)));

        assert!(matches!(get("0"), Some(Item::Directory { .. })));
        assert_eq!([get("0/inner"), get("0/absent")], [Some(Item::Opaque), None]);
        assert_eq!(inventory.names_in(PathHash::of(&at("0"))).count(), 1001);
        assert_eq!(Inventory::parse(&inventory.record()), Some(inventory));
    }
}
