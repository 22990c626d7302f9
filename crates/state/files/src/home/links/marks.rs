//! How a node's link is told from the user's, though a link can hold no extended attribute.
//!
//! Each has a mark in its times, which leaves them in order. One that may lead to something private has a mark in its
//! text as well, which no copy loses.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_watch::mounted::link_text::unmarked;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Timespec, Timestamps};
use rustix::io::Errno;

use crate::descriptors::{link_contents, path_of};
use crate::protocol::{FileTime, Stat};

const MILLISECOND: i64 = 1_000_000;

/// How far its time of modification is past a whole millisecond.
const MARK_NANOSECONDS: i64 = 7_019;

/// For Lustre, which keeps whole seconds: a time of access in 2096. `relatime` leaves one in the future alone.
const MARK_ACCESS_SECONDS: i64 = 4_000_000_007;

/// A time of modification in 2001, where neither of those holds. Version 0.4 gave it to every link.
const MARK_SECONDS: i64 = 1_000_000_007;

/// A new link has this name until it is marked.
const UNMARKED_PREFIX: &str = ".causeway-link-";

pub fn is_foreign(link: &Path, metadata: &Metadata, contents: &OsStr) -> bool {
    let name = link.file_name().unwrap_or_default();
    has_marked_times(metadata)
        || name.as_bytes().starts_with(UNMARKED_PREFIX.as_bytes())
        || unmarked(contents).is_some()
}

fn has_marked_times(link: &Metadata) -> bool {
    // One in a million of the user's has those nanoseconds by chance, but then in both times.
    let was_set = (link.mtime(), link.mtime_nsec()) != (link.ctime(), link.ctime_nsec());
    was_set && link.mtime_nsec() % MILLISECOND == MARK_NANOSECONDS
        || link.atime() == MARK_ACCESS_SECONDS
        || link.mtime() == MARK_SECONDS
}

/// Makes a node's link. It is never seen unmarked under its own name.
pub fn make_marked(contents: &OsStr, parent: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let first_name = OsString::from(format!("{UNMARKED_PREFIX}{:032x}", rand::random::<u128>()));
    rustix::fs::symlinkat(contents, parent, &first_name)?;
    // NFS cannot rename without replacing.
    let made = mark_at(parent, &first_name).and_then(|()| {
        Ok(rustix::fs::linkat(parent, &first_name, parent, name, AtFlags::empty())?)
    });
    rustix::fs::unlinkat(parent, &first_name, AtFlags::empty())?;
    made
}

pub fn mark_at(parent: &OwnedFd, name: &OsStr) -> io::Result<()> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let link = File::from(rustix::fs::openat(parent, name, flags, Mode::empty())?);
    mark(&link, link.metadata()?.modified()?.into())
}

/// Gives a node's link another time of modification, as `cp -a` does. The user's links keep theirs.
pub fn set_link_time(link: &File, modified: FileTime) -> io::Result<()> {
    if has_marked_times(&link.metadata()?) { mark(link, modified) } else { Ok(()) }
}

fn mark(link: &File, modified: FileTime) -> io::Result<()> {
    let nanoseconds =
        i64::from(modified.nanoseconds) / MILLISECOND * MILLISECOND + MARK_NANOSECONDS;
    for tv_sec in [modified.seconds, MARK_SECONDS] {
        let times = Timestamps {
            last_access: Timespec { tv_sec: MARK_ACCESS_SECONDS, tv_nsec: 0 },
            last_modification: Timespec { tv_sec, tv_nsec: nanoseconds },
        };
        rustix::fs::utimensat(CWD, path_of(link), &times, AtFlags::empty())?;
        // The mark must outlast a use.
        link_contents(link)?;
        if has_marked_times(&link.metadata()?) {
            return Ok(());
        }
    }
    // Some file systems keep no times for links.
    Err(Errno::PERM.into())
}

/// Takes the marks out of what nodes are told of a link.
pub fn hide_marks(link: &File, stat: &mut Stat) -> io::Result<()> {
    if stat.accessed.seconds == MARK_ACCESS_SECONDS {
        stat.accessed = stat.modified;
    }
    stat.size = unmarked(&link_contents(link)?).map_or(stat.size, |text| text.len() as u64);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marked_link_keeps_its_second_and_is_known_by_either_time() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("link");
        let is_marked = || is_foreign(&path, &path.symlink_metadata().unwrap(), "text".as_ref());
        let set = |access, (tv_sec, tv_nsec)| {
            let times = Timestamps {
                last_access: Timespec { tv_sec: access, tv_nsec: 0 },
                last_modification: Timespec { tv_sec, tv_nsec },
            };
            rustix::fs::utimensat(CWD, &path, &times, AtFlags::SYMLINK_NOFOLLOW).unwrap();
        };
        std::os::unix::fs::symlink("text", &path).unwrap();
        set(1, (86_400, 999_999_999));
        assert!(!is_marked());
        mark_at(&File::open(directory.path()).unwrap().into(), "link".as_ref()).unwrap();
        let marked = path.symlink_metadata().unwrap();
        assert_eq!(marked.mtime(), 86_400);
        for (access, modified) in [
            (1, (86_400, marked.mtime_nsec())),
            (MARK_ACCESS_SECONDS, (86_400, 0)),
            (1, (MARK_SECONDS, 0)),
        ] {
            set(access, modified);
            assert!(is_marked(), "{access} {modified:?}");
        }
    }
}
