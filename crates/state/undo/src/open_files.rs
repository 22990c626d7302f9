//! The files that a snapshot's ranks have open or mapped. A rollback needs those that no image holds under their names.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use causeway_wire::codec;
use rustix::fs::FileType;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::disk::{self, in_parallel};
use crate::identity::FileId;
use crate::inputs::Stamp;
use crate::interval::Interval;
use crate::past::Past;
use crate::record::Key;
use crate::samples::{FED_BYTES_MAX, LARGE_BYTES_MAX, Sample};
use crate::store::Store;

/// In the snapshot's interval. Each has a list from each node.
const NAMED: &str = "open";
const STAMPS: &str = "used";
const READABLE: &str = "readable";
const SHARED: &str = "shared";

/// A path, and its inode's number unless any file there will do.
pub type OpenFile = (OsString, Option<u64>);

/// A mount keeps only the low half of an inode's number.
fn short(inode: u64) -> u32 {
    inode as u32
}

fn is_in_place((path, inode): &OpenFile) -> io::Result<bool> {
    let found = disk::look(path.as_ref())?;
    Ok(found.is_some_and(|found| inode.is_none_or(|it| short(it) == short(found.stat.stx_ino))))
}

fn is_in(roots: &[OsString], path: &OsString) -> bool {
    roots.iter().any(|root| Path::new(path).starts_with(root))
}

/// Only a regular file in one of the `roots`.
fn stamped(roots: &[OsString], path: OsString) -> Option<(OsString, Stamp)> {
    let found = disk::look(Some(&path).filter(|path| is_in(roots, path))?.as_ref()).ok()??;
    (found.kind() == FileType::RegularFile).then(|| (path, Stamp::of(&found)))
}

pub fn note_shared(
    interval: &Interval,
    roots: &[OsString],
    shared: BTreeSet<OsString>,
) -> io::Result<()> {
    append(interval, SHARED, shared.into_iter().filter_map(|path| stamped(roots, path)).collect())
}

/// Outside the `roots`, a file that this host does not see is its node's own, and is left out.
pub fn note(
    interval: &Interval,
    stores: &[Store],
    roots: &[OsString],
    named: BTreeSet<OpenFile>,
    all: BTreeSet<OsString>,
    readable: BTreeSet<OsString>,
) -> io::Result<()> {
    let is_seen = |file: &OpenFile| is_in(roots, &file.0) || is_in_place(file).unwrap_or(false);
    append(interval, NAMED, named.into_iter().filter(is_seen).collect())?;
    let find = |path| stamped(roots, path);
    append(interval, STAMPS, all.into_iter().filter_map(find).collect())?;
    let mut readable = Vec::from_iter(readable.into_iter().filter_map(find));
    readable.sort_by_key(|(_, stamp)| stamp.size);
    let mut allowance = LARGE_BYTES_MAX;
    let samples = readable.into_iter().map(|(path, stamp)| {
        let sample = Sample::of(interval, path.as_ref(), stamp, &mut allowance);
        (path, sample)
    });
    let (hashed, large) = samples.partition(|(_, sample)| sample.is_hashed());
    append(interval, READABLE, hashed)?;
    note_large(interval, stores, large)
}

/// Hashes those to which another process has added between two snapshots. It may well go on doing so, and
/// then no snapshot would be of use without the hash.
fn note_large(
    interval: &Interval,
    stores: &[Store],
    mut large: Vec<(OsString, Sample)>,
) -> io::Result<()> {
    /// All nodes report at once, and the first hashes for the others.
    static TURN: Mutex<()> = Mutex::new(());

    if large.is_empty() {
        return Ok(());
    }
    let intervals = Vec::from_iter(stores.iter().flat_map(Store::intervals).flat_map(|it| it.0));
    let mut earlier = HashMap::new();
    for interval in intervals.iter().filter(|it| it.snapshot < interval.snapshot) {
        earlier.extend(readable(interval)?);
    }
    let is_fed = |(path, Sample { stamp, .. }): &&mut (OsString, Sample)| {
        let has_grown = |it: &Sample| {
            it.stamp.inode == stamp.inode && (it.stamp.size < stamp.size || it.is_hashed())
        };
        let edit = Key::Shape(FileId { volume: 0, inode: stamp.inode });
        earlier.get(path).is_some_and(has_grown)
            && !intervals.iter().any(|it| it.has(edit).unwrap_or(false))
    };
    let fed = Vec::from_iter(large.iter_mut().filter(is_fed));
    let _turn = TURN.lock().unwrap();
    let mut allowance = FED_BYTES_MAX;
    for (path, sample) in fed {
        let is_known = |(name, it): &(OsString, Sample)| name == path && it.is_hashed();
        if let Some((_, known)) = readable(interval)?.into_iter().find(is_known) {
            *sample = known;
        } else {
            *sample = Sample::of(interval, path.as_ref(), sample.stamp, &mut allowance);
        }
    }
    append(interval, READABLE, large)
}

fn append<T: Serialize>(interval: &Interval, name: &str, list: Vec<T>) -> io::Result<()> {
    if list.is_empty() {
        return Ok(());
    }
    let mut lists =
        File::options().create(true).append(true).open(interval.directory.join(name))?;
    lists.write_all(&codec::frame(&list))
}

fn read<T: DeserializeOwned>(interval: &Interval, name: &str) -> io::Result<Vec<T>> {
    let mut lists = match File::open(interval.directory.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        lists => BufReader::new(lists?),
    };
    // The last list may still be on its way.
    Ok(std::iter::from_fn(|| codec::read::<Vec<T>>(&mut lists).ok()).flatten().collect())
}

/// How each file was at the snapshot.
pub fn stamps(interval: &Interval) -> io::Result<Vec<(OsString, Stamp)>> {
    read(interval, STAMPS)
}

/// The same for those from which the ranks could read data.
pub fn readable(interval: &Interval) -> io::Result<Vec<(OsString, Sample)>> {
    read(interval, READABLE)
}

/// The same for those that the ranks had mapped to see what others write.
pub fn shared(interval: &Interval) -> io::Result<Vec<(OsString, Stamp)>> {
    read(interval, SHARED)
}

/// Those that are no longer in place, but for what the job has changed itself.
pub fn missing(interval: &Interval, pasts: &[&Past]) -> io::Result<Vec<PathBuf>> {
    let mut files = BTreeSet::<OpenFile>::from_iter(read(interval, NAMED)?);
    let changed: HashSet<_> =
        pasts.iter().flat_map(|past| past.files.keys()).map(|id| short(id.inode)).collect();
    files.retain(|(path, inode)| {
        !pasts.iter().any(|past| past.names.contains_key(Path::new(path)))
            && inode.is_none_or(|inode| !changed.contains(&short(inode)))
    });
    let look = |file: &OpenFile| Ok((!is_in_place(file)?).then(|| PathBuf::from(&file.0)));
    Ok(in_parallel(&Vec::from_iter(files), look)?.into_iter().flatten().collect())
}
