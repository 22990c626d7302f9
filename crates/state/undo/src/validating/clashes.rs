//! Finding another writer's changes among those that a rollback would undo.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::FileId;
use causeway_watch::Found;
use rustix::fs::FileType;

use crate::base::disk::{Entry, explain, in_parallel};
use crate::base::intent_log::{Authors, Life, Trust};
use crate::base::old_file::OldFile;
use crate::base::plan::Stage;
use crate::base::record::{BLOCK_BYTES, NameId, Shape, Was, stamp_of};
use crate::base::trail::FileTrail;
use crate::validating::clash::Clash;
use crate::validating::past::{Past, Whereabouts};
use crate::validating::present::{Holder, Present};
use crate::validating::proof;
use crate::validating::retrieval::Retrievals;

impl From<Clash> for io::Error {
    fn from(clash: Clash) -> Self {
        Self::other(clash.to_string())
    }
}

/// It `needs` so much trust in the intent logs to be certain.
fn clash(past: &Past, name: &Path, evidence: &'static str, needs: Trust) -> Option<Clash> {
    Some(Clash {
        name: name.into(),
        evidence,
        is_certain: past.account.trust >= needs,
        is_replacement: false,
        state: [0; 3],
    })
}

/// For evidence in a file's bytes. A lost writer's intent log names each file that it has changed and not made, so it
/// leaves no doubt about an older file that it does not name. For the others, only checksums can tell.
fn clash_in(past: &Past, name: &Path, id: FileId, evidence: &'static str) -> Option<Clash> {
    let is_older = past.files.get(&id).is_some_and(|old| !past.names.contains_key(&old.name));
    let is_known = is_older && !past.account.unflushed.contains(&id);
    let needs = if is_known { Trust::Partial } else { Trust::Sealed };
    clash(past, name, evidence, needs).filter(|clash| clash.is_certain)
}

/// By names, sizes and stamps.
pub fn find(past: &Past, present: &Present, retrievals: &Retrievals) -> io::Result<Vec<Clash>> {
    let in_files = in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| {
        in_file(past, retrievals, id, old)
    })?;
    let at_names = in_parallel(&Vec::from_iter(&past.names), |&(name, &was)| {
        Ok(at_name(past, name, was, present.0.get(name)))
    })?;
    Ok(in_files.into_iter().chain(at_names).flatten().collect())
}

/// A file that the job has begun since the snapshot and another process has taken away, as to an archive.
/// It may have been meant to go on, and a replay would then put its records before the later ones.
pub struct Rotation {
    name: PathBuf,
    deed: &'static str,
    /// The job has appended to that file, and then to a new one of its name.
    pub is_certain: bool,
}

impl fmt::Display for Rotation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, deed) = (self.name.display(), self.deed);
        write!(f, "another process has {deed} {name}, whose records a replay writes again")
    }
}

/// A finished output is none, unless it was appended to or its name was used again.
pub fn find_rotations(past: &Past, present: &Present) -> Vec<Rotation> {
    let appended = past.account.files.iter().filter(|(_, tally)| tally.appended > 0);
    let appended: HashSet<_> = appended.map(|(id, _)| id.inode).collect();
    let at_name = |name: &PathBuf| {
        let holder = present.0.get(name);
        if holder.is_some_and(|it| is_emptied_by_another(past, it)) {
            return Some(Rotation { name: name.clone(), deed: "emptied", is_certain: false });
        }
        let history = past.account.names.get(&NameId::of(name))?;
        let made = history.made_and_taken(holder.map(|it| it.birth))?;
        let is_series = made.iter().all(|inode| appended.contains(inode));
        let is_file = holder.is_none_or(|it| it.found.kind() == FileType::RegularFile);
        let is_reused = made.len() > 1 && is_file;
        let is_certain = is_series && is_reused && past.account.trust > Trust::Partial;
        (is_series || is_reused).then(|| Rotation {
            name: name.clone(),
            deed: "moved or removed",
            is_certain,
        })
    };
    past.names.keys().filter_map(at_name).collect()
}

/// As by logrotate's `copytruncate`. Any other cut of a new file shows in its stamp.
fn is_emptied_by_another(past: &Past, Holder { found, id, .. }: &Holder) -> bool {
    let tally = past.account.lives.tally(Life::of(*id, found));
    found.kind().is_file() && found.stat.stx_size == 0 && tally.size_max > 0 && !tally.is_emptied
}

/// Each file whose bytes a rollback would undo: its name for the user, and where it is.
fn changed_files<'a>(
    past: &'a Past,
    present: &'a Present,
    was_written: impl Fn(&FileId) -> bool,
) -> io::Result<HashMap<FileId, (&'a Path, &'a Path)>> {
    let is_changed =
        |id| !past.kept.contains_key(id) || past.files.contains_key(id) || was_written(id);
    let holders = present.0.iter().filter(|(_, holder)| is_changed(&holder.id));
    let mut files: HashMap<_, _> =
        holders.map(|(name, holder)| (holder.id, (&**name, &**name))).collect();
    for (&id, old) in &past.files {
        match past.locate(id)? {
            Whereabouts::Kept(path) => _ = files.entry(id).or_insert((&old.name, path)),
            Whereabouts::InPlace(_) => _ = files.insert(id, (&old.name, &old.name)),
            Whereabouts::New | Whereabouts::Gone => {}
        }
    }
    Ok(files)
}

/// The files that may hold stores which no call has shown.
pub fn find_mapped(past: &Past, present: &Present) -> io::Result<Vec<PathBuf>> {
    let mapped = past.account.was_mapped();
    if mapped.is_empty() {
        return Ok(Vec::new());
    }
    let is_restamped = |id, place: &Path| {
        let now = Found::named(place.into()).ok().map(|found| Shape::of(&found).modified);
        now != past.files.get(id).map(|old| old.shape.modified)
    };
    let files = changed_files(past, present, |id| mapped.contains(id))?;
    let stored =
        files.iter().filter(|(id, (_, place))| mapped.contains(id) && is_restamped(*id, place));
    Ok(stored.map(|(_, &(name, _))| name.into()).collect())
}

/// Reads all that a rollback would undo. Returns the files in which some of that cannot be shown to be the job's,
/// each with a clash if it is sure to be another's.
pub fn find_by_checksums(
    past: &Past,
    present: &Present,
    file_trails: &HashMap<FileId, FileTrail>,
    is_local: bool,
) -> io::Result<Vec<(PathBuf, Option<Clash>)>> {
    let (none, mapped) = (FileTrail::default(), past.account.was_mapped());
    let in_file = |&(id, (name, place)): &(FileId, (&Path, &Path))| {
        let has_bytes = |(_, it): &(_, Found)| it.kind().is_file() && it.stat.stx_size > 0;
        let Some((entry, found)) = Entry::taken(place)?.filter(has_bytes) else { return Ok(None) };
        // The record under a new file's number may be an earlier file's.
        let (old, file_trail) = (past.files.get(&id), file_trails.get(&id));
        let old_size = match old {
            Some(old) if past.locate(id)?.path().is_some() => old.shape.size,
            _ => 0,
        };
        if old_size == found.stat.stx_size && !old.is_some_and(OldFile::has_bytes) {
            return Ok(None);
        }
        let bytes =
            proof::unexplained(&entry.path, file_trail.unwrap_or(&none), (old, old_size), is_local);
        Ok(bytes.map_err(explain("read", name))?.map(|bytes| {
            let clash = clash_in(past, name, id, "was changed where the job wrote");
            (name.into(), clash.filter(|_| bytes.is_over_the_jobs && !mapped.contains(&id)))
        }))
    };
    let files = Vec::from_iter(changed_files(past, present, |id| file_trails.contains_key(id))?);
    Ok(in_parallel(&files, in_file)?.into_iter().flatten().collect())
}

/// Why such a file rules a rollback out, and what the user can do.
pub fn explain_unproved(name: &Path) -> String {
    format!(
        "{} was changed where no recorded call of the job's wrote, as through a mapping; \
         if no other process writes there, give it or its directory to --feed",
        name.display()
    )
}

/// Whether this is another process's flag, such as `STOP`, under a name that was free and that the job has
/// used too. It holds nothing that the replay could destroy, so it can stay.
pub fn is_others_flag(past: &Past, name: &Path, holder: &Holder) -> bool {
    let history = past.account.names.get(&NameId::of(name));
    past.names.get(name) == Some(&Was::Absent)
        && past.account.has_all_arrivals()
        && holder.found.kind() == FileType::RegularFile
        && holder.found.stat.stx_size == 0
        && history.is_some_and(|history| {
            history.explains(Was::Absent, None)
                && !history.explains(Was::Absent, Some(holder.birth))
        })
}

fn in_file(
    past: &Past,
    retrievals: &Retrievals,
    id: FileId,
    old: &OldFile,
) -> io::Result<Option<Clash>> {
    let whereabouts = past.locate(id)?;
    let found = match (whereabouts.path(), retrievals.source(id)) {
        (Some(path), _) => Found::named(path.into())?,
        (None, Some(source)) => Found::at(source)?.afresh()?,
        (None, None) if past.successor(id).is_some() => return Ok(None),
        (None, None) => return Ok(whereabouts.is_gone().then(|| Clash::of_lost_file(&old.name))),
    };
    let (size, old_size) = (found.stat.stx_size, old.shape.size);
    let mut lost = size / BLOCK_BYTES..old_size.div_ceil(BLOCK_BYTES);
    if size < old_size && old.whole.is_none() && lost.any(|index| !old.blocks.contains_key(&index))
    {
        return Ok(
            clash(past, &old.name, "has been cut short", Trust::Partial).map(|it| it.about(&found))
        );
    }
    Ok(in_bytes(past, &old.name, id, &found))
}

fn at_name(past: &Past, name: &Path, was: Was, holder: Option<&Holder>) -> Option<Clash> {
    // An empty file holds nobody's bytes, and the tally under its number may be a removed file's.
    let has_new_bytes =
        |it: &&Holder| !past.kept.contains_key(&it.id) && it.found.stat.stx_size > 0;
    if let Some(clash) =
        holder.filter(has_new_bytes).and_then(|it| in_bytes(past, name, it.id, &it.found))
    {
        return Some(clash);
    }
    // A rollback makes a removed directory anew.
    let may_be_remade = |it: &Holder| {
        let are_moved =
            past.plan.as_ref().map_or(past.is_half_undone, |plan| plan.stage == Stage::Moved);
        are_moved && it.found.kind().is_dir() && matches!(was, Was::Directory { .. })
    };
    let birth = holder.filter(|it| !may_be_remade(it)).map(|it| it.birth);
    let is_explained = match past.account.names.get(&NameId::of(name)) {
        Some(history) => history.explains(was, birth),
        None => birth.is_none_or(|birth| was.may_be(&birth)),
    };
    let evidence = "has stood for a file that the job did not put there";
    let clash = clash(past, name, evidence, Trust::Sealed).filter(|_| !is_explained);
    clash.map(|clash| holder.iter().fold(clash, |clash, holder| clash.about(&holder.found)))
}

fn in_bytes(past: &Past, name: &Path, id: FileId, found: &Found) -> Option<Clash> {
    let (now, old) = (Shape::of(found), past.files.get(&id).map(|old| old.shape));
    let (tally, old_size) = (past.account.files.get(&id), old.map_or(0, |old| old.size));
    let size_max = tally.map_or(old_size, |tally| {
        old_size.max(tally.end).saturating_add(tally.appended).min(tally.size_max)
    });
    let is_restamped = old.is_none_or(|old| old.modified != now.modified);
    let has_later_stamp = tally.is_some_and(|it| is_restamped && stamp_of(found) > it.stamp_max);
    // A writer on another host tells the others no stamps.
    let knows_strangers = past.account.trust == Trust::Local;
    let was_seen = tally.is_some_and(|it| {
        it.saw_other && it.authors != Authors::Several || it.saw_stranger && knows_strangers
    });
    if found.kind() != FileType::RegularFile {
        None
    } else if now.size > size_max {
        clash_in(past, name, id, "holds more than the job wrote").map(|it| it.about(found))
    } else if has_later_stamp || was_seen {
        let clash = clash_in(past, name, id, "was changed when the job was not writing it");
        clash.map(|it| if was_seen { it } else { it.about(found) })
    } else {
        None
    }
}
