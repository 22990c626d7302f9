//! Gives a rebuilt rank its user's other groups back.
//!
//! Its user namespace can map only the primary group. Any other reads as 65534 there, and `chown` to one is
//! invalid. The keeper is outside, so it answers those calls. One that has had to enter such a namespace itself, to give
//! its rank a host, has a [`Deputy`] outside.

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::{AtFlags, CWD, Gid, Mode, OFlags, Uid};

use crate::caller::Caller;
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::thread::{HERE, Thread};

/// What the kernel shows for an id that a namespace lacks.
pub const UNMAPPED: u32 = 65534;

/// A new owner, if any, and a new group.
pub type NewOwner = (Option<u32>, u32);

/// Does [`change_and_read_owner`] in the user namespace that this process began in.
pub type Deputy = Box<dyn Fn(&Path, Option<NewOwner>) -> io::Result<(u32, u32)> + Send + Sync>;

static OUTSIDE: OnceLock<(Groups, Deputy)> = OnceLock::new();

/// Call this just before this process makes a user namespace of its own.
pub fn appoint_deputy(deputy: Deputy) {
    OUTSIDE.get_or_init(|| (Groups::of_this_process(), deputy));
}

pub fn change_and_read_owner(path: &Path, new: Option<NewOwner>) -> io::Result<(u32, u32)> {
    if let Some((user, group)) = new {
        rustix::fs::chown(path, user.map(Uid::from_raw), Some(Gid::from_raw(group)))?;
    }
    Ok(rustix::fs::stat(path).map(|status| (status.st_uid, status.st_gid))?)
}

/// The owner and the group of a file, which this process has `seen` so.
pub fn real_owner(path: &Path, flags: AtFlags, seen: (u32, u32)) -> (u32, u32) {
    let is_hidden = (seen.0 == UNMAPPED || seen.1 == UNMAPPED) && OUTSIDE.get().is_some();
    is_hidden.then(|| reach_owner(path, flags, None).ok()).flatten().unwrap_or(seen)
}

/// A deputy has other mounts, so it gets the file by a descriptor.
fn reach_owner(path: &Path, flags: AtFlags, new: Option<NewOwner>) -> io::Result<(u32, u32)> {
    let follows = !flags.contains(AtFlags::SYMLINK_NOFOLLOW);
    let how =
        OFlags::PATH | OFlags::CLOEXEC | if follows { OFlags::empty() } else { OFlags::NOFOLLOW };
    let file = rustix::fs::openat(CWD, path, how, Mode::empty())?;
    let link = PathBuf::from(format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()));
    match OUTSIDE.get() {
        Some((_, deputy)) => deputy(&link, new),
        None => change_and_read_owner(&link, new),
    }
}

#[derive(Clone)]
pub struct Groups {
    others: Vec<u32>,
    namespace: Option<PathBuf>,
}

impl Groups {
    pub fn of_this_process() -> Self {
        if let Some((outside, _)) = OUTSIDE.get() {
            return outside.clone();
        }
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
        Some(Answer::of(reach_owner(&path, flags, Some((user, group))).map(|_| 0)))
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
