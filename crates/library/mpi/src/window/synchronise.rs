//! Access and exposure epochs: fences, post-start-complete-wait, locks and flushes.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::MemberId;
use rustc_hash::FxHashMap;

use super::request::{Lock, Request};
use super::{Flavour, Window};
use crate::handle::locked;
use crate::runtime::{self, Library};
use crate::{Group, PROC_NULL, Result, collective};

const NO_CHECK: i32 = 1024;
const NO_SUCCEED: i32 = 16384;
const ALL_ASSERTIONS: i32 = 0x7c00;
pub(crate) const LOCK_EXCLUSIVE: i32 = 234;
const LOCK_SHARED: i32 = 235;

/// It is locked after the library, and never across a wait.
#[derive(Default)]
pub(super) struct Epochs {
    access: Access,
    /// The origins of the open exposure epoch.
    exposure: Option<Group>,
    /// Targets that have not yet answered for all that was sent to them.
    unflushed: BTreeSet<MemberId>,
}

#[derive(Default)]
enum Access {
    #[default]
    None,
    /// A fence opens an epoch only if an access follows it.
    Fence { used: bool },
    /// Each target, and whether its post has still to be waited for.
    Group(BTreeMap<MemberId, bool>),
    /// Each target, and whether it was asked for the lock.
    Locks(BTreeMap<MemberId, bool>),
    /// The targets that were asked so far, or `None` if none need be.
    LockAll(Option<BTreeSet<MemberId>>),
}

impl Epochs {
    fn check_no_access(&self) -> Result<()> {
        ensure!(
            matches!(self.access, Access::None | Access::Fence { used: false }),
            RmaSync,
            "an access epoch is open"
        );
        Ok(())
    }

    pub fn check_idle(&self) -> Result<()> {
        ensure!(self.exposure.is_none(), RmaSync, "an exposure epoch is open");
        self.check_no_access()
    }
}

/// Checks a call's assertions, and says whether they include `flag`.
fn asserts(assertions: i32, flag: i32) -> Result<bool> {
    ensure!(assertions & !ALL_ASSERTIONS == 0, Assert, "{assertions:#x} has unknown bits");
    Ok(assertions & flag != 0)
}

/// Uses up one of a member's signals, if it has one.
fn take(signals: &mut FxHashMap<MemberId, u32>, member: MemberId) -> bool {
    signals.get_mut(&member).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
}

impl Window {
    /// Makes sure that `target` may be accessed now.
    pub(super) fn open_access(&self, library: &mut Library, target: MemberId) -> Result<()> {
        let mut epochs = locked(&self.epochs);
        match &mut epochs.access {
            Access::Fence { used } => *used = true,
            Access::Locks(targets) if targets.contains_key(&target) => {}
            Access::LockAll(asked) => {
                if asked.as_mut().is_some_and(|asked| asked.insert(target)) {
                    self.signal(library, target, Request::Lock(Lock::Assumed));
                }
            }
            Access::Group(targets) if targets.contains_key(&target) => {
                drop(epochs);
                // Another thread may be waiting for the same post.
                return self.wait(library, |shared| match &mut locked(&self.epochs).access {
                    Access::Group(targets) => targets.get_mut(&target).is_none_or(|awaited| {
                        *awaited = *awaited && !take(&mut shared.posts, target);
                        !*awaited
                    }),
                    _ => true,
                });
            }
            _ => return Err(error!(RmaSync, "no access epoch is open for member {target}")),
        }
        Ok(())
    }

    pub(super) fn await_flush(&self, target: MemberId) {
        locked(&self.epochs).unflushed.insert(target);
    }

    /// Completes the accesses to one target or to all: here, and if `remotely` there too.
    fn settle(&self, library: &mut Library, only: Option<MemberId>, remotely: bool) -> Result<()> {
        if remotely {
            let unflushed = &mut locked(&self.epochs).unflushed;
            for target in unflushed.extract_if(.., |&target| only.is_none_or(|only| only == target))
            {
                self.signal(library, target, Request::Flush);
            }
        }
        library.endpoint().profiler().accesses_settled();
        // Other threads may go on making requests for ever.
        let last = locked(&self.shared).requests;
        let has_earlier = |open: &BTreeSet<u64>| open.first().is_some_and(|&first| first <= last);
        library.wait_until(|_| {
            let mut shared = locked(&self.shared);
            let is_open = match only {
                Some(target) => shared.open.get(&target).is_some_and(has_earlier),
                None => shared.open.values().any(has_earlier),
            };
            (!is_open).then(|| shared.error.take().map_or(Ok(()), Err))
        })
    }

    pub fn fence(&self, assertions: i32) -> Result<()> {
        let last = asserts(assertions, NO_SUCCEED)?;
        let allowed = matches!(
            *locked(&self.epochs),
            Epochs { access: Access::None | Access::Fence { .. }, exposure: None, .. }
        );
        ensure!(allowed, RmaSync, "another kind of epoch is open");
        let settled = self.settle(&mut runtime::lock()?, None, true);
        locked(&self.epochs).access =
            if last { Access::None } else { Access::Fence { used: false } };
        collective::barrier(&self.communicator).and(settled)
    }

    fn check_members(&self, group: &Group) -> Result<()> {
        ensure!(
            group.iter().all(|member| self.communicator.contains(member)),
            Group,
            "it reaches outside the window"
        );
        Ok(())
    }

    pub fn post(&self, origins: Group, assertions: i32) -> Result<()> {
        self.check_members(&origins)?;
        let mut library = runtime::lock()?;
        ensure!(locked(&self.epochs).exposure.is_none(), RmaSync, "an exposure epoch is open");
        if !asserts(assertions, NO_CHECK)? {
            origins.iter().for_each(|origin| self.signal(&mut library, origin, Request::Post));
        }
        locked(&self.epochs).exposure = Some(origins);
        Ok(())
    }

    pub fn start_group(&self, targets: Group, assertions: i32) -> Result<()> {
        self.check_members(&targets)?;
        let awaited = !asserts(assertions, NO_CHECK)?;
        let mut library = runtime::lock()?;
        locked(&self.epochs).check_no_access()?;
        locked(&self.epochs).access =
            Access::Group(targets.iter().map(|target| (target, awaited)).collect());
        // Loads and stores give no later chance to wait.
        let direct = targets.iter().filter(|_| self.memory.flavour == Flavour::Shared);
        direct.into_iter().try_for_each(|target| self.open_access(&mut library, target))
    }

    pub fn complete(&self) -> Result<()> {
        let mut library = runtime::lock()?;
        let targets: Vec<MemberId> = match &locked(&self.epochs).access {
            Access::Group(targets) => targets.keys().copied().collect(),
            _ => return Err(error!(RmaSync, "MPI_Win_start has not been called")),
        };
        for target in targets {
            self.open_access(&mut library, target)?;
            self.signal(&mut library, target, Request::Complete);
        }
        let mut epochs = locked(&self.epochs);
        (epochs.access, epochs.unflushed) = Default::default();
        drop(epochs);
        self.settle(&mut library, None, false)
    }

    /// `MPI_Win_wait` or, unless `blocking`, `MPI_Win_test`. Says whether the exposure has ended.
    pub fn end_exposure(&self, blocking: bool) -> Result<bool> {
        let mut library = runtime::lock()?;
        let origins = locked(&self.epochs).exposure.clone();
        let origins = origins.ok_or_else(|| error!(RmaSync, "MPI_Win_post has not been called"))?;
        let ended = |shared: &mut super::Shared| {
            origins
                .iter()
                .all(|origin| shared.completions.get(&origin).is_some_and(|&count| count > 0))
        };
        if blocking {
            self.wait(&mut library, ended)?;
        } else {
            library.poll();
        }
        let mut shared = locked(&self.shared);
        if !ended(&mut shared) {
            return self.communicator.check_whole().map(|()| false);
        }
        origins.iter().for_each(|origin| _ = take(&mut shared.completions, origin));
        locked(&self.epochs).exposure = None;
        shared.error.take().map_or(Ok(true), Err)
    }

    /// Returns once the lock is held, so that locks taken in one order cannot deadlock.
    pub fn lock(&self, kind: i32, rank: i32, assertions: i32) -> Result<()> {
        let lock = match kind {
            LOCK_EXCLUSIVE => Lock::Exclusive,
            LOCK_SHARED => Lock::Shared,
            _ => return Err(error!(Locktype, "{kind} is neither exclusive nor shared")),
        };
        let asks = !asserts(assertions, NO_CHECK)?;
        if rank == PROC_NULL {
            return Ok(());
        }
        let target = self.communicator.local.member(rank)?;
        let mut library = runtime::lock()?;
        let mut epochs = locked(&self.epochs);
        if let Access::Locks(targets) = &mut epochs.access {
            ensure!(!targets.contains_key(&target), RmaSync, "rank {rank} is locked already");
            targets.insert(target, asks);
        } else {
            epochs.check_no_access()?;
            epochs.access = Access::Locks([(target, asks)].into());
        }
        drop(epochs);
        self.ask(&mut library, asks.then_some(target), lock)
    }

    /// Runs `access` under an exclusive lock on `rank`.
    pub fn exclusively<T>(&self, rank: i32, access: impl FnOnce() -> Result<T>) -> Result<T> {
        self.lock(LOCK_EXCLUSIVE, rank, 0)?;
        let result = access();
        self.unlock(rank).and(result)
    }

    fn ask(
        &self,
        library: &mut Library,
        targets: impl IntoIterator<Item = MemberId>,
        lock: Lock,
    ) -> Result<()> {
        targets.into_iter().try_for_each(|target| {
            self.signal(library, target, Request::Lock(lock));
            self.await_flush(target);
            self.settle(library, Some(target), true)
        })
    }

    pub fn unlock(&self, rank: i32) -> Result<()> {
        if rank == PROC_NULL {
            return Ok(());
        }
        let target = self.communicator.local.member(rank)?;
        let mut library = runtime::lock()?;
        let mut epochs = locked(&self.epochs);
        let Access::Locks(targets) = &mut epochs.access else {
            return Err(error!(RmaSync, "no rank is locked"));
        };
        let asked =
            targets.remove(&target).ok_or_else(|| error!(RmaSync, "rank {rank} is not locked"))?;
        if targets.is_empty() {
            epochs.access = Access::None;
        }
        drop(epochs);
        self.release(&mut library, asked.then_some(target));
        self.settle(&mut library, Some(target), true)
    }

    fn release(&self, library: &mut Library, targets: impl IntoIterator<Item = MemberId>) {
        for target in targets {
            self.signal(library, target, Request::Unlock);
            self.await_flush(target);
        }
    }

    /// Asks at once only where loads and stores are possible, and elsewhere at the first access.
    pub fn lock_all(&self, assertions: i32) -> Result<()> {
        let direct: BTreeSet<MemberId> = match self.memory.flavour {
            Flavour::Shared => self.communicator.local.iter().collect(),
            _ => [self.communicator.member()].into(),
        };
        let asked = (!asserts(assertions, NO_CHECK)?).then_some(direct);
        let mut library = runtime::lock()?;
        locked(&self.epochs).check_no_access()?;
        locked(&self.epochs).access = Access::LockAll(asked.clone());
        self.ask(&mut library, asked.into_iter().flatten(), Lock::Assumed)
    }

    pub fn unlock_all(&self) -> Result<()> {
        let mut library = runtime::lock()?;
        let mut epochs = locked(&self.epochs);
        let Access::LockAll(asked) = &mut epochs.access else {
            return Err(error!(RmaSync, "MPI_Win_lock_all has not been called"));
        };
        let asked = asked.take();
        epochs.access = Access::None;
        drop(epochs);
        self.release(&mut library, asked.into_iter().flatten());
        self.settle(&mut library, None, true)
    }

    /// Completes the accesses to one rank or to all: here, and if `remotely` there too.
    pub fn flush(&self, rank: Option<i32>, remotely: bool) -> Result<()> {
        if rank == Some(PROC_NULL) {
            return Ok(());
        }
        let only = rank.map(|rank| self.communicator.local.member(rank)).transpose()?;
        let passive = matches!(locked(&self.epochs).access, Access::Locks(_) | Access::LockAll(_));
        ensure!(passive, RmaSync, "no rank is locked");
        let mut library = runtime::lock()?;
        // Programs flush in loops that wait for others' accesses to their own memory.
        library.poll();
        self.settle(&mut library, only, remotely)
    }

    /// `MPI_Win_sync`. Taking the library's lock orders this thread's loads and stores with the service's.
    pub fn synchronise(&self) -> Result<()> {
        std::sync::atomic::fence(std::sync::atomic::Ordering::SeqCst);
        runtime::lock()?.poll();
        Ok(())
    }
}
