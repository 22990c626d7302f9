//! Keeps the ranks of a parted host from missing what they write on their nodes' own disks.
//!
//! A rank is stopped at a name that another node has written. A new directory is made here too instead, and of the
//! calls that race to make one, exactly one succeeds. See `journal/writes-to-a-nodes-own-disk.md`.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_checkpoint::temporary::boot_id;
use causeway_watch::{Intent, Naming};

use super::first_disks::{is_absent, place};
use super::{Manifest, Objection, Plan, is_librarys, takes_name, uses};
use crate::agent::{RETRY_DELAY, Request};
use crate::census::records;
use crate::own_disk::DiskWrite;

/// A neighbour whose `mkdir` has won has only that call left to run. One that takes longer has been killed.
const WINNER_PATIENCE: Duration = Duration::from_secs(60);

/// What the host's ranks have done with a name since they parted.
#[derive(Clone, Copy, Default)]
struct Name {
    /// Another node has made it a directory, with these permissions.
    made_elsewhere: Option<u32>,
    /// In any other way.
    is_written_elsewhere: bool,
    /// So no other node may use it any more.
    is_written_here: bool,
    /// Whether the first record of it in this node's list is this node's own.
    contends: Option<bool>,
}

pub struct ForeignWrites {
    boot: String,
    names: HashMap<PathBuf, Name>,
    /// The directories that hold what other nodes have made or written.
    parents: HashSet<PathBuf>,
    /// The names that have become `is_written_here` since they were last taken.
    own_news: Vec<PathBuf>,
    /// How much of the node's list is in those.
    read_bytes: u64,
}

impl Default for ForeignWrites {
    fn default() -> Self {
        Self {
            boot: boot_id(),
            names: HashMap::new(),
            parents: HashSet::new(),
            own_news: Vec::new(),
            read_bytes: 0,
        }
    }
}

impl ForeignWrites {
    /// A ledger brings what the rank's earlier nodes were told.
    pub fn release(&mut self, manifest: &Manifest) {
        manifest.records().filter_map(DiskWrite::parse).for_each(|write| _ = self.learn(write));
    }

    fn learn(&mut self, write: DiskWrite) -> &mut Name {
        let name = self.names.entry(write.path.into()).or_default();
        if write.boot == self.boot {
            if write.permissions.is_none() && !std::mem::replace(&mut name.is_written_here, true) {
                self.own_news.push(write.path.into());
            }
        } else {
            name.is_written_elsewhere |= write.permissions.is_none();
            name.made_elsewhere = name.made_elsewhere.or(write.permissions);
            self.parents.extend(write.path.parent().map(Into::into));
        }
        name
    }

    fn read_list(&mut self, plan: &Plan) -> Result<(), Objection> {
        let news = plan.agent.disk_list().read_from(self.read_bytes).map_err(unlisted)?;
        self.read_bytes += news.len() as u64;
        for write in records(&news).filter_map(DiskWrite::parse) {
            let is_own = write.boot == self.boot;
            self.learn(write).contends.get_or_insert(is_own);
        }
        Ok(())
    }

    fn name(&self, path: &Path) -> Name {
        self.names.get(path).copied().unwrap_or_default()
    }

    pub fn take_own_news(&mut self) -> impl Iterator<Item = PathBuf> {
        self.own_news.drain(..)
    }

    /// Whether some node has told of this name.
    pub fn knows(&self, path: &Path) -> bool {
        self.names.contains_key(path)
    }

    pub fn is_written_here(&self, path: &Path) -> bool {
        self.name(path).is_written_here
    }

    /// For each name that a call uses.
    pub fn check(&mut self, plan: &Plan, call: &Naming, path: &Path) -> Result<(), Objection> {
        self.refuse_written(plan, call, path)?;
        if self.names.is_empty() {
            return Ok(());
        }
        for step in Vec::from_iter(path.ancestors()).into_iter().rev() {
            let name = self.name(step);
            let Some(permissions) = name.made_elsewhere else { continue };
            if name.is_written_here || !is_absent(step) || is_librarys(call) {
                continue;
            }
            if name.contends != Some(true) || !self.tell(plan, step, Some(permissions)) {
                place(step, permissions).map_err(|_| missed(step))?;
            } else if !(step == path && call.is_for_directory && call.intent == Intent::Make) {
                await_winner(step)?;
            }
        }
        // No other node may make a directory again that has lost its name.
        let takes_directory = takes_name(call) && holds_any(self.names.keys(), path);
        match takes_directory && !self.name(path).is_written_here && !is_librarys(call) {
            true => self.tell_of_write(plan, call, path),
            false => Ok(()),
        }
    }

    fn refuse_written(&mut self, plan: &Plan, call: &Naming, path: &Path) -> Result<(), Objection> {
        self.read_list(plan)?;
        let is_missed = !self.parents.is_empty()
            && (path.ancestors().any(|it| self.name(it).is_written_elsewhere)
                || call.intent == Intent::List && self.parents.contains(path)
                || takes_name(call) && holds_any(self.parents.iter(), path));
        if is_missed && !is_librarys(call) { Err(missed(path)) } else { Ok(()) }
    }

    /// Of two nodes that write one name at once, at least one has the other's record when its own has been heard.
    pub fn tell_of_write(
        &mut self,
        plan: &Plan,
        call: &Naming,
        path: &Path,
    ) -> Result<(), Objection> {
        // This node's other ranks must not make such a directory again either. A file needs no room on the agent's disk.
        if path.is_dir() {
            self.list(plan, path, None)?;
        }
        self.tell(plan, path, None);
        self.refuse_written(plan, call, path)?;
        let name = self.name(path);
        let races_mkdir = name.made_elsewhere.is_some() && !name.is_written_here;
        if races_mkdir { Err(missed(path)) } else { Ok(()) }
    }

    /// If another node wins, the directory is made before the call runs, which so fails as it would have there.
    pub fn before_mkdir(
        &mut self,
        plan: &Plan,
        call: &Naming,
        path: &Path,
    ) -> Result<(), Objection> {
        if self.name(path).is_written_here {
            return Ok(());
        }
        let permissions = uses::permissions(call.thread);
        self.list(plan, path, Some(permissions))?;
        let wins =
            self.name(path).contends == Some(true) && self.tell(plan, path, Some(permissions));
        self.refuse_written(plan, call, path)?;
        match self.name(path).made_elsewhere {
            _ if wins => Ok(()),
            theirs => place(path, theirs.unwrap_or(permissions)).map_err(|_| missed(path)),
        }
    }

    /// Puts this node's own record into its list.
    pub fn list(
        &mut self,
        plan: &Plan,
        path: &Path,
        permissions: Option<u32>,
    ) -> Result<(), Objection> {
        let record = DiskWrite { boot: &self.boot, permissions, path }.record();
        plan.agent.disk_list().add(&record).map_err(unlisted)?;
        self.read_list(plan)
    }

    /// Says whether this node wins the directory, if it contends.
    fn tell(&self, plan: &Plan, path: &Path, permissions: Option<u32>) -> bool {
        let record = DiskWrite { boot: &self.boot, permissions, path }.record();
        plan.agent.ask(&Request::WritesOwnDisk { member: plan.member, record })
    }
}

/// Whether the path is a directory that is one of these names, or lies above one.
fn holds_any<'a>(mut names: impl Iterator<Item = &'a PathBuf>, path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir()) && names.any(|it| it.starts_with(path))
}

/// A loser may have told this rank that the directory exists. To make it here would leave no winner.
fn await_winner(path: &Path) -> Result<(), Objection> {
    let deadline = Instant::now() + WINNER_PATIENCE;
    while is_absent(path) {
        if Instant::now() >= deadline {
            return Err(missed(path));
        }
        std::thread::sleep(RETRY_DELAY);
    }
    Ok(())
}

fn missed(path: &Path) -> Objection {
    Objection::Stop(format!(
        "it used {path:?}, where a rank that began beside it has written on another node's own disk; \
         put that in the job's directory or under --files, or start the job with --ranks-per-host 1"
    ))
}

fn unlisted(error: std::io::Error) -> Objection {
    Objection::Stop(format!("the list of its host's local files cannot be used: {error}"))
}
