//! File operations that are atomic, durable, or careful of links.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, DirEntryExt, PermissionsExt};
use std::path::{Path, PathBuf};

use causeway_process::own::OwnDirectory;
use causeway_process::thread;
use causeway_watch::{Found, STORE_PREFIX, is_dead_end, is_local, nfs};
use rustix::fs::{CWD, Mode, OFlags, RenameFlags, SeekFrom, seek};
use rustix::io::Errno;
use tempfile::NamedTempFile;

/// Files that are worked on at once. Each waits for a disk or a server most of the time.
const THREADS: usize = 16;

pub fn in_parallel<T: Sync, R: Send>(
    items: &[T],
    work: impl Fn(&T) -> io::Result<R> + Sync,
) -> io::Result<Vec<R>> {
    if let [item] = items {
        return Ok(vec![work(item)?]);
    }
    let shares = items.chunks(items.len().div_ceil(THREADS).max(1));
    let done = thread::map(shares, |share| share.iter().map(&work).collect::<io::Result<Vec<_>>>());
    Ok(done.into_iter().collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Takes an error of this kind for success.
pub fn tolerate(kind: io::ErrorKind, result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == kind { Ok(()) } else { Err(error) })
}

pub fn explain(what: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {what} {}: {error}", path.display()))
}

/// A directory that was there already must be the user's own: another's could read and forge its records.
pub fn make_private_directory(path: &Path) -> io::Result<()> {
    let Err(error) = DirBuilder::new().mode(0o700).create(path) else { return Ok(()) };
    if error.kind() != io::ErrorKind::AlreadyExists {
        return Err(error);
    }
    OwnDirectory::open(path).map(drop)
}

pub fn path_of(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// A descriptor that leads to this file whatever becomes of its name, which must be no link.
pub fn pin(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

/// As [`pin`], for a path that may be a link, such as a descriptor's in `/proc`.
pub fn pin_target(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// Opens a file even if its owner, who is the user, has barred that by its mode.
pub fn open_as_owner(path: &Path, options: &OpenOptions) -> io::Result<File> {
    let refusal = match options.open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => error,
        opened => return opened,
    };
    let permissions = path.metadata()?.permissions();
    std::fs::set_permissions(path, Permissions::from_mode(permissions.mode() | 0o600))
        .or(Err(refusal))?;
    let opened = options.open(path);
    std::fs::set_permissions(path, permissions).and(opened)
}

/// Opens a file to read what its server has.
pub fn open_afresh(path: &Path) -> io::Result<File> {
    let file = open_as_owner(path, File::options().read(true))?;
    // An NFS client that has the file open for writing keeps pages that another host has since changed.
    if rustix::fs::fstatfs(&file)?.f_type == rustix::fs::NFS_SUPER_MAGIC {
        rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
    }
    Ok(file)
}

/// Syncs a file or directory. One that has gone needs none, and one that the user may not open can have none.
pub fn sync(path: &Path) -> io::Result<()> {
    let sync = || match path.symlink_metadata()? {
        found if found.is_file() || found.is_dir() => File::open(path)?.sync_all(),
        _ => Ok(()),
    };
    let is_unsupported = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::INVAL);
    match sync() {
        Err(error) if is_dead_end(&error) || is_unsupported(&error) => Ok(()),
        synced => {
            tolerate(io::ErrorKind::StaleNetworkFileHandle, synced).map_err(explain("sync", path))
        }
    }
}

/// A copy that has no name yet, so that nobody can find a part of it.
pub struct Draft(NamedTempFile);

impl Draft {
    pub fn of(source: &Path, bytes: Range<u64>, directory: &Path) -> io::Result<Self> {
        let (source, copy) = (open_afresh(source)?, NamedTempFile::new_in(directory)?);
        let (mut at, end) = (bytes.start, bytes.end.min(seek(&source, SeekFrom::End(0))?));
        // Holes stay holes.
        while at < end {
            let start = match seek(&source, SeekFrom::Data(at)) {
                Err(Errno::NXIO) => break,
                start => start?,
            };
            at = seek(&source, SeekFrom::Hole(start)).unwrap_or(end).max(start + 1).min(end);
            seek(&source, SeekFrom::Start(start))?;
            seek(&copy, SeekFrom::Start(start - bytes.start))?;
            // This shares blocks, or copies on the server, where the file system can.
            io::copy(&mut (&source).take(at.saturating_sub(start)), &mut copy.as_file())?;
        }
        if copy.as_file().metadata()?.len() < end.saturating_sub(bytes.start) {
            copy.as_file().set_len(end - bytes.start)?;
        }
        Ok(Self(copy))
    }

    pub fn file(&self) -> &File {
        self.0.as_file()
    }

    /// Has the kernel write it out, so that a later sync has less to wait for.
    pub fn start_writing(&self) {
        let _ = rustix::fs::fadvise(self.file(), 0, None, rustix::fs::Advice::DontNeed);
    }

    /// Gives it a name, unless another file has that already.
    pub fn publish(self, name: &Path) -> io::Result<()> {
        let named = self.0.persist_noclobber(name).map(drop).map_err(|lost| lost.error);
        tolerate(io::ErrorKind::AlreadyExists, named)
    }
}

pub fn move_to_free_name(from: &Path, to: &Path) -> io::Result<()> {
    match rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // NFS and Lustre take no flags.
        Err(Errno::INVAL) if look(to)?.is_none() => std::fs::rename(from, to),
        moved => Ok(moved?),
    }
}

/// All the paths in a tree but the journal's, unless they are too many.
pub fn tree(top: &Path, names_max: usize) -> Option<Vec<PathBuf>> {
    let (mut found, mut next) = (vec![top.to_owned()], 0);
    while let Some(path) = found.get(next) {
        if found.len() > names_max {
            return None;
        } else if path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            let entries = path.read_dir().into_iter().flatten().flatten();
            let entries = entries.filter(|it| !is_store(&it.file_name())).take(names_max);
            found.extend(entries.map(|entry| entry.path()));
        }
        next += 1;
    }
    Some(found)
}

/// The links in `/proc` to all that the user's processes have open on this host.
pub fn descriptors() -> impl Iterator<Item = PathBuf> {
    let entries = |directory: PathBuf| {
        directory.read_dir().into_iter().flatten().map_while(Result::ok).map(|entry| entry.path())
    };
    entries("/proc".into()).flat_map(move |process| entries(process.join("fd")))
}

pub fn parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// A name in a directory that was reached through no link. A rank outside home can put a link in the
/// place of a directory, and a rollback must not follow it out of the job's files.
pub struct Entry {
    _directory: OwnedFd,
    pub path: PathBuf,
}

impl Entry {
    /// Nothing, if the name's directory is not there.
    pub fn at(name: &Path) -> io::Result<Option<Self>> {
        let flags = OFlags::PATH | OFlags::DIRECTORY;
        match causeway_process::open_without_links(CWD, parent(name), flags, Mode::empty()) {
            Ok(directory) => {
                let path = path_of(&directory).join(name.file_name().unwrap_or_default());
                Ok(Some(Self { _directory: directory, path }))
            }
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
            Err(error) => Err(explain("reach", name)(error.into())),
        }
    }

    /// For a name whose directory has to be there.
    pub fn reach(name: &Path) -> io::Result<Self> {
        Self::at(name)?.ok_or_else(|| explain("find", parent(name))(io::ErrorKind::NotFound.into()))
    }

    /// The entry and what it holds, if anything has that name.
    pub fn taken(name: &Path) -> io::Result<Option<(Self, Found)>> {
        let Some(entry) = Self::at(name)? else { return Ok(None) };
        Ok(look(&entry.path).map_err(explain("look at", name))?.map(|found| (entry, found)))
    }
}

/// What has this name, if anything.
pub fn look(name: &Path) -> io::Result<Option<Found>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match Found::named(name.into()) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        found => found.map(Some),
    }
}

pub fn is_hidden(name: &Path) -> bool {
    nfs::is_hidden_name(name.as_os_str().as_encoded_bytes()) && !is_local(parent(name))
}

/// Goes through whole trees, and so is only for files that are known to have other names.
pub fn names_of(is_sought: impl Fn(u64) -> bool, roots: &[PathBuf]) -> Vec<PathBuf> {
    let (mut directories, mut names) = (roots.to_vec(), HashSet::new());
    while let Some(directory) = directories.pop() {
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) && !is_store(&entry.file_name()) {
                directories.push(entry.path());
            } else if is_sought(entry.ino()) {
                names.insert(entry.path());
            }
        }
    }
    names.into_iter().collect()
}

pub fn is_store(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(STORE_PREFIX.as_bytes())
}
