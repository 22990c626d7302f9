//! Finding out whether a node sees home's directory, or only one of the same name.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use crate::sight::{KERNEL, is_under};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// A directory of the job, and how a node can recognise it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    path: OsString,
    inode: Option<Inode>,
    /// A file that home has just made, if it was asked to and may. Machines cloned from one image agree on
    /// everything older.
    marker: Option<OsString>,
}

/// The `statfs` types of NFS, Lustre, GPFS, BeeGFS, Ceph and PanFS.
const NETWORK_FILE_SYSTEMS: [u32; 6] =
    [0x6969, 0x0bd0_0bd0, 0x4750_4653, 0x1983_0326, 0x00c3_6400, 0xaad7_aaea];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Inode {
    number: u64,
    changed: (i64, i64),
    /// The boot and the device.
    disk: (Vec<u8>, u64),
    is_local: bool,
    /// A file server has it. A file system of an unknown type is neither.
    is_remote: bool,
}

impl Inode {
    fn of(directory: &Path) -> Option<Self> {
        let (found, system) = (directory.metadata().ok()?, rustix::fs::statfs(directory).ok()?);
        Some(Self {
            number: found.ino(),
            changed: (found.ctime(), found.ctime_nsec()),
            disk: (std::fs::read(BOOT_ID).ok()?, found.dev()),
            is_local: causeway_watch::is_local(directory),
            is_remote: NETWORK_FILE_SYSTEMS.contains(&(system.f_type as u32))
                || causeway_watch::is_shared_disk(found.dev()),
        })
    }

    /// Another machine's own disk may be a clone of home's, so only a file server's is believed.
    fn is(&self, homes: &Self) -> bool {
        (self.number, self.changed) == (homes.number, homes.changed)
            && (self.is_remote || self.disk == homes.disk)
    }
}

/// Keeps the marker files in the job's directories, until it is dropped.
pub struct Marker {
    pub shares: Vec<Share>,
    _files: Vec<TempPath>,
}

impl Marker {
    pub fn place<'a>(roots: impl Iterator<Item = &'a PathBuf>) -> Self {
        // Ranks' listings leave out a name that begins like a store's.
        let prefix = format!("{}marker-", causeway_watch::STORE_PREFIX);
        let mut files = Vec::new();
        let mut share = |root: &PathBuf| {
            let file = tempfile::Builder::new().prefix(&prefix).rand_bytes(16).tempfile_in(root);
            let marker = file.map(|file| files.push_mut(file.into_temp_path()).as_os_str().into());
            Share { marker: marker.ok(), ..Share::unmarked(root) }
        };
        Self { shares: roots.map(&mut share).collect(), _files: files }
    }
}

impl Share {
    pub fn unmarked(root: &Path) -> Self {
        Self { path: root.into(), inode: Inode::of(root), marker: None }
    }

    pub fn path(&self) -> &Path {
        Path::new(&self.path)
    }

    /// Whether only a [`Marker`] can tell this host if it has home's directory. Ranks might notice that.
    pub fn needs_marker(&self, in_home_domain: bool) -> bool {
        self.recognise(in_home_domain).is_none()
    }

    /// Whether this host has the very directory that home has. Ask while the [`Marker`] lives, if it needs one.
    pub fn is_here(&self, in_home_domain: bool) -> bool {
        let by_marker = self.marker.as_ref().map(|file| Path::new(file).exists());
        by_marker.or_else(|| self.recognise(in_home_domain)).unwrap_or_else(|| {
            let both = Inode::of(self.path()).zip(self.inode.as_ref());
            in_home_domain && both.is_some_and(|(own, homes)| own.is(homes))
        })
    }

    /// The answer, where it is certain without a marker.
    fn recognise(&self, in_home_domain: bool) -> Option<bool> {
        // The dot makes this fail too for a directory that may not be entered.
        if !self.path().join(".").exists() {
            return Some(false);
        }
        let (own, homes) = (Inode::of(self.path())?, self.inode.as_ref()?);
        if own.number == homes.number {
            (in_home_domain && own.disk == homes.disk).then_some(true)
        } else {
            (own.is_local && (homes.is_local || homes.is_remote)).then_some(false)
        }
    }
}

/// Equal on two hosts only if they are containers on one kernel, with the same files at the same paths.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MountTable([u8; 32]);

impl MountTable {
    pub fn of_this_host() -> std::io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&std::fs::read(BOOT_ID)?);
        let table = causeway_watch::mounts::MountTable::own()?;
        let is_nodes_own =
            |point: &Path| is_under(point, &KERNEL) || is_under(point, &["/etc", "/run"]);
        let mounts = table.all().iter().filter(|mount| !is_nodes_own(&mount.point)).map(|mount| {
            let [root, point] =
                [&mount.root, &mount.point].map(|it| it.as_os_str().as_encoded_bytes());
            [&mount.device[..], root, point].join(&b' ')
        });
        for mount in mounts.collect::<std::collections::BTreeSet<_>>() {
            hasher.update(&mount).update(b"\n");
        }
        Ok(Self(hasher.finalize().into()))
    }
}
