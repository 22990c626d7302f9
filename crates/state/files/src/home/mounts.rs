//! This host's mounts, and the further names that bind mounts and automounters give a path.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The names of the types for which [`is_local`](causeway_watch::is_local) holds.
const LOCAL_TYPES: [&str; 10] =
    ["ext2", "ext3", "ext4", "xfs", "btrfs", "tmpfs", "overlay", "zfs", "f2fs", "ramfs"];

/// Of each mount, the device, the directory on it, where that is mounted, and whether its type is a local one;
/// see proc_pid_mountinfo(5).
pub struct Mounts(Vec<(Vec<u8>, PathBuf, PathBuf, bool)>);

impl Mounts {
    pub fn read() -> io::Result<Self> {
        let table = std::fs::read("/proc/self/mountinfo")?;
        let mounts = table.split(|&byte| byte == b'\n').filter_map(|line| {
            let mut fields = line.split(|&byte| byte == b' ').skip(2);
            let (device, top, point) = (fields.next()?, fields.next()?, fields.next()?);
            let kind = fields.skip_while(|field| field != b"-").nth(1)?;
            let is_local = LOCAL_TYPES.iter().any(|it| it.as_bytes() == kind);
            Some((device.to_vec(), unescape(top), unescape(point), is_local))
        });
        Ok(Self(mounts.collect()))
    }

    /// Each mount point, with whether the type of its topmost mount is a local one.
    pub fn points(self) -> HashMap<PathBuf, bool> {
        self.0.into_iter().map(|(_, _, point, is_local)| (point, is_local)).collect()
    }

    /// Every canonical path to the file at this one, but for hard links.
    pub fn names_of(&self, path: &Path) -> Vec<PathBuf> {
        let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
        let rebase = |path: &Path, from: &Path, to: &Path| {
            Some(to.iter().chain(path.strip_prefix(from).ok()?).collect::<PathBuf>())
        };
        let mut names = vec![path.to_owned()];
        for (device, top, point, _) in &self.0 {
            let Some(inside) = rebase(path, point, top) else { continue };
            let same_device = self.0.iter().filter(|(other, ..)| other == device);
            let others = same_device.filter_map(|(_, top, point, _)| rebase(&inside, top, point));
            names.extend(others.filter(|name| name != path && identity(name) == identity(path)));
        }
        names
    }
}

/// The kernel writes a space as `\040`.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}
