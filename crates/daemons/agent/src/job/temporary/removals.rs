//! A temporary name may be a lock, which its removal releases. So no other node learns of the removal before the
//! changes to the job's files that came first are home. The remover does not wait for that.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};

use super::Temporary;
use crate::job::mount::Changes;

/// Oldest first.
pub type Removals = RefCell<VecDeque<(OsString, Changes)>>;

impl Temporary {
    pub async fn note_removal(&self, path: OsString) {
        self.mount.refresh_mappings().await;
        let mut removals = self.removals.borrow_mut();
        removals.push_back((path, self.mount.changes_so_far()));
        while removals.front().is_some_and(|(_, changes)| changes.are_home()) {
            removals.pop_front();
        }
    }

    /// Those before the name's last removal here, unless they are known to be home.
    pub fn changes_before_removal(&self, path: &OsStr) -> Option<Changes> {
        let removals = self.removals.borrow();
        removals.iter().rfind(|(removed, _)| removed == path).map(|(_, changes)| changes.clone())
    }
}
