//! Where a rollback puts what it takes away: each file under its own name.

use std::io;
use std::ops::Range;
use std::path::{Component, Path, PathBuf};

use causeway_watch::Found;
use causeway_wire::Timeline;
use rustix::fs::{
    AtFlags, CWD, FileType, RenameFlags, StatxTimestamp, Timespec, Timestamps, renameat_with,
};

use crate::base::disk::{self, Draft, tolerate};
use crate::base::store::Store;

/// Comes between a file's name and the offset of a piece of it.
pub const PIECE_INFIX: &str = ".from-byte-";

pub struct Aside<'a> {
    directory: PathBuf,
    root: &'a Path,
}

/// A copy that gets its name once it is on the disk.
pub struct Pending {
    pub draft: Draft,
    pub place: PathBuf,
}

impl<'a> Aside<'a> {
    /// For the rollback that begins this timeline.
    pub fn of(store: &'a Store, timeline: Timeline) -> Self {
        Self { directory: store.aside(timeline), root: store.root() }
    }

    fn place(&self, name: &Path, suffix: &str) -> io::Result<PathBuf> {
        let inner = name.strip_prefix(self.root).unwrap_or(name).components();
        let mut place = self.directory.clone();
        let mut parts = inner.filter(|part| matches!(part, Component::Normal(_))).peekable();
        while let Some(part) = parts.next() {
            if !place.exists() {
                tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&place))?;
            }
            place.push(part);
            // A name may have been a file's and a directory's in turn, and no link may be followed.
            let wants_directory = parts.peek().is_some();
            let is_unfit = |found: Found| (found.kind() == FileType::Directory) != wants_directory;
            while disk::look(&place)?.is_some_and(is_unfit) {
                place = with_suffix(&place, "~")?;
            }
        }
        with_suffix(&place, suffix)
    }

    /// Begins to write a copy.
    pub fn copy(
        &self,
        file: &Path,
        bytes: Range<u64>,
        name: &Path,
        suffix: &str,
    ) -> io::Result<Pending> {
        let place = self.place(name, suffix)?;
        let draft = Draft::of(file, bytes, disk::parent(&place))?;
        draft.start_writing();
        Ok(Pending { draft, place })
    }

    /// Moves in the file that had this name.
    pub fn take(&self, path: &Path, found: &Found, name: &Path) -> io::Result<()> {
        let mut place = self.place(name, "")?;
        // Its other name may lie where no record tells of it, as in a temporary directory. It must not keep this one.
        let may_stay = found.stat.stx_nlink > 1;
        if !may_stay && renameat_with(CWD, path, CWD, &place, RenameFlags::NOREPLACE).is_ok() {
            return Ok(());
        }
        // The place may be taken or on another file system, or that cannot rename without replacing.
        while disk::look(&place)?.is_some() {
            place = with_suffix(&place, "~")?;
        }
        if !may_stay {
            match std::fs::rename(path, &place) {
                Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {}
                moved => return moved,
            }
        }
        copy_across(path, &place)?;
        std::fs::remove_file(path)
    }
}

/// A suffix that does not fit into the name becomes a directory before it.
fn with_suffix(place: &Path, suffix: &str) -> io::Result<PathBuf> {
    let mut longer = place.to_owned();
    longer.as_mut_os_string().push(suffix);
    if !longer.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::InvalidFilename) {
        return Ok(longer);
    }
    let mut directory = place.with_file_name(suffix);
    while disk::look(&directory)?.is_some_and(|it| !it.kind().is_dir()) {
        directory.as_mut_os_string().push("~");
    }
    tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&directory))?;
    Ok(directory.join(place.file_name().unwrap_or_default()))
}

/// The name and the offset from which the bytes at this place were taken.
pub fn origin(place: &Path) -> (PathBuf, u64) {
    let piece = |path: &Path| {
        let (last, start) = path.file_name()?.to_str()?.rsplit_once(PIECE_INFIX)?;
        Some((last.to_owned(), start.parse().ok()?))
    };
    let (directory, last) = (disk::parent(place), place.file_name().unwrap_or_default());
    match (piece(place), piece(directory).filter(|it| it.0.is_empty())) {
        (Some((last, start)), _) => (directory.join(last), start),
        (None, Some((_, start))) => (directory.with_file_name(last), start),
        (None, None) => (place.into(), 0),
    }
}

/// A pipe or a socket holds nothing to copy.
pub fn copy_across(from: &Path, to: &Path) -> io::Result<()> {
    let found = Found::named(from.into())?;
    match found.kind() {
        FileType::RegularFile => {
            let copy = Draft::of(from, 0..u64::MAX, disk::parent(to))?;
            copy.file().set_permissions(from.metadata()?.permissions())?;
            copy.file().sync_all()?;
            copy.publish(to)?;
        }
        FileType::Symlink => std::os::unix::fs::symlink(from.read_link()?, to)?,
        _ => return Ok(()),
    }
    // A link's time says whether a cloud has made it.
    let time = |it: StatxTimestamp| Timespec { tv_sec: it.tv_sec, tv_nsec: it.tv_nsec.into() };
    let (last_access, last_modification) = (time(found.stat.stx_atime), time(found.stat.stx_mtime));
    let times = Timestamps { last_access, last_modification };
    Ok(rustix::fs::utimensat(CWD, to, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}
