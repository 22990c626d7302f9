//! Opening a path through no symbolic link, which another process could have put in a directory's place.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, fstat, openat, openat2};
use rustix::io::{Errno, Result};

/// A link on the way gives `ELOOP`, and one at the end is not followed. A relative path that would leave `directory` gives `EXDEV`.
pub fn open_without_links(
    directory: impl AsFd,
    path: &Path,
    flags: OFlags,
    mode: Mode,
) -> Result<OwnedFd> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut confined = ResolveFlags::NO_SYMLINKS;
    confined.set(ResolveFlags::BENEATH, path.is_relative());
    match openat2(&directory, path, flags, mode, confined) {
        // Linux before 5.6, which RHEL 8 has.
        Err(Errno::NOSYS) => walk(directory, path, flags, mode),
        opened => opened,
    }
}

/// `..` goes back along the descriptors, so a directory that is moved meanwhile leads nowhere else.
fn walk(directory: impl AsFd, path: &Path, flags: OFlags, mode: Mode) -> Result<OwnedFd> {
    const PASSING: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
    if path.as_os_str().is_empty() {
        return Err(Errno::NOENT);
    }
    let top =
        openat(directory, if path.is_absolute() { "/" } else { "." }, PASSING, Mode::empty())?;
    let mut below: Vec<OwnedFd> = Vec::new();
    let mut parts = path.as_os_str().as_bytes().split(|&byte| byte == b'/').peekable();
    while let Some(part) = parts.next() {
        let here = below.last().unwrap_or(&top);
        match part {
            b"" | b"." => {}
            b".." if below.is_empty() && path.is_relative() => return Err(Errno::XDEV),
            b".." => drop(below.pop()),
            last if parts.peek().is_none() => return openat(here, last, flags, mode),
            name => {
                let next = openat(here, name, PASSING, Mode::empty())?;
                match FileType::from_raw_mode(fstat(&next)?.st_mode) {
                    FileType::Directory => below.push(next),
                    FileType::Symlink => return Err(Errno::LOOP),
                    _ => return Err(Errno::NOTDIR),
                }
            }
        }
    }
    openat(below.last().unwrap_or(&top), ".", flags, mode)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn the_walk_answers_as_the_kernel_does_for_every_short_path() {
        let scratch = tempfile::tempdir().unwrap();
        let top = scratch.path().canonicalize().unwrap();
        fs::create_dir_all(top.join("d/d")).unwrap();
        for place in [top.clone(), top.join("d")] {
            fs::write(place.join("f"), "").unwrap();
            symlink("d", place.join("l")).unwrap();
        }
        let root = fs::File::open(&top).unwrap();
        let identity = |opened: Result<OwnedFd>| opened.and_then(fstat).map(|it| it.st_ino);
        let parts = ["d", "f", "l", "missing", ".", ".."];
        let mut paths = Vec::from(parts.map(String::from));
        for _ in 0..2 {
            let longer = paths.iter().flat_map(|path| parts.map(|part| format!("{path}/{part}")));
            paths.extend(Vec::from_iter(longer));
        }
        for path in paths.iter().flat_map(|path| [path.into(), top.join(path)]) {
            for flags in [OFlags::PATH, OFlags::RDONLY, OFlags::DIRECTORY] {
                let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                // The kernel gives up on `..` while anything on the machine is being renamed or mounted.
                let attempts = std::iter::repeat_with(|| {
                    identity(open_without_links(&root, &path, flags, Mode::empty()))
                });
                let expected = attempts.into_iter().find(|it| *it != Err(Errno::AGAIN)).unwrap();
                assert_eq!(
                    identity(walk(&root, &path, flags, Mode::empty())),
                    expected,
                    "{path:?}"
                );
            }
        }
    }
}
