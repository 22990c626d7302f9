//! Directories and files that are the user's own, in places where another user may replace their names.
//! See `journal/trusting-directories.md`.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};

/// It is held by descriptor, so it stays the one that was checked, whatever becomes of its name.
pub struct OwnDirectory {
    file: File,
    owner: u32,
}

fn foreign() -> io::Error {
    io::Error::other("it belongs to another user")
}

impl OwnDirectory {
    /// A link with this name is followed only if it is the user's too.
    pub fn open(path: &Path) -> io::Result<Self> {
        // A slash at the end would hide that it is a link.
        let path = path.components().as_path();
        let named = path.symlink_metadata()?;
        let is_users = |owner| owner == rustix::process::geteuid().as_raw();
        let follow = if named.is_symlink() { OFlags::empty() } else { OFlags::NOFOLLOW };
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC | follow;
        let file = match rustix::fs::open(path, flags, Mode::empty()) {
            Err(rustix::io::Errno::ACCESS) if !is_users(named.uid()) => return Err(foreign()),
            opened => File::from(opened?),
        };
        let this = Self { owner: file.metadata()?.uid(), file };
        // A file server may give all of a user's files to another owner, as NFS does with root's.
        let given = || Some(tempfile::tempfile_in(this.path()).ok()?.metadata().ok()?.uid());
        let is_own = is_users(this.owner) || given() == Some(this.owner);
        if is_own && named.uid() == this.owner { Ok(this) } else { Err(foreign()) }
    }

    /// The user's own directories in `parent` whose names begin so, each with its path.
    pub fn all_in(parent: &Path, prefix: &str) -> Vec<(PathBuf, Self)> {
        let entries = parent.read_dir().into_iter().flatten().flatten();
        let named = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
        named.filter_map(|entry| Some((entry.path(), Self::open(&entry.path()).ok()?))).collect()
    }

    /// It leads there in this process, for as long as this lasts.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path().join(name)
    }

    /// Shuts other users out, even those who have it open.
    pub fn make_private(&self) -> io::Result<()> {
        match self.file.metadata()?.mode() {
            mode if mode & 0o077 == 0 => Ok(()),
            mode => self.file.set_permissions(Permissions::from_mode(mode & !0o077)),
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    /// Reads a file that says what is to run as the user, unless another user may have written it.
    pub fn read_trusted(&self, name: &str) -> io::Result<Vec<u8>> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::openat(&self.file, name, flags, Mode::empty())?);
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        match file.metadata()? {
            found if found.uid() != self.owner => Err(foreign()),
            found if found.mode() & 0o022 == 0 || is_backdated(&found) => Ok(bytes),
            _ => Err(io::Error::other(
                "other users may write it; if none of them has, take that right away with `chmod go-w`",
            )),
        }
    }
}

/// For a file that is complete. It then stays [trusted](OwnDirectory::read_trusted) if the user lets others write
/// it, until one does: only its owner can date a file before its birth.
pub fn backdate(file: &File) -> io::Result<()> {
    let born = file.metadata()?.created();
    born.map_or(Ok(()), |born| file.set_modified(born - Duration::from_secs(1)))
}

fn is_backdated(file: &Metadata) -> bool {
    matches!((file.modified(), file.created()), (Ok(modified), Ok(born)) if modified < born)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_directory_stays_the_one_that_was_opened() {
        let top = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| top.path().join(name));
        fs::create_dir(&first).unwrap();
        let held = OwnDirectory::open(&first).unwrap();
        fs::rename(&first, &second).and_then(|()| fs::create_dir(&first)).unwrap();
        fs::write(held.join("file"), "").unwrap();
        assert!(second.join("file").exists() && !first.join("file").exists());
    }

    #[test]
    fn a_file_that_others_may_write_is_trusted_only_until_it_is_written() {
        let top = tempfile::tempdir().unwrap();
        let held = OwnDirectory::open(top.path()).unwrap();
        let file = File::create(held.join("file")).unwrap();
        backdate(&file).unwrap();
        file.set_permissions(Permissions::from_mode(0o660)).unwrap();
        let knows_births = file.metadata().unwrap().created().is_ok();
        assert_eq!(held.read_trusted("file").is_ok(), knows_births);

        fs::write(held.join("file"), "edited").unwrap();
        assert!(held.read_trusted("file").is_err());
        file.set_permissions(Permissions::from_mode(0o640)).unwrap();
        assert_eq!(held.read_trusted("file").unwrap(), b"edited");
    }
}
