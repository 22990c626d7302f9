//! The one file that a registrar keeps.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

/// Enough to finish every resize that has begun, and to end every job: such a record has under 100
/// bytes, or about 1,000 with a reason.
const RESERVE_BYTES: u64 = 2 << 20;

/// A write is durable when it returns `Ok`. After a failed `append`, `replace` or `reopen` comes first.
pub trait Disk {
    /// Everything. A new disk has no file, and `replace` never leaves an empty one.
    fn read(&mut self) -> io::Result<Option<Vec<u8>>>;

    /// A crash may leave any prefix of `bytes`.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// A crash leaves the old contents or the new. After an error, an `append` follows the old
    /// contents or fails.
    fn replace(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Has appends follow the first `length` bytes of what [`read`](Self::read) gave. It needs no room.
    fn reopen(&mut self, length: usize) -> io::Result<()>;

    /// Sets room aside, so that appends of [`RESERVE_BYTES`] succeed even if the disk fills.
    fn reserve(&mut self) -> io::Result<()>;
}

/// The file `log` in a directory, which is locked against a second registrar.
pub struct Directory {
    path: PathBuf,
    directory: File,
    log: Option<File>,
}

impl Directory {
    pub fn open(path: &Path, registrar: &str) -> anyhow::Result<Self> {
        let open = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            // A new folder's name is durable only once the folder above it is synced. One that
            // cannot be opened was not made here.
            let above = path.canonicalize()?;
            for folder in above.ancestors().skip(1).filter_map(|folder| File::open(folder).ok()) {
                folder.sync_all().ok();
            }
            File::open(path)
        };
        let directory = open().with_context(|| format!("cannot open {}", path.display()))?;
        if let Err(TryLockError::WouldBlock) = directory.try_lock() {
            bail!("another registrar uses {}; give each its own --state", path.display());
        }
        take_ownership(&path.join("owner"), registrar)?;
        Ok(Self { path: path.join("log"), directory, log: None })
    }
}

/// Some shared file systems have no locks, or none between hosts. A link is made whole and only once.
fn take_ownership(link: &Path, registrar: &str) -> anyhow::Result<()> {
    let made = std::os::unix::fs::symlink(registrar, link);
    let owner = fs::read_link(link).map_err(|unread| made.err().unwrap_or(unread));
    let owner = owner.with_context(|| format!("cannot make the link {}", link.display()))?;
    anyhow::ensure!(
        owner == Path::new(registrar),
        "another registrar, {}, uses this state directory; give each its own --state. If this is a copy, \
         delete {}",
        owner.display(),
        link.display()
    );
    Ok(())
}

impl Disk for Directory {
    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let log = self.log.as_mut().ok_or(io::ErrorKind::NotFound)?;
        let written = log.write_all(bytes).and_then(|()| log.sync_data());
        written.inspect_err(|_| self.log = None)
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let draft = self.path.with_extension("new");
        let mut log =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        // A log that is in use gives up its reserve only for another.
        let in_use = self.log.is_some();
        let written =
            log.write_all(bytes).and_then(|()| if in_use { reserve(&log) } else { Ok(()) });
        if let Err(error) = written.and_then(|()| log.sync_all()) {
            fs::remove_file(&draft).ok();
            return Err(error);
        }
        self.log = None;
        fs::rename(&draft, &self.path)?;
        self.directory.sync_all()?;
        self.log = Some(log);
        Ok(())
    }

    fn reopen(&mut self, length: usize) -> io::Result<()> {
        self.log = None;
        let log = File::options().append(true).open(&self.path)?;
        // Any truncation frees the reserve.
        if log.metadata()?.len() != length as u64 {
            log.set_len(length as u64)?;
            reserve(&log).ok();
        }
        log.sync_all()?;
        self.directory.sync_all()?;
        self.log = Some(log);
        Ok(())
    }

    fn reserve(&mut self) -> io::Result<()> {
        reserve(self.log.as_ref().ok_or(io::ErrorKind::NotFound)?)
    }
}

fn reserve(log: &File) -> io::Result<()> {
    let end = log.metadata()?.len();
    match rustix::fs::fallocate(log, FallocateFlags::KEEP_SIZE, end, RESERVE_BYTES) {
        // NFS before 4.2 and ZFS can only say how much is free.
        Err(Errno::OPNOTSUPP) => {
            let disk = rustix::fs::fstatvfs(log)?;
            let has_room = disk.f_bavail.saturating_mul(disk.f_frsize) >= RESERVE_BYTES;
            if has_room { Ok(()) } else { Err(Errno::NOSPC.into()) }
        }
        reserved => Ok(reserved?),
    }
}
