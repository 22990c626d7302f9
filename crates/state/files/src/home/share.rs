//! Finding out whether a node sees home's directory, or only one of the same name.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use crate::sight::{KERNEL, is_under};

/// A directory of the job, and how a node can recognise it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    path: OsString,
    sign: Sign,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Sign {
    /// A file that home has just made. Machines cloned from one image agree on everything older.
    Marker(OsString),
    /// For a directory in which home may not write.
    Inode(u64),
}

/// Keeps the marker files in the job's directories, until it is dropped.
pub struct Marker {
    pub shares: Vec<Share>,
    _files: Vec<TempPath>,
}

impl Marker {
    pub fn place<'a>(roots: impl Iterator<Item = &'a PathBuf>) -> Self {
        let mut files = Vec::new();
        let mut share = |root: &PathBuf| {
            let sign = match tempfile::Builder::new()
                .prefix(".causeway-")
                .rand_bytes(16)
                .tempfile_in(root)
            {
                Ok(file) => Sign::Marker(files.push_mut(file.into_temp_path()).as_os_str().into()),
                Err(_) => Sign::Inode(root.metadata().map_or(0, |directory| directory.ino())),
            };
            Share { path: root.into(), sign }
        };
        Self { shares: roots.map(&mut share).collect(), _files: files }
    }
}

impl Share {
    pub fn path(&self) -> &Path {
        Path::new(&self.path)
    }

    /// Whether this host has the very directory that home has. Ask while the [`Marker`] lives.
    pub fn is_here(&self, in_home_domain: bool) -> bool {
        match &self.sign {
            Sign::Marker(file) => Path::new(file).exists(),
            Sign::Inode(inode) => {
                in_home_domain && self.path().metadata().is_ok_and(|found| found.ino() == *inode)
            }
        }
    }
}

/// Equal on two hosts only if they are containers on one kernel, with the same files at the same paths.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MountTable([u8; 32]);

impl MountTable {
    pub fn of_this_host() -> std::io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&std::fs::read("/proc/sys/kernel/random/boot_id")?);
        let table = std::fs::read("/proc/self/mountinfo")?;
        let table = String::from_utf8_lossy(&table);
        // The device, the directory on it, and where that is mounted; see proc_pid_mountinfo(5).
        let mounts = table.lines().map(|line| line.split(' ').skip(2).take(3).collect::<Vec<_>>());
        let is_nodes_own =
            |point: &Path| is_under(point, &KERNEL) || is_under(point, &["/etc", "/run"]);
        let mounts =
            mounts.filter(|mount| !mount.last().is_some_and(|point| is_nodes_own(point.as_ref())));
        for mount in mounts.collect::<std::collections::BTreeSet<_>>() {
            hasher.update(mount.join(" ").as_bytes()).update(b"\n");
        }
        Ok(Self(hasher.finalize().into()))
    }
}
