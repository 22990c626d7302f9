//! Which of a node's directories are temporary for a job.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Site, environment};
use causeway_watch::Disk;
use serde::{Deserialize, Serialize};

use crate::origin::site_of;

/// No path here has a link in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directories {
    /// The temporary directories that every process uses, such as `/tmp`.
    pub common: Vec<OsString>,
    /// The temporary directories that the job names, and that are not common.
    pub named: Vec<OsString>,
    /// What lies in one of these is not temporary, unless a temporary directory lies deeper.
    pub lasting: Vec<OsString>,
    /// A rank that comes from an image sees the first of each pair in place of the second.
    #[serde(deserialize_with = "causeway_wire::stored::since_8")]
    pub stand_ins: Vec<(OsString, OsString)>,
    /// The name of the job's hidden directory.
    pub store: String,
}

impl Directories {
    pub(crate) fn roots(&self) -> impl Iterator<Item = &Path> {
        self.named.iter().chain(&self.common).map(Path::new)
    }

    /// The temporary directory that holds a path, or is that path.
    pub(crate) fn root_of(&self, path: &Path) -> Option<&Path> {
        let length = |place: &Path| place.as_os_str().len();
        let root =
            self.roots().filter(|root| path.starts_with(root)).max_by_key(|it| length(it))?;
        let mut lasting = self.lasting.iter().map(Path::new);
        let is_lasting = lasting.any(|it| length(it) >= length(root) && path.starts_with(it));
        (!is_lasting && !crate::store::is_hidden(path)).then_some(root)
    }

    /// Whether the path is temporary, the job's, the agent's or the kernel's.
    pub(crate) fn see_to(&self, path: &Path) -> bool {
        let lasting = self.lasting.iter().map(Path::new);
        self.roots().chain(lasting).chain([Path::new("/dev")]).any(|it| path.starts_with(it))
    }

    pub(crate) fn sites(&self) -> Vec<Site> {
        self.roots().filter_map(site_of).collect()
    }

    /// Whether other nodes may have one of them too. Containers on one kernel may share any disk.
    pub fn may_be_shared(&self, is_container: bool) -> bool {
        let is_on_server = |root: &Path| {
            let disk = std::fs::metadata(root).and_then(|found| Disk::of(root, found.dev()));
            disk.is_ok_and(|disk| disk.is_none())
        };
        is_container || self.checked_roots().any(is_on_server)
    }

    /// With `--scratch /` the user has said that each node's own files will do, so that is left out.
    pub(crate) fn checked_roots(&self) -> impl Iterator<Item = &Path> {
        self.roots().filter(|root| root.parent().is_some())
    }

    /// As [`Self::root_of`], for those.
    pub(crate) fn checked_root_of(&self, path: &Path) -> Option<&Path> {
        self.root_of(path).filter(|root| root.parent().is_some())
    }

    /// Whether the path lies in a temporary directory, and is not that itself.
    pub(crate) fn contain(&self, path: &Path) -> bool {
        self.root_of(path).is_some_and(|root| root != path)
    }

    /// The first name of the job's hidden directory in each of them.
    pub fn stores(&self) -> impl Iterator<Item = PathBuf> {
        self.roots().map(|root| root.join(&self.store))
    }

    /// The variables that tell a member's process all this.
    pub fn environment(&self, member: u32) -> [(OsString, OsString); 3] {
        environment(self.roots(), self.lasting.iter().map(Path::new), (member, &self.store))
    }
}
