//! The groups that a rank has given to its node's own files. Its user namespace has only one, so the watcher
//! remembers the others, and `cp -p` or `mv` takes them on to home.

use std::collections::HashMap;

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags};
use rustix::io::Errno;

use super::{MAY_GIVE, Mounts};
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::groups::ChownCall;
use crate::permit::PERMIT_LIFETIME;
use crate::status::{Shown, StatCall};

#[derive(Default)]
pub(super) struct LocalGroups {
    given: HashMap<FileId, u32>,
    /// What home has said of each group.
    may_give: HashMap<u32, bool>,
}

/// The time of birth tells it from a later file of the same number.
#[derive(PartialEq, Eq, Hash)]
struct FileId {
    device: super::Device,
    inode: u64,
    birth: (i64, u32),
}

impl FileId {
    fn of(file: &Statx) -> Option<Self> {
        (file.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(Self {
            device: (file.stx_dev_major, file.stx_dev_minor),
            inode: file.stx_ino,
            birth: (file.stx_btime.tv_sec, file.stx_btime.tv_nsec),
        })
    }
}

impl Mounts {
    /// Such files have no mark, so the watcher must then see every `stat`.
    pub fn has_local_groups(&self) -> bool {
        !self.local_groups.lock().unwrap().given.is_empty()
    }

    pub(super) fn show_local_group(&self, call: &StatCall, file: &Statx) -> Option<Answer> {
        let group = *self.local_groups.lock().unwrap().given.get(&FileId::of(file)?)?;
        call.answer(|shown| (shown.inode == file.stx_ino).then_some(Shown { group, ..shown }))
    }

    /// With no `group`, it is the rank's own. Gives nothing if the kernel is to make the call.
    pub(super) fn change_local_group(
        &self,
        caller: &Caller,
        call: &ChownCall,
        group: Option<u32>,
    ) -> Option<Answer> {
        let flags = call.flags & AtFlags::SYMLINK_NOFOLLOW;
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        let file = rustix::fs::statx(CWD, &call.path, flags, wanted).ok()?;
        let (id, mut groups) = (FileId::of(&file)?, self.local_groups.lock().unwrap());
        let Some(group) = group else {
            groups.given.remove(&id);
            return None;
        };
        caller.hold()?;
        let ask =
            || rustix::fs::getxattr(&self.points[0], format!("{MAY_GIVE}{group}"), &mut [0; 0][..]);
        if !*groups.may_give.entry(group).or_insert_with(|| ask().is_ok()) {
            return Some(Answer::of(Err(Errno::PERM.into())));
        }
        // The kernel checks the rights, and sets the time of change.
        let own = Some(rustix::process::getegid());
        let changed = rustix::fs::chownat(CWD, &call.path, None, own, flags).map(|()| {
            if groups.given.is_empty() {
                // Until then a process may still make its own `stat`.
                std::thread::sleep(PERMIT_LIFETIME);
            }
            groups.given.insert(id, group);
            0
        });
        Some(Answer::of(changed.map_err(Into::into)))
    }
}
