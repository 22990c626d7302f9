//! Finding another writer's changes among those that a rollback would undo.

use std::io;
use std::path::{Path, PathBuf};

use causeway_watch::Found;
use rustix::fs::FileType;

use crate::disk::Entry;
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

pub fn find(past: &Past) -> io::Result<Vec<Clash>> {
    let (mut clashes, mut volumes) = (Vec::new(), Volumes::default());
    let certain = |name: &Path, evidence| Clash { name: name.into(), evidence, is_certain: true };
    for (&id, old) in &past.files {
        let found = match past.locate(id)? {
            Whereabouts::Kept(path) => Found::named(path.into())?,
            Whereabouts::InPlace(entry) => Found::named(entry.path.clone())?,
            Whereabouts::New => continue,
            Whereabouts::Gone => {
                clashes.push(certain(&old.name, "has been moved, removed or replaced"));
                continue;
            }
        };
        clashes.extend(in_bytes(past, &old.name, id, &found));
    }
    for (name, was) in &past.names {
        let Some((entry, found)) = Entry::taken(name)? else { continue };
        let id = volumes.identify(&found, name);
        if found.kind() == FileType::Directory && !matches!(was, Was::Directory { .. }) {
            for inner in entry.path.read_dir()? {
                let inner = name.join(inner?.file_name());
                if !past.names.contains_key(&inner) {
                    clashes
                        .push(certain(&inner, "has been put into a directory that the job made"));
                }
            }
        } else if !past.kept.contains_key(&id) {
            clashes.extend(in_bytes(past, name, id, &found));
        }
    }
    Ok(clashes)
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
