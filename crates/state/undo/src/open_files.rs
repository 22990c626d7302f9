//! The open files of a snapshot's ranks that no image holds. A rollback needs them under their names.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use causeway_wire::codec;

use crate::disk::{self, in_parallel};
use crate::interval::Interval;
use crate::past::Past;
use crate::places::Places;

/// In the snapshot's interval. It has a list from each node.
const NAMED: &str = "open";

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

/// Outside the job's directories, a file that this host does not see is its node's own, and is left out.
pub fn note(interval: &Interval, places: &Places, named: BTreeSet<OpenFile>) -> io::Result<()> {
    let is_seen =
        |file: &OpenFile| places.is_in_root(file.0.as_ref()) || is_in_place(file).unwrap_or(false);
    let list = Vec::from_iter(named.into_iter().filter(is_seen));
    if list.is_empty() {
        return Ok(());
    }
    let mut lists =
        File::options().create(true).append(true).open(interval.directory.join(NAMED))?;
    lists.write_all(&codec::frame(&list))
}

fn read(interval: &Interval) -> io::Result<BTreeSet<OpenFile>> {
    let mut lists = match File::open(interval.directory.join(NAMED)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
        lists => BufReader::new(lists?),
    };
    // The last list may still be on its way.
    Ok(std::iter::from_fn(|| codec::read::<Vec<OpenFile>>(&mut lists).ok()).flatten().collect())
}

/// Those that are no longer in place, but for what the job has changed itself.
pub fn missing(interval: &Interval, pasts: &[&Past]) -> io::Result<Vec<PathBuf>> {
    let mut files = read(interval)?;
    let changed: HashSet<_> =
        pasts.iter().flat_map(|past| past.files.keys()).map(|id| short(id.inode)).collect();
    files.retain(|(path, inode)| {
        !pasts.iter().any(|past| past.names.contains_key(Path::new(path)))
            && inode.is_none_or(|inode| !changed.contains(&short(inode)))
    });
    let look = |file: &OpenFile| Ok((!is_in_place(file)?).then(|| PathBuf::from(&file.0)));
    Ok(in_parallel(&Vec::from_iter(files), look)?.into_iter().flatten().collect())
}
