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
use super::inodes::{Asked, FRESH_TIME, Inodes, Snapshot};
use super::listing::Page;
use super::opening::Successor;
use super::reader::{ReadAhead, Reader};
use super::session::Session;
use crate::protocol::{Answer, Handle, Outcome, Place, Request, Stat, Target};

/// The longest that a change by a process outside the job goes unseen. A reader renews its snapshot half-way.
const TRUST_TIME: Duration = Duration::from_secs(1);

/// A reader that has had this much in sequence straight from home tries the caches again.
const DIRECT_RUN_BYTES_MAX: u64 = 64 << 10;

/// The kernel's `__FMODE_EXEC`, among the flags of an open.
const OPENED_BY_EXEC: u32 = 0x20;

pub struct Volume {
    pub session: Arc<Session>,
    pub runtime: tokio::runtime::Handle,
    reader: Reader,
    local: Vec<PathBuf>,
    /// On the node's own disk.
    pub spill_directory: PathBuf,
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
    /// The files that have a shared mapping.
    pub mapped: HashSet<INodeNo>,
    /// How far the node may write ahead, on each of home's devices.
    pub rooms: HashMap<u64, u64>,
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
    pub is_writable: bool,
    /// Its pages are known to be for no shared mapping.
    pub has_private_mapping: bool,
    /// How many writes were sent, and how many of them a flush or sync has confirmed.
    written: u64,
    flushed: u64,
    /// Whether a lock was ever asked for through it.
    pub has_locked: bool,
    read_ahead: ReadAhead,
}

impl State {
    pub fn add_file(&mut self, inode: INodeNo, handle: Handle, flags: u32) {
        self.inodes.get(inode).handles.push(handle);
        let is_writable = flags as i32 & libc::O_ACCMODE != libc::O_RDONLY;
        // The kernel maps a program privately, and `/proc` is closed to us while it does.
        let has_private_mapping = flags & OPENED_BY_EXEC != 0;
        self.files
            .insert(handle, OpenFile { is_writable, has_private_mapping, ..OpenFile::default() });
    }

    pub fn is_open_for_writing(&mut self, inode: INodeNo) -> bool {
        self.inodes.get(inode).handles.iter().any(|handle| self.files[handle].is_writable)
    }
}

impl Volume {
    pub fn new(
        root: PathBuf,
        local: Vec<PathBuf>,
        spill_directory: PathBuf,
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
            mapped: HashSet::new(),
            rooms: HashMap::new(),
        };
        Arc::new(Self {
            session,
            runtime,
            reader,
            local,
            spill_directory,
            state: Mutex::new(state),
        })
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

    /// Call this before a call whose answer will be kept.
    pub fn asking(&self) -> Asked {
        Asked { stamp: self.session.fence.stamp(), time: Instant::now() }
    }

    /// Counts a lookup.
    pub fn found(&self, thread: u32, path: PathBuf, stat: Stat, asked: Asked) -> Generation {
        let inodes = &mut self.state().inodes;
        let inode = inodes.found(path, &stat);
        inode.refresh(thread, inode.handles.is_empty().then_some(stat), asked.stamp);
        Generation(inode.generation)
    }

    /// Gives an answer once, and only within half the time of a call to home.
    pub fn take_fresh(&self, thread: u32, inode: INodeNo) -> Option<Stat> {
        let (stat, stamp, learnt) = self.state().inodes.get(inode).fresh.remove(&thread)?;
        let is_fresh = learnt.elapsed() < FRESH_TIME.min(self.session.round_trip() / 2);
        (is_fresh && self.session.fence.is_current(stamp)).then_some(stat)
    }

    pub fn close(&self, number: INodeNo, handle: Handle) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        inode.handles.retain(|&open| open != handle);
        if inode.handles.is_empty() {
            inode.twin = None;
            if state.mapped.remove(&number) {
                self.session.count_mapped_files(-1);
            }
        }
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
        let asked = self.asking();
        self.session.call(Request::Look(handle), move |outcome| {
            let mut state = volume.state();
            if state.files.contains_key(&handle) {
                let inode = state.inodes.get(inode);
                inode.fresh.clear();
                inode.snapshot = match outcome {
                    Ok(Answer::Opened(opened)) if inode.changes == changes => {
                        Snapshot::new(opened, asked)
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
        let mut should_look = false;
        if let Some(Snapshot { blob, stat, .. }) = self.current_snapshot(inode, handle).await {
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
        } else if let Some(file) = self.state().files.get_mut(&handle) {
            should_look = file.read_ahead.note(None, &wanted) > DIRECT_RUN_BYTES_MAX;
        }
        if should_look {
            self.look(inode, handle, || ());
        }
        self.session.ask(Request::Read { handle, offset, length }).await
    }

    /// The file's snapshot, renewed first if a message or time has put it in doubt.
    async fn current_snapshot(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
    ) -> Option<Snapshot> {
        let snapshot = self.state().inodes.get(inode).snapshot?;
        let age = snapshot.asked.time.elapsed();
        if age > TRUST_TIME || !self.session.fence.is_current(snapshot.asked.stamp) {
            let (looked, look) = tokio::sync::oneshot::channel();
            self.look(inode, handle, move || looked.send(()).unwrap_or_default());
            let _ = look.await;
            return self.state().inodes.get(inode).snapshot;
        }
        if age > TRUST_TIME / 2 && !snapshot.renewing {
            self.state().inodes.get(inode).snapshot.iter_mut().for_each(|old| old.renewing = true);
            self.look(inode, handle, || ());
        }
        Some(snapshot)
    }

    /// Gives `then` the number of bytes written. That is at once if the write `may_defer`, and the disk is
    /// sure to have room for it.
    pub fn write(
        self: &Arc<Self>,
        number: INodeNo,
        handle: Handle,
        (place, bytes): (Place, Bytes),
        may_defer: bool,
        then: impl FnOnce(Result<u32, i32>) + Send + 'static,
    ) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        inode.change();
        let (device, length) = (inode.device, bytes.len() as u32);
        let room = state.rooms.get(&device).copied().unwrap_or(0);
        let deferred = may_defer && self.session.unanswered_bytes() + u64::from(length) <= room;
        state.files.entry(handle).and_modify(|file| file.written += u64::from(deferred));
        drop(state);
        let volume = self.clone();
        let note = move |outcome| match outcome {
            Ok(Answer::Written { bytes, room }) => {
                volume.state().rooms.insert(device, room);
                Ok(bytes)
            }
            other => Err(other.err().unwrap_or(libc::EIO)),
        };
        let request = Request::Write { handle, place, bytes, deferred };
        if deferred {
            self.session.defer(request, move |outcome| _ = note(outcome));
            self.session.when_there_is_room(move || then(Ok(length)));
        } else {
            self.session.call(request, move |outcome| then(note(outcome)));
        }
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
            return then(Ok(Answer::Done));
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
}
