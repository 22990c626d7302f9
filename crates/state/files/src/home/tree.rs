//! Turns a mount's paths into descriptors, without ever leaving the served directories.

use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use causeway_watch::Found;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::links::links_on_the_way;
use super::mounts::Mounts;
pub use crate::descriptors::path_of;
use crate::sight::TEMPORARY;

/// What to serve. All paths but the secrets are canonical.
#[derive(Default)]
pub struct Scope {
    pub directories: Vec<PathBuf>,
    /// Never served, wherever they lie.
    pub secrets: Vec<PathBuf>,
    /// The user's home directory. Its dot files hold keys and start-up scripts, and are served only
    /// where one of `directories` names them.
    pub home: Option<PathBuf>,
    /// `$TMPDIR` and the like, of which each node has its own.
    pub scratch: Vec<PathBuf>,
}

/// A [`Scope`], with every name of what it hides.
struct Bounds {
    directories: Vec<PathBuf>,
    secrets: Vec<PathBuf>,
    homes: Vec<PathBuf>,
    /// The links by which the user reaches the secrets. What took their place would be trusted.
    ways: Vec<PathBuf>,
    scratch: Vec<PathBuf>,
}

impl Bounds {
    fn of(Scope { directories, secrets, home, scratch }: Scope) -> io::Result<Self> {
        let mounts = Mounts::read()?;
        let names = |path: PathBuf| mounts.names_of(&path);
        let links = secrets.iter().flat_map(|path| links_on_the_way(path).unwrap_or_default());
        Ok(Self {
            ways: links.map(|(link, _)| link).flat_map(names).collect(),
            secrets: secrets.iter().flat_map(|path| path.canonicalize()).flat_map(names).collect(),
            homes: home.into_iter().flat_map(names).collect(),
            scratch: scratch.into_iter().chain(TEMPORARY.map(Into::into)).collect(),
            directories,
        })
    }

    fn hides(&self, path: &Path) -> bool {
        let dot_entry = self.homes.iter().find_map(|home| {
            let first = path.strip_prefix(home).ok()?.iter().next()?;
            first.as_encoded_bytes().starts_with(b".").then(|| home.join(first))
        });
        let names = |entry: &Path, named: &Path| {
            named.starts_with(entry) && (path.starts_with(named) || named.starts_with(path))
        };
        // With no `..` and no links, a path is the only way to its file.
        path.components().any(|part| part == Component::ParentDir)
            || path.iter().any(causeway_undo::is_store)
            || self.secrets.iter().any(|secret| path.starts_with(secret))
            || dot_entry
                .is_some_and(|entry| !self.directories.iter().any(|named| names(&entry, named)))
    }

    /// Whether renaming this path would bring something hidden into view.
    fn shelters(&self, path: &Path) -> bool {
        let mut guarded =
            self.secrets.iter().chain(&self.ways).chain(&self.homes).chain(&self.directories);
        guarded.any(|guarded| guarded.starts_with(path))
    }
}

pub struct Tree {
    scope: Bounds,
    roots: Vec<(PathBuf, OwnedFd)>,
}

impl Tree {
    pub fn new(scope: Scope) -> io::Result<Self> {
        let mut sorted = scope.directories.clone();
        sorted.sort();
        sorted.dedup_by(|inner, outer| inner.starts_with(outer));
        let open = |root: PathBuf| {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let descriptor = rustix::fs::open(&root, flags, Mode::empty()).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot serve {}: {error}", root.display()))
            })?;
            Ok((root, descriptor))
        };
        Ok(Self {
            roots: sorted.into_iter().map(open).collect::<io::Result<_>>()?,
            scope: Bounds::of(scope)?,
        })
    }

    /// Whether a node that goes there is in a directory of its own. Below one that holds a job's directory, it may not be.
    pub fn is_scratch(&self, path: &Path) -> bool {
        let is_apart = |top| !self.roots().any(|root| root.starts_with(top));
        let mut tops = self.scope.scratch.iter();
        !self.holds(path) && tops.any(|top| path == top || path.starts_with(top) && is_apart(top))
    }

    pub fn roots(&self) -> impl Iterator<Item = &PathBuf> {
        self.roots.iter().map(|(root, _)| root)
    }

    pub fn holds(&self, path: &Path) -> bool {
        self.roots().any(|root| path.starts_with(root))
    }

    /// The root that is this very directory.
    pub fn root_like(&self, directory: &Metadata) -> Option<&PathBuf> {
        let is_same = |root: &OwnedFd| {
            rustix::fs::fstat(root)
                .is_ok_and(|root| (root.st_dev, root.st_ino) == (directory.dev(), directory.ino()))
        };
        self.roots.iter().find(|(_, root)| is_same(root)).map(|(path, _)| path)
    }

    /// Syncs the file systems of all roots. One that may not be read gives no descriptor for that.
    pub fn sync(&self) -> io::Result<()> {
        for (_, root) in &self.roots {
            match File::open(path_of(root)) {
                Ok(root) => rustix::fs::syncfs(root)?,
                Err(_) => rustix::fs::sync(),
            }
        }
        Ok(())
    }

    /// The root above this path, if its own path now leads to another directory.
    pub fn replaced_root(&self, path: &Path) -> Option<&PathBuf> {
        let (root, served) = self.roots.iter().find(|(root, _)| path.starts_with(root))?;
        // An NFS client believes a name until it sees its directory change.
        let _ = root.parent().map(|parent| Found::named(parent.into()));
        let (now, then) = (Found::at(root.clone()).ok()?, Found::at(path_of(served)).ok()?);
        let identity = |it: &Found| (it.device(), it.stat.stx_ino);
        (identity(&now) != identity(&then)).then_some(root)
    }

    /// Whether it is the user's home directory, or holds that.
    pub fn leads_to_home(&self, path: &Path) -> bool {
        self.scope.homes.iter().any(|home| home.starts_with(path))
    }

    /// Whether it is the cluster file or a credential.
    pub fn is_secret(&self, path: &Path) -> bool {
        self.scope.secrets.iter().any(|secret| path.starts_with(secret))
    }

    /// Whether it is a secret, or one of the user's dot files.
    pub fn is_private(&self, path: &Path) -> bool {
        self.scope.hides(path)
    }

    /// Whether no link can open it. Outside the job's directories, that holds for every dot file.
    pub fn hides(&self, path: &Path) -> bool {
        let is_dotted = |place: &Path| {
            place.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
        };
        let leads_to_root = |place: &Path| self.roots().any(|root| root.starts_with(place));
        self.is_private(path)
            || !self.holds(path)
                && path.ancestors().any(|place| is_dotted(place) && !leads_to_root(place))
    }

    /// Opens a path. Every symbolic link is refused, and every `..` that would leave the root.
    pub fn open(&self, path: &OsStr, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        if self.scope.hides(Path::new(path)) {
            return Err(Errno::ACCESS.into());
        }
        let beneath = |(root, descriptor): &'_ (PathBuf, OwnedFd)| {
            let rest = Path::new(".").join(Path::new(path).strip_prefix(root).ok()?);
            Some(causeway_process::open_without_links(descriptor, &rest, flags, mode))
        };
        Ok(self.roots.iter().find_map(beneath).unwrap_or(Err(Errno::ACCESS))?)
    }

    /// The directory that holds a path's last part, and that part, if that name may be changed.
    pub fn split<'a>(&self, path: &'a OsStr) -> io::Result<(&'a Path, &'a OsStr)> {
        let path = Path::new(path);
        if self.scope.hides(path) || self.scope.shelters(path) {
            return Err(Errno::ACCESS.into());
        }
        Ok(path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?)
    }

    /// As [`Self::split`], with the directory open.
    pub fn parent<'a>(&self, path: &'a OsStr) -> io::Result<(OwnedFd, &'a OsStr)> {
        let (parent, name) = self.split(path)?;
        Ok((self.open(parent.as_os_str(), OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?, name))
    }
}

/// Whether any user could read this file or list this directory.
pub fn is_public(path: &Path, metadata: &Metadata) -> bool {
    let is_open = |directory: &Path| {
        directory.metadata().is_ok_and(|found| found.mode() & libc::S_IXOTH != 0)
    };
    metadata.mode() & libc::S_IROTH != 0 && path.ancestors().skip(1).all(is_open)
}

/// The name that a descriptor's file now has.
pub fn name_of(descriptor: &impl AsRawFd) -> PathBuf {
    std::fs::read_link(path_of(descriptor)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_and_dot_files_at_home_stay_hidden_inside_a_served_directory() {
        let home = tempfile::tempdir().unwrap();
        let at = |path: &str| home.path().join(path);
        for path in
            [".ssh/key", ".conda/env/python", ".conda/token", "site/credentials/key", "run/.hidden"]
        {
            std::fs::create_dir_all(at(path).parent().unwrap()).unwrap();
            std::fs::write(at(path), "text").unwrap();
        }
        std::os::unix::fs::symlink("site", at("link")).unwrap();
        let scope = Scope {
            directories: vec![at(""), at(".conda/env")],
            secrets: vec![at("link/credentials")],
            home: Some(at("")),
            ..Scope::default()
        };
        let tree = Tree::new(scope).unwrap();
        let opens = |path| tree.open(at(path).as_os_str(), OFlags::RDONLY, Mode::empty()).is_ok();
        assert!(
            opens(".conda") && opens(".conda/env/python") && opens("run/.hidden") && opens("site")
        );
        for path in [".ssh/key", ".conda/token", "site/credentials/key", "run/../.ssh/key"] {
            assert!(!opens(path), "{path} was served");
        }
        for path in ["site", "link", ".conda", ".bashrc"] {
            assert!(tree.parent(at(path).as_os_str()).is_err(), "{path} could be renamed or made");
        }
    }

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
        let tree = Tree::new(Scope {
            directories: vec![root.clone(), root.join("inner")],
            ..Scope::default()
        })
        .unwrap();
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
