//! The files that the kernel knows of, by number, and how to name each to home.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use causeway_fence::{Fence, Horizon, Stamp};
use fuser::INodeNo;

use super::extents::Extents;
use super::families::Standing;
use super::knowledge::{Knowledge, TRUST_TIME};
use super::leases::Leasing;
use super::mappings::Twin;
use super::names::Names;
use super::opening::Reopening;
use super::standing::StandingOpen;
use crate::census::Family;
use crate::protocol::{Handle, Stat, Target};

/// For the contents of all files of a volume. Most of it is shared with writes that are on their way.
const KEPT_BYTES_MAX: usize = 128 << 20;

pub struct Inodes {
    by_number: HashMap<INodeNo, Inode>,
    /// The files whose contents are kept, in the order of their first bytes.
    kept: BTreeMap<u64, INodeNo>,
    kept_bytes: usize,
    kept_count: u64,
}

#[derive(Default)]
pub struct Inode {
    /// Where it was last seen.
    pub path: PathBuf,
    /// The directory of that path, if the volume has it.
    pub parent: Option<INodeNo>,
    /// Tells the kernel that a directory's number now belongs to a new file.
    pub generation: u64,
    lookups: u64,
    /// Home's device.
    pub device: u64,
    pub is_directory: bool,
    /// It is a directory that another node has removed.
    pub is_gone: bool,
    /// For a file whose number here is provisional, once home has made it.
    pub number_at_home: Option<u64>,
    /// It was made with `O_TMPFILE`, and has had no name yet.
    pub is_unnamed: bool,
    pub handles: Vec<Handle>,
    /// Whether a record lock was asked for, which closing any descriptor may then have to drop.
    pub has_record_locks: bool,
    /// The bits of `access` that home has granted, and the file's mode at that time.
    pub permitted: (u32, u32),
    /// When this node last changed it. An answer to an earlier question is not believed.
    pub changed: Stamp,
    pub knowledge: Option<Knowledge>,
    /// Its key among the kept files, and the bytes counted for it.
    keeping: Option<(u64, usize)>,
    /// Opens that were answered here and not yet by home. If one fails, only this node has the contents.
    pub unconfirmed_opens: u32,
    /// One did fail: the name had gone to another file. The contents stay as they are until the last close.
    pub is_detached: bool,
    pub leasing: Leasing,
    pub twin: Option<Twin>,
    pub names: Names,
    pub families: HashMap<Family, Standing>,
    pub reopening: Reopening,
    /// When it was last opened only to be read.
    pub last_opened: Option<std::time::Instant>,
    pub standing: Option<StandingOpen>,
    /// The names of its extended attributes, with the time of the last change that they belong to.
    pub attribute_names: Option<(std::time::Duration, Bytes)>,
    /// For a symbolic link, with the time of the last change that they belong to.
    pub link_contents: Option<(std::time::Duration, Bytes)>,
}

impl Inode {
    /// What is known of it, if that may be given as an answer.
    pub fn current(&mut self, horizon: Horizon) -> Option<&mut Knowledge> {
        let Self { knowledge, leasing, is_detached, .. } = self;
        knowledge.as_mut().filter(|Knowledge { asked, .. }| {
            let is_leased = leasing.covers(asked.stamp) && asked.time.elapsed() < TRUST_TIME;
            *is_detached || is_leased || asked.is_current(horizon)
        })
    }

    /// For a change whose effect only home can tell.
    pub fn change_blindly(&mut self, fence: &Fence) {
        self.changed = fence.stamp();
        self.knowledge.take_if(|_| !self.is_detached);
    }

    /// Whether home has let this node use the file in these ways, under its present mode.
    pub fn permits(&self, access: u32) -> bool {
        let (granted, mode) = self.permitted;
        let is_same_mode = self.knowledge.as_ref().is_some_and(|known| known.stat.mode == mode);
        is_same_mode && access & !granted == 0
    }

    pub fn target(&self) -> Target {
        self.handles
            .first()
            .map_or_else(|| Target::Path(self.path.clone().into()), |&handle| Target::Open(handle))
    }
}

impl Inodes {
    pub fn new(root: PathBuf) -> Self {
        let by_number =
            HashMap::from([(INodeNo::ROOT, Inode { path: root, lookups: 1, ..Inode::default() })]);
        Self { by_number, kept: BTreeMap::new(), kept_bytes: 0, kept_count: 0 }
    }

    /// The kernel names only inodes that it has looked up and not forgotten.
    pub fn get(&mut self, number: INodeNo) -> &mut Inode {
        self.find(number).expect("the kernel holds this inode")
    }

    /// For an inode that the kernel may have forgotten.
    pub fn find(&mut self, number: INodeNo) -> Option<&mut Inode> {
        self.by_number.get_mut(&number)
    }

    /// Counts one lookup of the file that home has at `path`.
    pub fn found(&mut self, path: PathBuf, stat: &Stat) -> &mut Inode {
        let inode = self.by_number.entry(INodeNo(stat.number())).or_default();
        (inode.path, inode.is_unnamed) = (path, false);
        inode.device = stat.device;
        (inode.is_directory, inode.is_gone) = (stat.mode & libc::S_IFMT == libc::S_IFDIR, false);
        inode.lookups += 1;
        inode
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let inode = self.get(number);
        inode.lookups -= lookups;
        if inode.lookups == 0 && number != INodeNo::ROOT {
            self.uncount(number);
            self.by_number.remove(&number);
        }
    }

    /// Counts what is kept of this file's contents, and drops the oldest files' to make room.
    pub fn count_kept(&mut self, number: INodeNo) {
        let key = self.uncount(number).unwrap_or(self.kept_count);
        self.kept_count += 1;
        let inode = self.get(number);
        let bytes = inode.knowledge.as_ref().map_or(0, |known| known.extents.cost());
        inode.keeping = Some((key, bytes));
        self.kept.insert(key, number);
        self.kept_bytes += bytes;
        while self.kept_bytes > KEPT_BYTES_MAX {
            let is_spare = |number: &INodeNo| {
                let inode = &self.by_number[number];
                inode.unconfirmed_opens == 0 && !inode.is_detached
            };
            let Some(oldest) = self.kept.values().copied().find(is_spare) else { return };
            self.uncount(oldest);
            self.get(oldest)
                .knowledge
                .iter_mut()
                .for_each(|known| known.extents = Extents::default());
        }
    }

    fn uncount(&mut self, number: INodeNo) -> Option<u64> {
        let (key, bytes) = self.get(number).keeping.take()?;
        self.kept.remove(&key);
        self.kept_bytes -= bytes;
        Some(key)
    }

    /// The kept files from this one on. A program tends to read files in the order in which it wrote them.
    /// The earlier ones follow, since files that were read all at once are in no order.
    pub fn kept_from(&self, number: INodeNo) -> impl Iterator<Item = INodeNo> {
        let key = self.by_number.get(&number).and_then(|inode| inode.keeping).map(|(key, _)| key);
        key.into_iter()
            .flat_map(|key| self.kept.range(key..).chain(self.kept.range(..key)))
            .map(|(_, &number)| number)
    }

    /// The kernel keeps a removed directory while a process is in it, and lets nothing be made there.
    /// Home may give its number to the next directory.
    pub fn removed(&mut self, directory: &Stat) {
        if let Some(inode) = self.find(INodeNo(directory.number())) {
            inode.generation += 1;
        }
    }

    /// Takes the present paths of directories, and gives the new ones. The `lost` one has gone, unless it
    /// is among them.
    pub fn relocate(&mut self, lost: INodeNo, places: Vec<(u64, OsString)>) -> Vec<PathBuf> {
        self.find(lost).into_iter().for_each(|lost| lost.is_gone = true);
        let mut new = Vec::new();
        for (number, path) in places {
            if let Some(inode) = self.find(INodeNo(number)) {
                new.extend((inode.path != path).then(|| PathBuf::from(&path)));
                (inode.path, inode.is_gone) = (path.into(), false);
            }
        }
        new
    }

    pub fn renamed(&mut self, from: &Path, to: &Path) {
        for inode in self.by_number.values_mut() {
            if let Ok(rest) = inode.path.strip_prefix(from) {
                inode.path = to.iter().chain(rest).collect();
            }
        }
    }
}
