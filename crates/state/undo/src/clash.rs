//! Finding another writer's changes among those that a rollback would undo.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use causeway_watch::Found;
use rangemap::RangeSet;
use rustix::fs::FileType;

use crate::checksums::Extents;
use crate::disk::{Entry, explain, in_parallel, open_as_owner};
use crate::identity::FileId;
use crate::ledger::{Authors, Trust, stamp_of};
use crate::past::{OldFile, Past, Whereabouts};
use crate::present::{Holder, Present};
use crate::record::{BLOCK_BYTES, NameId, Shape, Was};
use crate::retrieval::Retrievals;

pub struct Clash {
    pub name: PathBuf,
    /// What happened to it, as in "has grown".
    evidence: &'static str,
    /// False if a lost node's unwritten ledger could explain it.
    pub is_certain: bool,
    /// The inode, size and stamp of the file, if the evidence lies in those.
    pub state: [u64; 3],
}

impl Clash {
    fn about(self, file: &Found) -> Self {
        Self { state: [file.stat.stx_ino, file.stat.stx_size, stamp_of(file)], ..self }
    }
}

impl fmt::Display for Clash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}, so another process writes there too", self.name.display(), self.evidence)
    }
}

/// It `needs` so much trust in the ledgers to be certain.
fn clash(past: &Past, name: &Path, evidence: &'static str, needs: Trust) -> Option<Clash> {
    Some(Clash {
        name: name.into(),
        evidence,
        is_certain: past.account.trust >= needs,
        state: [0; 3],
    })
}

/// For evidence in a file's bytes. A lost writer's ledger names each file that it has changed and not made, so it
/// leaves no doubt about an older file, or another writer's, that it does not name.
fn clash_in(past: &Past, name: &Path, id: FileId, evidence: &'static str) -> Option<Clash> {
    let account = &past.account;
    let is_older = past.files.get(&id).is_some_and(|old| !past.names.contains_key(&old.name));
    let has_known_maker = account.extents.get(&id).is_some_and(Extents::has_maker);
    let is_named = account.unflushed.contains(&id) || account.with_lost_extents.contains(&id);
    let is_known = (is_older || has_known_maker) && !is_named;
    clash(past, name, evidence, if is_known { Trust::Partial } else { Trust::Sealed })
}

/// By names, sizes and stamps.
pub fn find(past: &Past, present: &Present, retrievals: &Retrievals) -> io::Result<Vec<Clash>> {
    let in_files = in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| {
        in_file(past, retrievals, id, old)
    })?;
    let at_names = in_parallel(&Vec::from_iter(&past.names), |&(name, &was)| {
        at_name(past, name, was, present.0.get(name))
    })?;
    Ok(in_files.into_iter().chain(at_names).flatten().collect())
}

/// A file that the job has begun since the snapshot and another process has taken away, as to an archive.
/// It may have been meant to go on, and a replay would then put its records before the later ones.
pub struct Rotation {
    name: PathBuf,
    /// The job has appended to that file, and then to a new one of its name.
    pub is_certain: bool,
}

impl fmt::Display for Rotation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.name.display();
        write!(
            f,
            "another process has moved or removed {name}, whose records a replay writes again"
        )
    }
}

/// A finished output is none, unless it was appended to or its name was used again.
pub fn find_rotations(past: &Past, present: &Present) -> Vec<Rotation> {
    let appended = past.account.files.iter().filter(|(_, tally)| tally.appended > 0);
    let appended: HashSet<_> = appended.map(|(id, _)| id.inode).collect();
    let at_name = |name: &PathBuf| {
        let holder = present.0.get(name);
        let history = past.account.names.get(&NameId::of(name))?;
        let made = history.made_and_taken(holder.map(|it| it.birth))?;
        let is_series = made.iter().all(|inode| appended.contains(inode));
        let is_file = holder.is_none_or(|it| it.found.kind() == FileType::RegularFile);
        let is_reused = made.len() > 1 && is_file;
        let is_certain = is_series && is_reused && past.account.trust > Trust::Partial;
        (is_series || is_reused).then(|| Rotation { name: name.clone(), is_certain })
    };
    past.names.keys().filter_map(at_name).collect()
}

/// By the bytes that would be put back although the job has not written them.
pub fn find_in_blocks(past: &Past) -> io::Result<Vec<Clash>> {
    let none = RangeSet::new();
    let in_blocks = |&(&id, old): &(&FileId, &OldFile)| {
        let whereabouts = past.locate(id)?;
        let Some(path) = whereabouts.path().filter(|_| old.whole.is_none()) else {
            return Ok(None);
        };
        let ours = past.account.overwritten.get(&id).unwrap_or(&none);
        for (index, saved) in &old.blocks {
            let start = index * BLOCK_BYTES;
            let block = start..old.shape.size.clamp(start, start + BLOCK_BYTES);
            if block.is_empty() || ours.gaps(&block).next().is_none() {
                continue;
            }
            let (before, now) = (read_block(saved, 0)?, read_block(path, start)?);
            let mut gaps = ours
                .gaps(&block)
                .map(|gap| (gap.start - start) as usize..(gap.end - start) as usize);
            if gaps.any(|gap| before.get(gap.clone()) != now.get(gap)) {
                let evidence = "was changed where the job did not write";
                return Ok(clash_in(past, &old.name, id, evidence));
            }
        }
        Ok(None)
    };
    Ok(in_parallel(&Vec::from_iter(&past.files), in_blocks)?.into_iter().flatten().collect())
}

/// By the checksums of the bytes that the job has written, all of which this reads.
pub fn find_by_checksums(past: &Past, present: &Present, is_local: bool) -> io::Result<Vec<Clash>> {
    // Each file's name for the user, and where it is.
    let mut files = HashMap::<FileId, (&Path, &Path)>::new();
    files.extend(present.0.iter().map(|(name, holder)| (holder.id, (&**name, &**name))));
    for (&id, old) in &past.files {
        match past.locate(id)? {
            Whereabouts::Kept(path) => _ = files.entry(id).or_insert((&old.name, path)),
            Whereabouts::InPlace(_) => _ = files.insert(id, (&old.name, &old.name)),
            Whereabouts::New | Whereabouts::Gone => {}
        }
    }
    let shares = in_parallel(&Vec::from_iter(files), |&(id, (name, place))| {
        let has_bytes = |(_, it): &(_, Found)| it.kind().is_file() && it.stat.stx_size > 0;
        let file = past.account.extents.get(&id).zip(Entry::taken(place)?.filter(has_bytes));
        let shares = file.map(|(extents, (entry, _))| extents.shares_in(&entry.path, is_local));
        Ok(Vec::from_iter(shares.into_iter().flatten().map(|share| (id, name, place, share))))
    })?;
    let clashes =
        in_parallel(&Vec::from_iter(shares.iter().flatten()), |(id, name, place, share)| {
            let entry = Entry::at(place)?.ok_or(io::ErrorKind::NotFound)?;
            let is_whole = share.is_in(&entry.path).map_err(explain("read", name))?;
            Ok(clash_in(past, name, *id, "was changed where the job wrote").filter(|_| !is_whole))
        })?;
    Ok(clashes.into_iter().flatten().collect())
}

fn read_block(path: &Path, start: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (open_as_owner(path, File::options().read(true))?, Vec::new());
    file.seek(SeekFrom::Start(start))?;
    file.take(BLOCK_BYTES).read_to_end(&mut bytes).map(|_| bytes)
}

/// Whether this is another process's flag, such as `STOP`, under a name that was free and that the job has
/// used too. It holds nothing that the replay could destroy, so it can stay.
pub fn is_others_flag(past: &Past, name: &Path, holder: &Holder) -> bool {
    let history = past.account.names.get(&NameId::of(name));
    past.names[name] == Was::Absent
        && past.account.trust > Trust::Partial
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
        (None, None) => {
            let clash =
                clash(past, &old.name, "has been moved, removed or replaced", Trust::Partial);
            return Ok(clash.filter(|_| whereabouts.is_gone()));
        }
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

fn at_name(
    past: &Past,
    name: &Path,
    was: Was,
    holder: Option<&Holder>,
) -> io::Result<Option<Clash>> {
    let is_directory = holder.is_some_and(|it| it.found.kind() == FileType::Directory);
    let was_directory = matches!(was, Was::Directory { .. });
    if is_directory
        && !was_directory
        && let Some(entry) = Entry::at(name)?
    {
        for inner in entry.path.read_dir()? {
            let inner = name.join(inner?.file_name());
            // What the job has not asked about can wait in the store, if that is on its disk.
            let can_wait = || {
                holder.is_some_and(|it| it.id.volume == 0)
                    && !past.reads.listings.contains_key(name)
                    && !past.reads.answers.keys().any(|(asked, _)| asked.starts_with(&inner))
            };
            if !past.names.contains_key(&inner) && !can_wait() {
                let evidence = "has been put into a directory that the job made";
                return Ok(clash(past, &inner, evidence, Trust::Partial));
            }
        }
    }
    // An empty file holds nobody's bytes, and the tally under its number may be a removed file's.
    let has_new_bytes =
        |it: &&Holder| !past.kept.contains_key(&it.id) && it.found.stat.stx_size > 0;
    if let Some(clash) =
        holder.filter(has_new_bytes).and_then(|it| in_bytes(past, name, it.id, &it.found))
    {
        return Ok(Some(clash));
    }
    // A directory that stays takes no harm, whoever has made it.
    let birth = holder.filter(|_| !(is_directory && was_directory)).map(|it| it.birth);
    let is_explained = match past.account.names.get(&NameId::of(name)) {
        Some(history) => history.explains(was, birth),
        None => birth.is_none_or(|birth| was.inode() == Some(birth.inode)),
    };
    let evidence = "has stood for a file that the job did not put there";
    let clash = clash(past, name, evidence, Trust::Sealed).filter(|_| !is_explained);
    Ok(clash.map(|clash| holder.iter().fold(clash, |clash, holder| clash.about(&holder.found))))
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
