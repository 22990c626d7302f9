//! The rank that keeps a file's shared pointer and atomic mode's lock, and how they pass on when it leaves.

use std::sync::{PoisonError, RwLock, RwLockWriteGuard};

use causeway_wire::MemberId;

use super::{FILES, File};
use crate::communicator::{self, Fate};
use crate::handle::locked;
use crate::window::{Action, Place};
use crate::{Buffer, Datatype, Result, collective};

const SHARED_BYTES: usize = 2 * size_of::<u64>();

/// Each use of a keeper shares it. It is locked before the library.
static KEEPERS: RwLock<()> = RwLock::new(());

/// While it lasts, no thread of this rank uses a keeper.
pub(crate) struct Pause {
    _keepers: RwLockWriteGuard<'static, ()>,
}

impl Pause {
    /// Waits for the uses that have begun.
    pub fn begin() -> Self {
        Self { _keepers: KEEPERS.write().unwrap_or_else(PoisonError::into_inner) }
    }

    /// Goes before a leave, once all ranks have paused. If the leave is refused, the copies are never read.
    pub fn hand_over_pointers(&self, leavers: &[MemberId]) {
        for file in FILES.all() {
            // This fails only if the heir has just died, which refuses the leave.
            let _ = file.hand_over_pointer(leavers);
        }
    }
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

    /// Runs `access` under the keeper's lock, with the keeper's rank.
    pub(super) fn at_keeper<T>(&self, access: impl FnOnce(i32) -> Result<T>) -> Result<T> {
        let _keepers = KEEPERS.read().unwrap_or_else(PoisonError::into_inner);
        let (_alone, keeper) = (locked(&self.window_user), self.keeper());
        self.window.exclusively(keeper, || access(keeper))
    }

    fn hand_over_pointer(&self, leavers: &[MemberId]) -> Result<()> {
        let (own, keeper) = (self.communicator(), self.keeper());
        if keeper != own.rank as i32 || !leavers.contains(&own.member()) {
            return Ok(());
        }
        let stays = |it| !leavers.contains(&it) && communicator::fate(it).is_none();
        let Some(heir) = own.local.iter().position(stays).map(|at| at as i32) else {
            return Ok(());
        };
        let words = self.window.exclusively(keeper, || self.fetch_shared(keeper))?;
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

fn shared_place(rank: i32) -> Place {
    Place { rank, displacement: 0, count: SHARED_BYTES, datatype: Datatype::byte() }
}
