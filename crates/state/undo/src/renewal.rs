//! Files that a rollback must not change in place, and whose names therefore go to a copy.
//!
//! One is a file that another process has given a name of its own, as by moving it to an archive. Another is
//! a file that a paused node has mapped or has unsent writes for, or that a paused console is undoing: no check
//! can stop either of them, so what they write must lead nowhere.

use std::collections::{HashMap, HashSet};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use causeway_watch::{Found, Stores};
use rustix::fs::FileType;

use crate::attributes::Attributes;
use crate::disk::{self, Draft, Entry, explain, in_parallel};
use crate::identity::FileId;
use crate::interval::Interval;
use crate::keeping::{self, Annexes, kept_name};
use crate::ledger::{Ledger, Line, Traffic};
use crate::past::{OldFile, Past};
use crate::present::Present;
use crate::record::{Key, NameId, Was};
use crate::store::is_store;

pub struct Renewal {
    id: FileId,
    /// The names that it had at the snapshot, and that the job has not changed.
    pub names: Vec<PathBuf>,
}

/// Changes nothing. `roots` are the job's directories.
pub fn plan(
    past: &Past,
    present: &Present,
    stores: &Stores,
    roots: &[PathBuf],
) -> io::Result<Vec<Renewal>> {
    let (mapped, recorded) = (past.account.still_mapped(), present.names());
    let plan = |&(&id, old): &(&FileId, &OldFile)| {
        let whereabouts = past.locate(id)?;
        let is_plain = !old.shape.has_exempt_name && !past.strays.contains(&id);
        let Some(path) = whereabouts.path().filter(|_| is_plain) else { return Ok(None) };
        let found = Found::named(path.into())?;
        let is_changed = old.has_bytes() || found.stat.stx_size != old.shape.size;
        let links = stores.count(&found).unwrap_or(found.stat.stx_nlink) as usize;
        let unrecorded = links.saturating_sub(recorded.get(&id).map_or(0, Vec::len));
        let has_lost_name = past.names.contains_key(&old.name);
        let untouched_max = (old.shape.links as usize).saturating_sub(has_lost_name.into());
        let is_archived = unrecorded > untouched_max;
        let may_change_late = mapped.contains(&id) || past.account.unflushed.contains(&id);
        let is_due = may_change_late || is_changed && (is_archived || past.is_disturbed);
        if !is_due || found.kind() != FileType::RegularFile {
            return Ok(None);
        }
        let is_it = |(_, it): (_, Found)| it.stat.stx_ino == id.inode;
        let is_in_place = !has_lost_name && Entry::taken(&old.name)?.is_some_and(is_it);
        let mut names = Vec::from_iter(is_in_place.then(|| old.name.clone()));
        let wanted = unrecorded.min(untouched_max);
        if names.len() < wanted && !is_archived {
            names = names_of(|inode| inode == id.inode, roots);
            let is_beside =
                |name: &Path| name.symlink_metadata().is_ok_and(|it| it.dev() == found.device());
            names.retain(|name| is_beside(name) && !past.names.contains_key(name));
        }
        let name = old.name.display();
        match names.len() < wanted {
            true => Err(io::Error::other(format!(
                "{name} must be replaced by a copy, and has other names that cannot be found"
            ))),
            false => Ok(Some(Renewal { id, names })),
        }
    };
    Ok(in_parallel(&Vec::from_iter(&past.files), plan)?.into_iter().flatten().collect())
}

/// Goes through whole trees, and so is only for files that are known to have other names.
pub fn names_of(is_sought: impl Fn(u64) -> bool, roots: &[PathBuf]) -> Vec<PathBuf> {
    let (mut directories, mut names) = (roots.to_vec(), HashSet::new());
    while let Some(directory) = directories.pop() {
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) && !is_store(&entry.file_name()) {
                directories.push(entry.path());
            } else if is_sought(entry.ino()) {
                names.insert(entry.path());
            }
        }
    }
    names.into_iter().collect()
}

/// Records in the last interval that these files lose their names, as if the job had replaced them, and
/// makes the copies. Returns the store's name for each of those.
pub fn prepare(
    renewals: &[Renewal],
    past: &mut Past,
    last: &Interval,
) -> io::Result<HashMap<FileId, PathBuf>> {
    for (id, name) in renewals.iter().flat_map(|it| it.names.iter().map(|name| (it.id, name))) {
        let entry = Entry::at(name)?.ok_or(io::ErrorKind::NotFound)?;
        keeping::keep(last, &entry.path, name, id).map_err(explain("keep", name))?;
        let kept = Annexes::of(&last.store())?.find(last, id)?;
        let denied = || explain("keep", name)(io::ErrorKind::PermissionDenied.into());
        past.kept.insert(id, kept.ok_or_else(denied)?);
        last.offer(Key::Name(NameId::of(name)), Was::File { id, links: None }, name)?;
        past.names.insert(name.clone(), Was::File { id, links: None });
    }
    if !renewals.is_empty() {
        let names = renewals.iter().flat_map(|it| &it.names);
        let lines = names.map(|name| Line::Name(NameId::of(name), Traffic::Changed));
        Ledger::save(last, past.account.trust, lines)?;
    }
    let copy = |&Renewal { id, .. }: &Renewal| {
        let copy = copy_beside(&past.kept[&id]).map_err(explain("copy", &past.files[&id].name))?;
        last.store().note_replaced(id.inode).map(|()| (id, copy))
    };
    Ok(in_parallel(renewals, copy)?.into_iter().collect())
}

/// With its owner and attributes.
pub fn copy_into(file: &Path, directory: &Path) -> io::Result<Draft> {
    let copy = Draft::of(file, 0..u64::MAX, directory)?;
    Attributes::of(file)?.restore(&disk::path_of(copy.file()))?;
    let (old, new) = (file.metadata()?, copy.file().metadata()?);
    if (old.uid(), old.gid()) != (new.uid(), new.gid()) {
        return Err(io::Error::other("the copy would have another owner or group"));
    }
    Ok(copy)
}

/// The copy is named as a kept file is, so that this name is left out of its link count.
fn copy_beside(kept: &Path) -> io::Result<PathBuf> {
    let copy = copy_into(kept, disk::parent(kept))?;
    copy.file().sync_all()?;
    let name = kept.with_file_name(kept_name(copy.file().metadata()?.ino()));
    copy.publish(&name).map(|()| name)
}
