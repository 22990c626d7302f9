//! Decides by the census whether a call would have found something on the rank's first node.

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use crate::counted::{Counted, Kind, PathHash, version};
use crate::report::Found;

/// The names of the first node's census, without those that the rank has brought or replaced.
#[derive(Default)]
pub struct LeftBehind {
    names: HashMap<PathHash, Counted>,
    /// Names whose state here is the rank's own doing.
    settled: HashSet<PathHash>,
    /// The version of each name at its census, also of those that are settled.
    versions: HashMap<PathHash, Counted>,
}

/// What a call needs of its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Only the directories on the way, since it replaces whatever is there.
    Way,
    /// The directories on the way, and to be told if the name is taken.
    Vacancy,
    Content,
    Listing,
}

impl LeftBehind {
    pub fn new(counted: Vec<Counted>, settled: HashSet<PathHash>) -> Self {
        let versions: HashMap<_, _> = counted.into_iter().map(|it| (it.name, it)).collect();
        let mut names = versions.clone();
        names.retain(|name, _| !settled.contains(name));
        Self { names, settled, versions }
    }

    /// Whether a census has found the name as it is now.
    pub fn has_counted(&self, name: PathHash, found: Found) -> bool {
        self.versions.get(&name).is_some_and(|counted| match found {
            Found::Directory { .. } => counted.kind.is_directory(),
            Found::File { version } => counted.version == version,
        })
    }

    /// Whether a census has found the name, and no rank had made it.
    pub fn was_staged(&self, path: &Path) -> bool {
        self.staged(path).is_some()
    }

    pub fn staged(&self, path: &Path) -> Option<&Counted> {
        self.versions.get(&PathHash::of(path)).filter(|counted| !counted.is_written)
    }

    pub fn mode_of_directory(&self, path: &Path) -> Option<u32> {
        let counted = self.versions.get(&PathHash::of(path))?;
        counted.kind.is_directory().then_some(counted.version as u32)
    }

    /// What has stayed behind under this name.
    pub fn kind_of(&self, path: &Path) -> Option<Kind> {
        self.names.get(&PathHash::of(path)).map(|it| it.kind)
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn settle(&mut self, path: &Path) {
        if self.is_empty() {
            return;
        }
        self.names.remove(&PathHash::of(path));
        let mut above = path.ancestors().filter_map(|it| self.names.get(&PathHash::of(it)));
        if above.any(|it| it.kind == Kind::UncountedDirectory) {
            self.settled.insert(PathHash::of(path));
        }
    }

    /// Whether a call finds here what it would have found there. The user's directories on its way are made,
    /// and passed to `made`.
    pub fn allows(
        &self,
        root: &Path,
        path: &Path,
        need: Need,
        mut made: impl FnMut(&Path),
    ) -> bool {
        let way: Vec<_> = path.ancestors().take_while(|it| it.starts_with(root)).collect();
        let mut is_uncounted = false;
        for &step in way.iter().rev() {
            let (hash, is_last) = (PathHash::of(step), step == path);
            // The first node may have a link in the root's place.
            let counted = self.names.get(&hash).filter(|it| step != root || it.kind.is_directory());
            let Some(counted) = counted else {
                let is_unknown = is_uncounted && !self.settled.contains(&hash);
                let needs_it = !is_last || !matches!(need, Need::Way | Need::Vacancy);
                if is_unknown && needs_it && step.symlink_metadata().is_err() {
                    return false;
                }
                is_uncounted = is_unknown;
                continue;
            };
            is_uncounted = counted.kind == Kind::UncountedDirectory;
            let is_directory = counted.kind.is_directory();
            // A rank may have removed it since, and otherwise the table has had it made.
            if is_directory && counted.is_written && step.symlink_metadata().is_err() {
                return true;
            }
            if is_directory
                && counted.is_users
                && make_directory(step, counted.version as u32).is_ok()
            {
                made(step);
            }
            let is_there = step.symlink_metadata().is_ok_and(|found| is_alike(counted, &found));
            if !is_there && (is_directory || !is_last || need != Need::Way) {
                return false;
            }
        }
        need != Need::Listing || !is_uncounted && self.has_all_in(path)
    }

    /// Other users' names are no part of a job.
    fn has_all_in(&self, directory: &Path) -> bool {
        let entries = directory.read_dir().into_iter().flatten().flatten();
        let here: HashSet<_> = entries.map(|entry| PathHash::of(&entry.path())).collect();
        let parent = PathHash::of(directory);
        let mut there = self.names.values().filter(|it| it.parent == parent && it.is_users);
        there.all(|it| here.contains(&it.name) || it.is_written)
    }
}

/// With just this mode, whatever the keeper's umask.
pub fn make_directory(path: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)?;
    fs::set_permissions(path, Permissions::from_mode(mode))
}

fn is_alike(counted: &Counted, found: &Metadata) -> bool {
    match counted.kind {
        Kind::File => counted.version == version(found),
        _ => found.is_dir(),
    }
}
