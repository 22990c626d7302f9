//! The data that is installed beside a job's programs and libraries, as in a module or a Spack tree.

use std::collections::HashSet;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::RwLock;

use nix::unistd::User;

use crate::home::Home;
use crate::home::tree::is_public;

/// The nearest directory of such a name above a program or library lies in its prefix.
const CODE_DIRECTORIES: [&str; 5] = ["bin", "sbin", "libexec", "lib", "lib64"];
const SERVED_DIRECTORIES: [&str; 4] = ["share", "lib", "lib64", "etc"];

/// The canonical paths of the directories that are served.
#[derive(Default)]
pub struct Prefixes(RwLock<HashSet<PathBuf>>);

fn prefix_of(code: &Path) -> Option<&Path> {
    let holds_code = |directory: &&Path| CODE_DIRECTORIES.iter().any(|it| directory.ends_with(it));
    code.ancestors().skip(1).find(holds_code)?.parent()
}

impl Home {
    /// Serves the prefix of a program or library at this canonical path, if it has one.
    pub(in crate::home) fn serve_prefix_of(&self, code: &Path) {
        if let Some(prefix) = prefix_of(code).filter(|prefix| self.is_installation(prefix)) {
            let directories = SERVED_DIRECTORIES.map(|name| prefix.join(name));
            self.outside.prefixes.0.write().unwrap().extend(directories);
        }
    }

    /// `/` and a home directory have a `bin` too, and so may a directory in which anybody can write.
    fn is_installation(&self, prefix: &Path) -> bool {
        let Ok(found) = prefix.metadata() else { return false };
        let Ok(owner) = User::from_uid(found.uid().into()) else { return false };
        let owners_home = owner.and_then(|owner| owner.dir.canonicalize().ok());
        prefix.parent().is_some()
            && found.mode() & libc::S_IWOTH == 0
            && owners_home.is_none_or(|home| home != prefix)
            && !self.tree.leads_to_home(prefix)
    }

    /// Whether a node may read this file, or list this directory, for lying in a prefix.
    pub(super) fn is_installed(&self, path: &Path, metadata: &Metadata) -> bool {
        let served = self.outside.prefixes.0.read().unwrap();
        path.ancestors().any(|top| served.contains(top))
            && !self.tree.hides(path)
            && is_public(path, metadata)
    }
}
