//! Gives a rebuilt rank its user's other groups back.
//!
//! Its user namespace can map only the primary group. Any other reads as 65534 there, and `chown` to one is
//! invalid. The keeper is outside, so it answers those calls.

use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, Gid, Uid};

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
    pub fn change_owner(&self, thread: Thread, data: &libc::seccomp_data) -> Option<Answer> {
        let [first, second, third, fourth, fifth, _] = data.args;
        let unfollowed = libc::AT_SYMLINK_NOFOLLOW as u64;
        let ((directory, address), [user, group], flags) = match data.nr.into() {
            _ if data.arch != ARCHITECTURE => return None,
            libc::SYS_chown => ((HERE, first), [second, third], 0),
            libc::SYS_lchown => ((HERE, first), [second, third], unfollowed),
            libc::SYS_fchown => ((first, 0), [second, third], 0),
            libc::SYS_fchownat => ((first, second), [third, fourth], fifth),
            _ => return None,
        };
        if !self.is_hidden(group as u32, thread) {
            return None;
        }
        let path = thread.path(directory, address).ok()?;
        // An empty path stands for a descriptor, which is reached through a link in `/proc`.
        let is_descriptor = path == thread.descriptor(directory);
        if is_descriptor && address != 0 && flags as i32 & libc::AT_EMPTY_PATH == 0 {
            return None;
        }
        let flags = AtFlags::from_bits_retain(if is_descriptor { 0 } else { flags as u32 });
        let user = Some(user as u32).filter(|&user| user != u32::MAX).map(Uid::from_raw);
        let changed =
            rustix::fs::chownat(CWD, path, user, Some(Gid::from_raw(group as u32)), flags);
        Some(Answer::of(changed.map(|()| 0).map_err(Into::into)))
    }
}
