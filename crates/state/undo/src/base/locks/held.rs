//! The locks that this process and its descendants hold.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use causeway_watch::Found;
use procfs::process::Process;

use crate::base::locks::LockKind;
use crate::base::locks::ranges::LockLine;

/// What has ended meanwhile has no entries.
fn entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

/// A mapped file's path may hold any bytes, and `procfs` then refuses the whole of `maps`.
fn text(file: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(file).unwrap_or_default()).into_owned()
}

fn parse(line: &str) -> Option<LockKind> {
    let LockLine { class, is_exclusive, bytes } = LockLine::parse(line)?;
    let records = match class {
        "POSIX" | "OFDLCK" => Some(bytes),
        "FLOCK" => None,
        _ => return None,
    };
    Some(LockKind { records, is_exclusive })
}

/// The directories in `/proc` of this process and its descendants. A process that has ended has no children.
fn processes() -> Vec<PathBuf> {
    let (mut processes, mut next) = (vec![PathBuf::from("/proc/self")], 0);
    while let Some(process) = processes.get(next) {
        let threads = Process::new_with_root(process.clone())
            .and_then(|it| it.tasks())
            .into_iter()
            .flatten()
            .flatten();
        let children = threads.flat_map(|thread| thread.children()).flatten();
        processes.extend(children.map(|pid| PathBuf::from(format!("/proc/{pid}"))));
        next += 1;
    }
    processes
}

pub fn held_locks() -> Vec<(Found, LockKind)> {
    held_by(processes())
}

/// Whether this process has an opening with the file's exclusive `flock`, as `flock FILE COMMAND` leaves it one.
pub fn has_own_flock(file: &Found) -> bool {
    held_by(vec!["/proc/self".into()]).iter().any(|(it, kind)| {
        (it.device(), it.stat.stx_ino) == (file.device(), file.stat.stx_ino)
            && matches!(kind, LockKind { records: None, is_exclusive: true })
    })
}

/// It takes a look at each descriptor, since a lock goes wherever its opening is passed.
fn held_by(processes: Vec<PathBuf>) -> Vec<(Found, LockKind)> {
    let mut held = Vec::new();
    for process in processes {
        for details in entries(process.join("fdinfo")) {
            let descriptor = process.join("fd").join(details.file_name().unwrap_or_default());
            let with_file = |kind| Some((Found::at(descriptor.clone()).ok()?, kind));
            held.extend(text(&details).lines().filter_map(parse).filter_map(with_file));
        }
    }
    held
}

/// A mapping keeps its opening's lock after the last descriptor has gone, and nothing shows whether it has one.
pub fn mapped_inodes() -> HashSet<u64> {
    let inode = |line: &str| line.split(' ').nth(4)?.parse().ok();
    let maps = processes().into_iter().map(|process| text(&process.join("maps")));
    maps.flat_map(|maps| Vec::from_iter(maps.lines().filter_map(inode))).collect()
}
