//! One writer's claims. Each is written before its lock is taken, and withdrawn once that is seen to have gone.
//!
//! A lock goes with its last descriptor, which no call shows. So a thread looks, ever less often while no lock is
//! asked for. A file that is locked again and again meanwhile costs no further record.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use causeway_watch::{Call, Found};
use causeway_wire::Timeline;

use super::held::held_locks;
use super::left::{self, LeftLock};
use super::{FileLock, LockKind, directory, write_claim};
use crate::disk::tolerate;
use crate::places::Places;
use crate::recorder::{Caller, TICK};
use crate::store::{Store, is_store};

const REVIEW_DELAY_MAX: Duration = Duration::from_secs(1);

/// Reviews take at most one part in this many of the time.
const PERIOD_PER_REVIEW: u32 = 100;

/// What to tell the user of a call that asks for a lock.
#[derive(Debug, PartialEq, Eq)]
pub enum Snag {
    /// No rollback may pass over it.
    Unrecorded(String),
    /// It will wait for a lost node.
    Waits(String),
    /// It would fail for a lost node's sake, so the job must end.
    Fails(String),
}

/// For all the locks of this process and its descendants. Drop it when they have none left.
pub struct Claims(Arc<Shared>);

struct Shared {
    places: Places,
    timeline: Timeline,
    store: Option<Store>,
    state: Mutex<State>,
    wake: Condvar,
    /// The shared locks that the last rollback has found still held.
    left: OnceLock<Vec<LeftLock>>,
}

#[derive(Default)]
struct State {
    records: HashMap<FileLock, PathBuf>,
    /// Calls that are not known to have returned, each with the descriptor that it names.
    open: HashMap<Caller, (FileLock, PathBuf)>,
    /// What was asked for since the present review began, which may therefore miss it.
    fresh: HashSet<FileLock>,
    told: HashSet<FileLock>,
    is_review_due: bool,
    has_reviewer: bool,
    has_ended: bool,
}

impl State {
    fn asked(&mut self) -> HashSet<FileLock> {
        // A thread that has closed the descriptor is past its call, even if it has made no other.
        self.open.retain(|_, (lock, descriptor)| {
            Found::at(descriptor.clone()).is_ok_and(|file| file.stat.stx_ino == lock.inode)
        });
        self.open.values().map(|(lock, _)| lock.clone()).collect()
    }
}

impl Claims {
    pub fn new(places: Places, timeline: Timeline) -> Self {
        let store = places.stores().0.into_iter().next().map(|directory| Store { directory });
        let (state, wake, left) = Default::default();
        Self(Arc::new(Shared { places, timeline, store, state, wake, left }))
    }

    pub fn before(&self, caller: Caller, call: &Call) -> Result<(), Snag> {
        let &Call::Lock { ref file, is_record, is_exclusive, waits } = call else { return Ok(()) };
        let Some(lock) = self.0.lock_on(file, LockKind { is_record, is_exclusive }) else {
            return Ok(());
        };
        let unrecorded = |error| {
            let name = lock.name.display();
            Snag::Unrecorded(format!("its lock on {name} could not be recorded: {error}"))
        };
        let mut state = self.0.state();
        state.open.insert(caller, (lock.clone(), file.path.clone()));
        let claimed = self.0.claim(&mut state, &lock);
        if state.records.contains_key(&lock) && state.fresh.insert(lock.clone()) {
            self.wake_reviewer(&mut state);
        }
        drop(state);
        match self.0.rival(&lock).map_err(unrecorded)? {
            Some(left) if !waits => Err(Snag::Fails(format!(
                "a rank would be refused {left}; switch that node off, and start the job again"
            ))),
            Some(left) if self.0.state().told.insert(lock.clone()) => {
                Err(Snag::Waits(format!("a rank waits for {left}")))
            }
            _ => claimed.map_err(unrecorded),
        }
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

    /// For after a snapshot: claims what was locked before there was a journal, or a watch.
    pub fn review(&self) {
        let mut state = self.0.state();
        state.is_review_due = true;
        self.wake_reviewer(&mut state);
    }

    fn wake_reviewer(&self, state: &mut State) {
        if !state.has_reviewer {
            let shared = self.0.clone();
            // Without it claims only last longer, and the next lock brings another try.
            state.has_reviewer =
                thread::Builder::new().spawn(move || shared.keep_reviewing()).is_ok();
        }
        self.0.wake.notify_one();
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.has_ended = true;
        state.records.drain().for_each(|(_, record)| _ = std::fs::remove_file(record));
        self.0.wake.notify_one();
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Nothing, if no other node can meet it.
    fn lock_on(&self, file: &Found, kind: LockKind) -> Option<FileLock> {
        let name = file.name().ok().filter(|name| name.is_absolute() && file.stat.stx_nlink > 0)?;
        let places = &self.places;
        let is_apart =
            places.exempts(&name) || places.is_private(&name) || name.iter().any(is_store);
        (!is_apart).then_some(FileLock { name, inode: file.stat.stx_ino, kind })
    }

    fn claim(&self, state: &mut State, lock: &FileLock) -> io::Result<()> {
        let is_wanted = !state.has_ended && !state.records.contains_key(lock);
        // A job has a notice from its first snapshot to its end.
        let has_notice = |store: &&Store| is_wanted && store.notice_path().exists();
        let Some(store) = self.store.as_ref().filter(has_notice) else { return Ok(()) };
        let directory = directory(store, self.timeline);
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let record = write_claim(&directory, lock, host.clone()).or_else(|_| {
            tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&directory))?;
            write_claim(&directory, lock, host)
        })?;
        state.records.insert(lock.clone(), record);
        Ok(())
    }

    /// A shared lock of an earlier timeline's that keeps this one from being taken.
    fn rival(&self, lock: &FileLock) -> io::Result<Option<&LeftLock>> {
        let may_have_one = lock.kind.is_exclusive && self.timeline.0 > 0;
        let Some(store) = self.store.as_ref().filter(|_| may_have_one) else { return Ok(None) };
        if self.left.get().is_none() {
            let _ = self.left.set(left::read(store, self.timeline)?);
        }
        for left in self.known_rivals(lock) {
            // What the first try meets may be another writer's try, which then withdraws the claim.
            if left.is_held()? {
                thread::sleep(TICK);
                if left.is_held()? {
                    return Ok(Some(left));
                }
            }
        }
        Ok(None)
    }

    fn known_rivals(&self, lock: &FileLock) -> impl Iterator<Item = &LeftLock> + use<'_> {
        let kind = LockKind { is_exclusive: false, ..lock.kind };
        let rival = lock.kind.is_exclusive.then_some((lock.inode, kind));
        let left = self.left.get().into_iter().flatten();
        left.filter(move |it| Some((it.lock.inode, it.lock.kind)) == rival)
    }

    fn keep_reviewing(&self) {
        let mut delay = TICK;
        loop {
            let is_idle =
                |it: &mut State| it.records.is_empty() && !it.is_review_due && !it.has_ended;
            drop(self.wake.wait_while(self.state(), is_idle));
            let is_calm = |it: &mut State| {
                !it.is_review_due && !it.has_ended && (delay == TICK || it.fresh.is_empty())
            };
            let (mut state, _) =
                self.wake.wait_timeout_while(self.state(), delay, is_calm).unwrap();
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
        held.iter().flat_map(|lock| self.known_rivals(lock)).for_each(|left| _ = left.withdraw());
        let state = &mut *self.state();
        // If this fails, the claims under a renamed file's old name are better than none.
        if held.iter().chain(&asked).try_for_each(|lock| self.claim(state, lock)).is_err() {
            return;
        }
        state.records.retain(|lock, record| {
            let may_be_held = [&held, &asked, &state.fresh].iter().any(|it| it.contains(lock));
            may_be_held || tolerate(io::ErrorKind::NotFound, std::fs::remove_file(record)).is_err()
        });
    }
}
