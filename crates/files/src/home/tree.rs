//! Turns a mount's paths into descriptors, without ever leaving the served directories.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

pub struct Tree {
    roots: Vec<(PathBuf, OwnedFd)>,
}

impl Tree {
    pub fn new(roots: &[PathBuf]) -> io::Result<Self> {
        let mut sorted = roots.to_vec();
        sorted.sort();
        sorted.dedup_by(|inner, outer| inner.starts_with(outer));
        let open = |root: PathBuf| {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let descriptor = rustix::fs::open(&root, flags, Mode::empty()).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot serve {}: {error}", root.display()))
            })?;
            Ok((root, descriptor))
        };
        Ok(Self { roots: sorted.into_iter().map(open).collect::<io::Result<_>>()? })
    }

    pub fn roots(&self) -> impl Iterator<Item = &PathBuf> {
        self.roots.iter().map(|(root, _)| root)
    }

    /// Opens a path. The kernel refuses every symbolic link, and every `..` that would leave the root.
    pub fn open(&self, path: &OsStr, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        let beneath = |(root, descriptor): &'_ (PathBuf, OwnedFd)| {
            let rest = Path::new(".").join(Path::new(path).strip_prefix(root).ok()?);
            let confined = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
            Some(openat2(
                descriptor,
                rest,
                flags | OFlags::NOFOLLOW | OFlags::CLOEXEC,
                mode,
                confined,
            ))
        };
        Ok(self.roots.iter().find_map(beneath).unwrap_or(Err(Errno::ACCESS))?)
    }

    /// The directory that holds a path's last part, and that part.
    pub fn parent<'a>(&self, path: &'a OsStr) -> io::Result<(OwnedFd, &'a OsStr)> {
        let path = Path::new(path);
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        Ok((self.open(parent.as_os_str(), OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?, name))
    }
}

/// A path to exactly the file that a descriptor holds, for the calls that refuse an `O_PATH` descriptor.
pub fn path_of(descriptor: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_outside_the_roots_can_be_opened() {
        let top = tempfile::tempdir().unwrap();
        let root = top.path().join("job");
        std::fs::create_dir(&root).unwrap();
        for name in ["secret", "job/input", "job-too"] {
            std::fs::write(top.path().join(name), "text").unwrap();
        }
        std::os::unix::fs::symlink(top.path(), root.join("up")).unwrap();
        std::os::unix::fs::symlink("../secret", root.join("link")).unwrap();
        let tree = Tree::new(&[root.clone(), root.join("inner")]).unwrap();
        let opens = |path: &str| {
            tree.open(top.path().join(path).as_os_str(), OFlags::RDONLY, Mode::empty()).is_ok()
        };
        assert!(opens("job/input") && opens("job"));
        for path in ["secret", "job-too", "job/../secret", "job/up/secret", "job/link", "job/.."] {
            assert!(!opens(path), "{path} was served");
        }
        assert!(
            tree.parent(root.as_os_str()).is_err()
                && tree.parent(root.join("..").as_os_str()).is_err()
        );
    }
}
