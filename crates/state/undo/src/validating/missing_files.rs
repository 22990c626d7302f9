//! The open files and directories of a snapshot's ranks. A rollback needs them under their names, but for the small
//! inputs, of which an image holds a *spare*.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::io;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, OpenFor};

use crate::base::disk::{in_parallel, names_of};
use crate::base::identity::{Birth, nanoseconds, own_kernel};
use crate::base::open_list::{Noted, birth_of_store, end_of, find, has_spare, read, short};
use crate::base::record::Was;
use crate::base::scope::UndoScope;
use crate::base::store::interval::Interval;
use crate::validating::past::Past;

/// The inode numbers of the older files that the job has changed, by name.
fn changed_files<'a>(pasts: &[&'a Past]) -> HashMap<&'a Path, u64> {
    pasts.iter().flat_map(|past| &past.files).map(|(id, old)| (&*old.name, id.inode)).collect()
}

/// Divides the open files into those that the job has not changed itself since the snapshot, and the others.
pub fn divide(interval: &Interval, pasts: &[&Past]) -> io::Result<(Vec<Noted>, Vec<Noted>)> {
    let changed = changed_files(pasts);
    let inodes: HashSet<_> = changed.values().copied().collect();
    let is_untouched = |it: &Noted| {
        comes_back(it, pasts, &changed).is_none()
            && it.inode().is_none_or(|it| !inodes.contains(&it))
    };
    Ok(read(interval)?.into_iter().partition(is_untouched))
}

/// An open file that is no longer under its name.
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
    scope: &UndoScope,
    is_fed: impl Fn(&Path) -> bool + Sync,
) -> io::Result<Vec<Missing>> {
    let (changed, store, here) = (changed_files(pasts), birth_of_store(interval)?, own_kernel());
    let look = |noted: &Noted| {
        let (name, (_, inode, usage), state) = (noted.name(), &noted.file, noted.state.as_ref());
        let missing = |is_certain| Missing { name: name.into(), is_certain, doubt: None };
        if let Some(comes_back) = comes_back(noted, pasts, &changed) {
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
            let is_log = usage.writes() && !is_fed(name) && is_rotated(state.birth, &found, scope);
            is_log.then(|| Missing { doubt: Some(Doubt::MayBeInput), ..missing(true) })
        })
    };
    let mut files = read(interval)?;
    files.retain(|it| it.file.2 != OpenFor::Guarding);
    Ok(in_parallel(&files, look)?.into_iter().flatten().collect())
}

/// An editor leaves nothing of the file that it replaces, and its `successor` is not empty.
fn is_rotated(old: Birth, successor: &Found, scope: &UndoScope) -> bool {
    let roots = Vec::from_iter(scope.roots.iter().map(PathBuf::from));
    successor.stat.stx_size == 0
        || names_of(|inode| inode == old.inode, &roots)
            .into_iter()
            .flat_map(Found::named)
            .any(|it| old.is_of(&it))
}

/// The files in which a restored rank may write over or beside what another process has put there. A file that was sized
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

/// Nothing, if the job has changed neither the name nor a file by it.
fn comes_back(noted: &Noted, pasts: &[&Past], changed: &HashMap<&Path, u64>) -> Option<bool> {
    let recorded =
        pasts.iter().find_map(|past| past.names.get(noted.name()).copied()).map(Was::inode);
    let inode = recorded.or_else(|| Some(Some(*changed.get(noted.name())?)))?;
    Some(inode.is_some_and(|inode| noted.file.1.is_none_or(|it| short(it) == short(inode))))
}
