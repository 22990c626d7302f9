//! How leases hold against the ranks that reach the job's directories directly.
//!
//! Home sends each such node the list of leased files. Its agent puts that where keepers can read it, and
//! reports the files that its ranks already hold. A keeper sees each file call of its rank before the call
//! runs, and has home recall any lease that is in the way.
//!
//! Such a rank may also see what a process outside the job has done, and tell others of it. Its reads are not
//! watched, so a file that it uses at all gets no shared lease.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_watch::{Call, Found};
use causeway_wire::{JobId, codec};
use serde::{Deserialize, Serialize};

use crate::census::Family;
use crate::protocol::{LeaseKind, MountRequest, is_fresh, now_since_1970};
use crate::remote::caller;

/// The console's service for [`Inquiry`]s.
pub const LEASE_SERVICE: &str = "leases";

const RETRY_DELAY: Duration = Duration::from_millis(50);

const TOLD_MAX: usize = 64;

/// An agent's first message.
#[derive(Serialize, Deserialize)]
pub enum Inquiry {
    /// Home then sends [`Watchlist`]s, and the agent [`Survey`]s.
    Follow,
    /// Home answers `()` once no lease is in the way.
    Recall(Touch),
    /// Home answers `()`. The agent then says `true` if it still has no mount, so that all of its node's
    /// sessions from before that answer are dead. Home confirms that with another `()`.
    Unmounted,
    /// Home then asks with a `Duration`, and the agent answers with that and its [`LockWaiter`](crate::LockWaiter)s.
    LockWaits,
}

/// One use of a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Touch {
    pub(crate) inode: u64,
    pub(crate) changes: bool,
    /// When the file last changed, if that is so recent that a process outside the job may also have
    /// changed a leased file, whose holders have yet to notice. The user of this one could tell them.
    pub(crate) fresh_since: Option<Duration>,
}

impl Touch {
    pub(crate) fn of(inode: u64, changes: bool) -> Self {
        Self { inode, changes, fresh_since: None }
    }

    /// For a file that last `changed` at this time since 1970.
    pub(crate) fn of_look(inode: u64, changed: Duration) -> Self {
        Self {
            inode,
            changes: false,
            fresh_since: is_fresh(changed, now_since_1970()).then_some(changed),
        }
    }

    pub(crate) fn of_name(
        path: &Path,
        inode_of: impl FnOnce(&Path) -> Option<u64>,
    ) -> Option<Self> {
        Some(Self::of(Family::of(path.file_name()?).key(inode_of(path.parent()?)?), true))
    }

    pub(crate) fn clashes_with(self, lease: LeaseKind) -> bool {
        self.changes || lease == LeaseKind::Exclusive
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Watchlist {
    /// Goes up when a file is added.
    pub version: u64,
    /// By inode.
    pub(crate) files: BTreeMap<u64, LeaseKind>,
}

#[derive(Serialize, Deserialize)]
pub enum Survey {
    /// This node reaches the files only through its mount.
    Exempt,
    /// Keepers here obey this version. These uses had begun before they did.
    Done { version: u64, clashes: Vec<Touch> },
}

impl Watchlist {
    /// Replaces the file in one step.
    pub fn store(&self, path: &Path) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        file.write_all(&codec::encode(self))?;
        Ok(file.persist(path).map(drop)?)
    }

    /// Looks at what these ranks and their children hold. With no ranks given, all files count as in use.
    pub fn survey(&self, ranks: Option<&[u32]>) -> Survey {
        let held = |ranks: &[u32]| {
            let each = ranks.iter().map(|&rank| caller::held_files(rank));
            each.collect::<io::Result<Vec<_>>>().ok().map(|each| each.concat())
        };
        let mut clashes = ranks.and_then(held).unwrap_or_else(|| self.change_of_all());
        clashes.retain(|&touch| self.bars(touch));
        Survey::Done { version: self.version, clashes }
    }

    fn bars(&self, touch: Touch) -> bool {
        self.files.contains_key(&touch.inode)
    }

    fn has_shared(&self) -> bool {
        self.files.values().any(|&kind| kind == LeaseKind::Shared)
    }

    fn change_of_all(&self) -> Vec<Touch> {
        self.files.keys().map(|&inode| Touch::of(inode, true)).collect()
    }
}

/// Where a keeper finds the watchlist and its agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuardPlan {
    pub job: JobId,
    pub watchlist: PathBuf,
    pub agent_socket: PathBuf,
}

/// A keeper's part.
pub struct LeaseGuard {
    plan: GuardPlan,
    /// With the file that it came from. That has no name left once there is a newer list.
    list: Option<(Watchlist, File)>,
    /// The last looks at fresh changes that home has been told of.
    told: VecDeque<Touch>,
}

impl LeaseGuard {
    pub fn new(plan: GuardPlan) -> Self {
        Self { plan, list: None, told: VecDeque::new() }
    }

    fn refresh(&mut self) {
        // A list that has vanished with the agent's disk still holds.
        let is_newest = |(_, file): &(_, File)| file.metadata().is_ok_and(|file| file.nlink() > 0);
        if !self.list.as_ref().is_some_and(is_newest) {
            self.list = load(&self.plan.watchlist).or(self.list.take());
        }
    }

    /// The inode numbers of the only files at which a look must be seen. Nothing, if every look must be.
    pub fn barred_looks(&mut self) -> Option<Vec<u64>> {
        self.refresh();
        let Some((list, _)) = &self.list else { return Some(Vec::new()) };
        (!list.has_shared()).then(|| list.files.keys().copied().collect())
    }

    /// Returns when no lease is in the way of the call.
    pub fn before(&mut self, call: &Call) {
        self.refresh();
        let Some((list, _)) = self.list.as_ref().filter(|(list, _)| !list.files.is_empty()) else {
            return;
        };
        let touch = |Found { stat, .. }: &Found, changes| match changes {
            true => Touch::of(stat.stx_ino, true),
            false => {
                let changed =
                    Duration::new(stat.stx_ctime.tv_sec.max(0) as u64, stat.stx_ctime.tv_nsec);
                Touch::of_look(stat.stx_ino, changed)
            }
        };
        let named = |path: &PathBuf, changes| {
            Found::at(path.clone()).ok().map(|found| touch(&found, changes))
        };
        let touches = match call {
            Call::Look(path) | Call::Create(path) => Vec::from_iter(named(path, false)),
            Call::Remove(path) => Vec::from_iter(named(path, true)),
            Call::Rename { from, to } => {
                [from, to].into_iter().filter_map(|path| named(path, true)).collect()
            }
            Call::Link { file, .. } | Call::Edit(file, _) => vec![touch(file, true)],
            Call::Name(_)
            | Call::List(_)
            | Call::Reopen(_)
            | Call::Lock { .. }
            | Call::Carry(_)
            | Call::Disarm(_)
            | Call::Execute { .. }
            | Call::Contact(_) => Vec::new(),
            Call::Hidden(_) => list.change_of_all(),
        };
        let names = match call {
            Call::Create(path) | Call::Remove(path) | Call::Link { to: path, .. } => vec![path],
            Call::Rename { from, to } => vec![from, to],
            _ => Vec::new(),
        };
        let inode_of = |directory: &Path| Some(Found::at(directory.into()).ok()?.stat.stx_ino);
        let families = names.into_iter().filter_map(|path| Touch::of_name(path, inode_of));
        for touch in touches.into_iter().chain(families) {
            let is_news =
                touch.fresh_since.is_some() && list.has_shared() && !self.told.contains(&touch);
            if is_news {
                self.told.truncate(TOLD_MAX - 1);
                self.told.push_front(touch);
            } else if !list.bars(touch) {
                continue;
            }
            // The agent may be restarting.
            while self.recall(touch).is_err() {
                std::thread::sleep(RETRY_DELAY);
            }
        }
    }

    fn recall(&self, touch: Touch) -> io::Result<()> {
        let mut agent = UnixStream::connect(&self.plan.agent_socket)?;
        agent.write_all(&codec::frame(&MountRequest::Recall(self.plan.job, touch)))?;
        agent.read_exact(&mut [0])
    }
}

fn load(path: &Path) -> Option<(Watchlist, File)> {
    let (mut file, mut bytes) = (File::open(path).ok()?, Vec::new());
    file.read_to_end(&mut bytes).ok()?;
    Some((codec::decode(&bytes).ok()?, file))
}
