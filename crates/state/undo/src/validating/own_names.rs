//! The read set holds no answer about a name that the job has filled itself. What other processes have done to those
//! shows only against the intent logs, since a writer cannot tell another rank's change from a stranger's.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use causeway_access::FileId;
use causeway_watch::Found;

use crate::base::intent_log::{Life, Trust};
use crate::base::plan::ModeChange;
use crate::base::record::{Key, NameId, Shape, Was};
use crate::validating::survey::StoreSurvey;

/// The group's and the others' right to read.
const READERS: u32 = 0o044;

/// A lost writer's calls, or those of a rollback that has stopped half-way, would look like a stranger's.
fn can_judge(since: &StoreSurvey) -> bool {
    since.past.account.trust > Trust::Partial && !since.past.is_half_undone
}

/// The names at which the job has met something else than its own calls had left: no file, or one with others' bytes.
pub fn disturbed<'a>(since: &'a StoreSurvey) -> impl Iterator<Item = &'a PathBuf> {
    let past = &since.past;
    // A journal that has given way keeps none of these.
    let originals = HashSet::<_>::from_iter(past.names.values().filter_map(|was| was.file()));
    let is_older = |id| {
        past.kept.contains_key(&id)
            || originals.contains(&id)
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
pub fn closed(since: &StoreSurvey) -> io::Result<Vec<PathBuf>> {
    let narrowed = changed_modes(since)?.into_iter().filter(|it| it.left & READERS & !it.now != 0);
    Ok(narrowed.map(|it| it.name.into()).collect())
}

pub fn changed_modes(since: &StoreSurvey) -> io::Result<Vec<ModeChange>> {
    let (past, mut changes) = (&since.past, Vec::new());
    if !can_judge(since) {
        return Ok(changes);
    }
    let change = |name: &PathBuf, id: FileId, file: &Found, old: Option<u32>| {
        // A call that has not returned has left none.
        let left =
            past.account.lives.last_mode(Life::of(id, file)).or(old).filter(|&it| it != 0)?;
        let (left, now) = (left & 0o7777, Shape::of(file).mode);
        (left != now).then(|| ModeChange { name: name.into(), left, now })
    };
    let old_modes = past.names.values().filter_map(|was| match *was {
        Was::Directory { mode, id, .. } => Some((id, (mode, was))),
        _ => None,
    });
    let old_modes = HashMap::<_, _>::from_iter(old_modes);
    // An older file keeps its mode, unless the job has changed an attribute.
    for (name, holder) in since.present.0.iter().filter(|it| !past.kept.contains_key(&it.1.id)) {
        let old = old_modes.get(&holder.id).filter(|it| it.1.may_be(&holder.birth));
        changes.extend(change(name, holder.id, &holder.found, old.map(|it| it.0)));
    }
    for (&id, old) in
        past.files.iter().filter(|it| past.attributes.contains_key(&Key::Attributes(*it.0)))
    {
        let now = past.locate(id)?.regular()?;
        changes.extend(now.and_then(|now| change(&old.name, id, &now, None)));
    }
    Ok(changes)
}
