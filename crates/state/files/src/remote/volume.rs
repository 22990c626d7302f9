//! One mounted directory: its [state](super::state), and its ways to home and to the kernel.
//!
//! Each kind of request has a module of functions that work on a volume. They import each other in one direction only.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Waker};

use causeway_fence::Horizon;
use fuser::INodeNo;

use super::caller::session_of;
use super::errands::Errands;
use super::reader::Reader;
use super::session::Session;
use super::state::State;
use super::state::knowledge::Asked;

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

impl Volume {
    pub fn new(
        root: PathBuf,
        places: Places,
        session: Arc<Session>,
        reader: Reader,
        runtime: tokio::runtime::Handle,
        errands: (Errands, usize),
    ) -> Arc<Self> {
        let state = State::new(root);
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

    /// What this thread can have been told of.
    pub fn horizon(&self, thread: u32) -> Horizon {
        self.session.fence.horizon(session_of(thread))
    }

    pub fn child(&self, parent: INodeNo, name: &OsStr) -> PathBuf {
        self.state().inodes.get(parent).path.join(name)
    }

    /// Tells the node's ranks whether their messages have mappings to refresh.
    pub fn count_mappings(&self, state: &mut State) {
        let has_any = !state.exposed().is_empty();
        if std::mem::replace(&mut state.has_exposed_mappings, has_any) != has_any {
            self.session.count_mapping_volumes(if has_any { 1 } else { -1 });
        }
    }
}
