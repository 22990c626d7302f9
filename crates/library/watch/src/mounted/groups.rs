//! Files' owners and groups. A rank's user namespace has one, and the kernel lets nobody change a file of any other.
//! So the mount gives every file the rank's own, and marks those that have another at home by their block size.

use rustix::fs::{AtFlags, XattrFlags};
use rustix::io::Errno;

use super::{BLOCK_BYTES, GROUP, Mounts, OWN_ID, REGROUPED_BLOCK_BYTES, TIMES};
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::groups::ChownCall;
use crate::status::{Shown, StatCall};
use crate::thread::Thread;

/// The name may pass to another file between two calls, though hardly so often in a row.
const TRIES_MAX: usize = 8;

/// The one number that a thread's namespace has, by its `uid_map` or `gid_map`. A moved rank's are not its keeper's.
fn own_id(thread: Thread, map: &str) -> Option<u32> {
    let map = std::fs::read_to_string(format!("/proc/{}/{map}", thread.0)).ok()?;
    map.split_whitespace().next()?.parse().ok()
}

impl Mounts {
    pub(super) fn show_group(&self, caller: &Caller, call: StatCall) -> Option<Answer> {
        let (thread, known) = (caller.thread, call.peek()?);
        if !self.devices.contains(&(known.stx_dev_major, known.stx_dev_minor)) {
            return self.show_local_group(&call, &known);
        }
        (known.stx_blksize == REGROUPED_BLOCK_BYTES).then_some(())?;
        let (own_user, own_group) = own_id(thread, "uid_map").zip(own_id(thread, "gid_map"))?;
        caller.hold()?;
        let get = |name: &str, value: &mut [u8]| match call.follows() {
            true => rustix::fs::getxattr(&call.path, name, value),
            false => rustix::fs::lgetxattr(&call.path, name, value),
        };
        if self.is_served((known.stx_dev_major, known.stx_dev_minor)) {
            let _ = get(TIMES, &mut []);
        }
        let correct = |shown: Shown| {
            let mut value = [0; 16];
            let length = get(GROUP, &mut value).ok()?;
            let ids = value[..length].strip_prefix(&shown.inode.to_ne_bytes())?;
            let &[user, group] = ids.as_chunks().0 else { return None };
            let id =
                |id, own| Some(u32::from_ne_bytes(id)).filter(|&id| id != OWN_ID).unwrap_or(own);
            let (user, group) = (id(user, own_user), id(group, own_group));
            Some(Shown { user, group, block_bytes: BLOCK_BYTES, ..shown })
        };
        (0..TRIES_MAX).find_map(|_| call.answer(correct))
    }

    pub(super) fn change_group(&self, caller: &Caller, call: ChownCall) -> Option<Answer> {
        let thread = caller.thread;
        let (group, unfollowed) = (call.group?, call.flags & AtFlags::SYMLINK_NOFOLLOW);
        let is_mounted = self.device(&call.path, unfollowed).is_some();
        if call.user.is_some() && call.user != own_id(thread, "uid_map") {
            return is_mounted.then(|| Answer::of(Err(Errno::PERM.into())));
        }
        let other = (group != own_id(thread, "gid_map")?).then_some(group);
        if !is_mounted {
            return self.change_local_group(caller, &call, other);
        }
        caller.hold()?;
        let other = other.map(u32::to_ne_bytes);
        let set = if unfollowed.is_empty() { rustix::fs::setxattr } else { rustix::fs::lsetxattr };
        let changed = set(&call.path, GROUP, other.as_slice().as_flattened(), XattrFlags::empty());
        Some(Answer::of(changed.map(|()| 0).map_err(Into::into)))
    }
}
