//! Gives a rebuilt rank its user's other groups back.
//!
//! Its user namespace can map only the primary group. Any other reads as 65534 there, and `chown` to one is
//! invalid. The keeper is outside, so it answers those calls.

use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, Gid, Uid};

use crate::caller::Caller;
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::thread::{HERE, Thread};

/// What the kernel shows for an id that a namespace lacks.
pub const UNMAPPED: u32 = 65534;

pub struct Groups {
    others: Vec<u32>,
    namespace: Option<PathBuf>,
}

impl Groups {
    pub fn of_this_process() -> Self {
        let all = rustix::process::getgroups().unwrap_or_default();
        let mut others = Vec::from_iter(all.into_iter().map(Gid::as_raw));
        others.retain(|&group| group != UNMAPPED && group != rustix::process::getegid().as_raw());
        Self { others, namespace: std::fs::read_link("/proc/self/ns/user").ok() }
    }

    /// Whether the user is in this group, and the thread cannot name it.
    pub fn is_hidden(&self, group: u32, thread: Thread) -> bool {
        let namespace = || std::fs::read_link(format!("/proc/{}/ns/user", thread.0)).ok();
        self.others.contains(&group) && namespace() != self.namespace
    }

    /// Makes a `chown` to such a group in the kernel's place.
    pub fn change_owner(&self, caller: &Caller, data: &libc::seccomp_data) -> Option<Answer> {
        let ChownCall { path, flags, user, group } = ChownCall::of(caller.thread, data)?;
        let group = group.filter(|&group| self.is_hidden(group, caller.thread))?;
        caller.hold()?;
        let changed = rustix::fs::chownat(
            CWD,
            path,
            user.map(Uid::from_raw),
            Some(Gid::from_raw(group)),
            flags,
        );
        Some(Answer::of(changed.map(|()| 0).map_err(Into::into)))
    }
}

pub struct ChownCall {
    pub path: PathBuf,
    pub flags: AtFlags,
    pub user: Option<u32>,
    pub group: Option<u32>,
}

impl ChownCall {
    pub fn of(thread: Thread, data: &libc::seccomp_data) -> Option<Self> {
        let [first, second, third, fourth, fifth, _] = data.args;
        let unfollowed = libc::AT_SYMLINK_NOFOLLOW as u64;
        let ((path, flags), ids) = match data.nr.into() {
            _ if data.arch != ARCHITECTURE => return None,
            libc::SYS_chown => (thread.file(HERE, first, 0)?, [second, third]),
            libc::SYS_lchown => (thread.file(HERE, first, unfollowed)?, [second, third]),
            libc::SYS_fchown => (thread.open_file(first)?, [second, third]),
            libc::SYS_fchownat => (thread.file(first, second, fifth)?, [third, fourth]),
            _ => return None,
        };
        let [user, group] = ids.map(|id| Some(id as u32).filter(|&id| id != u32::MAX));
        Some(Self { path, flags, user, group })
    }
}
