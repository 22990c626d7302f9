//! One mounted directory, and what is open in it.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Waker};

use bytes::Bytes;
use causeway_fence::Mark;
use fuser::INodeNo;

use super::errands::Errands;
use super::forwarded::Append;
use super::holds::Holds;
use super::inodes::Inodes;
use super::knowledge::Asked;
use super::listing::Page;
use super::lookup::LOOKUPS_SAVED_FIRST;
use super::numbers::Numbers;
use super::reader::{ReadAhead, Reader};
use super::session::Session;
use crate::protocol::{Handle, Request};

/// The kernel's `__FMODE_EXEC`, among the flags of an open.
const OPENED_BY_EXEC: u32 = 0x20;

pub struct Volume {
    pub session: Arc<Session>,
    pub runtime: tokio::runtime::Handle,
    pub reader: Reader,
    /// With the volume's place among the mount's file systems.
    pub errands: (Errands, usize),
    pub places: Places,
    state: Mutex<State>,
}

/// The node's own directories that a volume knows of.
#[derive(Default)]
pub struct Places {
    /// They are mounted on top of it.
    pub local: Vec<PathBuf>,
    /// Where its root can be read without the mount, if the node has that.
    pub beneath: Option<PathBuf>,
    /// For what is too large for memory.
    pub spill: PathBuf,
}

pub struct State {
    pub inodes: Inodes,
    pub files: HashMap<Handle, OpenFile>,
    pub listings: HashMap<Handle, Page>,
    pub holds: Holds,
    /// The requests that wait for a lock and have not been interrupted.
    pub lock_waiters: HashSet<u64>,
    /// The open directories that home has open too, since a lock was asked for.
    pub locked_directories: HashSet<Handle>,
    /// The files, other than code, of which the kernel has read pages.
    pub mapped: HashSet<INodeNo>,
    /// How far the node may write ahead, on each of home's devices.
    pub rooms: HashMap<u64, u64>,
    /// Whether the session counts it among the volumes that a message must refresh.
    pub has_mappings: bool,
    pub numbers: Numbers,
    /// Whether something has been renamed into another volume, while the kernel keeps it in this one.
    pub has_strays: bool,
    /// The pipes and sockets that this node has made.
    pub own_specials: HashSet<INodeNo>,
    /// How many files were found here since home last checked a batch of them.
    pub lookups_saved: usize,
    /// When that was, and how many it could have had.
    pub last_batch: Option<(Asked, usize)>,
}

#[derive(Default)]
pub struct OpenFile {
    pub is_writable: bool,
    /// Home's.
    pub device: u64,
    /// It is known to be a program or a library.
    pub is_code: bool,
    /// The fence's mark after its last write.
    pub last_write: Option<Mark>,
    /// How many deferred writes it has had, and how many of them a `close` or a sync has followed.
    pub writes: u64,
    pub flushed_writes: u64,
    /// Whether a lock was ever asked for through it.
    pub has_locked: bool,
    /// Home's last list of its locks, until it is locked again. None has a record lock, which a `close` would end.
    pub known_locks: Option<Bytes>,
    /// The process that first did, if this one can see it.
    pub locker: Option<u32>,
    pub last_append: Option<Append>,
    /// The thread of a keeper that has a copy of the descriptor for a moment. Its `close` is not the rank's.
    pub borrower: Option<u32>,
    pub read_ahead: ReadAhead,
    /// What its last read from home brought.
    pub fetched: Range<u64>,
}

impl State {
    pub fn add_file(&mut self, inode: INodeNo, handle: Handle, flags: u32) {
        let inode = self.inodes.get(inode);
        inode.handles.push(handle);
        let is_writable = flags as i32 & libc::O_ACCMODE != libc::O_RDONLY;
        let (device, is_code) = (inode.device, flags & OPENED_BY_EXEC != 0);
        self.files.insert(handle, OpenFile { is_writable, device, is_code, ..OpenFile::default() });
    }

    pub fn is_open_for_writing(&mut self, inode: INodeNo) -> bool {
        self.inodes.get(inode).handles.iter().any(|handle| self.files[handle].is_writable)
    }
}

impl Volume {
    pub fn new(
        root: PathBuf,
        places: Places,
        session: Arc<Session>,
        reader: Reader,
        runtime: tokio::runtime::Handle,
        errands: (Errands, usize),
    ) -> Arc<Self> {
        let state = State {
            inodes: Inodes::new(root),
            files: HashMap::new(),
            listings: HashMap::new(),
            holds: Holds::default(),
            lock_waiters: HashSet::new(),
            locked_directories: HashSet::new(),
            mapped: HashSet::new(),
            rooms: HashMap::new(),
            has_mappings: false,
            numbers: Numbers::default(),
            has_strays: false,
            own_specials: HashSet::new(),
            last_batch: None,
            lookups_saved: LOOKUPS_SAVED_FIRST,
        };
        Arc::new(Self { session, runtime, reader, errands, places, state: Mutex::new(state) })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Runs `work` on this thread until it has to wait. Most reads never do, and so wake no other thread.
    pub fn run(&self, work: impl Future<Output = ()> + Send + 'static) {
        let (mut work, _inside) = (Box::pin(work), self.runtime.enter());
        if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.runtime.spawn(work);
        }
    }

    /// Whether a directory of this node is mounted at or under this path.
    pub fn leads_to_local(&self, path: &Path) -> bool {
        self.places.local.iter().any(|local| local.starts_with(path))
    }

    /// Call this before a call whose answer will be kept.
    pub fn asking(&self) -> Asked {
        Asked::now(&self.session.fence)
    }

    pub fn close(&self, number: INodeNo, handle: Handle) {
        let mut state = self.state();
        self.end_lease(&mut state, number, handle);
        state.files.remove(&handle);
        let inode = state.inodes.get(number);
        inode.handles.retain(|&open| open != handle);
        if inode.handles.is_empty() {
            (inode.twin, inode.mapped_end) = (None, 0);
            if state.mapped.remove(&number) {
                self.count_mappings(&mut state);
            }
        }
        self.session.call(Request::Close(handle), drop);
    }
}
