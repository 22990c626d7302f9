//! A caller with other mounts or another root may mean other files by a path than the watcher does.

use std::ffi::OsStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, ResolveFlags};

use crate::call::Found;
use crate::naming::{Intent, Naming};
use crate::thread::LINKS_MAX;

/// What a container has there is its node's, or goes with it.
const PASSING_PLACES: [&str; 5] = ["/dev", "/proc", "/sys", "/tmp", "/var/tmp"];
const PASSING_FILE_SYSTEMS: [i64; 2] = [libc::TMPFS_MAGIC, libc::OVERLAYFS_SUPER_MAGIC];

/// How the name of a memfd begins, which lies in no directory.
const MEMFD: &[u8] = b"/memfd:";

/// The caller's name for what it is about to change, if that name leads the watcher elsewhere.
pub fn unseen_change(naming: &Naming) -> Option<PathBuf> {
    if matches!(naming.intent, Intent::Look | Intent::List | Intent::Write | Intent::Lock { .. }) {
        return None;
    }
    let root = PathBuf::from(format!("/proc/{}/root", naming.thread));
    let place =
        |path: &Path| Found::at(path.into()).ok().map(|it| (it.stat.stx_mnt_id, it.stat.stx_ino));
    if place(&root)? == place("/".as_ref())? {
        return None;
    }
    let paths = [naming.path.as_path()].into_iter().chain(naming.intent.second_path());
    paths.map(callers_name).find(|name| {
        name.is_absolute()
            && !name.as_os_str().as_encoded_bytes().starts_with(MEMFD)
            && !["/dev", "/proc"].iter().any(|it| name.starts_with(it))
            && leads_elsewhere(&root, name) == Some(true)
    })
}

/// Reads the link in `/proc` that stands for a working directory or a descriptor.
fn callers_name(path: &Path) -> PathBuf {
    let read = |length| {
        let link = PathBuf::from_iter(path.iter().take(length));
        Some(link.read_link().ok()?.iter().chain(path.iter().skip(length)).collect())
    };
    path.starts_with("/proc").then(|| read(4).or_else(|| read(5))).flatten().unwrap_or(path.into())
}

/// It goes by the longest part of the name that the caller has. A link to nothing stands for the file that it would make.
fn leads_elsewhere(root: &Path, name: &Path) -> Option<bool> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let root = rustix::fs::open(root, flags, Mode::empty()).ok()?;
    let open = |part: &Path, flags| {
        rustix::fs::openat2(&root, part, flags, Mode::empty(), ResolveFlags::IN_ROOT).ok()
    };
    let (mut way, mut links) = (name.to_owned(), 0..LINKS_MAX);
    let (part, theirs) = loop {
        let reach = |part| Some((part, open(part, flags | OFlags::NOFOLLOW)?));
        let (part, last) = way.ancestors().find_map(reach)?;
        let Ok(target) = rustix::fs::readlinkat(&last, "", []) else { break (part, last) };
        if let Some(file) = open(part, flags) {
            break (part, file);
        }
        links.next()?;
        way = part.with_file_name(OsStr::from_bytes(target.as_bytes()));
    };
    let link = PathBuf::from(format!("/proc/self/fd/{}", theirs.as_raw_fd()));
    let place = link.read_link().ok()?;
    let identity = |path: PathBuf| Found::at(path).ok().map(|it| (it.device(), it.stat.stx_ino));
    let is_passing =
        [part, &place].iter().all(|path| PASSING_PLACES.iter().any(|it| path.starts_with(it)))
            || PASSING_FILE_SYSTEMS.contains(&rustix::fs::fstatfs(&theirs).ok()?.f_type);
    Some(!is_passing && identity(link) != identity(part.into()))
}
