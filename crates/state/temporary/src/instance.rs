//! A second instance of a temporary directory on one node, for ranks whose names would clash with those there.
//!
//! A rollback may have no other node for them. The instance lies in the job's store in that directory, and their
//! keepers mount it in its place, as `pam_namespace` does for users.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Entry, Site};
use causeway_wire::NodeId;
use rustix::fs::{Mode, OFlags};
use rustix::mount::mount_bind_recursive;
use serde::{Deserialize, Serialize};

use crate::census::{path_of, records};
use crate::counted::PathHash;
use crate::origin::site_number;
use crate::{Directories, Journal, Ledger, Origin, store};

/// In a store, the timeline and the site follow this in the name of an instance.
const PREFIX: &str = "instance-";

/// A temporary directory, with the site that it is on a rank's origin.
pub type Root = (OsString, Site);

/// The names that a rank has written in the temporary directories that it began with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    origin: Option<NodeId>,
    pub roots: Vec<Root>,
    /// For each of those.
    written: Vec<BTreeSet<u64>>,
}

impl Footprint {
    /// Names that have gone count, since the rank may well make them again. Directories are not in each other's way.
    pub fn take(journal: &Journal, mut ledger: Ledger) -> io::Result<Self> {
        let bytes = ledger.lock_and_read()?;
        let Some(origin) = records(&bytes).find_map(Origin::parse) else {
            return Ok(Self::default());
        };
        let paths = records(&bytes).filter_map(|it| Entry::Written.of(it)).map(path_of);
        let mut paths: HashSet<_> = paths.collect();
        paths.retain(|path| !journal.reach(path).is_dir());
        let written_in = |(root, _): &Root| {
            let inside = paths.iter().filter(|path| journal.root_of(path) == Some(root.as_ref()));
            inside.map(|path| PathHash::of(path).0).collect()
        };
        let written = origin.sites.iter().map(written_in).collect();
        Ok(Self { origin: Some(origin.node), roots: origin.sites, written })
    }
}

/// The directories of which a rank has an instance. Ranks that began with the same site share one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Instances {
    timeline: u32,
    roots: Vec<Root>,
}

impl Instances {
    /// Those of the rank with `footprint`, on a node that has these `own` sites and restores `all`.
    /// Where names clash, the node's own directory goes to the ranks that began with it, or else to the earlier.
    pub fn assign(
        footprint: &Footprint,
        all: &[Footprint],
        (node, own): (NodeId, &[Root]),
        timeline: u32,
    ) -> Self {
        let mut sites = Vec::<(&Root, bool, HashSet<u64>)>::new();
        for rank in all {
            for (root, written) in rank.roots.iter().zip(&rank.written) {
                let at = sites.iter().position(|it| it.0 == root).unwrap_or(sites.len());
                sites.extend((at == sites.len()).then(|| (root, false, HashSet::new())));
                sites[at].1 |= rank.origin == Some(node) || own.contains(root);
                sites[at].2.extend(written);
            }
        }
        sites.sort_by_key(|&(_, is_native, _)| !is_native);
        let (mut taken, mut roots) = (HashSet::new(), Vec::new());
        for (root, is_native, written) in sites {
            if is_native || written.is_disjoint(&taken) {
                taken.extend(written);
            } else if footprint.roots.contains(root) {
                roots.push(root.clone());
            }
        }
        roots.sort_by(|one, other| one.0.cmp(&other.0));
        if roots.is_empty() { Self::default() } else { Self { timeline, roots } }
    }

    pub fn is_empty(&self) -> bool {
        self.roots.is_empty()
    }

    /// Of those that are `in_use` on a node, the ones for ranks that began with these roots.
    pub fn for_origin<'a>(roots: &[Root], in_use: impl Iterator<Item = &'a Self>) -> Self {
        let fitting = in_use.filter(|it| it.roots.iter().all(|root| roots.contains(root)));
        fitting.max_by_key(|it| it.roots.len()).cloned().unwrap_or_default()
    }

    /// Where the instance of a directory lies, for a process that finds the node's own at `own`.
    pub(crate) fn place(&self, (root, own): (&Path, &Path), store_name: &str) -> Option<PathBuf> {
        let &(_, site) = self.roots.iter().find(|(path, _)| path == root)?;
        let name = format!("{PREFIX}{}-{:016x}", self.timeline, site_number(Some(site)));
        Some(store::find(own, store_name).unwrap_or_else(|| own.join(store_name)).join(name))
    }

    /// The caller must have a mount namespace of its own.
    pub fn mount(&self, directories: &Directories) -> io::Result<Covered> {
        let mut covered = Covered::default();
        // Outer ones come first.
        for root in self.roots.iter().map(|(root, _)| Path::new(root)) {
            let is_inside = |path: &&Path| path.starts_with(root) && *path != root;
            for inner in directories.roots().filter(is_inside) {
                fs::create_dir_all(inner)?;
            }
            let inside = directories.roots().chain(directories.lasting.iter().map(Path::new));
            let inside = inside.filter(is_inside).filter(|path| path.is_dir());
            let inside = inside.map(|path| Ok((path, open_directory(path)?)));
            let inside: BTreeMap<_, _> = inside.collect::<io::Result<_>>()?;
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
        Ok(covered)
    }

    /// Removes from a store those of the timelines for which `is_over` holds. What resists goes with the store.
    pub(crate) fn discard(store: &Path, is_over: impl Fn(u32) -> bool) {
        let timeline =
            |name: &OsStr| name.to_str()?.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok();
        for entry in store.read_dir().into_iter().flatten().flatten() {
            if timeline(&entry.file_name()).is_some_and(&is_over) {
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

impl Journal {
    /// Gives a file a copy with the same mode and time, which has its name only once it is whole.
    pub(crate) fn copy_in(&self, original: &Path, name: &Path) -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(self.make_store(name)?)?;
        let mut original = File::open(original)?;
        let status = original.metadata()?;
        io::copy(&mut original, draft.as_file_mut())?;
        draft.as_file().set_permissions(status.permissions())?;
        draft.as_file().set_modified(status.modified()?)?;
        Ok(draft.persist_noclobber(name).map(drop)?)
    }
}

fn open_directory(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn name_in_proc(directory: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", directory.as_raw_fd()).into()
}

#[cfg(test)]
mod tests {
    use causeway_wire::DomainId;

    use super::*;

    fn node(name: &str) -> NodeId {
        NodeId::new(DomainId(1), name)
    }

    fn root(site: u8) -> Root {
        ("/scratch".into(), Site::split(&[site; 16]).unwrap().0)
    }

    fn rank(origin: &str, site: u8, written: &[u64]) -> Footprint {
        let written = vec![written.iter().copied().collect()];
        Footprint { origin: Some(node(origin)), roots: vec![root(site)], written }
    }

    fn have_instances<const N: usize>(ranks: [Footprint; N]) -> [bool; N] {
        let assign = |rank| Instances::assign(rank, &ranks, (node("here"), &[root(0)]), 1);
        ranks.each_ref().map(|rank| !assign(rank).is_empty())
    }

    #[test]
    fn only_a_clash_between_sites_makes_an_instance_and_kin_share_it() {
        let native = || rank("here", 0, &[1]);
        assert_eq!(have_instances([native(), rank("lost", 1, &[2])]), [false, false]);
        assert_eq!(have_instances([native(), rank("same disk", 0, &[1])]), [false, false]);
        let kin = [rank("lost", 1, &[1]), rank("lost", 1, &[]), native()];
        assert_eq!(have_instances(kin), [true, true, false]);
        assert_eq!(have_instances([rank("one", 1, &[1]), rank("other", 2, &[1])]), [false, true]);
    }
}
