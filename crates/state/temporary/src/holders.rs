//! Finds out whether a process of this node has a file open, or locked.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FlockOperation, Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// To open a file for writing counts as exclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hold {
    Shared,
    Exclusive,
}

impl Hold {
    pub fn excludes(self, other: Option<Self>) -> bool {
        other.is_some_and(|other| self.max(other) == Self::Exclusive)
    }

    /// Takes it as a lock, unless that would have to wait.
    pub fn lock(self, file: &File) -> rustix::io::Result<()> {
        let operation = match self {
            Self::Shared => FlockOperation::NonBlockingLockShared,
            Self::Exclusive => FlockOperation::NonBlockingLockExclusive,
        };
        rustix::fs::flock(file, operation)
    }

    /// The strongest among the descriptors of other processes.
    pub fn by_descriptors(path: &Path) -> Option<Self> {
        open_modes(path)
            .map(|it| if it.contains(Mode::WUSR) { Self::Exclusive } else { Self::Shared })
    }

    /// This takes the lock for an instant, so it needs the node's [turn](crate::Journal::take_turn).
    pub fn by_locks(path: &Path) -> Option<Self> {
        path.symlink_metadata().ok().filter(|it| it.is_file() || it.is_dir())?;
        let file = open_plainly(path)?;
        let is_refused = |hold: Self| hold.lock(&file) == Err(Errno::WOULDBLOCK);
        let found = match is_refused(Self::Shared) {
            true => Some(Self::Exclusive),
            false => is_refused(Self::Exclusive).then_some(Self::Shared),
        };
        // A child that was forked meanwhile shares the lock, which closing would not end.
        let _ = file.unlock();
        found
    }
}

/// All that the descriptors of other processes allow. A lease would be quicker, but NFS may grant none.
fn open_modes(path: &Path) -> Option<Mode> {
    let status = path.symlink_metadata().ok().filter(|it| it.is_file())?;
    let mode = |link: fs::DirEntry| {
        // To look at any other file might wait for its server.
        link.path().read_link().ok().filter(|it| it.file_name() == path.file_name())?;
        let file = link.path().metadata().ok()?;
        let mode = Mode::from_raw_mode(link.metadata().ok()?.mode());
        ((file.dev(), file.ino()) == (status.dev(), status.ino())).then_some(mode)
    };
    let pid = |entry: fs::DirEntry| entry.file_name().to_str()?.parse::<u32>().ok();
    let pids = fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(pid);
    let others = pids.filter(|&pid| pid != std::process::id());
    let links = others.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")));
    links.flatten().flatten().filter_map(mode).reduce(Mode::union)
}

pub fn has_bytes(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
}

/// Whether the file holds anything, or a descriptor could read what is written to it. Otherwise it is a mere lock file.
pub fn carries_data(path: &Path) -> bool {
    has_bytes(path) || open_modes(path).is_some_and(|it| it.contains(Mode::RUSR))
}

/// Follows no link, and waits for nothing.
pub fn open_plainly(path: &Path) -> Option<File> {
    let how = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    rustix::fs::open(path, how, Mode::empty()).ok().map(File::from)
}
