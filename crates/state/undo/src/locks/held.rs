//! The locks that this process and its descendants hold.

use std::path::{Path, PathBuf};

use causeway_watch::Found;

use super::LockKind;

/// What has ended meanwhile has no entries.
fn entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

fn text(file: &Path) -> String {
    std::fs::read_to_string(file).unwrap_or_default()
}

/// Reads a line such as `lock: 1: FLOCK ADVISORY WRITE 7 fe:01:9 0 EOF`.
fn parse(line: &str) -> Option<LockKind> {
    let words: Vec<_> = line.strip_prefix("lock:")?.split_whitespace().collect();
    let [_, class, _, mode, .., first, last] = words[..] else { return None };
    let records = match class {
        "POSIX" | "OFDLCK" => Some(first.parse().ok()?..=last.parse().unwrap_or(i64::MAX as u64)),
        "FLOCK" => None,
        _ => return None,
    };
    Some(LockKind { records, is_exclusive: mode == "WRITE" })
}

/// It takes a look at each descriptor, since a lock goes wherever its opening is passed.
pub(super) fn held_locks() -> Vec<(Found, LockKind)> {
    let (mut processes, mut held) = (vec![PathBuf::from("/proc/self")], Vec::new());
    while let Some(process) = processes.pop() {
        for details in entries(process.join("fdinfo")) {
            let descriptor = process.join("fd").join(details.file_name().unwrap_or_default());
            let with_file = |kind| Some((Found::at(descriptor.clone()).ok()?, kind));
            held.extend(text(&details).lines().filter_map(parse).filter_map(with_file));
        }
        for thread in entries(process.join("task")) {
            let children = text(&thread.join("children"));
            processes.extend(children.split_whitespace().map(|pid| Path::new("/proc").join(pid)));
        }
    }
    held
}
