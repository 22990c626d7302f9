//! The read set holds no answer about a name that the job has filled itself. What other processes have done to those
//! shows only against the ledgers, since a writer cannot tell another rank's change from a stranger's.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use causeway_watch::Found;

use crate::identity::FileId;
use crate::ledger::{Life, Trust};
use crate::record::{Key, NameId, Was};
use crate::rollback::Rollback;

/// The group's and the others' right to read.
const READERS: u32 = 0o044;

/// A lost writer's calls, or those of a rollback that has stopped half-way, would look like a stranger's.
fn can_judge(since: &Rollback) -> bool {
    since.past.account.trust > Trust::Partial && !since.past.is_half_undone
}

/// The names at which the job has met something else than its own calls had left: no file, or one with others' bytes.
pub fn disturbed<'a>(since: &'a Rollback) -> impl Iterator<Item = &'a PathBuf> {
    let past = &since.past;
    let is_older = |id| {
        past.kept.contains_key(&id)
            || past.files.get(&id).is_some_and(|old| !past.names.contains_key(&old.name))
    };
    let overfull = past.account.lives.overfull().filter(|it| !is_older(it.1.id));
    let overfull = HashSet::<_>::from_iter(overfull.map(|it| it.0));
    past.names.keys().filter(move |name| {
        let is_missed = past.reads.missed.contains(*name) && past.is_left_filled(name);
        can_judge(since)
            && (is_missed && !since.present.0.contains_key(*name)
                || overfull.contains(&NameId::of(name)))
    })
}

/// The files that another process has closed to some readers, and that a rollback or its replay would open again.
pub fn closed(since: &Rollback) -> io::Result<Vec<PathBuf>> {
    let (past, mut closed) = (&since.past, Vec::new());
    if !can_judge(since) {
        return Ok(closed);
    }
    let is_narrowed = |id: FileId, now: &Found, old: Option<u32>| {
        let left = past.account.lives.last_mode(Life::of(id, now)).or(old);
        left.is_some_and(|left| left & READERS & !u32::from(now.stat.stx_mode) != 0)
    };
    let old_modes = past.names.values().filter_map(|was| match *was {
        Was::Directory { mode, id, .. } => Some((id, (mode, was))),
        _ => None,
    });
    let old_modes = HashMap::<_, _>::from_iter(old_modes);
    // An older file keeps its mode, unless the job has changed an attribute.
    for (name, holder) in since.present.0.iter().filter(|it| !past.kept.contains_key(&it.1.id)) {
        let old = old_modes.get(&holder.id).filter(|it| it.1.may_be(&holder.birth));
        closed.extend(
            is_narrowed(holder.id, &holder.found, old.map(|it| it.0)).then(|| name.clone()),
        );
    }
    for (&id, old) in
        past.files.iter().filter(|it| past.attributes.contains_key(&Key::Attributes(*it.0)))
    {
        let now = past.locate(id)?.regular()?;
        closed.extend(now.filter(|now| is_narrowed(id, now, None)).map(|_| old.name.clone()));
    }
    Ok(closed)
}
