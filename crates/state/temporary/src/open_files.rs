//! The files that a process can use with no further call that a keeper sees.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_access::ClaimMode;
use procfs::process::Process;

/// What `/proc` puts after the path of a file that has lost its name.
const DELETED: &[u8] = b" (deleted)";

/// The open files of a process and its descendants for which `is_wanted` holds. An exclusive lock and a mapping that
/// may be stored to are writes. A descriptor that is open for writing is not, since each `write` is seen.
pub fn open_files(pid: u32, is_wanted: impl Fn(&Path) -> bool) -> BTreeMap<PathBuf, ClaimMode> {
    let (mut found, mut unseen) = (BTreeMap::new(), vec![pid]);
    let is_wanted =
        |path: &Path| !path.as_os_str().as_bytes().ends_with(DELETED) && is_wanted(path);
    while let Some(pid) = unseen.pop() {
        let process = PathBuf::from(format!("/proc/{pid}"));
        for (path, writes) in descriptors(&process, is_wanted).into_iter().chain(mappings(&process))
        {
            if is_wanted(&path) {
                let mode = found.entry(path).or_insert(ClaimMode::Read);
                *mode = if writes { ClaimMode::Write } else { *mode };
            }
        }
        let threads =
            Process::new(pid as i32).and_then(|it| it.tasks()).into_iter().flatten().flatten();
        unseen.extend(threads.flat_map(|thread| thread.children()).flatten());
    }
    found
}

/// The path of an open file, unless it has lost that.
pub fn path_of_descriptor(link: &Path) -> Option<PathBuf> {
    link.read_link().ok().filter(|path| !path.as_os_str().as_bytes().ends_with(DELETED))
}

/// A process that has ended has none.
fn entries(directory: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    directory.read_dir().into_iter().flatten().flatten()
}

fn descriptors(process: &Path, is_wanted: impl Fn(&Path) -> bool) -> Vec<(PathBuf, bool)> {
    let look = |descriptor: fs::DirEntry| {
        let path = descriptor.path().read_link().ok().filter(|path| is_wanted(path))?;
        let text = fs::read_to_string(process.join("fdinfo").join(descriptor.file_name())).ok()?;
        let mut locks = text.lines().filter(|line| line.starts_with("lock:")).peekable();
        // Each look through a directory's descriptor is seen.
        let is_used = locks.peek().is_some() || !descriptor.path().is_dir();
        is_used.then(|| (path, locks.any(|lock| lock.contains(" WRITE "))))
    };
    entries(&process.join("fd")).filter_map(look).collect()
}

/// `procfs` would refuse the whole list for one path that is not UTF-8.
fn mappings(process: &Path) -> Vec<(PathBuf, bool)> {
    let parse = |line: &[u8]| {
        let (head, path) = line.split_at(line.iter().position(|&byte| byte == b'/')?);
        let mut words = str::from_utf8(head).ok()?.split(' ');
        let (range, access) = words.next().zip(words.next())?;
        // `mprotect` can make it writable if its file was opened so, which this link's mode tells.
        let link =
            || process.join("map_files").join(range.trim_start_matches('0')).symlink_metadata();
        let may_store = || access.contains('w') || link().is_ok_and(|it| it.mode() & 0o200 != 0);
        Some((OsStr::from_bytes(path).into(), access.ends_with('s') && may_store()))
    };
    let text = fs::read(process.join("maps")).unwrap_or_default();
    text.split(|&byte| byte == b'\n').filter_map(parse).collect()
}
