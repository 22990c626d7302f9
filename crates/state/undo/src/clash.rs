//! Finding another writer's changes among those that a rollback would undo.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use causeway_watch::Found;
use rustix::fs::FileType;

use crate::disk::{Entry, in_parallel};
use crate::ledger::Trust;
use crate::past::{Past, Whereabouts};
use crate::record::{FileId, Shape, Volumes, Was};

pub struct Clash {
    pub name: PathBuf,
    /// What happened to it, as in "has grown".
    pub evidence: &'static str,
    /// False if a lost node's unwritten ledger could explain it.
    pub is_certain: bool,
}

pub fn find(past: &Past, root: &Path) -> io::Result<Vec<Clash>> {
    let volumes = Mutex::new(Volumes::new(Found::at(root.into())?.device()));
    let in_files =
        in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| in_file(past, id, &old.name))?;
    let at_names = in_parallel(&Vec::from_iter(&past.names), |&(name, &was)| {
        at_name(past, name, was, &volumes)
    })?;
    Ok(in_files.into_iter().chain(at_names).flatten().collect())
}

fn certain(name: &Path, evidence: &'static str) -> Option<Clash> {
    Some(Clash { name: name.into(), evidence, is_certain: true })
}

fn in_file(past: &Past, id: FileId, name: &Path) -> io::Result<Option<Clash>> {
    let found = match past.locate(id)? {
        Whereabouts::Kept(path) => Found::named(path.into())?,
        Whereabouts::InPlace(entry) => Found::named(entry.path.clone())?,
        Whereabouts::New => return Ok(None),
        Whereabouts::Gone => return Ok(certain(name, "has been moved, removed or replaced")),
    };
    Ok(in_bytes(past, name, id, &found))
}

fn at_name(
    past: &Past,
    name: &Path,
    was: Was,
    volumes: &Mutex<Volumes>,
) -> io::Result<Option<Clash>> {
    let Some((entry, found)) = Entry::taken(name)? else { return Ok(None) };
    if found.kind() == FileType::Directory && !matches!(was, Was::Directory { .. }) {
        for inner in entry.path.read_dir()? {
            let inner = name.join(inner?.file_name());
            if !past.names.contains_key(&inner) {
                return Ok(certain(&inner, "has been put into a directory that the job made"));
            }
        }
    }
    let id = volumes.lock().unwrap().identify(&found, name);
    // An empty file holds nobody's bytes, and the tally under its number may be a removed file's.
    let is_harmless = past.kept.contains_key(&id) || found.stat.stx_size == 0;
    Ok(if is_harmless { None } else { in_bytes(past, name, id, &found) })
}

fn in_bytes(past: &Past, name: &Path, id: FileId, found: &Found) -> Option<Clash> {
    let (now, trust) = (Shape::of(found), past.account.trust);
    let tally = past.account.files.get(&id).copied().unwrap_or_default();
    let old_size = past.files.get(&id).map_or(0, |old| old.shape.size);
    let is_restamped = past.files.get(&id).is_none_or(|old| old.shape.modified != now.modified);
    let is_stamped_later =
        is_restamped && tally.stamp_max > 0 && now.modified.as_millis() > tally.stamp_max.into();
    let evidence = if found.kind() != FileType::RegularFile {
        return None;
    } else if now.size > old_size.max(tally.end).saturating_add(tally.appended) {
        "holds more than the job wrote"
    } else if trust == Trust::Local && (is_stamped_later || tally.saw_other) {
        "was changed when the job was not writing it"
    } else {
        return None;
    };
    Some(Clash { name: name.into(), evidence, is_certain: trust > Trust::Partial })
}
