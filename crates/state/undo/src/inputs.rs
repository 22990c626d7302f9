//! The files that the job has read since a snapshot, and the links that led to them. A replay must find each as it was.
//!
//! An interval has at most two records for a name, however often it is opened: the first version that was
//! read, and one that differs from it.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use causeway_watch::Found;
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::course::Series;
use crate::disk::{self, in_parallel};
use crate::identity::hash;
use crate::interval::Interval;
use crate::ledger::stamp_of;
use crate::listings::numbering::Numbering;
use crate::record::{Key, NameId};
use crate::rollback::Rollback;
use crate::samples::{Change, Sample};
use crate::{listings, open_files};

/// A larger file is known only by its [`Stamp`].
pub const HASHED_BYTES_MAX: u64 = 1 << 20;

/// Linux follows no more in one path.
const LINKS_MAX: usize = 40;

/// Past this many paths a writer forgets what it has noted, and asks the store again.
const REMEMBERED_MAX: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub inode: u64,
    pub size: u64,
    modified: u64,
}

impl Stamp {
    pub fn of(file: &Found) -> Self {
        Self { inode: file.stat.stx_ino, size: file.stat.stx_size, modified: stamp_of(file) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Version {
    stamp: Stamp,
    /// The hash of a small file's bytes, or of a link's text.
    contents: Option<u128>,
    pub is_link: bool,
    pub read_at: SystemTime,
}

impl Version {
    fn of(file: &Found) -> Self {
        let read = || {
            let mut bytes = Vec::new();
            File::open(&file.path)?.take(HASHED_BYTES_MAX).read_to_end(&mut bytes).map(|_| bytes)
        };
        let bytes = match file.kind() {
            FileType::Symlink => {
                file.path.read_link().ok().map(|it| it.into_os_string().into_vec())
            }
            FileType::RegularFile if file.stat.stx_size <= HASHED_BYTES_MAX => read().ok(),
            _ => None,
        };
        let contents = bytes.map(|bytes| hash(&bytes));
        let is_link = file.kind() == FileType::Symlink;
        Self { stamp: Stamp::of(file), contents, is_link, read_at: SystemTime::now() }
    }

    fn equals(&self, other: &Self) -> bool {
        self.stamp == other.stamp || self.contents.is_some() && self.contents == other.contents
    }

    fn describes(&self, file: &Found) -> bool {
        self.stamp == Stamp::of(file) || self.equals(&Self::of(file))
    }
}

/// The paths that one writer has noted in the open interval, and what each led to.
#[derive(Default)]
pub struct Noted(HashSet<(NameId, Stamp)>);

impl Noted {
    pub fn has(&self, file: &Found) -> bool {
        self.0.contains(&(NameId::of(&file.path), Stamp::of(file)))
    }

    pub fn add(&mut self, file: &Found) {
        if self.0.len() >= REMEMBERED_MAX {
            self.0.clear();
        }
        self.0.insert((NameId::of(&file.path), Stamp::of(file)));
    }
}

/// The links on a file's path, and the file itself, each under its name. An empty file is left out: like an
/// absent one it has nothing to read, and serves as a flag.
pub fn on_the_way_to(file: &Found) -> Vec<Found> {
    let parts = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let (mut left, mut name, mut inputs) = (parts(&file.path), PathBuf::new(), Vec::new());
    while let Some(part) = left.pop().filter(|_| inputs.len() <= LINKS_MAX) {
        match part.to_str() {
            Some(".") => {}
            Some("..") => _ = name.pop(),
            _ => name.push(part),
        }
        if let Ok(text) = name.read_link() {
            let Ok(link) = Found::named(name.clone()) else { return inputs };
            inputs.push(link);
            name.pop();
            left.extend(parts(&text));
        }
    }
    let has_bytes = |it: &Found| it.kind() == FileType::RegularFile && it.stat.stx_size > 0;
    if file.kind() == FileType::RegularFile {
        inputs.extend(Found::named(name).ok().filter(has_bytes));
    }
    inputs
}

/// Notes that the job is about to read this.
pub fn note(interval: &Interval, input: &Found) -> io::Result<()> {
    let (name, id) = (&input.path, NameId::of(&input.path));
    let is_known = interval.has(Key::Input(id))?
        && (interval.has(Key::OtherInput(id))?
            || interval.read::<Version>(Key::Input(id))?.0.describes(input));
    if is_known { Ok(()) } else { offer(interval, Version::of(input), name) }
}

pub fn offer(interval: &Interval, version: Version, name: &Path) -> io::Result<()> {
    let id = NameId::of(name);
    if !interval.offer(Key::Input(id), version, name)?.equals(&version) {
        interval.offer(Key::OtherInput(id), version, name)?;
    }
    Ok(())
}

/// How the inputs differ from what the job read.
#[derive(Default)]
pub struct Changes {
    /// What stops a replay, in words.
    pub causes: BTreeSet<String>,
    /// Open files that a feed has added to.
    grown: BTreeSet<PathBuf>,
    /// Files of which the job may have looked at an older version by a shared mapping, or by `stat`.
    revised: BTreeSet<PathBuf>,
    pub series: Vec<Series>,
    pub numberings: Vec<Numbering>,
}

impl Changes {
    /// What a replay would find sooner than the job did, in words.
    pub fn additions(&self) -> impl Iterator<Item = String> {
        let growth = |name: &PathBuf| format!("another process has added to {}", name.display());
        let revision = |name: &PathBuf| {
            format!("another process has written {}, which the job reads", name.display())
        };
        (self.grown.iter().map(growth))
            .chain(self.revised.iter().map(revision))
            .chain(self.series.iter().map(Series::describe))
            .chain(self.numberings.iter().map(Numbering::describe))
    }
}

/// Inputs that the job has changed itself are left out, since the rollback takes them back or finds a clash.
///
/// So are the versions that were open or mapped at the snapshot. The images answer for those, and every move
/// and snapshot opens them again. But a descriptor or mapping shows what is written to its file, and reads
/// are not seen, so such a file must still have the bytes that it had.
pub fn changes(rollbacks: &[Rollback]) -> io::Result<Changes> {
    let mut changes = Changes::default();
    let Some(first) = rollbacks.first() else { return Ok(changes) };
    let in_use = HashSet::<_>::from_iter(open_files::stamps(first.first_interval())?);
    let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
    let files = || pasts.iter().flat_map(|past| &past.files);
    let edited_names: HashSet<_> = files().map(|(_, old)| &old.name).collect();
    // What the console prints is the job's doing too.
    let logs = ["/proc/self/fd/1", "/proc/self/fd/2"].map(|path| Found::at(path.into()));
    let logs = logs.into_iter().flatten().filter(|log| log.kind() == FileType::RegularFile);
    let edited_inodes: HashSet<_> =
        files().map(|(id, _)| id.inode).chain(logs.map(|log| log.stat.stx_ino)).collect();
    let is_untouched = |name: &PathBuf| {
        !edited_names.contains(name) && !pasts.iter().any(|past| past.names.contains_key(name))
    };
    let readable = open_files::readable(first.first_interval())?.into_iter();
    let mut open = HashSet::<(PathBuf, _)>::from_iter(readable.map(|(name, it)| (name.into(), it)));
    open.retain(|(name, it)| is_untouched(name) && !edited_inodes.contains(&it.stamp.inode));
    let (open, mut grown_inodes) = (Vec::from_iter(open), HashSet::new());
    let compare = |(name, then): &(PathBuf, Sample)| {
        Ok(disk::look(name)?.and_then(|now| then.change_to(&now)))
    };
    for ((name, then), change) in open.iter().zip(in_parallel(&open, compare)?) {
        if change == Some(Change::Growth) {
            changes.grown.insert(name.clone());
            grown_inodes.insert(then.stamp.inode);
        } else if change == Some(Change::Other) {
            let cause = "has been changed by another process while a rank could read it";
            changes.causes.insert(format!("{} {cause}", name.display()));
        }
    }
    for (name, then) in HashSet::<_>::from_iter(open_files::shared(first.first_interval())?) {
        let name = PathBuf::from(name);
        let now = disk::look(&name)?.map(|now| Stamp::of(&now));
        let is_revised = now.is_some_and(|now| now.inode == then.inode && now != then);
        if is_revised && !edited_inodes.contains(&then.inode) {
            changes.revised.insert(name);
        }
    }

    let inputs = || pasts.iter().flat_map(|past| &past.inputs);
    let check = |&(name, versions): &(&PathBuf, &Vec<Version>)| {
        let now = disk::look(name)?;
        let is_found = |version: &Version, now: &Found| {
            let inode = version.stamp.inode;
            let is_explained = edited_inodes.contains(&inode) || grown_inodes.contains(&inode);
            now.stat.stx_ino == inode && is_explained || version.describes(now)
        };
        let is_fit = versions.iter().all(|version| {
            in_use.contains(&(name.into(), version.stamp))
                || now.as_ref().is_some_and(|now| is_found(version, now))
        });
        let cause =
            "has been changed, replaced or removed by another process after the job read it";
        Ok((!is_fit).then(|| format!("{} {cause}", name.display())))
    };
    let untouched = Vec::from_iter(inputs().filter(|(name, _)| is_untouched(name)));
    changes.causes.extend(in_parallel(&untouched, check)?.into_iter().flatten());

    let used_names = in_use.iter().map(|(name, _)| name.as_ref());
    let used_names =
        HashSet::<_>::from_iter(used_names.chain(edited_names.iter().map(|it| it.as_path())));
    let mut chosen = Vec::from_iter(inputs().map(|(name, it)| (name.as_path(), it[0])));
    chosen.retain(|(name, _)| !used_names.contains(name) && !listings::is_made(name, &pasts));
    changes.series = Series::find(&chosen, &pasts);
    changes.numberings = Numbering::find(&pasts)?;

    let began = first.first_interval().stamp()?;
    for &(name, Version { stamp, .. }) in &chosen {
        // A file from a host with a wrong clock may be dated after every snapshot.
        let has_changed = |now: Found| now.stat.stx_ctime.tv_sec as u64 >= began / 1_000_000_000;
        if stamp.modified > began
            && !edited_inodes.contains(&stamp.inode)
            && listings::listed_without(name, &pasts).is_none()
            && disk::look(name)?.is_some_and(has_changed)
        {
            changes.revised.insert(name.into());
        }
    }
    Ok(changes)
}
