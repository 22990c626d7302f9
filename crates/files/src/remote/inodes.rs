//! The files that the kernel knows of, by number, and how to name each to home.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::mappings::Twin;
use crate::protocol::{BlobId, Handle, Opened, Stat, Target};

/// How long the `stat` that follows a lookup or open may use its answer.
pub const FRESH_TIME: Duration = Duration::from_millis(10);

pub struct Inodes {
    by_number: HashMap<INodeNo, Inode>,
}

#[derive(Default)]
pub struct Inode {
    /// Where it was last seen.
    pub path: PathBuf,
    /// Tells the kernel that a directory's number now belongs to a new file.
    pub generation: u64,
    lookups: u64,
    /// Home's device.
    pub device: u64,
    pub is_directory: bool,
    /// It is a directory that another node has removed.
    pub is_gone: bool,
    pub handles: Vec<Handle>,
    /// Whether a record lock was asked for, which closing any descriptor may then have to drop.
    pub has_record_locks: bool,
    /// Counts this node's changes to the file, so that an answer from before one is not believed.
    pub changes: u64,
    /// The contents as of the last open or look, if this node has not changed them since.
    pub snapshot: Option<Snapshot>,
    /// What each thread's lookup or open just learnt, for its `stat` in the same breath. Another
    /// thread may already have heard of a later change.
    pub fresh: HashMap<u32, (Stat, Stamp, Instant)>,
    pub twin: Option<Twin>,
}

/// When a question was put to home.
#[derive(Clone, Copy)]
pub struct Asked {
    pub stamp: Stamp,
    pub time: Instant,
}

#[derive(Clone, Copy)]
pub struct Snapshot {
    pub blob: BlobId,
    pub stat: Stat,
    pub asked: Asked,
    pub renewing: bool,
}

impl Snapshot {
    pub fn new(opened: Opened, asked: Asked) -> Option<Self> {
        Some(Self { blob: opened.blob?, stat: opened.stat, asked, renewing: false })
    }
}

impl Inode {
    /// A program that has seen the file change must not go on to read the old contents.
    pub fn notice(&mut self, stat: &Stat) {
        self.snapshot.take_if(|snapshot| snapshot.stat.version() != stat.version());
    }

    pub fn change(&mut self) {
        self.changes += 1;
        self.snapshot = None;
        self.fresh.clear();
    }

    /// Replaces what `thread` has just learnt.
    pub fn refresh(&mut self, thread: u32, stat: Option<Stat>, stamp: Stamp) {
        self.fresh.retain(|&other, (.., learnt)| other != thread && learnt.elapsed() < FRESH_TIME);
        self.fresh.extend(stat.map(|stat| (thread, (stat, stamp, Instant::now()))));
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
        Self { by_number }
    }

    /// The kernel names only inodes that it has looked up and not forgotten.
    pub fn get(&mut self, number: INodeNo) -> &mut Inode {
        self.by_number.get_mut(&number).expect("the kernel holds this inode")
    }

    /// Counts one lookup of the file that home has at `path`.
    pub fn found(&mut self, path: PathBuf, stat: &Stat) -> &mut Inode {
        let inode = self.by_number.entry(INodeNo(stat.number())).or_default();
        inode.path = path;
        inode.device = stat.device;
        (inode.is_directory, inode.is_gone) = (stat.mode & libc::S_IFMT == libc::S_IFDIR, false);
        inode.lookups += 1;
        inode.notice(stat);
        inode
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let inode = self.get(number);
        inode.lookups -= lookups;
        if inode.lookups == 0 && number != INodeNo::ROOT {
            self.by_number.remove(&number);
        }
    }

    /// The kernel keeps a removed directory while a process is in it, and lets nothing be made there.
    /// Home may give its number to the next directory.
    pub fn removed(&mut self, directory: &Stat) {
        if let Some(inode) = self.by_number.get_mut(&INodeNo(directory.number())) {
            inode.generation += 1;
        }
    }

    /// Takes the present paths of directories, and gives the new ones. The `lost` one has gone, unless it
    /// is among them.
    pub fn relocate(&mut self, lost: INodeNo, places: Vec<(u64, OsString)>) -> Vec<PathBuf> {
        self.get(lost).is_gone = true;
        let mut new = Vec::new();
        for (number, path) in places {
            if let Some(inode) = self.by_number.get_mut(&INodeNo(number)) {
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
