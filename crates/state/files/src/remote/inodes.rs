//! The files that the kernel knows of, by number, and how to name each to home.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use causeway_fence::{Fence, Horizon, Stamp};
use fuser::INodeNo;
use tokio::sync::watch;

use super::extents::Extents;
use super::knowledge::{Asked, Knowledge};
use super::leases::Leasing;
use super::mappings::Twin;
use super::names::Names;
use crate::protocol::{Handle, Identity, Stat};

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
    /// Tells the kernel that the number now belongs to a new file.
    pub generation: u64,
    /// What home knows it by.
    pub identity: Identity,
    lookups: u64,
    /// Home's device.
    pub device: u64,
    pub is_directory: bool,
    /// For a file whose number here is provisional, once home has made it.
    pub number_at_home: Option<u64>,
    /// This node has removed its last name. Home may have nothing left, while an `O_PATH` descriptor still leads here.
    pub is_orphan: bool,
    pub handles: Vec<Handle>,
    /// Whether a record lock was asked for, which closing any descriptor may then have to drop.
    pub has_record_locks: bool,
    /// The bits of `access` that home has granted, and the file's mode at that time.
    pub permitted: (u32, u32),
    /// When this node last changed it. An answer to an earlier question is not believed.
    pub changed: Stamp,
    pub knowledge: Option<Knowledge>,
    /// What was known of a directory until this node changed a name in it. Its times and size are out of date.
    pub outline: Option<(Stat, Asked)>,
    /// Its key among the kept files, and the bytes counted for it.
    keeping: Option<(u64, usize)>,
    /// Home has checked it in a batch, and it has not been looked up since.
    pub was_batched: bool,
    pub leasing: Leasing,
    pub twin: Option<Twin>,
    /// How far its mappings may reach.
    pub mapped_end: u64,
    pub has_page_watcher: bool,
    pub names: Names,
    /// For a directory that another node has renamed. It closes once the kernel knows the new path.
    pub visit: Option<watch::Receiver<()>>,
    /// The names of its extended attributes, with the time of the last change that they belong to.
    pub attribute_names: Option<(std::time::Duration, Bytes)>,
    /// For a link of the mount's own making; see [`super::special`].
    pub redirection: Option<PathBuf>,
    /// For a symbolic link, with the time of the last change that they belong to.
    pub link_contents: Option<(std::time::Duration, Bytes)>,
}

impl Inode {
    /// What is known of it, if that may be given as an answer.
    pub fn current(&mut self, horizon: Horizon) -> Option<&mut Knowledge> {
        self.knowledge.as_mut().filter(|known| known.asked.is_current(horizon))
    }

    /// For a change whose effect only home can tell.
    pub fn change_blindly(&mut self, fence: &Fence) {
        self.changed = fence.stamp();
        (self.knowledge, self.outline) = (None, None);
    }

    /// For a change to a name in this directory.
    pub fn change_entry(&mut self, fence: &Fence) {
        let outline = self.knowledge.as_ref().map(|it| (it.stat, it.asked)).or(self.outline);
        self.change_blindly(fence);
        self.outline = outline;
    }

    /// The answer to a lookup. An outline does for that, as the kernel asks again before it describes a file.
    pub fn stat_for_lookup(&mut self, horizon: Horizon) -> Option<Stat> {
        let outline = self.outline.filter(|(_, asked)| asked.is_current(horizon));
        self.current(horizon).map(|known| known.stat).or(outline.map(|(stat, _)| stat))
    }

    /// Home may have given its number to another file.
    pub fn is_described_by(&self, stat: &Stat) -> bool {
        self.identity.matches(stat.identity()) && self.is_directory == stat.is_directory()
    }

    /// For a new file under its number. Whoever is still in the old directory, or has the old file open, as
    /// NFS 3 allows, must not reach the new one.
    fn begin_anew(&mut self) {
        let Self { generation, lookups, handles, is_directory, keeping, .. } = std::mem::take(self);
        let generation = generation + u64::from(is_directory || !handles.is_empty());
        *self = Self { generation, lookups, keeping, ..Self::default() };
    }

    /// Whether home has let this node use the file in these ways, under its present mode.
    pub fn permits(&self, access: u32) -> bool {
        let (granted, mode) = self.permitted;
        let is_same_mode = self.knowledge.as_ref().is_some_and(|known| known.stat.mode == mode);
        is_same_mode && access & !granted == 0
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
        if !inode.is_described_by(stat) && inode.lookups > 0 {
            inode.begin_anew();
        }
        (inode.path, inode.is_orphan) = (path, false);
        (inode.device, inode.is_directory) = (stat.device, stat.is_directory());
        if stat.generation != 0 || inode.identity.number == 0 {
            inode.identity = stat.identity();
        }
        inode.lookups += 1;
        inode
    }

    /// Counts one more lookup of a file that the kernel still knows, and gives its generation.
    pub fn keep(&mut self, number: INodeNo) -> Option<u64> {
        let inode = self.find(number)?;
        inode.lookups += 1;
        Some(inode.generation)
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let inode = self.get(number);
        debug_assert!(lookups <= inode.lookups, "the kernel forgets lookups that were not counted");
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
            let Some(&oldest) = self.kept.values().next() else { return };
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
        debug_assert!(
            !self.kept.is_empty() || self.kept_bytes == 0,
            "bytes are counted for no file"
        );
        Some(key)
    }

    /// The kept files from this one on. A program tends to read files in the order in which it wrote them.
    /// After an input the earlier ones follow, since files that were read all at once are in no order.
    pub fn kept_from(&self, number: INodeNo) -> impl Iterator<Item = INodeNo> {
        let ends = self.by_number.get(&number).and_then(|inode| {
            let (key, _) = inode.keeping?;
            Some((key, if inode.changed == Stamp::default() { key } else { 0 }))
        });
        ends.into_iter()
            .flat_map(|(key, end)| self.kept.range(key..).chain(self.kept.range(..end)))
            .map(|(_, &number)| number)
    }

    /// The kernel keeps a removed directory while a process is in it, and lets nothing be made there.
    /// Home may give its number to the next directory.
    pub fn removed(&mut self, directory: &Stat) {
        if let Some(inode) = self.find(INodeNo(directory.number())) {
            inode.generation += 1;
        }
    }

    /// For the files that one call has given new paths in these directories, and all that is in them.
    pub fn renamed(&mut self, moves: &[(Option<INodeNo>, &Path, (INodeNo, &Path))]) {
        let is_directory = |file: Option<_>| {
            file.and_then(|it| self.by_number.get(&it)).is_some_and(|it| it.is_directory)
        };
        if moves.iter().any(|&(file, ..)| is_directory(file)) {
            for inode in self.by_number.values_mut() {
                let moved = moves.iter().find_map(|(_, from, (_, to))| {
                    Some(to.iter().chain(inode.path.strip_prefix(from).ok()?).collect())
                });
                moved.into_iter().for_each(|path| inode.path = path);
            }
        }
        for &(file, _, (parent, to)) in moves {
            if let Some(inode) = file.and_then(|file| self.find(file)) {
                (inode.path, inode.parent) = (to.into(), Some(parent));
            }
        }
    }

    /// For a file whose only name this node has taken away.
    pub fn orphaned(&mut self, file: Option<INodeNo>) {
        file.and_then(|file| self.find(file)).into_iter().for_each(|inode| inode.is_orphan = true);
    }
}
