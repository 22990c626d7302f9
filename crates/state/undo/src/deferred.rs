//! What other processes have put into a directory that a rollback removes, such as output that they have compressed.
//!
//! The directory has to go, so that the replay can make it. Their files wait in the store until it has. A job
//! that looks for one meanwhile gets an answer that it would not have had, and must not go on.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{Answer, Question};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::disk::{self, Entry, tolerate};
use crate::past::Past;
use crate::record::NameId;
use crate::store::Store;

/// Each such directory has one file under its own name, and a link to where that belongs.
const DEFERRED_PREFIX: &str = "deferred-";

/// No other process's file has a name like a store's.
const HOME: &str = ".causeway-job-home";

/// Takes the file at `path`, which has this name.
pub fn defer(store: &Store, path: &Path, name: &Path) -> io::Result<()> {
    let directory =
        store.directory.join(format!("{DEFERRED_PREFIX}{:016x}", rand::random::<u64>()));
    std::fs::create_dir(&directory)?;
    std::os::unix::fs::symlink(name, directory.join(HOME))?;
    std::fs::rename(path, directory.join(name.file_name().unwrap_or_default()))
}

/// Whether a file can wait unnoticed: the lost course has not looked for it, and its directory is the only one
/// that the replay will give that name.
pub fn can_wait(past: &Past, name: &Path) -> bool {
    !past.reads.listings.contains_key(disk::parent(name))
        && !past.reads.answers.keys().any(|(asked, _)| asked.starts_with(name))
        && !has_lost_directory(past, name)
}

/// Whether the job has gone on without a file that was deferred. `past` begins with that rollback.
pub fn was_missed(past: &Past, name: &Path, is_waiting: bool) -> bool {
    let (reads, last) = (&past.reads, name.file_name().unwrap_or_default());
    let questions = (name.into(), Question::Kind)..=(name.into(), Question::Open);
    reads.listings.get(disk::parent(name)).is_some_and(|names| !names.contains(last))
        || reads.answers.range(questions).any(|(_, answer)| *answer == Answer::Absent)
        || reads.unsteady.contains(name)
        || is_waiting && (past.names.contains_key(name) || has_lost_directory(past, name))
}

fn has_lost_directory(past: &Past, name: &Path) -> bool {
    let history = past.account.names.get(&NameId::of(disk::parent(name)));
    history.is_some_and(|history| history.turns().1 > 0)
}

/// The names of the files that have not returned.
pub fn waiting(store: &Store) -> io::Result<BTreeSet<PathBuf>> {
    let mut names = BTreeSet::new();
    for directory in directories(store)? {
        let name = directory.join(HOME).read_link();
        tolerate(io::ErrorKind::NotFound, name.map(|name| _ = names.insert(name)))?;
    }
    Ok(names)
}

fn directories(store: &Store) -> io::Result<Vec<PathBuf>> {
    let mut names = store.names()?;
    names.retain(|name| name.as_encoded_bytes().starts_with(DEFERRED_PREFIX.as_bytes()));
    Ok(names.iter().map(|name| store.directory.join(name)).collect())
}

/// Returns the files whose directory is there again.
pub fn return_due(store: &Store) -> io::Result<()> {
    return_each(store, |_| Ok(())).map(drop)
}

/// For a job that has ended. Gives the directories of those that stay, as when their name has been taken.
pub fn return_all(store: &Store) -> io::Result<Vec<PathBuf>> {
    return_each(store, make_directories)
}

fn return_each(
    store: &Store,
    prepare: impl Fn(&Path) -> io::Result<()>,
) -> io::Result<Vec<PathBuf>> {
    let give_back = |directory: &PathBuf| {
        let name = directory.join(HOME).read_link()?;
        if let Some(file) = disk::look(&directory.join(name.file_name().unwrap_or_default()))? {
            prepare(disk::parent(&name))?;
            move_to_free_name(&file.path, &Entry::at(&name)?.ok_or(io::ErrorKind::NotFound)?.path)?;
        }
        std::fs::remove_file(directory.join(HOME))?;
        std::fs::remove_dir(directory)
    };
    Ok(directories(store)?.into_iter().filter(|directory| give_back(directory).is_err()).collect())
}

/// Follows no link.
fn make_directories(name: &Path) -> io::Result<()> {
    if Entry::taken(name)?.is_some() {
        return Ok(());
    }
    make_directories(disk::parent(name))?;
    std::fs::create_dir(&Entry::at(name)?.ok_or(io::ErrorKind::NotADirectory)?.path)
}

fn move_to_free_name(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // NFS and Lustre take no flags.
        Err(Errno::INVAL) if disk::look(to)?.is_none() => std::fs::rename(from, to),
        moved => Ok(moved?),
    }
}
