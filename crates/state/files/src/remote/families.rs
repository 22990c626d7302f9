//! Leases on a family of names, under which a node does not wait to make a file with `O_EXCL`, or to rename or remove one.
//!
//! Programs use all three to pick one winner among racing ranks. Home recalls this lease before it lets another
//! process of the job add or remove a name of the family, so the holder cannot lose a race unawares.

use std::ffi::OsStr;
use std::sync::Arc;

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::state::State;
use super::state::leasing::{FamilyLease, REFUSED_DELAY};
use super::volume::Volume;
use super::{following, leases};
use crate::census::Family;
use crate::protocol::Request;

/// In one directory. A node's ranks use one or two each, and names that end in a count use each only briefly.
const FAMILIES_MAX: usize = 256;

/// Whether no other node can have changed a name of this family since it was `found`, free or taken.
pub fn has_family(
    volume: &Arc<Volume>,
    state: &mut State,
    parent: INodeNo,
    family: Family,
    found: Stamp,
) -> bool {
    let directory = state.inodes.get(parent);
    let families = &mut directory.families;
    match families.get(&family) {
        Some(FamilyLease::Leased(since)) => return found >= *since,
        Some(FamilyLease::Sought) => {}
        Some(FamilyLease::UsedOnce) => {
            families.insert(family, FamilyLease::Sought);
            let path = directory.path.clone().into();
            volume.runtime.spawn(seek_family(volume.clone(), parent, path, family));
        }
        None if families.len() < FAMILIES_MAX => _ = families.insert(family, FamilyLease::UsedOnce),
        None => families.retain(|_, lease| !matches!(lease, FamilyLease::UsedOnce)),
    }
    false
}

/// The regular file of this name, if no other node can be taking it away. Programs race for that too.
pub fn own_file(
    volume: &Arc<Volume>,
    state: &mut State,
    (parent, name): (INodeNo, &OsStr),
) -> Option<INodeNo> {
    let (number, found) = state.inodes.get(parent).names.last_found(name)?;
    state.inodes.find(number)?.knowledge.as_ref().filter(|known| known.stat.is_regular())?;
    has_family(volume, state, parent, Family::of(name), found).then_some(number)
}

/// Whether no other node can have taken away the name under which this file was last seen.
pub fn keeps_own_name(volume: &Arc<Volume>, state: &mut State, number: INodeNo) -> bool {
    let inode = state.inodes.get(number);
    let (parent, path) = (inode.parent, inode.path.clone());
    let name = parent.filter(|&parent| state.inodes.find(parent).is_some()).zip(path.file_name());
    name.is_some_and(|name| own_file(volume, state, name) == Some(number))
}

async fn seek_family(
    volume: Arc<Volume>,
    parent: INodeNo,
    directory: std::ffi::OsString,
    family: Family,
) {
    let handle = volume.session.new_handle();
    let Some((_, anchor)) = following::target(&volume, &mut volume.state(), parent) else { return };
    let request = Request::LeaseFamily { handle, directory, family };
    let request = request.anchored(anchor);
    let owned = volume.clone();
    let take = move |since| {
        set_lease(&owned, parent, family, FamilyLease::Leased(since));
        let holder = owned.clone();
        owned.session.on_recall(handle, move || {
            set_lease(&holder, parent, family, FamilyLease::UsedOnce);
            holder.session.call(Request::Return(handle), drop);
        });
    };
    if leases::negotiate(&volume, request, || true, take).await.is_err() {
        tokio::time::sleep(REFUSED_DELAY).await;
        volume.session.call(Request::Return(handle), drop);
        set_lease(&volume, parent, family, FamilyLease::UsedOnce);
    }
}

fn set_lease(volume: &Volume, parent: INodeNo, family: Family, lease: FamilyLease) {
    volume.state().inodes.find(parent).map(|directory| directory.families.insert(family, lease));
}
