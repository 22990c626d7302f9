//! A process's table of mounts; see proc_pid_mountinfo(5). Nothing here touches a mounted file system.
//!
//! Paths stay bytes, since a mount point need not be UTF-8.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

/// What a mount can forbid, by its name in the table and its bit for `mount_setattr`.
const LIMITS: [(&[u8], u64); 5] = [
    (b"ro", libc::MOUNT_ATTR_RDONLY),
    (b"nosuid", libc::MOUNT_ATTR_NOSUID),
    (b"nodev", libc::MOUNT_ATTR_NODEV),
    (b"noexec", libc::MOUNT_ATTR_NOEXEC),
    (b"nosymfollow", libc::MOUNT_ATTR_NOSYMFOLLOW),
];

pub struct Mount {
    id: Vec<u8>,
    parent: Vec<u8>,
    /// As `MAJOR:MINOR`.
    pub device: Vec<u8>,
    /// The directory on its file system that it shows.
    pub root: PathBuf,
    pub point: PathBuf,
    /// Bits of [`LIMITS`].
    pub limits: u64,
    pub kind: String,
}

pub struct MountTable(Vec<Mount>);

impl MountTable {
    pub fn own() -> std::io::Result<Self> {
        std::fs::read("/proc/self/mountinfo").map(|text| Self::parse(&text))
    }

    pub fn of(pid: u32) -> std::io::Result<Self> {
        std::fs::read(format!("/proc/{pid}/mountinfo")).map(|text| Self::parse(&text))
    }

    pub fn parse(text: &[u8]) -> Self {
        let mount = |line: &[u8]| {
            let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
            let [id, parent, device, root, point, options, ref rest @ ..] = fields[..] else {
                return None;
            };
            let kind = rest.iter().skip_while(|&&field| field != b"-").nth(1)?;
            let is_set = |name| options.split(|&byte| byte == b',').any(|it| it == name);
            Some(Mount {
                id: id.into(),
                parent: parent.into(),
                device: device.into(),
                root: unescape(root),
                point: unescape(point),
                limits: LIMITS.iter().filter(|it| is_set(it.0)).map(|it| it.1).sum(),
                kind: String::from_utf8_lossy(kind).into(),
            })
        };
        Self(text.split(|&byte| byte == b'\n').filter_map(mount).collect())
    }

    /// In the table's order, in which a mount follows those that it covers.
    pub fn all(&self) -> &[Mount] {
        &self.0
    }

    /// Those that no other covers, each before any below it.
    pub fn visible(&self) -> Vec<&Mount> {
        let is_visible = |it: &&Mount| self.holder(&it.point).is_some_and(|top| top.id == it.id);
        let mut all = Vec::from_iter(self.0.iter().filter(is_visible));
        all.sort_by_key(|mount| &mount.point);
        all
    }

    /// The mount in which a path with no links ends.
    pub fn holder(&self, path: &Path) -> Option<&Mount> {
        let on_way = || self.0.iter().filter(|mount| path.starts_with(&mount.point));
        let is_below =
            |child: &Mount, mount: &Mount| child.parent == mount.id && child.id != mount.id;
        let first = on_way().find(|mount| !on_way().any(|other| is_below(mount, other)));
        let next =
            |mount: &&Mount| on_way().filter(|it| is_below(it, mount)).min_by_key(|it| &it.point);
        std::iter::successors(first, next).last()
    }

    /// What is forbidden at a path with no links.
    pub fn limits(&self, path: &Path) -> u64 {
        self.holder(path).map_or(0, |mount| mount.limits)
    }

    /// Whether a path here leads to what the `other` table has at its own.
    pub fn shows_same(&self, path: &Path, other: &Self, others_path: &Path) -> bool {
        self.locate(path).is_some_and(|file| Some(file) == other.locate(others_path))
    }

    /// A path here that leads to the root of another table's `mount`. Its own comes first.
    pub fn source_of(&self, mount: &Mount) -> Option<PathBuf> {
        if mount.root.as_os_str().as_encoded_bytes().ends_with(b"//deleted") {
            return None;
        }
        let through =
            |own: &Mount| Some(join(&own.point, mount.root.strip_prefix(&own.root).ok()?));
        let mut paths = [mount.point.clone()].into_iter().chain(self.0.iter().filter_map(through));
        paths.find(|path| self.locate(path) == Some((&mount.device, mount.root.clone())))
    }

    /// The device, and the path on it.
    fn locate(&self, path: &Path) -> Option<(&[u8], PathBuf)> {
        let mount = self.holder(path)?;
        Some((&mount.device, join(&mount.root, path.strip_prefix(&mount.point).ok()?)))
    }
}

/// Adds no slash for an empty `rest`, since `base` need not be a directory.
pub fn join(base: &Path, rest: &Path) -> PathBuf {
    base.iter().chain(rest).collect()
}

/// The table gives a space or a backslash as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_point_may_hold_spaces_and_backslashes() {
        assert_eq!(unescape(br"/a\040b/c\134"), Path::new(r"/a b/c\"));
    }

    #[test]
    fn a_covered_mount_is_no_source() {
        let outer = MountTable::parse(
            b"1 0 8:0 / / rw - ext4\n2 1 0:5 / /a/b rw - nfs\n3 1 0:6 / /a rw - tmpfs\n4 1 0:5 /x /c rw - nfs",
        );
        assert!(outer.visible().iter().map(|it| &it.point).eq(["/", "/a", "/c"].map(Path::new)));
        let inner = MountTable::parse(b"7 6 0:5 /x/image / ro - nfs\n8 7 0:5 /y /d ro - nfs");
        let sources = Vec::from_iter(inner.visible().into_iter().map(|it| outer.source_of(it)));
        assert_eq!(sources, [Some("/c/image".into()), None]);
    }
}
