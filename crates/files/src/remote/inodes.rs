//! The files that the kernel knows of, by number, and how to name each to home.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Instant;

use fuser::INodeNo;

use crate::protocol::{BlobId, Handle, Stat, Target};

pub struct Inodes {
    by_number: HashMap<INodeNo, Inode>,
    by_identity: HashMap<(u64, u64, u32), INodeNo>,
    next: u64,
}

#[derive(Default)]
pub struct Inode {
    /// Where it was last seen.
    pub path: PathBuf,
    identity: (u64, u64, u32),
    lookups: u64,
    pub handles: Vec<Handle>,
    /// Counts this node's changes to the file, so that an answer from before one is not believed.
    pub changes: u64,
    /// The contents as of the last open, if this node has not changed them since.
    pub snapshot: Option<Snapshot>,
    /// What a lookup or open just learnt, for the `stat` that follows in the same breath.
    pub fresh: Option<(Stat, Instant)>,
}

#[derive(Clone, Copy)]
pub struct Snapshot {
    pub blob: BlobId,
    pub size: u64,
    pub taken: Instant,
}

impl Inode {
    pub fn change(&mut self) {
        self.changes += 1;
        self.snapshot = None;
        self.fresh = None;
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
        Self { by_number, by_identity: HashMap::new(), next: INodeNo::ROOT.0 + 1 }
    }

    /// The kernel names only inodes that it has looked up and not forgotten.
    pub fn get(&mut self, number: INodeNo) -> &mut Inode {
        self.by_number.get_mut(&number).expect("the kernel holds this inode")
    }

    /// Counts one lookup of the file that home has at `path`.
    pub fn found(&mut self, path: PathBuf, stat: &Stat) -> INodeNo {
        let identity = stat.identity();
        let number = *self.by_identity.entry(identity).or_insert(INodeNo(self.next));
        self.next += u64::from(number.0 == self.next);
        let inode = self.by_number.entry(number).or_insert(Inode { identity, ..Inode::default() });
        inode.path = path;
        inode.lookups += 1;
        number
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let inode = self.get(number);
        inode.lookups -= lookups;
        if inode.lookups == 0 && number != INodeNo::ROOT {
            let identity = inode.identity;
            self.by_number.remove(&number);
            self.by_identity.remove(&identity);
        }
    }

    pub fn renamed(&mut self, from: &Path, to: &Path) {
        for inode in self.by_number.values_mut() {
            if let Ok(rest) = inode.path.strip_prefix(from) {
                inode.path = to.iter().chain(rest).collect();
            }
        }
    }
}
