//! The files that the job has read since a snapshot, and the links that led to them. A replay must find each as it was.
//!
//! An interval has at most two records for a name, however often it is opened: the first version that was
//! read, and one that differs from it.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use causeway_watch::Found;
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};

use crate::disk::{self, in_parallel};
use crate::identity::hash;
use crate::interval::Interval;
use crate::ledger::stamp_of;
use crate::record::{Key, NameId};
use crate::rollback::Rollback;
use crate::{listings, open_files};

/// A larger file is known only by its [`Stamp`].
const HASHED_BYTES_MAX: u64 = 1 << 20;

/// Linux follows no more in one path.
const LINKS_MAX: usize = 40;

/// Past this many paths a writer forgets what it has noted, and asks the store again.
const REMEMBERED_MAX: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    inode: u64,
    size: u64,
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
        Self { stamp: Stamp::of(file), contents: bytes.map(|bytes| hash(&bytes)) }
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

/// What stops a replay, for each input that is not as the job read it. Those that the job has changed itself
/// are left out, since the rollback takes them back or finds a clash.
///
/// So are the versions that were open or mapped at the snapshot. The images answer for those, and every move
/// and snapshot opens them again. But a descriptor or mapping shows what is written to its file, and reads
/// are not seen, so such a file must not have been changed in place.
pub fn changed(rollbacks: &[Rollback]) -> io::Result<Vec<String>> {
    let Some(first) = rollbacks.first() else { return Ok(Vec::new()) };
    let in_use = HashSet::<_>::from_iter(open_files::stamps(first.first_interval())?);
    let pasts = Vec::from_iter(rollbacks.iter().map(|rollback| &rollback.past));
    let files = || pasts.iter().flat_map(|past| &past.files);
    let edited_names: HashSet<_> = files().map(|(_, old)| &old.name).collect();
    let edited_inodes: HashSet<_> = files().map(|(id, _)| id.inode).collect();
    let is_untouched = |name: &PathBuf| {
        !edited_names.contains(name) && !pasts.iter().any(|past| past.names.contains_key(name))
    };
    let inputs = pasts.iter().flat_map(|past| &past.inputs);
    let inputs = Vec::from_iter(inputs.filter(|(name, _)| is_untouched(name)));
    let check = |&(name, versions): &(&PathBuf, &Vec<Version>)| {
        if listings::is_newcomer(name, &pasts) {
            let cause = "which the job has read, came from another process after it had listed the directory";
            return Ok(Some(format!("{}, {cause}", name.display())));
        }
        let now = disk::look(name)?;
        let is_found = |version: &Version, now: &Found| {
            let inode = version.stamp.inode;
            now.stat.stx_ino == inode && edited_inodes.contains(&inode) || version.describes(now)
        };
        let is_fit = versions.iter().all(|version| {
            in_use.contains(&(name.into(), version.stamp))
                || now.as_ref().is_some_and(|now| is_found(version, now))
        });
        Ok((!is_fit).then(|| {
            format!(
                "{} has been changed, replaced or removed by another process after the job read it",
                name.display()
            )
        }))
    };
    let readable = open_files::readable(first.first_interval())?;
    let mut open = HashSet::<(PathBuf, _)>::from_iter(
        readable.into_iter().map(|(name, stamp)| (name.into(), stamp)),
    );
    open.retain(|(name, stamp)| is_untouched(name) && !edited_inodes.contains(&stamp.inode));
    let check_open = |(name, then): &(PathBuf, Stamp)| {
        let now = disk::look(name)?.as_ref().map(Stamp::of);
        Ok(now.is_some_and(|now| now.inode == then.inode && now != *then).then(|| {
            format!(
                "{} has been changed by another process while a rank could read it",
                name.display()
            )
        }))
    };
    let mut causes = in_parallel(&inputs, check)?;
    causes.extend(in_parallel(&Vec::from_iter(open), check_open)?);
    Ok(causes.into_iter().flatten().collect())
}
