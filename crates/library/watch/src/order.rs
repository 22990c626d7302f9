//! The order in which a job finds a directory's names after a rollback.
//!
//! On tmpfs, XFS and Btrfs a name that comes back gets another place among those that stayed, and no call moves a name
//! without taking it away for a moment. So the rollback stores the old order, and keepers and the file server list by it.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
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

/// The disk's position of each name.
type Slots<'a> = HashMap<&'a OsStr, u64>;

impl Listed {
    /// A name keeps its rank while it has the same file or the same slot, which a rename over it may leave to it.
    /// Otherwise it gets the place that the disk chooses.
    fn keys(&self, slots: &Slots) -> impl Iterator<Item = Vec<u8>> {
        let slot = slots.get(&*self.name).map(|slot| format!("@{slot}/"));
        let marks = [format!("{}/", self.inode)].into_iter().chain(slot);
        marks.map(|mark| [mark.as_bytes(), self.name.as_bytes(), b"\0"].concat())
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

    /// What to write to the directory's [place](order_place), to turn this listing of the disk's into `due`.
    pub fn order(&self, due: &Self) -> Vec<u8> {
        let slots = self.slots();
        due.0.iter().flat_map(|it| it.keys(&slots)).flatten().collect()
    }

    /// There are none if the positions only count the entries, as on tmpfs before Linux 6.6.
    fn slots(&self) -> Slots<'_> {
        if self.0.iter().zip(1..).all(|(it, count)| it.next == count) {
            return Slots::new();
        }
        self.0.windows(2).map(|pair| (&*pair[1].name, pair[0].next)).collect()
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
        let now = WholeListing::read(directory)?;
        let slots = now.slots();
        Ok(Some(now.sorted(|it| it.keys(&slots).find_map(|key| ranks.get(&key[..]).copied()))))
    }
}
