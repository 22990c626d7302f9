//! The open files and directories of a snapshot's ranks. A rollback needs them under their names, but for the small
//! inputs, of which an image holds a *spare*.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::fmt;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, OpenFor, is_local};
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::disk::{self, in_parallel};
use crate::identity::{Birth, hash, own_kernel};
use crate::inputs::{is_on_a_hosts_disk, nanoseconds};
use crate::interval::Interval;
use crate::past::Past;
use crate::places::Places;
use crate::record::{Key, NameId, Was};
use crate::renewal::names_of;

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
    #[serde(deserialize_with = "crate::record::or_unknown")]
    times: Vec<Option<i128>>,
}

#[derive(Serialize, Deserialize)]
struct Noted {
    file: OpenFile,
    /// Nothing, if the console did not find it.
    state: Option<State>,
    /// The file's time of modification, in nanoseconds since 1970.
    #[serde(skip)]
    modified: Option<i128>,
}

#[derive(Serialize, Deserialize)]
struct State {
    birth: Birth,
    is_directory: bool,
    /// Of one that is written: its size, and the hash of its last bytes.
    end: Option<(u64, Option<u128>)>,
    /// The console's kernel, if no other has the file's disk.
    kernel: Option<u64>,
    /// That of the store. If it has another later, the job's directory has come back from an archive.
    store: Birth,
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
    fn of(file: &OpenFile, places: &Places, store: Birth) -> Self {
        let state = |found: Found| {
            Some(State {
                birth: Birth::of(&found).ok()?,
                is_directory: found.kind().is_dir(),
                end: (file.2.writes() && found.kind().is_file()).then(|| end_of(&found)),
                kernel: is_on_a_hosts_disk(places, &found.path, &found).then(own_kernel),
                store,
            })
        };
        let found = find(file).ok().flatten();
        let modified = found.as_ref().map(|it| nanoseconds(it.stat.stx_mtime));
        Self { file: file.clone(), state: found.and_then(state), modified }
    }

    fn name(&self) -> &Path {
        self.file.0.as_ref()
    }

    fn inode(&self) -> Option<u64> {
        self.state.as_ref().map(|it| it.birth.inode).or(self.file.1)
    }

    /// Nothing, if the job has changed neither the name nor a file by it.
    fn comes_back(&self, pasts: &[&Past], changed: &HashMap<&Path, u64>) -> Option<bool> {
        let recorded =
            pasts.iter().find_map(|past| past.names.get(self.name()).copied()).map(Was::inode);
        let inode = recorded.or_else(|| Some(Some(*changed.get(self.name())?)))?;
        Some(inode.is_some_and(|inode| self.file.1.is_none_or(|it| short(it) == short(inode))))
    }

    /// The file's state, if the `store` is a copy of the one in which that was noted.
    fn state_before_archiving(&self, store: &Birth) -> Option<&State> {
        self.state.as_ref().filter(|it| !it.store.may_be(store))
    }

    /// Whether the `store` is a copy, and the name has what may be this file's.
    fn is_restored(&self, store: &Birth) -> io::Result<bool> {
        let Some(state) = self.state_before_archiving(store) else { return Ok(false) };
        let may_be_copy = |now: Found| {
            !state.birth.is_of(&now)
                && now.kind().is_dir() == state.is_directory
                && state.end.is_none_or(|it| it == end_of(&now))
        };
        Ok(disk::look(self.name())?.is_some_and(may_be_copy))
    }
}

fn birth_of_store(interval: &Interval) -> io::Result<Birth> {
    Birth::of(&Found::at(interval.store().directory)?)
}

/// Outside the job's directories, a file that this host does not see is its node's own, and is left out.
pub fn note(interval: &Interval, places: &Places, named: BTreeSet<OpenFile>) -> io::Result<()> {
    let store = birth_of_store(interval)?;
    let mut list = in_parallel(&Vec::from_iter(named), |file| Ok(Noted::of(file, places, store)))?;
    list.retain(|it| match &it.state {
        Some(state) => !state.is_directory || places.may_be_input(it.name()),
        None => places.is_in_root(it.name()),
    });
    append(interval, list)
}

fn has_spare(file: &OpenFile) -> bool {
    file.2 == OpenFor::ReadingWithSpare
}

/// Fails if a file that has a spare has lost its name since its reader stopped, unless the snapshot's `intervals` have
/// recorded that. Another rank may have renamed it. A rollback would take it for a removed input, and the reader would
/// miss what is written later. The next snapshot has the new name. The files are then noted, for [`hand_on`].
pub fn confirm_names(
    intervals: &[Interval],
    places: &Places,
    mut spared: BTreeSet<OpenFile>,
) -> io::Result<()> {
    spared.retain(|it| places.may_be_input(it.0.as_ref()));
    let confirm = |&file: &&OpenFile| {
        if find(file)?.is_some() || was_renamed_since(intervals, file)? {
            return Ok(());
        }
        let name = file.0.display();
        Err(io::Error::other(format!("{name} has just been renamed, removed or replaced")))
    };
    in_parallel(&Vec::from_iter(&spared), confirm)?;
    intervals.first().map_or(Ok(()), |first| note(first, places, spared))
}

/// Whether the job has taken the name from this very file since the snapshot, so that a rollback gives it back.
fn was_renamed_since(intervals: &[Interval], (name, inode, _): &OpenFile) -> io::Result<bool> {
    let key = Key::Name(NameId::of(name.as_ref()));
    for interval in intervals {
        if interval.has_afresh(key, is_local(interval.store().directory))? {
            return Ok(interval.read::<Was>(key)?.0.inode().map(short) == inode.map(short));
        }
    }
    Ok(false)
}

fn append(interval: &Interval, files: Vec<Noted>) -> io::Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let list = List { times: files.iter().map(|it| it.modified).collect(), files };
    let mut lists =
        File::options().create(true).append(true).open(interval.directory.join(LISTS))?;
    lists.write_all(&codec::frame(&list))?;
    lists.sync_data()
}

fn read(interval: &Interval) -> io::Result<Vec<Noted>> {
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

/// The inode numbers of the older files that the job has changed, by name.
fn changed_files<'a>(pasts: &[&'a Past]) -> HashMap<&'a Path, u64> {
    pasts.iter().flat_map(|past| &past.files).map(|(id, old)| (&*old.name, id.inode)).collect()
}

/// Those that the job has not changed itself since the snapshot, and the others.
fn divide(interval: &Interval, pasts: &[&Past]) -> io::Result<(Vec<Noted>, Vec<Noted>)> {
    let changed = changed_files(pasts);
    let inodes: HashSet<_> = changed.values().copied().collect();
    let is_untouched = |it: &Noted| {
        it.comes_back(pasts, &changed).is_none()
            && it.inode().is_none_or(|it| !inodes.contains(&it))
    };
    Ok(read(interval)?.into_iter().partition(is_untouched))
}

/// For a rollback that has put the files back. The restored ranks have the same ones open, or copies of them, which
/// [`missing`] has let pass.
pub fn hand_on(from: &Interval, pasts: &[&Past], places: &Places, to: &Interval) -> io::Result<()> {
    let ((untouched, mut restored), store) = (divide(from, pasts)?, birth_of_store(from)?);
    let mut list = Vec::new();
    for noted in untouched {
        if noted.is_restored(&store)? {
            noted
                .inode()
                .map_or(Ok(()), |inode| from.store().note_replaced(inode, from.snapshot))?;
            restored.push(noted);
        } else {
            list.push(noted);
        }
    }
    list.extend(in_parallel(&restored, |Noted { file: (path, inode, usage), .. }| {
        let now = disk::look(path.as_ref())?.map(|found| found.stat.stx_ino);
        Ok(Noted::of(&(path.clone(), inode.and(now), *usage), places, store))
    })?);
    append(to, list)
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

/// One that is no longer under its name.
pub struct Missing {
    name: PathBuf,
    /// False if an equal copy would do, and something has the name.
    pub is_certain: bool,
    /// What only the user knows, and can say by a feed.
    doubt: Option<Doubt>,
}

enum Doubt {
    /// It is open for writing as Fortran's inputs are, and may be a log.
    MayBeInput,
    /// What has its name has come back from an archive.
    MayBeEqual,
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.name.display();
        write!(f, "{name}, which a rank had open then, has been moved, removed or replaced")?;
        f.write_str(match self.doubt {
            Some(Doubt::MayBeInput) => "; if the job only reads it, give it to --feed",
            Some(Doubt::MayBeEqual) => {
                "; if an archive has brought it back with the same bytes, give it or its directory to --feed"
            }
            None => "",
        })
    }
}

pub fn missing(
    interval: &Interval,
    pasts: &[&Past],
    places: &Places,
    is_fed: impl Fn(&Path) -> bool + Sync,
) -> io::Result<Vec<Missing>> {
    let (changed, store, here) = (changed_files(pasts), birth_of_store(interval)?, own_kernel());
    let look = |noted: &Noted| {
        let (name, (_, inode, usage), state) = (noted.name(), &noted.file, noted.state.as_ref());
        let missing = |is_certain| Missing { name: name.into(), is_certain, doubt: None };
        if let Some(comes_back) = noted.comes_back(pasts, &changed) {
            return Ok((!comes_back && !has_spare(&noted.file)).then(|| missing(true)));
        } else if state.is_some_and(|it| it.kernel.is_some_and(|it| it != here)) {
            // The rank's next node has to judge it.
            return Ok(None);
        } else if noted.is_restored(&store)? {
            // A directory has no bytes that could differ.
            let will_do = state.is_some_and(|it| it.is_directory) || is_fed(name);
            let copy = Missing { doubt: Some(Doubt::MayBeEqual), ..missing(true) };
            return Ok((!will_do).then_some(copy));
        } else if has_spare(&noted.file) {
            return Ok(None);
        }
        let Some(found) = find(&noted.file)? else {
            return Ok(Some(missing(usage.writes() || !name.exists())));
        };
        let Some(state) = state.filter(|it| !it.birth.is_of(&found)) else { return Ok(None) };
        // The rule on inputs compares the bytes of one that is only read.
        Ok(if state.is_directory || usage.writes() && inode.is_some() {
            Some(missing(true))
        } else {
            let is_log = usage.writes() && !is_fed(name) && is_rotated(state.birth, &found, places);
            is_log.then(|| Missing { doubt: Some(Doubt::MayBeInput), ..missing(true) })
        })
    };
    let mut files = read(interval)?;
    files.retain(|it| it.file.2 != OpenFor::Guarding);
    Ok(in_parallel(&files, look)?.into_iter().flatten().collect())
}

/// An editor leaves nothing of the file that it replaces, and its `successor` is not empty.
fn is_rotated(old: Birth, successor: &Found, places: &Places) -> bool {
    let roots = Vec::from_iter(places.roots.iter().map(PathBuf::from));
    successor.stat.stx_size == 0
        || names_of(|inode| inode == old.inode, &roots)
            .into_iter()
            .flat_map(Found::named)
            .any(|it| old.is_of(&it))
}

/// Those in which a restored rank may write over or beside what another process has put there. A file that was sized
/// ahead shows that only by its time.
pub fn rewritten(interval: &Interval, pasts: &[&Past]) -> io::Result<Vec<PathBuf>> {
    let look = |noted: &Noted| {
        let (Some(state), OpenFor::WritingAtOffset) = (&noted.state, noted.file.2) else {
            return Ok(None);
        };
        let found = find(&noted.file)?.filter(|found| state.birth.is_of(found));
        let has_changed = |now: &Found| {
            noted.modified.is_some_and(|then| then != nanoseconds(now.stat.stx_mtime))
                || state.end.is_some_and(|then| then != end_of(now))
        };
        Ok(found.filter(has_changed).map(|found| found.path))
    };
    Ok(in_parallel(&divide(interval, pasts)?.0, look)?.into_iter().flatten().collect())
}
