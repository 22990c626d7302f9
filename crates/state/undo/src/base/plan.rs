//! What a rollback stores before its first change, so that any console can finish it.
//!
//! It lies in the snapshot's interval, so the rename that commits the rollback also ends it.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{FileId, Progress};
use causeway_watch::Found;
use causeway_wire::{Timeline, codec};
use serde::{Deserialize, Serialize};

use crate::base::record::stamp_of;
use crate::base::store::Store;
use crate::base::store::interval::Interval;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    pub timeline: Timeline,
    /// The goals, the changed modes and the warnings can be told only from the files as the ranks left them.
    pub goals: StoredGoals,
    pub mode_changes: Vec<ModeChange>,
    pub warnings: Vec<String>,
    pub successors: HashMap<FileId, Successor>,
    /// The old modes of the directories that the rollback opens to their owner, where no record has those.
    pub modes: BTreeMap<OsString, u32>,
    pub moves: Moves,
    /// The file's name says this, since a rename needs no room.
    #[serde(skip)]
    pub stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Begun,
    /// Directories are on their way, so no name can be judged.
    Moving,
    Moved,
}

impl Stage {
    pub fn place(self, interval: &Interval) -> PathBuf {
        interval.directory.join(match self {
            Self::Begun => "plan",
            Self::Moving => "plan.moving",
            Self::Moved => "plan.moved",
        })
    }
}

/// A finished copy of a file as it was at the snapshot, which gets that file's names.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    path: OsString,
    pub inode: u64,
    size: u64,
    stamp: u64,
}

impl Successor {
    pub fn at(path: &Path) -> io::Result<Self> {
        let found = Found::named(path.into())?;
        let (inode, size) = (found.stat.stx_ino, found.stat.stx_size);
        Ok(Self { path: path.into(), inode, size, stamp: stamp_of(&found) })
    }

    pub fn path(&self) -> &Path {
        self.path.as_ref()
    }
}

impl Plan {
    pub fn load(interval: &Interval) -> io::Result<Option<Self>> {
        for stage in [Stage::Begun, Stage::Moving, Stage::Moved] {
            match std::fs::read(stage.place(interval)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                bytes => return Ok(Some(Self { stage, ..codec::decode(&bytes?)? })),
            }
        }
        Ok(None)
    }

    /// The plan of a rollback that has not been committed, and the interval that has it.
    pub fn uncommitted(store: &Store) -> io::Result<Option<(Interval, Self)>> {
        let load = |interval| Some(Self::load(&interval).transpose()?.map(|plan| (interval, plan)));
        store.intervals()?.0.into_iter().find_map(load).transpose()
    }
}

/// Another process's `chmod`, which a rollback undoes together with the job's own work.
#[derive(Clone, Serialize, Deserialize)]
pub struct ModeChange {
    pub name: OsString,
    /// By the job.
    pub left: u32,
    pub now: u32,
}

pub type StoredGoals = Vec<(OsString, Progress)>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Moves {
    pub steps: Vec<Step>,
    /// Where emptied directories may end up. They stay until the last step, so that none of it reuses a number.
    pub litter: Vec<OsString>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    Make {
        path: OsString,
        mode: u32,
    },
    /// It goes to the first of these paths that its disk and its owner allow.
    Shift {
        id: FileId,
        from: OsString,
        to: Vec<OsString>,
    },
}

impl Moves {
    pub fn make(&mut self, path: PathBuf, mode: u32) {
        self.steps.push(Step::Make { path: path.into(), mode });
    }

    pub fn shift(&mut self, id: FileId, from: &Path, to: &[&Path]) {
        self.steps.push(Step::Shift {
            id,
            from: from.into(),
            to: to.iter().map(Into::into).collect(),
        });
    }

    pub fn discard(&mut self, path: PathBuf) {
        self.litter.push(path.into());
    }
}
