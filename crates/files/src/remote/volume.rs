//! One mounted directory: what is open in it, what may be believed, and the writes that are on their way.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::INodeNo;

use super::inodes::{Inodes, Snapshot};
use super::reader::{ReadAhead, Reader};
use super::session::Session;
use crate::protocol::{Answer, Handle, Lock, Outcome, Request, Stat};

/// How long the `stat` that follows a lookup or open may use its answer.
const FRESH_TIME: Duration = Duration::from_millis(10);

/// How long after an open the file's end is taken on trust. Later, a read there asks home.
const END_TRUST_TIME: Duration = Duration::from_secs(1);

const LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Volume {
    pub session: Arc<Session>,
    pub runtime: tokio::runtime::Handle,
    reader: Reader,
    local: Vec<PathBuf>,
    state: Mutex<State>,
}

pub struct State {
    pub inodes: Inodes,
    files: HashMap<Handle, OpenFile>,
    pub listings: HashMap<Handle, Vec<(OsString, u32)>>,
    /// The requests that wait for a lock and have not been interrupted.
    pub lock_waiters: HashSet<u64>,
}

#[derive(Default)]
struct OpenFile {
    path: PathBuf,
    writes_unanswered: usize,
    /// The first failure of a write that had already returned. Every later write and close reports it.
    failure: Option<i32>,
    read_ahead: ReadAhead,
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
    pub fn found(&self, path: PathBuf, stat: Stat) -> INodeNo {
        let inodes = &mut self.state().inodes;
        let number = inodes.found(path, &stat);
        let inode = inodes.get(number);
        inode.fresh = inode.handles.is_empty().then(|| (stat, Instant::now()));
        number
    }

    pub fn take_fresh(&self, inode: INodeNo) -> Option<Stat> {
        let (stat, learnt) = self.state().inodes.get(inode).fresh.take()?;
        (learnt.elapsed() < FRESH_TIME).then_some(stat)
    }

    /// Records an open file. `changes` is the inode's count when the open was sent, if it was known then.
    pub fn opened(&self, number: INodeNo, handle: Handle, answer: &Answer, changes: Option<u64>) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        let unchanged =
            changes.map_or(inode.handles.is_empty(), |changes| changes == inode.changes);
        inode.handles.push(handle);
        (inode.snapshot, inode.fresh) = match answer {
            &Answer::Opened(stat, blob) if unchanged => {
                let taken = Instant::now();
                (blob.map(|blob| Snapshot { blob, size: stat.size, taken }), Some((stat, taken)))
            }
            _ => (None, None),
        };
        let path = inode.path.clone();
        state.files.insert(handle, OpenFile { path, ..OpenFile::default() });
    }

    pub fn close(&self, inode: INodeNo, handle: Handle) {
        let mut state = self.state();
        state.inodes.get(inode).handles.retain(|&open| open != handle);
        state.files.remove(&handle);
        self.session.call(Request::Close(handle), drop);
    }

    pub async fn read(&self, inode: INodeNo, handle: Handle, offset: u64, length: u32) -> Outcome {
        let wanted_end = offset.saturating_add(length.into());
        let snapshot = self.state().inodes.get(inode).snapshot;
        if let Some(Snapshot { blob, size, taken }) = snapshot
            && (wanted_end <= size || taken.elapsed() < END_TRUST_TIME)
        {
            let range = offset.min(size)..wanted_end.min(size);
            let ahead = self
                .state()
                .files
                .get_mut(&handle)
                .map_or(0..0, |file| file.read_ahead.after(&range, size));
            match self.reader.read(blob, range, ahead).await {
                Some(bytes) => return Ok(Answer::Bytes(bytes)),
                None => self.state().inodes.get(inode).change(),
            }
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
        file.writes_unanswered += 1;
        let volume = self.clone();
        self.session.call(Request::Write { handle, offset, bytes }, move |outcome| {
            if let Some(file) = volume.state().files.get_mut(&handle) {
                file.writes_unanswered -= 1;
                file.failure = file.failure.or(outcome.err());
            }
        });
        Ok(())
    }

    /// Waits until the file's writes are home, and says whether all succeeded.
    pub async fn flush(&self, handle: Handle) -> Outcome {
        if self.state().files.get(&handle).is_some_and(|file| file.writes_unanswered > 0) {
            self.session.ask(Request::Barrier).await?;
        }
        self.state().files.get(&handle).and_then(|file| file.failure).map_or(Ok(Answer::Done), Err)
    }

    /// With a `waiter`, tries until it has the lock or that request is interrupted.
    pub async fn lock(
        &self,
        inode: INodeNo,
        handle: Handle,
        lock: Lock,
        waiter: Option<u64>,
    ) -> Outcome {
        loop {
            match self.session.ask(Request::Lock { handle, lock }).await {
                Err(libc::EWOULDBLOCK) if let Some(waiter) = waiter => {
                    if !self.state().lock_waiters.contains(&waiter) {
                        return Err(libc::EINTR);
                    }
                    tokio::time::sleep(LOCK_RETRY_DELAY).await;
                }
                outcome => {
                    self.state().lock_waiters.retain(|&other| Some(other) != waiter);
                    // Whoever held the lock before may have changed the file.
                    self.state().inodes.get(inode).change();
                    return outcome;
                }
            }
        }
    }

    /// Describes a failed write to a file that is still open.
    pub fn failed_write(&self) -> Option<String> {
        self.state().files.values().find_map(|file| {
            let error = std::io::Error::from_raw_os_error(file.failure?);
            Some(format!("a write to {} failed at home: {error}", file.path.display()))
        })
    }
}
