//! One mounted directory: what is open in it, what may be believed, and the writes that are on their way.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Generation, INodeNo};
use futures::FutureExt;

use super::caller;
use super::inodes::{FRESH_TIME, Inodes, Snapshot};
use super::listing::Page;
use super::opening::Successor;
use super::reader::{ReadAhead, Reader};
use super::session::Session;
use crate::protocol::{Answer, Handle, Outcome, Request, Stat, Target};

/// How long a snapshot is taken on trust. Later, a read at its end asks home, and any read renews it.
const TRUST_TIME: Duration = Duration::from_secs(1);

/// A reader that has had this much in sequence straight from home tries the caches again.
const DIRECT_RUN_BYTES_MAX: u64 = 64 << 10;

pub struct Volume {
    pub session: Arc<Session>,
    pub runtime: tokio::runtime::Handle,
    reader: Reader,
    local: Vec<PathBuf>,
    state: Mutex<State>,
}

pub struct State {
    pub inodes: Inodes,
    pub files: HashMap<Handle, OpenFile>,
    pub listings: HashMap<Handle, Page>,
    /// By the thread that is about to open each.
    pub successors: HashMap<u32, Successor>,
    /// The requests that wait for a lock and have not been interrupted.
    pub lock_waiters: HashSet<u64>,
}

/// Who closes a descriptor.
#[derive(Clone, Copy)]
pub struct Closer {
    pub thread: u32,
    /// The owner of its process's record locks.
    pub lock_owner: u64,
}

#[derive(Default)]
pub struct OpenFile {
    path: PathBuf,
    /// How many writes were sent, and how many of them a flush or sync has confirmed.
    written: u64,
    flushed: u64,
    /// The first failure of a write that had already returned. Every later write and close reports it.
    failure: Option<i32>,
    /// Whether a lock was ever asked for through it.
    pub has_locked: bool,
    read_ahead: ReadAhead,
}

impl State {
    pub fn add_file(&mut self, inode: INodeNo, handle: Handle) {
        let inode = self.inodes.get(inode);
        inode.handles.push(handle);
        self.files.insert(handle, OpenFile { path: inode.path.clone(), ..OpenFile::default() });
    }
}

impl Volume {
    pub fn new(
        root: PathBuf,
        local: Vec<PathBuf>,
        session: Arc<Session>,
        reader: Reader,
        runtime: tokio::runtime::Handle,
    ) -> Arc<Self> {
        let state = State {
            inodes: Inodes::new(root),
            files: HashMap::new(),
            listings: HashMap::new(),
            successors: HashMap::new(),
            lock_waiters: HashSet::new(),
        };
        Arc::new(Self { session, runtime, reader, local, state: Mutex::new(state) })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn child(&self, parent: INodeNo, name: &OsStr) -> PathBuf {
        self.state().inodes.get(parent).path.join(name)
    }

    /// Whether a directory of this node is mounted at or under this path.
    pub fn leads_to_local(&self, path: &Path) -> bool {
        self.local.iter().any(|local| local.starts_with(path))
    }

    /// Counts a lookup.
    pub fn found(&self, thread: u32, path: PathBuf, stat: Stat) -> Generation {
        let inodes = &mut self.state().inodes;
        let inode = inodes.found(path, &stat);
        inode.refresh(thread, inode.handles.is_empty().then_some(stat));
        Generation(inode.generation)
    }

    /// Gives an answer once, and only within half the time of a call to home.
    pub fn take_fresh(&self, thread: u32, inode: INodeNo) -> Option<Stat> {
        let (stat, learnt) = self.state().inodes.get(inode).fresh.remove(&thread)?;
        (learnt.elapsed() < FRESH_TIME.min(self.session.round_trip() / 2)).then_some(stat)
    }

    pub fn close(&self, inode: INodeNo, handle: Handle) {
        let mut state = self.state();
        state.inodes.get(inode).handles.retain(|&open| open != handle);
        state.files.remove(&handle);
        self.session.call(Request::Close(handle), drop);
    }

    /// Takes a new snapshot, and then runs `then`.
    pub fn look(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        then: impl FnOnce() + Send + 'static,
    ) {
        let (volume, changes) = (self.clone(), self.state().inodes.get(inode).changes);
        self.session.call(Request::Look(handle), move |outcome| {
            let mut state = volume.state();
            if state.files.contains_key(&handle) {
                let inode = state.inodes.get(inode);
                inode.fresh.clear();
                inode.snapshot = match outcome {
                    Ok(Answer::Opened(stat, blob)) if inode.changes == changes => {
                        Snapshot::new(stat, blob)
                    }
                    _ => None,
                };
            }
            drop(state);
            then();
        });
    }

    pub async fn read(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        offset: u64,
        length: u32,
    ) -> Outcome {
        let wanted = offset..offset.saturating_add(length.into());
        let snapshot = self.state().inodes.get(inode).snapshot;
        let mut should_look = false;
        if let Some(Snapshot { blob, stat, taken, renewing }) = snapshot {
            let is_old = taken.elapsed() > TRUST_TIME;
            if is_old && !renewing {
                self.state()
                    .inodes
                    .get(inode)
                    .snapshot
                    .iter_mut()
                    .for_each(|old| old.renewing = true);
                self.look(inode, handle, || ());
            }
            if wanted.end <= stat.size || !is_old {
                let range = offset.min(stat.size)..wanted.end.min(stat.size);
                let ahead = (self.state().files.get_mut(&handle)).map_or(0..0, |file| {
                    file.read_ahead.after(blob, &range, stat.size, |at| {
                        self.reader.allowance(handle, at, Instant::now())
                    })
                });
                if let Some(bytes) = self.reader.read(blob, range, ahead).await {
                    return Ok(Answer::Bytes(bytes));
                }
                self.state().inodes.get(inode).snapshot.take_if(|current| current.blob == blob);
            }
        } else if let Some(file) = self.state().files.get_mut(&handle) {
            should_look = file.read_ahead.note(None, &wanted) > DIRECT_RUN_BYTES_MAX;
        }
        if should_look {
            self.look(inode, handle, || ());
        }
        self.session.ask(Request::Read { handle, offset, length }).await
    }

    /// Sends a write on its way, unless an earlier one has failed.
    pub fn write(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        offset: Option<u64>,
        bytes: Bytes,
    ) -> Result<(), i32> {
        let mut state = self.state();
        state.inodes.get(inode).change();
        let file = state.files.get_mut(&handle).ok_or(libc::EBADF)?;
        file.failure.map_or(Ok(()), Err)?;
        file.written += 1;
        let volume = self.clone();
        self.session.call(Request::Write { handle, offset, bytes }, move |outcome| {
            if let Some(file) = volume.state().files.get_mut(&handle) {
                file.failure = file.failure.or(outcome.err());
            }
        });
        Ok(())
    }

    /// Runs `then` once the file's writes can be seen at home, or have failed.
    pub fn flush(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        closer: Option<Closer>,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut state = self.state();
        let unlocks = closer.is_some() && state.inodes.get(inode).has_record_locks;
        let Some(file) = state.files.get(&handle) else { return then(Err(libc::EBADF)) };
        if file.written == file.flushed && !unlocks && !file.has_locked {
            return then(file.failure.map_or(Ok(Answer::Done), Err));
        }
        // The kernel tells of a last close only after it has returned. By then the rank may have told
        // another to go ahead, which would find the file still locked.
        let thread = closer.filter(|_| file.has_locked).map(|closer| closer.thread);
        drop(state);
        let (volume, owner) = (self.clone(), closer.map_or(0, |closer| closer.lock_owner));
        let flush =
            move |last| volume.confirm(handle, Request::Flush { handle, owner, last }, then);
        match thread {
            Some(thread) => {
                drop(self.runtime.spawn(caller::has_let_go(thread, inode.0).map(flush)))
            }
            None => flush(false),
        }
    }

    /// Runs `then` once the file is on home's disk, and reads see what other ranks have synced.
    pub fn sync(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        data_only: bool,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        self.look(inode, handle, || ());
        self.confirm(handle, Request::Sync { target: Target::Open(handle), data_only }, then);
    }

    /// Makes a call whose success confirms the file's writes so far.
    fn confirm(
        self: &Arc<Self>,
        handle: Handle,
        request: Request,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let (volume, written) =
            (self.clone(), self.state().files.get(&handle).map_or(0, |file| file.written));
        self.session.call(request, move |outcome| {
            if let Some(file) = volume.state().files.get_mut(&handle).filter(|_| outcome.is_ok()) {
                file.flushed = written;
            }
            then(outcome);
        });
    }

    /// Describes a failed write to a file that is still open.
    pub fn failed_write(&self) -> Option<String> {
        self.state().files.values().find_map(|file| {
            let error = std::io::Error::from_raw_os_error(file.failure?);
            Some(format!("a write to {} failed at home: {error}", file.path.display()))
        })
    }
}
