//! The open files of a snapshot's ranks that no image holds. A rollback needs them under their names.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, OpenFor};
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::disk::{self, in_parallel};
use crate::identity::{Birth, hash};
use crate::interval::Interval;
use crate::past::Past;
use crate::places::Places;

/// In the snapshot's interval. It has a list from each node.
const LISTS: &str = "open-files";

/// A file's time says nothing of its bytes, since users touch files to keep them from a purge.
const TAIL_BYTES: u64 = 4096;

/// A path, its inode's number unless any file there will do, and how it is open.
pub type OpenFile = (OsString, Option<u64>, OpenFor);

#[derive(Serialize, Deserialize)]
struct Noted {
    file: OpenFile,
    /// Nothing, if the console did not find it.
    state: Option<State>,
}

#[derive(Serialize, Deserialize)]
struct State {
    birth: Birth,
    /// Of one that is written at an offset: its size, and the hash of its last bytes.
    end: Option<(u64, Option<u128>)>,
}

/// A mount keeps only the low half of an inode's number.
fn short(inode: u64) -> u32 {
    inode as u32
}

fn find((path, inode, _): &OpenFile) -> io::Result<Option<Found>> {
    let is_it = |found: &Found| inode.is_none_or(|it| short(it) == short(found.stat.stx_ino));
    Ok(disk::look(path.as_ref())?.filter(is_it))
}

/// There is no hash of what the user may not read, or the job has cut meanwhile.
fn end_of(found: &Found) -> (u64, Option<u128>) {
    let size = found.stat.stx_size;
    let mut tail = vec![0; size.min(TAIL_BYTES) as usize];
    let read = File::open(&found.path)
        .and_then(|it| it.read_exact_at(&mut tail, size.saturating_sub(TAIL_BYTES)));
    (size, read.ok().map(|()| hash(&tail)))
}

impl Noted {
    fn of(file: &OpenFile) -> Self {
        let state = |found: Found| {
            let has_end = file.2 == OpenFor::WritingAtOffset && found.kind().is_file();
            Some(State { birth: Birth::of(&found).ok()?, end: has_end.then(|| end_of(&found)) })
        };
        Self { file: file.clone(), state: find(file).ok().flatten().and_then(state) }
    }

    fn name(&self) -> &Path {
        self.file.0.as_ref()
    }
}

/// Outside the job's directories, a file that this host does not see is its node's own, and is left out.
pub fn note(interval: &Interval, places: &Places, named: BTreeSet<OpenFile>) -> io::Result<()> {
    let mut list = in_parallel(&Vec::from_iter(named), |file| Ok(Noted::of(file)))?;
    list.retain(|it| it.state.is_some() || places.is_in_root(it.name()));
    append(interval, &list)
}

fn append(interval: &Interval, list: &[Noted]) -> io::Result<()> {
    if list.is_empty() {
        return Ok(());
    }
    let mut lists =
        File::options().create(true).append(true).open(interval.directory.join(LISTS))?;
    lists.write_all(&codec::frame(&list))?;
    lists.sync_data()
}

/// Those that the job has not changed itself since the snapshot, and the others.
fn read(interval: &Interval, pasts: &[&Past]) -> io::Result<(Vec<Noted>, Vec<Noted>)> {
    let mut lists = match File::open(interval.directory.join(LISTS)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
        lists => BufReader::new(lists?),
    };
    let changed: HashSet<_> =
        pasts.iter().flat_map(|past| past.files.keys()).map(|id| short(id.inode)).collect();
    let names: HashSet<_> =
        pasts.iter().flat_map(|past| past.files.values()).map(|old| &*old.name).collect();
    let is_untouched = |it: &Noted| {
        !names.contains(it.name())
            && !pasts.iter().any(|past| past.names.contains_key(it.name()))
            && it.file.1.is_none_or(|inode| !changed.contains(&short(inode)))
    };
    // The last list may still be on its way.
    let all = std::iter::from_fn(|| codec::read::<Vec<Noted>>(&mut lists).ok()).flatten();
    Ok(all.partition(is_untouched))
}

/// For a rollback that has put the files back. The restored ranks have the same ones open, or copies of them.
pub fn hand_on(from: &Interval, pasts: &[&Past], to: &Interval) -> io::Result<()> {
    let (mut list, restored) = read(from, pasts)?;
    list.extend(in_parallel(&restored, |Noted { file: (path, inode, usage), .. }| {
        let now = disk::look(path.as_ref())?.map(|found| found.stat.stx_ino);
        Ok(Noted::of(&(path.clone(), inode.and(now), *usage)))
    })?);
    append(to, &list)
}

/// One that is no longer under its name.
pub struct Missing {
    name: PathBuf,
    /// False if an equal copy would do, and something has the name.
    pub is_certain: bool,
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.name.display();
        write!(f, "{name}, which a rank had open then, has been moved, removed or replaced")
    }
}

pub fn missing(interval: &Interval, pasts: &[&Past]) -> io::Result<Vec<Missing>> {
    let look = |noted: &Noted| {
        let (name, (_, inode, usage)) = (noted.name().to_owned(), &noted.file);
        // The rule on inputs compares the bytes of one that is only read.
        let needs_itself = inode.is_some() && *usage != OpenFor::Reading;
        let birth = noted.state.as_ref().map(|it| it.birth).filter(|_| needs_itself);
        let is_there =
            find(&noted.file)?.is_some_and(|it| birth.is_none_or(|birth| birth.is_of(&it)));
        Ok((!is_there).then(|| Missing { is_certain: needs_itself || !name.exists(), name }))
    };
    Ok(in_parallel(&read(interval, pasts)?.0, look)?.into_iter().flatten().collect())
}

/// Those in which a restored rank would write over what another process has put there, or behind their end.
pub fn rewritten(interval: &Interval, pasts: &[&Past]) -> io::Result<Vec<PathBuf>> {
    let look = |noted: &Noted| {
        let Some(State { birth, end: Some(end) }) = &noted.state else { return Ok(None) };
        let found = find(&noted.file)?.filter(|found| found.stat.stx_ino == birth.inode);
        Ok(found.filter(|found| end_of(found) != *end).map(|found| found.path))
    };
    Ok(in_parallel(&read(interval, pasts)?.0, look)?.into_iter().flatten().collect())
}
