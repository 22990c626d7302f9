//! Which of a host's files a rollback is to undo, and where their records go.

use std::ffi::OsString;
use std::path::Path;

use causeway_access::system::{is_hosts_own, is_software};
use causeway_watch::{Disk, Found, Stores, is_local, is_unwritable};
use rustix::fs::StatxAttributes;
use serde::{Deserialize, Serialize};

use crate::base::disk::is_store;

const KERNELS: [&str; 2] = ["/proc", "/sys"];
/// What lies there tells of one machine, and differs on the next.
const MACHINES: [&str; 7] =
    ["/dev", "/run", "/tmp", "/var/cache", "/var/db", "/var/lib/sss", "/var/tmp"];

/// All paths are canonical.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UndoScope {
    /// The name of each of the job's stores.
    pub store: String,
    /// The job's directories that this host reaches directly.
    pub roots: Vec<OsString>,
    holders: Vec<Holder>,
    /// Directories that others see to: those that home serves, and the node's temporary ones.
    pub exempt: Vec<OsString>,
    /// Directories that each node has for itself, whatever kernel it runs on.
    pub private: Vec<OsString>,
    /// The console's kernel. Of other files on a local disk, the console can reach only that one's.
    boot_id: String,
}

/// A directory that holds a store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Holder {
    directory: OsString,
    /// As the console finds it.
    inode: Option<u64>,
    /// The roots whose changes are recorded there.
    roots: Vec<OsString>,
}

fn look(path: impl AsRef<Path>) -> Option<Found> {
    Found::at(path.as_ref().into()).ok()
}

fn share_disk(one: &OsString, other: &OsString) -> bool {
    look(one).zip(look(other)).is_some_and(|(one, other)| one.device() == other.device())
}

/// The directory above, if it is the user's own and on the same mount.
fn own_parent(root: &OsString) -> Option<OsString> {
    let parent = Path::new(root).parent()?;
    let (inner, outer) = (look(root)?, look(parent)?);
    let is_mounted = inner.device() != outer.device()
        || inner.stat.stx_attributes.contains(StatxAttributes::MOUNT_ROOT);
    let is_public = outer.stat.stx_mode & 0o002 != 0;
    (outer.is_own() && !is_mounted && !is_public && !is_unwritable(parent)).then(|| parent.into())
}

fn own_boot_id() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// How long the innermost of these places around `name` is.
fn depth(directories: &[OsString], name: &Path) -> Option<usize> {
    directories.iter().filter(|place| name.starts_with(place)).map(|place| place.len()).max()
}

fn writable_child(root: &OsString) -> Option<OsString> {
    let entries = Path::new(root).read_dir().ok()?.flatten();
    let directories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    directories.map(|entry| entry.path()).filter(|path| !is_unwritable(path)).min().map(Into::into)
}

impl UndoScope {
    /// Where a new job's stores go, for all of its life. `directories` begin with its program's.
    ///
    /// Each disk on which the user may write in one of them gets one store. The first lies in its directory. The others
    /// lie beside theirs if they can, so that the job may rename or remove those. If the user may write in none, as in a
    /// frozen case that has a directory for its output, such a directory gets the store.
    pub fn choose_holders(directories: &[OsString]) -> Vec<OsString> {
        let outermost = |inner: &OsString| {
            let around = directories.iter().filter(|it| Path::new(inner).starts_with(it));
            around.filter(|it| !is_unwritable(it.as_ref())).min_by_key(|it| it.len())
        };
        let mut writable = Vec::from_iter(directories.iter().filter_map(outermost));
        let Some((first, others)) = writable.split_first_mut() else {
            return Vec::from_iter(directories.iter().find_map(writable_child));
        };
        others.sort_by_key(|root| !look(root).is_some_and(|it| it.is_own()));
        let mut holders = vec![first.clone()];
        for root in others {
            if !holders.iter().any(|holder| share_disk(holder, root)) {
                holders.push(own_parent(root).unwrap_or_else(|| root.clone()));
            }
        }
        holders
    }

    /// The console's, for a new job.
    pub fn new(store: String, roots: Vec<OsString>) -> Self {
        Self::with_holders(store, &Self::choose_holders(&roots), roots)
    }

    /// The console's, with the holders that were [chosen](Self::choose_holders) when the job began.
    pub fn with_holders(store: String, directories: &[OsString], roots: Vec<OsString>) -> Self {
        let records = |directory: &OsString, root: &OsString| {
            let is_inside = |directory: &OsString| Path::new(directory).starts_with(root);
            let beside = directories.iter().filter(|it| share_disk(it, root));
            is_inside(directory) || beside.min_by_key(|it| !is_inside(it)) == Some(directory)
        };
        let holder = |directory: &OsString| Holder {
            directory: directory.clone(),
            inode: look(directory).map(|it| it.stat.stx_ino),
            roots: roots.iter().filter(|it| records(directory, it)).cloned().collect(),
        };
        let holders = directories.iter().map(holder).collect();
        Self { store, roots, holders, boot_id: own_boot_id(), ..Self::default() }
    }

    /// Whether this host, which has home's own directories at the paths that are `shared`, also has the store of one
    /// of them. Without that it must not change that directory directly.
    pub fn reaches_store_of(&self, root: &Path, shared: &[&Path]) -> bool {
        let mut holders = self.holders.iter().filter(|it| it.roots.iter().any(|it| it == root));
        holders.all(|Holder { directory, inode, .. }| {
            let is_homes = shared.iter().any(|it| Path::new(directory).starts_with(it))
                || look(directory).map(|it| it.stat.stx_ino) == *inode;
            Path::new(directory).starts_with(root)
                || is_homes && share_disk(directory, &root.into())
        })
    }

    /// Leaves out the roots that this host does not reach directly, and the stores that only those have.
    pub fn retain_roots(&mut self, is_direct: impl Fn(&OsString) -> bool) {
        self.roots.retain(&is_direct);
        self.holders.retain(|holder| holder.roots.iter().any(&is_direct));
    }

    pub fn stores(&self) -> Stores {
        Stores(self.holders.iter().map(|it| Path::new(&it.directory).join(&self.store)).collect())
    }

    pub(crate) fn is_in_root(&self, name: &Path) -> bool {
        depth(&self.roots, name).is_some()
    }

    pub(crate) fn exempts(&self, name: &Path) -> bool {
        depth(&self.exempt, name) > depth(&self.roots, name).max(depth(&self.private, name))
    }

    pub(crate) fn is_private(&self, name: &Path) -> bool {
        depth(&self.private, name) > depth(&self.roots, name).max(depth(&self.exempt, name))
    }

    /// Whether the job's answers about a name count in the [rule on inputs](crate::validating::inputs).
    pub(crate) fn may_be_input(&self, name: &Path) -> bool {
        let is_in_any = |tops: &[&str]| tops.iter().any(|top| name.starts_with(top));
        // A job's directory may be the root.
        let is_machines = is_in_any(&MACHINES) || is_hosts_own(name);
        let is_apart = is_in_any(&KERNELS) || is_machines && !self.is_in_root(name);
        !(is_apart || self.exempts(name) || self.is_private(name) || name.iter().any(is_store))
    }

    pub(crate) fn shares_consoles_kernel(&self) -> bool {
        own_boot_id() == self.boot_id
    }
}

/// Whether no other host can reach a name, which is on the same disk as `near`.
pub fn is_on_a_hosts_disk(scope: &UndoScope, name: &Path, near: &Found) -> bool {
    !scope.is_in_root(name) && Disk::of(&near.path, near.device()).is_ok_and(|disk| disk.is_some())
}

/// Whether no other host can reach an input. Hosts that share the disk of a store still have systems of their own, as
/// a file server's clients do.
pub fn is_a_hosts_input(
    scope: &UndoScope,
    name: &Path,
    near: &Found,
    is_beside_store: bool,
) -> bool {
    match is_software(name) {
        true => !scope.is_in_root(name) && is_local(&near.path),
        false => !is_beside_store && is_on_a_hosts_disk(scope, name, near),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_has_one_store_and_only_the_programs_directory_holds_one() {
        let (disk, other) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let roots = [(&disk, "job"), (&disk, "inputs"), (&other, "work"), (&other, "out")];
        let roots = roots.map(|(top, name)| top.path().join(name).into_os_string());
        roots.iter().for_each(|root| std::fs::create_dir(root).unwrap());
        let mut scope = UndoScope::new("store".into(), roots.to_vec());
        assert_eq!(scope.stores().0, [disk.path().join("job/store"), other.path().join("store")]);
        assert!(roots.iter().all(|root| scope.reaches_store_of(root.as_ref(), &[root.as_ref()])));

        // A host that has another directory in the place of the job's.
        std::fs::rename(&roots[0], disk.path().join("aside")).unwrap();
        std::fs::create_dir(&roots[0]).unwrap();
        assert!(!scope.reaches_store_of(roots[1].as_ref(), &[roots[1].as_ref()]));
        scope.retain_roots(|root| *root == roots[3]);
        assert_eq!(scope.stores().0, [other.path().join("store")]);
    }
}
