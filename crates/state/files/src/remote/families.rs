//! Leases on a family of names, under which a node does not wait to make a file with `O_EXCL`, or to rename or remove one.
//!
//! Programs use all three to pick one winner among racing ranks. Home recalls this lease before it lets another
//! process of the job add or remove a name of the family, so the holder cannot lose a race unawares.

use std::sync::Arc;

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::leases::REFUSED_DELAY;
use super::volume::{State, Volume};
use crate::census::Family;
use crate::protocol::Request;

/// In one directory. A node's ranks use one or two each, and names that end in a count use each only briefly.
const FAMILIES_MAX: usize = 256;

#[derive(Clone, Copy)]
pub enum Standing {
    /// One file does not make a habit.
    UsedOnce,
    Sought,
    /// Since then, only this node can have added or removed a name.
    Leased(Stamp),
}

impl Volume {
    /// Whether no other node can have changed a name of this family since it was `found`, free or taken.
    pub fn has_family(
        self: &Arc<Self>,
        state: &mut State,
        parent: INodeNo,
        family: Family,
        found: Stamp,
    ) -> bool {
        let directory = state.inodes.get(parent);
        let families = &mut directory.families;
        match families.get(&family) {
            Some(Standing::Leased(since)) => return found >= *since,
            Some(Standing::Sought) => {}
            Some(Standing::UsedOnce) => {
                families.insert(family, Standing::Sought);
                let path = directory.path.clone().into();
                self.runtime.spawn(self.clone().seek_family(parent, path, family));
            }
            None if families.len() < FAMILIES_MAX => {
                _ = families.insert(family, Standing::UsedOnce)
            }
            None => families.retain(|_, standing| !matches!(standing, Standing::UsedOnce)),
        }
        false
    }

    async fn seek_family(
        self: Arc<Self>,
        parent: INodeNo,
        directory: std::ffi::OsString,
        family: Family,
    ) {
        let handle = self.session.new_handle();
        let Some((_, anchor)) = self.target(&mut self.state(), parent) else { return };
        let request = Request::LeaseFamily { handle, directory, family };
        let request = request.anchored(anchor);
        let volume = self.clone();
        let take = move |since| {
            volume.set_standing(parent, family, Standing::Leased(since));
            let holder = volume.clone();
            volume.session.on_recall(handle, move || {
                holder.set_standing(parent, family, Standing::UsedOnce);
                holder.session.call(Request::Return(handle), drop);
            });
        };
        if self.negotiate(request, || true, take).await.is_err() {
            tokio::time::sleep(REFUSED_DELAY).await;
            self.session.call(Request::Return(handle), drop);
            self.set_standing(parent, family, Standing::UsedOnce);
        }
    }

    fn set_standing(&self, parent: INodeNo, family: Family, standing: Standing) {
        self.state()
            .inodes
            .find(parent)
            .map(|directory| directory.families.insert(family, standing));
    }
}
