//! The renames by which a rollback gives directories their old names. They can be run again from the start.

use std::ffi::OsString;
use std::fs::DirBuilder;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::disk::{Entry, explain, tolerate};
use crate::identity::FileId;
use crate::passage::Passage;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Moves {
    steps: Vec<Step>,
    /// Where emptied directories may end up. They stay until the last step, so that none of it reuses a number.
    litter: Vec<OsString>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Step {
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

    pub fn run(&self, passage: &Passage) -> io::Result<()> {
        self.steps.iter().try_for_each(|step| match step {
            Step::Make { path, mode } => {
                let entry = Entry::reach(path.as_ref())?;
                passage.confirm()?;
                tolerate(
                    ErrorKind::AlreadyExists,
                    DirBuilder::new().mode(*mode).create(&entry.path),
                )
                .map_err(explain("make", path.as_ref()))
            }
            Step::Shift { id, from, to } => {
                shift(*id, from.as_ref(), to, passage).map_err(explain("move", from.as_ref()))
            }
        })
    }

    pub fn remove_litter(&self) -> io::Result<()> {
        self.litter.iter().try_for_each(|path| {
            tolerate(ErrorKind::NotFound, std::fs::remove_dir(path))
                .map_err(explain("remove", path.as_ref()))
        })
    }
}

fn shift(id: FileId, from: &Path, to: &[OsString], passage: &Passage) -> io::Result<()> {
    let holding = |path: &Path| {
        io::Result::Ok(Entry::taken(path)?.filter(|it| it.1.stat.stx_ino == id.inode))
    };
    let Some((source, _)) = holding(from)?.or(holding(&passage.store().transit(id))?) else {
        return Ok(());
    };
    let mut outcome = Ok(());
    for path in to {
        let target = Entry::reach(path.as_ref())?;
        outcome = passage.rename(&source.path, &target.path, id);
        let is_barred = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::CrossesDevices | ErrorKind::PermissionDenied)
        };
        if !outcome.as_ref().is_err_and(is_barred) {
            break;
        }
    }
    outcome
}
