//! The files that a snapshot's ranks have open or mapped. A rollback needs those that no image holds under their names.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use causeway_wire::codec;
use rustix::fs::FileType;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::disk::{self, in_parallel};
use crate::inputs::Stamp;
use crate::interval::Interval;
use crate::past::Past;
use crate::samples::{LARGE_BYTES_MAX, Sample};

/// In the snapshot's interval. Each has a list from each node.
const NAMED: &str = "open";
const STAMPS: &str = "used";
const READABLE: &str = "readable";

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

/// Outside the `roots`, a file that this host does not see is its node's own, and is left out.
pub fn note(
    interval: &Interval,
    roots: &[OsString],
    named: BTreeSet<OpenFile>,
    all: BTreeSet<OsString>,
    readable: BTreeSet<OsString>,
) -> io::Result<()> {
    let is_in_root = |path: &OsString| roots.iter().any(|root| Path::new(path).starts_with(root));
    let is_seen = |file: &OpenFile| is_in_root(&file.0) || is_in_place(file).unwrap_or(false);
    append(interval, NAMED, named.into_iter().filter(is_seen).collect())?;
    let find = |path: OsString| {
        let found = disk::look(Some(&path).filter(|path| is_in_root(path))?.as_ref()).ok()??;
        (found.kind() == FileType::RegularFile).then_some((path, found))
    };
    let stamps = all.into_iter().filter_map(find).map(|(path, it)| (path, Stamp::of(&it)));
    append(interval, STAMPS, stamps.collect())?;
    let mut readable = Vec::from_iter(readable.into_iter().filter_map(find));
    readable.sort_by_key(|(_, file)| file.stat.stx_size);
    let mut allowance = LARGE_BYTES_MAX;
    let samples = readable.into_iter().map(|(path, it)| (path, Sample::of(&it, &mut allowance)));
    append(interval, READABLE, samples.collect())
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
