//! The order in which a job finds a directory's names after a rollback.
//!
//! On tmpfs, XFS and Btrfs a name that comes back gets another place among those that stayed, and no call moves a name
//! without taking it away for a moment. So the rollback stores the old order, and keepers and the file server list by it.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Dir, DirEntry, FileType, Mode, OFlags};

use crate::call::Found;
use crate::kept::Stores;

/// How the names of a store's orders begin.
pub const ORDER_PREFIX: &str = "order-";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub name: OsString,
    pub inode: u64,
    pub kind: FileType,
    /// The disk's position after this place in the listing.
    pub next: u64,
}

impl From<DirEntry> for Listed {
    fn from(entry: DirEntry) -> Self {
        Self {
            name: OsString::from_vec(entry.file_name().to_bytes().into()),
            inode: entry.ino(),
            kind: entry.file_type(),
            next: entry.offset() as u64,
        }
    }
}

impl Listed {
    /// A name that the job gives to another file gets the place that the disk chooses.
    fn key(&self) -> Vec<u8> {
        [format!("{}/", self.inode).as_bytes(), self.name.as_bytes(), b"\0"].concat()
    }
}

/// All of a directory's entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeListing(pub Vec<Listed>);

impl WholeListing {
    /// In the disk's order.
    pub fn read(directory: &Path) -> io::Result<Self> {
        let opened =
            rustix::fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self(Dir::new(opened)?.map(|entry| entry.map(Listed::from)).collect::<Result<_, _>>()?))
    }

    /// Sorts the entries that have a rank among their own places. The positions stay, so each is still one of the disk's.
    pub fn sorted<Rank: Ord>(&self, rank: impl Fn(&Listed) -> Option<Rank>) -> Self {
        let mut ranked = Vec::from_iter(
            self.0.iter().zip(0..).filter_map(|(it, place)| Some((rank(it)?, place))),
        );
        let places: Vec<usize> = ranked.iter().map(|&(_, place)| place).collect();
        ranked.sort();
        let mut sorted = self.clone();
        for (to, (_, from)) in places.into_iter().zip(ranked) {
            sorted.0[to] = Listed { next: self.0[to].next, ..self.0[from].clone() };
        }
        sorted
    }

    /// What to write to its [place](order_place).
    pub fn order(&self) -> Vec<u8> {
        self.0.iter().flat_map(Listed::key).collect()
    }
}

pub fn order_place(store: &Path, directory: &Found) -> PathBuf {
    store.join(format!("{ORDER_PREFIX}{:x}", directory.stat.stx_ino))
}

impl Stores {
    pub(crate) fn find_order(&self, directory: &Path) -> Option<PathBuf> {
        let place = |store: &PathBuf| Some(order_place(store, &Found::at(directory.into()).ok()?));
        self.0.iter().filter_map(place).find(|place| place.exists())
    }

    /// Nothing, if the job is to find the disk's own order.
    pub fn list_in_order(&self, directory: &Path) -> io::Result<Option<WholeListing>> {
        let Some(order) = self.find_order(directory).map(std::fs::read).transpose()? else {
            return Ok(None);
        };
        let ranks = HashMap::<_, usize>::from_iter(order.split_inclusive(|&it| it == 0).zip(0..));
        Ok(Some(WholeListing::read(directory)?.sorted(|it| ranks.get(&it.key()[..]))))
    }
}
