//! The rank that keeps a file's shared pointer and atomic mode's lock, and how they pass on when it leaves.

use std::sync::{MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use causeway_wire::MemberId;

use super::{FILES, File};
use crate::communicator::{self, Fate};
use crate::handle::locked;
use crate::runtime::{self, Library};
use crate::window::{Action, LOCK_EXCLUSIVE, TargetMemory};
use crate::{Buffer, Class, Datatype, Error, Result, collective};

const SHARED_BYTES: usize = 2 * size_of::<u64>();

/// Each transfer at a shared pointer reads this, from before it moves the pointer until its bytes are in the file.
static SHARED_TRANSFERS: RwLock<()> = RwLock::new(());

pub(crate) fn are_any_open() -> bool {
    !FILES.all().is_empty()
}

/// Waits for the transfers at shared pointers that this rank's threads have begun, and holds new ones. A leave in the
/// middle of one would leave a hole. They may need any keeper's lock, so all leavers do this before one hands over.
pub(crate) fn pause_shared_transfers(library: &mut Library) -> RwLockWriteGuard<'static, ()> {
    library.unlocked(|| SHARED_TRANSFERS.write().unwrap_or_else(PoisonError::into_inner))
}

/// A leaving keeper's hold on its own lock, which keeps its heir's copy of the pointer true.
struct HandoverLock<'a> {
    file: &'a File,
    _alone: MutexGuard<'a, ()>,
}

impl Drop for HandoverLock<'_> {
    fn drop(&mut self) {
        // This fails once the rank has left, and those who waited then turn to the heir.
        let _ = self.file.window.unlock(self.file.communicator().rank as i32);
    }
}

/// If this rank is among the `leavers`, copies the pointers that it keeps to their heirs, and lets nobody use
/// them until `await_decision` has returned. If the leave is refused, the copies are never read.
pub(crate) fn handing_over<T>(
    mut library: Library,
    leavers: &[MemberId],
    await_decision: impl FnOnce(Library) -> T,
) -> T {
    let files = FILES.all();
    let _holds = library
        .unlocked(|| Vec::from_iter(files.iter().filter_map(|file| file.hand_over(leavers))));
    await_decision(library)
}

impl File {
    /// Rank 0, and after each keeper's leave the first rank that was still in the job.
    fn keeper(&self) -> i32 {
        let members = self.communicator().local.members();
        let heir = |&keeper: &usize| {
            communicator::fate(members[keeper]).filter(|&fate| fate == Fate::Left)?;
            members.iter().position(|&it| communicator::has_outlasted(it, members[keeper]))
        };
        std::iter::successors(Some(0), heir).last().unwrap_or(0) as i32
    }

    /// This rank does not leave while the guard lasts. So the wait for other ranks' views comes before it.
    pub(super) fn begin_shared_transfer(&self) -> Result<RwLockReadGuard<'static, ()>> {
        self.await_view()?;
        Ok(SHARED_TRANSFERS.read().unwrap_or_else(PoisonError::into_inner))
    }

    /// Runs `access` under the keeper's lock, with the keeper's rank.
    pub(super) fn at_keeper<T>(&self, access: impl FnOnce(i32) -> Result<T>) -> Result<T> {
        let _alone = locked(&self.window_user);
        loop {
            let keeper = self.keeper();
            let Err(error) = self.window.lock(LOCK_EXCLUSIVE, keeper, 0) else {
                let result = access(keeper);
                return match self.window.unlock(keeper) {
                    // A keeper takes the lock before it leaves, so then only its answer is missing.
                    Err(error) if !self.has_passed_from(keeper, &error)? => Err(error),
                    _ => result,
                };
            };
            // The window counts even a failed lock as an open epoch.
            let _ = self.window.unlock(keeper);
            if !self.has_passed_from(keeper, &error)? {
                return Err(error);
            }
        }
    }

    /// A leaver's last frame may come before the epoch that names its heir, so this waits for that epoch.
    fn has_passed_from(&self, keeper: i32, error: &Error) -> Result<bool> {
        let own = self.communicator();
        let ends = [own.member(), own.local.member(keeper)?];
        let has_one_left = matches!(error.class(), Class::Returned | Class::ProcAborted);
        runtime::lock()?.wait_on_membership(|_, engine| {
            let is_seated = |&it| engine.endpoint.map().is_some_and(|map| map.seat(it).is_some());
            (!has_one_left || !ends.iter().all(is_seated)).then_some(())
        });
        // The endpoint may have got it after this layer last looked.
        runtime::lock()?.wait_on_membership(|_, _| Some(()));
        Ok(self.keeper() != keeper)
    }

    fn hand_over(&self, leavers: &[MemberId]) -> Option<HandoverLock<'_>> {
        let (own, keeper) = (self.communicator(), self.keeper());
        if keeper != own.rank as i32 || !leavers.contains(&own.member()) {
            return None;
        }
        let stays = |it| !leavers.contains(&it) && communicator::fate(it).is_none();
        let heir = own.local.iter().position(stays)? as i32;
        let hold = HandoverLock { file: self, _alone: locked(&self.window_user) };
        // This fails only if the heir has just died, which refuses the leave.
        let _ = self.lock_and_copy(keeper, heir);
        Some(hold)
    }

    fn lock_and_copy(&self, keeper: i32, heir: i32) -> Result<()> {
        self.window.lock(LOCK_EXCLUSIVE, keeper, 0)?;
        let words = self.fetch_shared(keeper)?;
        self.window.exclusively(heir, || self.window.access(shared_place(heir), Action::Put(words)))
    }

    fn fetch_shared(&self, keeper: i32) -> Result<Buffer> {
        let words = Buffer::zeroed(SHARED_BYTES);
        self.window.access(shared_place(keeper), Action::Get(words.clone()))?;
        self.window.flush(Some(keeper), false).map(|()| words)
    }

    /// Changes the shared pointer, and gives where it was.
    pub(super) fn update_shared(&self, change: impl FnOnce(u64) -> Result<u64>) -> Result<u64> {
        self.await_view()?;
        let views = locked(&self.state).views;
        self.at_keeper(|keeper| {
            let words = self.fetch_shared(keeper)?;
            let [moved_in, old] = [0, 8].map(|at| collective::first_word(&words.slice(at, 8)));
            // Each new view sets it to zero.
            let old = if moved_in == views { old } else { 0 };
            let moved = collective::words(&[views, change(old)?]);
            self.window.access(shared_place(keeper), Action::Put(moved))?;
            Ok(old)
        })
    }
}

fn shared_place(rank: i32) -> TargetMemory {
    TargetMemory { rank, displacement: 0, count: SHARED_BYTES, datatype: Datatype::byte() }
}
