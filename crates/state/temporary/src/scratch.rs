//! Gives each of a job's scratch directories one name for its ranks, and one directory on the node's disk.
//!
//! Ranks that see home's paths reach a scratch directory through home's links. The node's own directory is mounted
//! where those lead. An entry in the job's store, which outlasts the agent's state, is that directory or leads to it.

use std::ffi::OsString;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::counted::hash;
use crate::store;

/// The temporary directories that a job need not name.
pub const COMMON: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// The first of these that can have a store holds the entries.
const BASES: [&str; 2] = ["/var/tmp", "/tmp"];

pub(crate) const ENTRY_PREFIX: &str = "scratch-";

/// A `$TMPDIR` or a `--scratch` directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scratch {
    /// The absolute path by which the job names it.
    pub given: OsString,
    /// That path with no link in it.
    pub root: OsString,
}

impl Scratch {
    /// As this machine resolves it.
    pub fn named(given: &Path) -> Self {
        Self { given: given.into(), root: real_path(given).into() }
    }

    /// For ranks that see home's paths. The links in a common directory are their own node's.
    pub fn under_view(&self) -> Self {
        let given = Path::new(&self.given);
        if lies_in_common(given) && given.exists() { Self::named(given) } else { self.clone() }
    }

    /// Gives the job's name for it a link, if that lies in a common directory, which is at `reach` of its path.
    pub fn link(&self, reach: impl Fn(&Path) -> PathBuf) -> io::Result<()> {
        let (given, link) = (Path::new(&self.given), reach(self.given.as_ref()));
        if !lies_in_common(given) || given == self.root || link.symlink_metadata().is_ok() {
            return Ok(());
        }
        link.parent().map_or(Ok(()), make_private)?;
        symlink(&self.root, PathBuf::from_iter(link.components()))
    }
}

/// Follows the links in as much of a path as exists.
pub fn real_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, last)) => real_path(parent).join(last),
        None => path.into(),
    })
}

fn lies_in_common(path: &Path) -> bool {
    COMMON.iter().any(|common| path.starts_with(common))
}

fn make_private(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

/// Containers may share a disk.
fn entry_name(root: &Path) -> String {
    let machine = rustix::system::uname();
    let both = [machine.nodename().to_bytes(), root.as_os_str().as_bytes()].concat();
    format!("{ENTRY_PREFIX}{:016x}", hash(&both))
}

/// Nothing, if the node has the directory at that very path.
pub(crate) fn place_of(root: &Path, store_name: &str) -> Option<PathBuf> {
    let mut stores = BASES.iter().filter_map(|base| store::find(base.as_ref(), store_name));
    stores.find_map(|store| store.join(entry_name(root)).canonicalize().ok())
}

/// Finds or makes the node's directory for each root, for ranks that see home's paths. Each gets a place for those
/// of `mounts` that lie in it. Slurm makes a job's `$TMPDIR` only on the nodes of its allocation.
pub fn provide_scratch(
    all: &[Scratch],
    mounts: &[PathBuf],
    store_name: &str,
) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    let mut places = Vec::from(COMMON.map(|it| real_path(it.as_ref())).map(|it| (it.clone(), it)));
    let mut outer_first = Vec::from_iter(all);
    outer_first.sort_by_key(|it| Path::new(&it.root));
    for scratch in outer_first {
        let root = Path::new(&scratch.root);
        let mut provide = || {
            if places.iter().all(|(known, _)| known != root) {
                let place = match place_of(root, store_name) {
                    Some(place) => place,
                    None => choose_place(scratch, &places, store_name)?,
                };
                for inner in mounts.iter().flat_map(|mount| mount.strip_prefix(root)) {
                    fs::create_dir_all(place.join(inner))?;
                }
                places.push((root.into(), place));
            }
            scratch.link(Path::to_owned)
        };
        provide().map_err(|error: io::Error| {
            io::Error::other(format!("cannot make the job's temporary directory {root:?}: {error}"))
        })?;
    }
    Ok(places.split_off(COMMON.len()))
}

fn choose_place(
    scratch: &Scratch,
    known: &[(PathBuf, PathBuf)],
    store_name: &str,
) -> io::Result<PathBuf> {
    let root = Path::new(&scratch.root);
    let present = [scratch.given.as_ref(), root].into_iter().find_map(|it| it.canonicalize().ok());
    let make_in_outer = || {
        let inside =
            |(outer, place): &(_, PathBuf)| Some(place.join(root.strip_prefix(outer).ok()?));
        known.iter().rev().find_map(inside).filter(|place| make_private(place).is_ok())
    };
    // What are two directories at home must not be one here.
    let own = present.or_else(make_in_outer).filter(|own| known.iter().all(|it| it.1 != *own));
    if own.as_deref() == Some(root) {
        return Ok(root.into());
    }
    let [first, second] = BASES.map(Path::new);
    let store = store::make(first, store_name).or_else(|_| store::make(second, store_name))?;
    let entry = store.join(entry_name(root));
    own.map_or_else(|| make_private(&entry), |own| symlink(own, &entry))?;
    entry.canonicalize()
}
