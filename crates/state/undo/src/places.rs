//! Which of a host's files a rollback is to undo, and where their records go.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use causeway_watch::{Stores, is_unwritable};
use serde::{Deserialize, Serialize};

use crate::store::is_store;

const KERNELS: [&str; 2] = ["/proc", "/sys"];

/// What lies there tells of one machine, and differs on the next.
const MACHINES: [&str; 8] =
    ["/dev", "/etc", "/run", "/tmp", "/var/cache", "/var/db", "/var/lib/sss", "/var/tmp"];

/// Whether a name is part of a machine's system, which may differ on the next. Only the console's is an input.
pub(crate) fn is_software(name: &Path) -> bool {
    ["/usr", "/bin", "/sbin", "/lib", "/lib64"].iter().any(|top| name.starts_with(top))
}

/// All paths are canonical.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Places {
    /// The name of each of the job's stores.
    pub store: String,
    /// The job's directories that this host reaches directly.
    pub roots: Vec<OsString>,
    /// For each root that has a store, the directory that holds it.
    holders: BTreeMap<OsString, OsString>,
    /// Directories that others see to: those that home serves, and the node's temporary ones.
    pub exempt: Vec<OsString>,
    /// Directories that each node has for itself, whatever kernel it runs on.
    pub private: Vec<OsString>,
    /// The console's kernel. Of other files on a local disk, the console can reach only that one's.
    boot_id: String,
}

fn own_boot_id() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// How long the innermost of these places around `name` is.
fn depth(places: &[OsString], name: &Path) -> Option<usize> {
    places.iter().filter(|place| name.starts_with(place)).map(|place| place.len()).max()
}

fn writable_child(root: &OsString) -> Option<OsString> {
    let entries = Path::new(root).read_dir().ok()?.flatten();
    let directories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    directories.map(|entry| entry.path()).filter(|path| !is_unwritable(path)).min().map(Into::into)
}

impl Places {
    /// The console's. Each root in which the user may write gets a store. If there is none, as in a
    /// frozen case that has a directory for its output, such a directory does.
    pub fn new(store: String, roots: Vec<OsString>) -> Self {
        let writable = roots.iter().filter(|root| !is_unwritable(root.as_ref()));
        let mut holders = BTreeMap::from_iter(writable.map(|root| (root.clone(), root.clone())));
        if holders.is_empty() {
            holders
                .extend(roots.iter().find_map(|root| Some((root.clone(), writable_child(root)?))));
        }
        Self { store, roots, holders, boot_id: own_boot_id(), ..Self::default() }
    }

    pub fn stores(&self) -> Stores {
        let holders = self.roots.iter().filter_map(|root| self.holders.get(root));
        Stores(holders.map(|holder| PathBuf::from(holder).join(&self.store)).collect())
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

    /// Whether the job's answers about a name count in the [rule on inputs](crate::inputs).
    pub(crate) fn may_be_input(&self, name: &Path) -> bool {
        let is_in_any = |tops: &[&str]| tops.iter().any(|top| name.starts_with(top));
        // A job's directory may be the root.
        let is_apart = is_in_any(&KERNELS) || is_in_any(&MACHINES) && !self.is_in_root(name);
        !(is_apart || self.exempts(name) || self.is_private(name) || name.iter().any(is_store))
    }

    pub(crate) fn shares_consoles_kernel(&self) -> bool {
        own_boot_id() == self.boot_id
    }
}
