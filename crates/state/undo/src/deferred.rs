//! What other processes have put into a directory that a rollback removes, such as output that they have compressed.
//!
//! The directory has to go, so that the replay can make it. Their files wait in the store until it has.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::disk::{self, Entry};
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
    let mut names = store.names()?;
    names.retain(|name| name.as_encoded_bytes().starts_with(DEFERRED_PREFIX.as_bytes()));
    let directories = names.iter().map(|name| store.directory.join(name));
    Ok(directories.filter(|directory| give_back(directory).is_err()).collect())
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
