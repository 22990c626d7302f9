//! What a node knows of one volume's files. Every part of the [volume](super::volume) works on this, under one lock.
//!
//! Its calls to home are in [`super::following`], and its answers about a file's status in [`super::describing`].

use std::collections::HashMap;
use std::ffi::OsStr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Waker};

use bytes::Bytes;
use causeway_fence::{Horizon, Mark};
use fuser::INodeNo;

use super::following::Reach;
use super::forwarded::Append;
use super::holds::HeldHandles;
use super::inodes::Inodes;
use super::knowledge::Asked;
use super::reader::ReadAhead;
use super::self_calls::SelfCalls;
use super::session::Session;
use crate::protocol::{Handle, Outcome, Request, Target};

/// The kernel's `__FMODE_EXEC`, among the flags of an open.
const OPENED_BY_EXEC: u32 = 0x20;

pub struct InodeCache {
    pub session: Arc<Session>,
    pub runtime: tokio::runtime::Handle,
    pub self_calls: SelfCalls,
    /// The node's own directories that are mounted on top of the volume.
    local: Vec<PathBuf>,
    state: Mutex<State>,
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

/// A part of the volume may take a lock of its own while it has this one, and never the other way round.
pub struct State {
    pub inodes: Inodes,
    pub files: HashMap<Handle, OpenFile>,
    pub holds: HeldHandles,
    /// How far the node may write ahead, on each of home's devices.
    pub rooms: HashMap<u64, u64>,
    /// Whether something has been renamed into another volume, while the kernel keeps it in this one.
    pub has_strays: bool,
}

impl State {
    pub fn add_file(&mut self, inode: INodeNo, handle: Handle, flags: u32) {
        debug_assert!(!self.files.contains_key(&handle), "two open files would share a handle");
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

impl InodeCache {
    pub fn new(
        root: PathBuf,
        local: Vec<PathBuf>,
        session: Arc<Session>,
        runtime: tokio::runtime::Handle,
        self_calls: SelfCalls,
    ) -> Arc<Self> {
        let state = State {
            inodes: Inodes::new(root),
            files: HashMap::new(),
            holds: HeldHandles::default(),
            rooms: HashMap::new(),
            has_strays: false,
        };
        Arc::new(Self { session, runtime, self_calls, local, state: Mutex::new(state) })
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
        self.local.iter().any(|local| local.starts_with(path))
    }

    /// Call this before a call whose answer will be kept.
    pub fn asking(&self) -> Asked {
        Asked::now(&self.session.fence)
    }

    /// Makes a change whose effect only home can tell. While it waits for a lease, other calls overtake it.
    pub fn change(
        self: &Arc<Self>,
        (number, reach): (INodeNo, Reach),
        request: impl Fn(Target) -> Request + Send + 'static,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let cache = self.clone();
        let forget = move || {
            let mut state = cache.state();
            let inode = state.inodes.get(number);
            inode.change_blindly(&cache.session.fence);
            inode.names.writable_device = None;
        };
        forget();
        let request = move |target, anchor| request(target).anchored(anchor);
        self.call_anchored((number, reach), request, move |_, outcome| {
            forget();
            then(outcome)
        });
    }

    /// What this thread can have been told of.
    pub fn horizon(&self, thread: u32) -> Horizon {
        self.session.horizon(thread)
    }

    pub fn child(&self, parent: INodeNo, name: &OsStr) -> PathBuf {
        self.state().inodes.get(parent).path.join(name)
    }

    /// Runs `then` once the stores so far are on their way home, ahead of any call that it makes.
    pub fn after_stores(self: &Arc<Self>, then: impl FnOnce(&Arc<Self>) + Send + 'static) {
        if !self.session.fence.has_mappings() {
            return then(self);
        }
        let cache = self.clone();
        self.runtime.spawn_blocking(move || {
            cache.session.refresh_mappings();
            then(&cache)
        });
    }

    /// Runs `then` once no page is older than the last news from home.
    pub fn with_fresh_pages(self: &Arc<Self>, then: impl FnOnce() + Send + 'static) {
        if self.session.has_news_for_mappings() { self.after_stores(|_| then()) } else { then() }
    }

    /// Makes a change of names that the rank waits for. Programs use those as locks, and so the answer is news.
    pub fn change_names(
        self: &Arc<Self>,
        request: Request,
        then: impl FnOnce(&Arc<Self>, Asked, Outcome) + Send + 'static,
    ) {
        let cache = self.clone();
        self.call_as_news(request, |_| true, move |asked, outcome| then(&cache, asked, outcome));
    }

    /// If the answer `is_news`, it puts in doubt all that was asked before the call. What is asked behind it stays good.
    pub fn call_as_news(
        self: &Arc<Self>,
        request: Request,
        is_news: impl FnOnce(&Outcome) -> bool + Send + 'static,
        then: impl FnOnce(Asked, Outcome) + Send + 'static,
    ) {
        let fence = self.session.fence.clone();
        self.session.call_stamped(request, move |queued, outcome| {
            if is_news(&outcome) {
                fence.doubt_before(queued.stamp);
            }
            then(queued, outcome);
        });
    }
}
