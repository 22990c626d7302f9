//! One writer's lock records. Each is written before its lock is taken, and withdrawn once that is seen to have gone.
//!
//! A lock goes with its last descriptor or mapping, which no call shows. So a thread looks, ever less often while no lock is
//! asked for. A file that is locked again and again meanwhile costs no further record.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use causeway_watch::{Call, Found};
use causeway_wire::Timeline;

use crate::base::disk::{is_store, tolerate};
use crate::base::locks::held::{held_locks, mapped_inodes};
use crate::base::locks::left::{self, LeftLock};
use crate::base::locks::lock_record::Signature;
use crate::base::locks::probe::has_lock;
use crate::base::locks::ranges::BYTE_MAX;
use crate::base::locks::{FileLock, LockKind};
use crate::base::scope::UndoScope;
use crate::base::store::{LOCKS_PREFIX, Store};
use crate::recording::calls::{Caller, TICK};

const REVIEW_DELAY_MAX: Duration = Duration::from_secs(1);
/// Reviews take at most one part in this many of the time.
const PERIOD_PER_REVIEW: u32 = 100;
/// Past this many lock records, one for the whole file stands for each further record lock that is asked for.
const EXACT_RECORDS_MAX: usize = 64;

/// What to tell the user of a call that asks for a lock.
#[derive(Debug, PartialEq, Eq)]
pub enum LockProblem {
    /// No rollback may pass over it.
    Unrecorded(String),
    /// It may have to wait for a lost node, in the call or by trying again.
    Waits(String),
    /// It would fail for a lost node's sake, so the job must end.
    Fails(String),
}

/// For all the locks of this process and its descendants. Drop it when they have none left.
pub struct LockRecorder(Arc<Shared>);

struct Shared {
    scope: UndoScope,
    timeline: Timeline,
    store: Option<Store>,
    state: Mutex<State>,
    wake: Condvar,
    /// What the last rollback has found still locked, and has not waited for.
    left: OnceLock<Vec<LeftLock>>,
}

#[derive(Default)]
struct State {
    owner: Option<LockOwner>,
    records: HashMap<FileLock, PathBuf>,
    /// Calls that are not known to have returned, each with the descriptor that it names.
    open: HashMap<Caller, (FileLock, PathBuf)>,
    /// What was asked for since the present review began, which may therefore miss it.
    fresh: HashSet<FileLock>,
    told: HashSet<PathBuf>,
    is_review_due: bool,
    has_reviewer: bool,
    has_ended: bool,
}

impl State {
    fn cover(&self, lock: &FileLock) -> FileLock {
        let mut cover = lock.clone();
        if self.records.len() >= EXACT_RECORDS_MAX && !self.records.contains_key(lock) {
            cover.kind.records = cover.kind.records.map(|_| 0..=BYTE_MAX);
            cover.is_cover = cover.kind != lock.kind;
        }
        cover
    }

    fn asked(&mut self) -> HashSet<FileLock> {
        // A thread that has closed the descriptor is past its call, even if it has made no other.
        self.open.retain(|_, (lock, descriptor)| {
            Found::at(descriptor.clone()).is_ok_and(|file| file.stat.stx_ino == lock.inode)
        });
        self.open.values().map(|(lock, _)| lock.clone()).collect()
    }
}

impl LockRecorder {
    pub fn new(scope: UndoScope, timeline: Timeline) -> Self {
        let store = scope.stores().0.into_iter().next().map(|directory| Store { directory });
        let (state, wake, left) = Default::default();
        Self(Arc::new(Shared { scope, timeline, store, state, wake, left }))
    }

    pub fn before(&self, caller: Caller, call: &Call) -> Result<(), LockProblem> {
        let &Call::Lock { ref file, ref records, is_exclusive, waits } = call else {
            return Ok(());
        };
        let kind = LockKind { records: records.clone(), is_exclusive };
        let Some(mut lock) = self.0.lock_on(file, kind) else { return Ok(()) };
        lock.was_taken =
            is_exclusive && self.0.open_store().is_some() && has_lock(file, &lock.kind);
        let unrecorded = |error| {
            let name = lock.name.display();
            LockProblem::Unrecorded(format!("its lock on {name} could not be recorded: {error}"))
        };
        let mut state = self.0.state();
        let cover = state.cover(&lock);
        state.open.insert(caller, (cover.clone(), file.path.clone()));
        let recorded = self.0.write_record(&mut state, &cover);
        if state.records.contains_key(&cover) && state.fresh.insert(cover) {
            self.wake_reviewer(&mut state);
        }
        drop(state);
        for left in self.0.rivals(&lock).map_err(unrecorded)? {
            // A program that was refused before the rollback can be refused after it.
            let fails = !waits && !left.lock.was_taken;
            let is_news = fails || !self.0.state().told.contains(&lock.name);
            if !is_news || !stays_held(left).map_err(unrecorded)? {
                continue;
            }
            if fails {
                return Err(LockProblem::Fails(format!(
                    "a rank would be refused {left}; switch that node off, and start the job again"
                )));
            }
            self.0.state().told.insert(lock.name.clone());
            return Err(LockProblem::Waits(format!("a rank waits for {left}")));
        }
        recorded.map_err(unrecorded)
    }

    /// The caller's last call has returned.
    pub fn after(&self, caller: Caller) {
        let mut state = self.0.state();
        // Before the first snapshot nothing reviews, and nothing would empty the set.
        if let Some((lock, _)) = state.open.remove(&caller)
            && state.records.contains_key(&lock)
        {
            state.fresh.insert(lock);
        }
    }

    /// For after a snapshot: records what was locked before there was a journal, or a watch.
    pub fn review(&self) {
        let mut state = self.0.state();
        state.is_review_due = true;
        self.wake_reviewer(&mut state);
    }

    fn wake_reviewer(&self, state: &mut State) {
        if !state.has_reviewer {
            let shared = self.0.clone();
            // Without it lock records only last longer, and the next lock brings another try.
            state.has_reviewer =
                thread::Builder::new().spawn(move || shared.keep_reviewing()).is_ok();
        }
        self.0.wake.notify_one();
    }
}

impl Drop for LockRecorder {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.has_ended = true;
        state.records.drain().for_each(|(_, record)| _ = std::fs::remove_file(record));
        state.owner = None;
        self.0.wake.notify_one();
    }
}

/// What the first try meets may be another writer's try, which then withdraws the lock record.
fn stays_held(left: &LeftLock) -> io::Result<bool> {
    if !left.is_held()? {
        return Ok(false);
    }
    thread::sleep(TICK);
    left.is_held()
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Nothing, if no other node can meet it.
    fn lock_on(&self, file: &Found, kind: LockKind) -> Option<FileLock> {
        let name = file.name().ok().filter(|name| name.is_absolute() && file.stat.stx_nlink > 0)?;
        let scope = &self.scope;
        let is_apart = scope.exempts(&name) || scope.is_private(&name) || name.iter().any(is_store);
        let inode = file.stat.stx_ino;
        (!is_apart).then_some(FileLock { name, inode, kind, was_taken: false, is_cover: false })
    }

    /// A job has a head file from its first snapshot to its end.
    fn open_store(&self) -> Option<&Store> {
        self.store.as_ref().filter(|store| store.head_path().exists())
    }

    fn write_record(&self, state: &mut State, lock: &FileLock) -> io::Result<()> {
        if state.has_ended || state.records.contains_key(lock) {
            return Ok(());
        }
        let Some(store) = self.open_store() else { return Ok(()) };
        let owner = match &mut state.owner {
            Some(owner) => owner,
            none => none.insert(LockOwner::new(store, self.timeline)?),
        };
        state.records.insert(lock.clone(), owner.write_record(lock)?);
        Ok(())
    }

    /// The lock records of earlier timelines that would keep this lock from being taken.
    fn rivals(&self, lock: &FileLock) -> io::Result<Vec<&LeftLock>> {
        if let Some(store) = &self.store
            && self.timeline.0 > 0
            && self.left.get().is_none()
        {
            let _ = self.left.set(left::read(store, self.timeline)?);
        }
        let left = self.left.get().into_iter().flatten();
        Ok(left.filter(|left| left.lock.conflicts_with(lock)).collect())
    }

    /// Ends once there is no lock record, and the next lock record or snapshot starts another.
    fn keep_reviewing(&self) {
        let mut delay = TICK;
        loop {
            let mut state = self.state();
            if state.records.is_empty() && !state.is_review_due {
                state.has_reviewer = false;
                return;
            }
            let is_calm = |it: &mut State| {
                !it.is_review_due && !it.has_ended && (delay == TICK || it.fresh.is_empty())
            };
            let (mut state, _) = self.wake.wait_timeout_while(state, delay, is_calm).unwrap();
            if state.has_ended {
                return;
            }
            delay = if state.fresh.is_empty() { (delay * 2).min(REVIEW_DELAY_MAX) } else { TICK };
            state.fresh.clear();
            state.is_review_due = false;
            drop(state);
            let began = Instant::now();
            self.review();
            thread::sleep(began.elapsed() * PERIOD_PER_REVIEW);
        }
    }

    fn review(&self) {
        let asked = self.state().asked();
        let held = held_locks().into_iter().filter_map(|(file, kind)| self.lock_on(&file, kind));
        let held: HashSet<_> = held.collect();
        // A call that has waited, and got its lock, shows that they have gone.
        let outlived = held.iter().flat_map(|lock| self.rivals(lock).unwrap_or_default());
        outlived.for_each(|left| _ = left.withdraw());
        let mapped = std::cell::LazyCell::new(mapped_inodes);
        let state = &mut *self.state();
        // If this fails, the lock records under a renamed file's old name are better than none.
        if held.iter().chain(&asked).try_for_each(|lock| self.write_record(state, lock)).is_err() {
            return;
        }
        state.records.retain(|lock, record| {
            let may_be_held = [&held, &asked, &state.fresh].iter().any(|it| it.contains(lock))
                || mapped.contains(&lock.inode);
            may_be_held || tolerate(io::ErrorKind::NotFound, std::fs::remove_file(record)).is_err()
        });
    }
}

pub struct LockOwner {
    signature: Signature,
    directory: PathBuf,
    _locked: File,
}

impl LockOwner {
    pub fn new(store: &Store, timeline: Timeline) -> io::Result<Self> {
        let directory = store.directory.join(format!("{LOCKS_PREFIX}{}", timeline.0));
        tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&directory))?;
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let signature = Signature { host, number: rand::random() };
        let file = File::create_new(signature.own_file(&directory))?;
        // A file system that has no locks keeps none for a lost node.
        let _ = file.try_lock();
        Ok(Self { signature, directory, _locked: file })
    }

    pub fn write_record(&self, lock: &FileLock) -> io::Result<PathBuf> {
        self.signature.write_record(&self.directory, lock)
    }
}

impl Drop for LockOwner {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.signature.own_file(&self.directory));
    }
}
