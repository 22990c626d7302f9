//! A host's own instance of a node's temporary directories, so that ranks of two hosts never share one.
//!
//! The instance lies in the job's store in that directory, and the keepers of the host's ranks mount it in its place,
//! as `pam_namespace` does for users.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use causeway_access::Claims;
use causeway_watch::is_unwritable;
use causeway_wire::codec;
use rustix::fs::{Mode, OFlags};
use rustix::mount::mount_bind_recursive;
use serde::{Deserialize, Serialize};

use crate::claim_log::replace;
use crate::layout::TemporaryLayout;
use crate::{Directories, Origin, store};

/// In a store, the timeline and the host follow this in the name of an instance.
const PREFIX: &str = "instance-";

/// In the store in an instance, the [`Origin`] of its host.
const VISITOR: &str = "visitor";

/// In the same, the member's number follows this in the name of the claims with which it has come.
const BROUGHT_PREFIX: &str = "brought-";

/// The directories of which a host has an instance. By default it has the node's own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Instances {
    timeline: u32,
    host: u32,
    roots: Vec<OsString>,
    /// The node's own files that are there all the same.
    shown: Vec<OsString>,
}

impl Instances {
    /// No rank can make anything in a directory in which its agent may not write, so all may have that.
    pub fn new(directories: &Directories, timeline: u32, host: u32) -> Self {
        let is_named = |root: &Path| directories.named.iter().any(|named| named == root);
        let is_needed =
            |root: &&Path| if root.exists() { !is_unwritable(root) } else { is_named(root) };
        let mut roots: Vec<&Path> = directories.checked_roots().filter(is_needed).collect();
        roots.sort();
        Self {
            timeline,
            host,
            roots: roots.into_iter().map(Into::into).collect(),
            shown: Vec::new(),
        }
    }

    /// For the job's programs, libraries and surroundings, which may lie in one of the directories.
    pub fn showing<'a>(self, files: impl Iterator<Item = &'a Path>) -> Self {
        let is_covered = |file: &&Path| self.roots.iter().any(|root| file.starts_with(root));
        Self { shown: files.filter(is_covered).map(Into::into).collect(), ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.roots.is_empty()
    }

    pub(crate) fn roots(&self) -> impl Iterator<Item = &Path> {
        self.roots.iter().map(Path::new)
    }

    /// Whether a path in the instance of `root` is the node's own all the same. A folder that is shown does not
    /// show the temporary directories in it.
    pub(crate) fn shows(&self, root: &Path, path: &Path) -> bool {
        self.shown.iter().any(|shown| path.starts_with(shown) && !root.starts_with(shown))
    }

    pub fn host(&self) -> Option<u32> {
        (!self.is_empty()).then_some(self.host)
    }

    /// Where the instance of a directory lies, for a process that finds the node's own at `own`.
    pub(crate) fn place(&self, (root, own): (&Path, &Path), store_name: &str) -> Option<PathBuf> {
        self.roots.iter().find(|path| *path == root)?;
        let name = format!("{PREFIX}{}-{}", self.timeline, self.host);
        Some(store::find(own, store_name).unwrap_or_else(|| own.join(store_name)).join(name))
    }

    /// The caller must have a mount namespace of its own.
    pub fn mount(&self, directories: &Directories) -> io::Result<Covered> {
        let mut covered = Covered::default();
        // Outer ones come first.
        let make = |path: &Path| DirBuilder::new().recursive(true).mode(0o700).create(path);
        // The agent refuses a rank that needs one which cannot be made.
        for root in self.roots.iter().map(Path::new).filter(|root| make(root).is_ok()) {
            let is_inside = |path: &&Path| path.starts_with(root) && *path != root;
            for inner in directories.roots().filter(is_inside) {
                let _ = make(inner);
            }
            let own = directories.lasting.iter().chain(&self.shown).map(Path::new);
            let inside = directories.roots().chain(own);
            // A `stat` of a served directory would wait for home.
            let inside = inside.filter(is_inside).map(|path| (path, open_directory(path)));
            let inside = inside.filter(|(path, opened)| opened.is_ok() || path.is_dir());
            let inside = inside.map(|(path, opened)| Ok((path, opened?)));
            let mut inside: BTreeMap<_, _> = inside.collect::<io::Result<_>>()?;
            // A second mount inside the first would forbid renames between the two.
            let all = Vec::from_iter(inside.keys().copied());
            inside.retain(|path, _| {
                all.iter().all(|outer| outer == path || !path.starts_with(outer))
            });
            store::make(root, &directories.store)?;
            let instance = self.place((root, root), &directories.store).expect("it is one of them");
            fs::create_dir_all(&instance)?;
            fs::set_permissions(&instance, root.metadata()?.permissions())?;
            covered.0.push((root.into(), open_directory(root)?));
            mount_bind_recursive(&instance, root)?;
            for (path, directory) in inside {
                fs::create_dir_all(path)?;
                mount_bind_recursive(name_in_proc(&directory), path)?;
            }
        }
        for file in self.shown.iter().map(Path::new) {
            let own = directories.root_of(file).and_then(|root| covered.reach(root, file));
            if let Some((own, parent)) =
                own.filter(|own| own.is_file() && !file.exists()).zip(file.parent())
            {
                make(parent)?;
                File::options().create(true).append(true).open(file)?;
                mount_bind_recursive(&own, file)?;
            }
        }
        Ok(covered)
    }

    /// The timeline and the host, if this is an instance's name in a store.
    pub(crate) fn parse(name: &OsStr) -> Option<(u32, u32)> {
        let (timeline, host) = name.to_str()?.strip_prefix(PREFIX)?.split_once('-')?;
        Some((timeline.parse().ok()?, host.parse().ok()?))
    }

    /// Whether a directory in an instance may be there just for what is mounted in it.
    pub(crate) fn leads_to_mount(&self, directories: &Directories, path: &Path) -> bool {
        let own = directories.lasting.iter().chain(&self.shown).map(Path::new);
        directories.roots().chain(own).any(|mount| mount.starts_with(path))
    }

    /// Removes from a store those of the timelines for which `is_over` holds. What resists goes with the store.
    pub(crate) fn discard(store: &Path, is_over: impl Fn(u32) -> bool) {
        for entry in store.read_dir().into_iter().flatten().flatten() {
            if Self::parse(&entry.file_name()).is_some_and(|(timeline, _)| is_over(timeline)) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
    }
}

/// The node's own directories, below a rank's instances.
#[derive(Default)]
pub struct Covered(Vec<(PathBuf, OwnedFd)>);

impl Covered {
    /// Where the node's own file of this name is.
    pub(crate) fn reach(&self, root: &Path, name: &Path) -> Option<PathBuf> {
        let (_, directory) = self.0.iter().find(|(path, _)| path == root)?;
        Some(name_in_proc(directory).join(name.strip_prefix(root).ok()?))
    }
}

/// What an instance's store says of its host: where that began, and the claims that each rank has brought.
pub struct VisitorNotes<'a> {
    pub(crate) layout: &'a TemporaryLayout,
}

impl VisitorNotes<'_> {
    /// Notes where the host that has these instances began, in each that has room.
    pub fn note_visitor(&self, origin: &Origin) -> io::Result<()> {
        // No keeper may have made the instance yet.
        let note = |root| {
            store::make(self.layout.own_place(root), self.layout.store_name())?;
            fs::create_dir_all(self.layout.reach(root))?;
            origin.store(
                &store::make(&self.layout.reach(root), self.layout.store_name())?.join(VISITOR),
            )
        };
        self.layout.instances.roots().map(note).reduce(Result::or).unwrap_or(Ok(()))
    }

    /// For an agent that loses its log of claims. A store that is full does without.
    pub fn note_brought(&self, member: u32, claims: &Claims) {
        let note = |store: PathBuf| {
            replace(&store.join(format!("{BROUGHT_PREFIX}{member}")), &codec::encode(claims))
        };
        if !self.layout.instances.is_empty() {
            self.layout.stores().map(note).find(Result::is_ok);
        }
    }

    pub fn brought(&self, member: u32) -> Claims {
        let read = |store: PathBuf| fs::read(store.join(format!("{BROUGHT_PREFIX}{member}")));
        self.layout
            .stores()
            .find_map(|store| codec::decode(&read(store).ok()?).ok())
            .unwrap_or_default()
    }

    pub fn visitor(&self) -> Option<Origin> {
        self.layout.stores().find_map(|store| Origin::load(&store.join(VISITOR)))
    }
}

fn open_directory(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn name_in_proc(directory: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", directory.as_raw_fd()).into()
}
