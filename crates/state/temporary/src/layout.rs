//! Where a process finds a rank's temporary files on its node, and the job's stores among them.

use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use causeway_access::{DirectoryId, TemporaryName};
use causeway_checkpoint::temporary::Site;

use crate::origin::{directory_id, site_of};
use crate::report::way;
use crate::{Directories, Instances, Origin, store};

pub struct TemporaryLayout {
    pub(crate) directories: Directories,
    /// The directories that ranks have at other paths than their node does, each with the node's.
    pub(crate) places: Vec<(PathBuf, PathBuf)>,
    /// What those ranks have in the place of the node's own directories.
    pub(crate) instances: Instances,
}

impl TemporaryLayout {
    /// No other job's is the same.
    pub fn store_name(&self) -> &str {
        &self.directories.store
    }

    pub(crate) fn root_of(&self, path: &Path) -> Option<&Path> {
        self.directories.root_of(path)
    }

    /// The node's own directory for a root, whatever instance a host has of it.
    pub(crate) fn own_place<'a>(&'a self, root: &'a Path) -> &'a Path {
        self.places.iter().find(|it| it.0 == root).map_or(root, |it| &it.1)
    }

    /// The path by which this process finds what a rank does.
    pub fn reach(&self, path: &Path) -> PathBuf {
        let holders = self.directories.roots().filter(|root| path.starts_with(root));
        let Some(root) = holders.max() else { return path.into() };
        let own = self.own_place(root).to_owned();
        let mut place = self.instances.place((root, &own), &self.directories.store).unwrap_or(own);
        place.extend(path.components().skip(root.components().count()));
        place
    }

    /// Where the host's instances lie on this node.
    pub fn instance_places(&self) -> Vec<PathBuf> {
        let place = |root| self.instances.place((root, self.own_place(root)), self.store_name());
        self.directories.roots().filter_map(place).collect()
    }

    pub fn sites(&self) -> Vec<(OsString, Site)> {
        let roots = self.directories.checked_roots();
        roots.filter_map(|root| Some((root.into(), site_of(&self.reach(root))?))).collect()
    }

    /// The directory whose store has a path's record: its own, or another if the user cannot write there.
    pub(crate) fn holder(&self, path: &Path) -> Option<PathBuf> {
        let roots = self.directories.root_of(path).into_iter().chain(self.directories.roots());
        let may_write =
            |root: &PathBuf| rustix::fs::access(root, rustix::fs::Access::WRITE_OK).is_ok();
        let mut roots = roots.filter(|root| root.parent().is_some()).map(|root| self.reach(root));
        roots.find(may_write)
    }

    pub(crate) fn store_of(&self, path: &Path) -> Option<PathBuf> {
        store::find(&self.holder(path)?, &self.directories.store)
    }

    pub(crate) fn make_store(&self, path: &Path) -> io::Result<PathBuf> {
        let root = self.holder(path).ok_or(io::ErrorKind::PermissionDenied)?;
        store::make(&root, &self.directories.store)
    }

    pub(crate) fn stores(&self) -> impl Iterator<Item = PathBuf> {
        let find = |root| store::find(&self.reach(root), &self.directories.store);
        self.directories.roots().filter_map(find)
    }

    /// The id of the temporary directory that holds a path.
    pub fn directory_of(&self, path: &Path) -> DirectoryId {
        directory_id(self.root_of(path).and_then(|root| site_of(&self.reach(root))))
    }

    /// A path's name in the table, and its directory here.
    pub fn name_here(&self, origin: &Origin, path: &Path) -> Option<(TemporaryName, DirectoryId)> {
        let root = self.directories.checked_root_of(path)?;
        Some((origin.name(root, path), self.directory_of(path)))
    }

    /// Whether only directories lead to a name from its root. If not, it is free, whatever a link may show under it.
    pub(crate) fn has_way(&self, path: &Path) -> bool {
        let is_directory = |step| self.reach(step).symlink_metadata().is_ok_and(|it| it.is_dir());
        self.root_of(path).is_some_and(|root| {
            way(root, path).into_iter().filter(|it| *it != path).all(is_directory)
        })
    }

    /// Whether a regular file is as it was when the host began. Fortran opens its inputs for writing.
    pub(crate) fn is_untouched(&self, path: &Path, began: Option<SystemTime>) -> bool {
        self.reach(path).symlink_metadata().is_ok_and(|it| it.is_file())
            && self.predates(path, began)
    }

    /// Whether what has a name last changed before the host [began](crate::Origin::began). A file server's clock
    /// proves nothing.
    pub(crate) fn predates(&self, path: &Path, began: Option<SystemTime>) -> bool {
        let path = self.reach(path);
        let changed =
            |it: Metadata| UNIX_EPOCH + Duration::new(it.ctime() as u64, it.ctime_nsec() as u32);
        let changed = path.symlink_metadata().ok().map(changed);
        changed.zip(began).is_some_and(|(changed, began)| changed < began)
            && path.parent().is_some_and(causeway_watch::is_local)
    }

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
