//! The files that a snapshot's ranks have open and its images do not hold. A rollback needs each under its name.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use causeway_wire::codec;

use crate::disk::{self, in_parallel};
use crate::interval::Interval;
use crate::past::Past;

/// In the snapshot's interval. It has a list from each node.
const LISTS: &str = "open";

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
pub fn note(interval: &Interval, roots: &[OsString], mut files: Vec<OpenFile>) -> io::Result<()> {
    files.retain(|file| {
        roots.iter().any(|root| Path::new(&file.0).starts_with(root))
            || is_in_place(file).unwrap_or(false)
    });
    let mut lists =
        File::options().create(true).append(true).open(interval.directory.join(LISTS))?;
    lists.write_all(&codec::frame(&files))
}

/// Those that are no longer in place, but for what the job has changed itself.
pub fn missing(interval: &Interval, pasts: &[&Past]) -> io::Result<Vec<PathBuf>> {
    let mut lists = match File::open(interval.directory.join(LISTS)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        lists => BufReader::new(lists?),
    };
    // The last list may still be on its way.
    let listed = std::iter::from_fn(|| codec::read::<Vec<OpenFile>>(&mut lists).ok());
    let mut files = BTreeSet::from_iter(listed.flatten());
    let changed: HashSet<_> =
        pasts.iter().flat_map(|past| past.files.keys()).map(|id| short(id.inode)).collect();
    files.retain(|(path, inode)| {
        !pasts.iter().any(|past| past.names.contains_key(Path::new(path)))
            && inode.is_none_or(|inode| !changed.contains(&short(inode)))
    });
    let look = |file: &OpenFile| Ok((!is_in_place(file)?).then(|| PathBuf::from(&file.0)));
    Ok(in_parallel(&Vec::from_iter(files), look)?.into_iter().flatten().collect())
}
