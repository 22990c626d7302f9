//! What a host remembers of files on a network's file system, and must forget in a rollback.
//!
//! An NFS client believes its sizes, modes and pages for up to a minute. It believes its names, and the lack of
//! one, until it sees their directory change. Ranks that keep to their own files never notice,
//! but a rollback changes them all from another host. So it leaves a list in the store, and each host asks the
//! server about those paths before it runs a rank.

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use causeway_watch::{Found, is_dead_end, is_local};
use causeway_wire::codec;
use rustix::fs::{Advice, Mode, OFlags};
use tempfile::NamedTempFile;

use crate::base::disk::{self, explain};
use crate::base::nfs_cache::ask_server;
use crate::base::record::Was;
use crate::base::scope::UndoScope;
use crate::base::store::interval::Interval;
use crate::base::store::{LIST_PREFIX, Store};
use crate::validating::past::Past;

/// Lists what a rollback is about to change. For a name that it frees, the directory is enough.
pub fn list_changes(past: &Past, last: &Interval) -> io::Result<()> {
    let changed = past.names.keys().chain(past.files.values().map(|old| &old.name));
    let staying = changed.filter(|&name| past.names.get(name) != Some(&Was::Absent));
    let directories = past.names.keys().map(|name| disk::parent(name).as_os_str());
    let paths = BTreeSet::from_iter(staying.map(|name| name.as_os_str()).chain(directories));
    if paths.is_empty() {
        return Ok(());
    }
    let mut list = NamedTempFile::new_in(&last.directory)?;
    list.write_all(&codec::encode(&paths))?;
    list.as_file().sync_data()?;
    let name = format!("{LIST_PREFIX}{:016x}", rand::random::<u64>());
    list.persist(last.store().directory.join(name))?;
    Ok(())
}

/// Makes this host forget all that the job's rollbacks have undone. The latest must have put its files back.
pub fn forget_undone(scope: &UndoScope) -> io::Result<()> {
    let mut paths = BTreeSet::new();
    for directory in scope.stores().0 {
        let store = Store { directory };
        ask_server([store.root(), &store.directory])?;
        paths.extend(listed(&store).map_err(explain("read", &store.directory))?);
    }
    let mut files = ask_server(paths.iter().map(Path::new))?;
    files.retain(|_, names| !is_local(names[0]));
    if !files.is_empty() {
        drop_pages_of_open_files(&files.into_values().flatten().collect());
    }
    Ok(())
}

/// A job whose user has deleted its store runs on, and can still move.
pub fn listed(store: &Store) -> io::Result<Vec<OsString>> {
    let names = match store.names() {
        Err(error) if is_dead_end(&error) => Vec::new(),
        names => names?,
    };
    let mut paths = Vec::new();
    for name in names {
        if name.as_encoded_bytes().starts_with(LIST_PREFIX.as_bytes()) {
            let list = std::fs::read(store.directory.join(name))?;
            paths.append(&mut codec::decode(&list)?);
        }
    }
    Ok(paths)
}

/// If a file is open for writing here, an NFS client takes a change for its own, and keeps the old pages until
/// all have closed it. Other users' descriptors cannot be seen, so a file that they may write counts as open.
/// The rest are not opened: each host would get delegations that the writer must recall.
fn drop_pages_of_open_files(names: &HashSet<&Path>) {
    let open = disk::descriptors().filter_map(|descriptor| descriptor.read_link().ok());
    let open = open.filter(|name| names.contains(name.as_path()));
    let is_others_too = |name: &PathBuf| {
        Found::named(name.clone()).is_ok_and(|it| !it.is_own() || it.stat.stx_mode & 0o022 != 0)
    };
    for name in
        BTreeSet::from_iter(open.chain(names.iter().map(PathBuf::from).filter(is_others_too)))
    {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        // What the user cannot open, a rank cannot read.
        if let Ok(file) = rustix::fs::open(name, flags, Mode::empty()) {
            let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::{SnapshotId, Timeline};

    use super::*;
    use crate::{Journal, STORE_PREFIX};

    #[test]
    fn a_long_list_of_paths_that_lead_nowhere_stops_no_host() {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        let scope = UndoScope::new(format!("{STORE_PREFIX}test"), vec![root.path().into()]);
        let (journal, store) = (Journal::new(&scope), Store { directory: at(&scope.store) });
        journal.mark(Timeline(0), SnapshotId(1)).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, at("pipe"), Mode::RWXU).unwrap();
        std::os::unix::fs::symlink("loop", at("loop")).unwrap();
        let odd = ["pipe/a", "pipe/a/b", "loop/a/b", &format!("{}/a", "n".repeat(300))].map(at);
        let names = (0..50_000).map(|number| at(&format!("{number}/a"))).chain(odd);
        let mut past = Past::default();
        past.names.extend(names.map(|name| (name, Was::Absent)));

        list_changes(&past, &store.interval(Timeline(0), SnapshotId(1))).unwrap();
        assert_eq!(listed(&store).unwrap().len(), past.names.len());
        forget_undone(&scope).unwrap();

        journal.close().unwrap();
        assert!(!store.directory.exists());
        forget_undone(&scope).unwrap();
    }
}
