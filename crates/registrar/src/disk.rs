//! The one file that a registrar keeps.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

/// A write is durable when it returns `Ok`. After an error, only `replace` is called.
pub trait Disk {
    /// Everything, which is nothing on a new disk.
    fn read(&mut self) -> io::Result<Vec<u8>>;

    /// A crash may leave any prefix of `bytes`.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// A crash leaves the old contents or the new.
    fn replace(&mut self, bytes: &[u8]) -> io::Result<()>;
}

/// The file `log` in a directory, which is locked against a second registrar.
pub struct Directory {
    path: PathBuf,
    directory: File,
    log: Option<File>,
}

impl Directory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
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
        Ok(Self { path: path.join("log"), directory, log: None })
    }
}

impl Disk for Directory {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result,
        }
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let log = self.log.as_mut().ok_or(io::ErrorKind::NotFound)?;
        log.write_all(bytes)?;
        log.sync_data()
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.log = None;
        let draft = self.path.with_extension("new");
        let mut log =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        if let Err(error) = log.write_all(bytes).and_then(|()| log.sync_all()) {
            fs::remove_file(&draft).ok();
            return Err(error);
        }
        fs::rename(&draft, &self.path)?;
        self.directory.sync_all()?;
        self.log = Some(log);
        Ok(())
    }
}
