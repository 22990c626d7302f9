//! How leases hold against the ranks that reach the job's directories directly.
//!
//! Home sends each such node the list of leased files. Its agent puts that where keepers can read it, and
//! reports the files that its ranks already hold. A keeper sees each file call of its rank before the call
//! runs, and has home recall any lease that is in the way.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_watch::{Call, Found};
use causeway_wire::{JobId, codec};
use serde::{Deserialize, Serialize};

use crate::protocol::MountRequest;
use crate::remote::caller;

/// The console's service for [`Inquiry`]s.
pub const LEASE_SERVICE: &str = "leases";

const RETRY_DELAY: Duration = Duration::from_millis(50);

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
    /// Home answers `()` once nobody else appends to this file on NFS. The agent says `()` when its rank has.
    AppendTurn(Touch),
}

/// A use of the file that has this inode number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Touch(pub(crate) u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Watchlist {
    /// Goes up when a file is added.
    pub version: u64,
    /// By inode.
    pub(crate) files: BTreeSet<u64>,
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
        let mut clashes = ranks.and_then(held).unwrap_or_else(|| self.use_of_all());
        clashes.retain(|&touch| self.bars(touch));
        Survey::Done { version: self.version, clashes }
    }

    fn bars(&self, touch: Touch) -> bool {
        self.files.contains(&touch.0)
    }

    fn use_of_all(&self) -> Vec<Touch> {
        self.files.iter().copied().map(Touch).collect()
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
}

impl LeaseGuard {
    pub fn new(plan: GuardPlan) -> Self {
        Self { plan, list: None }
    }

    fn refresh(&mut self) {
        // A list that has vanished with the agent's disk still holds.
        let is_newest = |(_, file): &(_, File)| file.metadata().is_ok_and(|file| file.nlink() > 0);
        if !self.list.as_ref().is_some_and(is_newest) {
            self.list = load(&self.plan.watchlist).or(self.list.take());
        }
    }

    /// The inode numbers of the only files at which a look must be seen.
    pub fn barred_looks(&mut self) -> Vec<u64> {
        self.refresh();
        self.list.iter().flat_map(|(list, _)| &list.files).copied().collect()
    }

    /// Returns when no lease is in the way of the call.
    pub fn before(&mut self, call: &Call) {
        self.refresh();
        let Some((list, _)) = self.list.as_ref().filter(|(list, _)| !list.files.is_empty()) else {
            return;
        };
        let named = |path: &PathBuf| Found::at(path.clone()).ok();
        let files = match call {
            Call::Look(path) | Call::Create(path) | Call::Remove(path) => {
                Vec::from_iter(named(path))
            }
            Call::Rename { from, to } => [from, to].into_iter().filter_map(named).collect(),
            Call::Link { file, .. } | Call::Edit(file, _) => vec![file.clone()],
            Call::Hidden(_) => return list.use_of_all().into_iter().for_each(|it| self.recall(it)),
            _ => return,
        };
        for file in files.iter().filter(|file| list.bars(Touch(file.stat.stx_ino))) {
            self.recall(Touch(file.stat.stx_ino));
            // An NFS client has the size from before the holder's last writes.
            let _ = file.afresh();
        }
    }

    /// The turn lasts until the connection is closed.
    pub fn turn_to_append(&self, inode: u64) -> UnixStream {
        self.await_answer(&MountRequest::AppendTurn(self.plan.job, Touch(inode)))
    }

    fn recall(&self, touch: Touch) {
        self.await_answer(&MountRequest::Recall(self.plan.job, touch));
    }

    fn await_answer(&self, request: &MountRequest) -> UnixStream {
        let ask = || {
            let mut agent = UnixStream::connect(&self.plan.agent_socket)?;
            agent.write_all(&codec::frame(request))?;
            agent.read_exact(&mut [0]).map(|()| agent)
        };
        loop {
            match ask() {
                Ok(agent) => return agent,
                // The agent may be restarting.
                Err(_) => std::thread::sleep(RETRY_DELAY),
            }
        }
    }
}

fn load(path: &Path) -> Option<(Watchlist, File)> {
    let (mut file, mut bytes) = (File::open(path).ok()?, Vec::new());
    file.read_to_end(&mut bytes).ok()?;
    Some((codec::decode(&bytes).ok()?, file))
}
