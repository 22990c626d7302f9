//! The further names that bind mounts and automounters give a path.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Of each mount, the directory on its file system and where that is mounted; see proc_pid_mountinfo(5).
pub struct Mounts(Vec<(Vec<u8>, PathBuf, PathBuf)>);

impl Mounts {
    pub fn read() -> io::Result<Self> {
        let table = std::fs::read("/proc/self/mountinfo")?;
        let mounts = table.split(|&byte| byte == b'\n').filter_map(|line| {
            let mut fields = line.split(|&byte| byte == b' ').skip(2);
            Some((fields.next()?.to_vec(), unescape(fields.next()?), unescape(fields.next()?)))
        });
        Ok(Self(mounts.collect()))
    }

    /// Every canonical path to the file at this one, but for hard links.
    pub fn names_of(&self, path: &Path) -> Vec<PathBuf> {
        let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
        let rebase = |path: &Path, from: &Path, to: &Path| {
            Some(to.iter().chain(path.strip_prefix(from).ok()?).collect::<PathBuf>())
        };
        let mut names = vec![path.to_owned()];
        for (device, top, point) in &self.0 {
            let Some(inside) = rebase(path, point, top) else { continue };
            let same_device = self.0.iter().filter(|(other, ..)| other == device);
            let others = same_device.filter_map(|(_, top, point)| rebase(&inside, top, point));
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
