//! This host's mounts, and the further names that bind mounts and automounters give a path.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_watch::mounts::{Mount, MountTable, join};

/// The names of the types for which [`is_local`](causeway_watch::is_local) holds.
const LOCAL_TYPES: [&str; 10] =
    ["ext2", "ext3", "ext4", "xfs", "btrfs", "tmpfs", "overlay", "zfs", "f2fs", "ramfs"];

pub struct Mounts(MountTable);

impl Mounts {
    pub fn read() -> io::Result<Self> {
        MountTable::own().map(Self)
    }

    /// Each mount point, with whether the type of its topmost mount is a local one.
    pub fn points(self) -> HashMap<PathBuf, bool> {
        let point = |mount: &Mount| (mount.point.clone(), LOCAL_TYPES.contains(&&*mount.kind));
        self.0.all().iter().map(point).collect()
    }

    /// Every canonical path to the file at this one, but for hard links.
    pub fn names_of(&self, path: &Path) -> Vec<PathBuf> {
        let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
        let rebase =
            |path: &Path, from: &Path, to: &Path| Some(join(to, path.strip_prefix(from).ok()?));
        let mut names = vec![path.to_owned()];
        for mount in self.0.all() {
            let Some(inside) = rebase(path, &mount.point, &mount.root) else { continue };
            let same_device = self.0.all().iter().filter(|other| other.device == mount.device);
            let others = same_device.filter_map(|other| rebase(&inside, &other.root, &other.point));
            names.extend(others.filter(|name| name != path && identity(name) == identity(path)));
        }
        names
    }
}
