//! What a rollback stores before its first change, so that any console can finish it.
//!
//! It lies in the snapshot's interval, so the rename that commits the rollback also ends it.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use causeway_watch::Found;
use causeway_wire::{Timeline, codec};
use serde::{Deserialize, Serialize};

use crate::disk;
use crate::identity::FileId;
use crate::inputs::ModeChange;
use crate::inputs::replay::StoredGoals;
use crate::interval::Interval;
use crate::ledger::stamp_of;
use crate::moves::Moves;
use crate::passage::Passage;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    pub timeline: Timeline,
    /// These three can be told only from the files as the ranks left them.
    pub goals: StoredGoals,
    pub mode_changes: Vec<ModeChange>,
    pub warnings: Vec<String>,
    pub successors: HashMap<FileId, Successor>,
    /// Of the directories that it opens to their owner, and whose modes no record has.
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

    pub fn save(&self, interval: &Interval, passage: &Passage) -> io::Result<()> {
        passage.write(&self.stage.place(interval), &codec::encode(self))?;
        disk::sync(&interval.directory)
    }

    pub fn move_directories(&self, interval: &Interval, passage: &Passage) -> io::Result<()> {
        let advance = |from: Stage, to: Stage| {
            passage.confirm()?;
            std::fs::rename(from.place(interval), to.place(interval))
        };
        advance(self.stage, Stage::Moving)?;
        self.moves.run(passage)?;
        advance(Stage::Moving, Stage::Moved)?;
        self.moves.remove_litter()
    }

    /// For a console that takes another's place, before it looks at any name.
    pub fn finish_moves(&self, interval: &Interval, passage: &Passage) -> io::Result<()> {
        match self.stage {
            Stage::Begun => Ok(()),
            Stage::Moving => self.move_directories(interval, passage),
            Stage::Moved => self.moves.remove_litter(),
        }
    }
}
