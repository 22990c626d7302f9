//! Notes the open files and directories of a snapshot's ranks.

use std::collections::BTreeSet;
use std::io;

use causeway_watch::is_local;

use crate::base::disk::in_parallel;
use crate::base::open_list::{Noted, OpenFile, append, birth_of_store, find, short};
use crate::base::record::{Key, NameId, Was};
use crate::base::scope::UndoScope;
use crate::base::store::interval::Interval;

/// Outside the job's directories, a file that this host does not see is its node's own, and is left out.
pub fn note(interval: &Interval, scope: &UndoScope, named: BTreeSet<OpenFile>) -> io::Result<()> {
    let store = birth_of_store(interval)?;
    let mut list = in_parallel(&Vec::from_iter(named), |file| Ok(Noted::of(file, scope, store)))?;
    list.retain(|it| match &it.state {
        Some(state) => !state.is_directory || scope.may_be_input(it.name()),
        None => scope.is_in_root(it.name()),
    });
    append(interval, list)
}

/// Fails if a file that has a spare has lost its name since its reader stopped, unless the snapshot's `intervals` have
/// recorded that. Another rank may have renamed it. A rollback would take it for a removed input, and the reader would
/// miss what is written later. The next snapshot has the new name. The files are then noted, for a rollback to hand on.
pub fn confirm_names(
    intervals: &[Interval],
    scope: &UndoScope,
    mut spared: BTreeSet<OpenFile>,
) -> io::Result<()> {
    spared.retain(|it| scope.may_be_input(it.0.as_ref()));
    let confirm = |&file: &&OpenFile| {
        if find(file)?.is_some() || was_renamed_since(intervals, file)? {
            return Ok(());
        }
        let name = file.0.display();
        Err(io::Error::other(format!("{name} has just been renamed, removed or replaced")))
    };
    in_parallel(&Vec::from_iter(&spared), confirm)?;
    intervals.first().map_or(Ok(()), |first| note(first, scope, spared))
}

/// Whether the job has taken the name from this very file since the snapshot, so that a rollback gives it back.
fn was_renamed_since(intervals: &[Interval], (name, inode, _): &OpenFile) -> io::Result<bool> {
    let key = Key::Name(NameId::of(name.as_ref()));
    for interval in intervals {
        if interval.has_afresh(key, is_local(interval.store().directory))? {
            return Ok(interval.read::<Was>(key)?.0.inode().map(short) == inode.map(short));
        }
    }
    Ok(false)
}
