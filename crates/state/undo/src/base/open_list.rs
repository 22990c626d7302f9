//! The stored list of the files and directories that a snapshot's ranks had open.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, OpenFor};
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::base::disk;
use crate::base::identity::{Birth, hash, nanoseconds, own_kernel};
use crate::base::scope::{UndoScope, is_on_a_hosts_disk};
use crate::base::store::interval::Interval;

/// In the snapshot's interval. It has a list from each node.
const LISTS: &str = "open-files";
/// An equal end does not prove a file equal, but another end shows a change whose time was set back.
const TAIL_BYTES: u64 = 4096;

/// A path, its inode's number unless any file there will do, and how it is open.
pub type OpenFile = (OsString, Option<u64>, OpenFor);

/// One node's open files, as they are stored.
#[derive(Serialize, Deserialize)]
struct List {
    files: Vec<Noted>,
    /// Each file's [`Noted::modified`]. Release 6ecf0dcb stored none.
    #[serde(deserialize_with = "crate::base::record::or_unknown")]
    times: Vec<Option<i128>>,
}

#[derive(Serialize, Deserialize)]
pub struct Noted {
    pub file: OpenFile,
    /// Nothing, if the console did not find it.
    pub state: Option<State>,
    /// The file's time of modification, in nanoseconds since 1970.
    #[serde(skip)]
    pub modified: Option<i128>,
}

#[derive(Serialize, Deserialize)]
pub struct State {
    pub birth: Birth,
    pub is_directory: bool,
    /// For a file that is open for writing: its size, and the hash of its last bytes.
    pub end: Option<(u64, Option<u128>)>,
    /// The console's kernel, if no other has the file's disk.
    pub kernel: Option<u64>,
    /// The birth of the store. If it has another later, the job's directory has come back from an archive.
    store: Birth,
}

/// A mount keeps only the low half of an inode's number.
pub fn short(inode: u64) -> u32 {
    inode as u32
}

pub fn find((path, inode, _): &OpenFile) -> io::Result<Option<Found>> {
    let is_it = |found: &Found| inode.is_none_or(|it| short(it) == short(found.stat.stx_ino));
    Ok(disk::look(path.as_ref())?.filter(is_it))
}

/// There is no hash of what the user may not read, or the job has cut meanwhile.
pub fn end_of(found: &Found) -> (u64, Option<u128>) {
    let size = found.stat.stx_size;
    let mut tail = vec![0; size.min(TAIL_BYTES) as usize];
    let read = File::open(&found.path)
        .and_then(|it| it.read_exact_at(&mut tail, size.saturating_sub(TAIL_BYTES)));
    (size, read.ok().map(|()| hash(&tail)))
}

impl Noted {
    pub fn of(file: &OpenFile, scope: &UndoScope, store: Birth) -> Self {
        let state = |found: Found| {
            Some(State {
                birth: Birth::of(&found).ok()?,
                is_directory: found.kind().is_dir(),
                end: (file.2.writes() && found.kind().is_file()).then(|| end_of(&found)),
                kernel: is_on_a_hosts_disk(scope, &found.path, &found).then(own_kernel),
                store,
            })
        };
        let found = find(file).ok().flatten();
        let modified = found.as_ref().map(|it| nanoseconds(it.stat.stx_mtime));
        Self { file: file.clone(), state: found.and_then(state), modified }
    }

    pub fn name(&self) -> &Path {
        self.file.0.as_ref()
    }

    pub fn inode(&self) -> Option<u64> {
        self.state.as_ref().map(|it| it.birth.inode).or(self.file.1)
    }

    /// The file's state, if the `store` is a copy of the one in which that was noted.
    pub fn state_before_archiving(&self, store: &Birth) -> Option<&State> {
        self.state.as_ref().filter(|it| !it.store.may_be(store))
    }

    /// Whether the `store` is a copy, and the name has what may be this file's.
    pub fn is_restored(&self, store: &Birth) -> io::Result<bool> {
        let Some(state) = self.state_before_archiving(store) else { return Ok(false) };
        let may_be_copy = |now: Found| {
            !state.birth.is_of(&now)
                && now.kind().is_dir() == state.is_directory
                && state.end.is_none_or(|it| it == end_of(&now))
        };
        Ok(disk::look(self.name())?.is_some_and(may_be_copy))
    }
}

pub fn birth_of_store(interval: &Interval) -> io::Result<Birth> {
    Birth::of(&Found::at(interval.store().directory)?)
}

pub fn has_spare(file: &OpenFile) -> bool {
    file.2 == OpenFor::ReadingWithSpare
}

pub fn append(interval: &Interval, files: Vec<Noted>) -> io::Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let list = List { times: files.iter().map(|it| it.modified).collect(), files };
    let mut lists =
        File::options().create(true).append(true).open(interval.directory.join(LISTS))?;
    lists.write_all(&codec::frame(&list))?;
    lists.sync_data()
}

pub fn read(interval: &Interval) -> io::Result<Vec<Noted>> {
    let mut lists = match File::open(interval.directory.join(LISTS)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        lists => BufReader::new(lists?),
    };
    // The last list may still be on its way.
    let all = std::iter::from_fn(|| codec::read(&mut lists).ok()).flat_map(|list: List| {
        let times = list.times.into_iter().chain(std::iter::repeat(None));
        list.files.into_iter().zip(times).map(|(noted, modified)| Noted { modified, ..noted })
    });
    let mut seen = BTreeSet::new();
    Ok(all.filter(|it| seen.insert(it.file.clone())).collect())
}

/// Whether the job's directory has come back from an archive since the snapshot.
pub fn is_from_archive(interval: &Interval) -> io::Result<bool> {
    let store = birth_of_store(interval)?;
    Ok(read(interval)?.iter().any(|it| it.state_before_archiving(&store).is_some()))
}

pub fn births(interval: &Interval) -> io::Result<Vec<(PathBuf, Birth)>> {
    let birth = |it: &Noted| Some((it.name().into(), it.state.as_ref()?.birth));
    Ok(read(interval)?.iter().filter_map(birth).collect())
}

pub fn lock_files(interval: &Interval) -> io::Result<Vec<PathBuf>> {
    Ok(read(interval)?
        .iter()
        .filter(|it| it.file.2 == OpenFor::Guarding)
        .map(|it| it.name().into())
        .collect())
}
