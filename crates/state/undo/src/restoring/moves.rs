//! The renames by which a rollback gives directories their old names. They can be run again from the start.

use std::ffi::OsString;
use std::fs::DirBuilder;
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use causeway_access::FileId;

use crate::base::disk::{Entry, explain, tolerate};
use crate::base::plan::{Moves, Plan, Stage, Step};
use crate::base::store::interval::Interval;
use crate::restoring::passage::Passage;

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

fn run(moves: &Moves, passage: &Passage) -> io::Result<()> {
    moves.steps.iter().try_for_each(|step| match step {
        Step::Make { path, mode } => {
            let entry = Entry::reach(path.as_ref())?;
            passage.confirm()?;
            tolerate(ErrorKind::AlreadyExists, DirBuilder::new().mode(*mode).create(&entry.path))
                .map_err(explain("make", path.as_ref()))
        }
        Step::Shift { id, from, to } => {
            shift(*id, from.as_ref(), to, passage).map_err(explain("move", from.as_ref()))
        }
    })
}

fn remove_litter(moves: &Moves) -> io::Result<()> {
    moves.litter.iter().try_for_each(|path| {
        tolerate(ErrorKind::NotFound, std::fs::remove_dir(path))
            .map_err(explain("remove", path.as_ref()))
    })
}

pub fn move_directories(plan: &Plan, interval: &Interval, passage: &Passage) -> io::Result<()> {
    let advance = |from: Stage, to: Stage| {
        passage.confirm()?;
        std::fs::rename(from.place(interval), to.place(interval))
    };
    advance(plan.stage, Stage::Moving)?;
    run(&plan.moves, passage)?;
    advance(Stage::Moving, Stage::Moved)?;
    remove_litter(&plan.moves)
}

/// For a console that takes another's place, before it looks at any name.
pub fn finish_moves(plan: &Plan, interval: &Interval, passage: &Passage) -> io::Result<()> {
    match plan.stage {
        Stage::Begun => Ok(()),
        Stage::Moving => move_directories(plan, interval, passage),
        Stage::Moved => remove_litter(&plan.moves),
    }
}
