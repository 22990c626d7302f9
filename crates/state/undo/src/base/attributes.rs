//! The mode, owner and extended attributes of a file or directory, and the time of a link or special file.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use causeway_watch::{Found, real_owner};
use causeway_wire::codec;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, XattrFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::base::disk::tolerate;
use crate::base::identity;

/// Linux allows no longer value, and no longer list of names.
const XATTR_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    mode: u32,
    user: u32,
    group: u32,
    /// An attribute that the user may not read has no value, and is left as it is.
    extended: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// In seconds and nanoseconds. The times of regular files and directories have records of their own.
    modified: Option<(i64, i64)>,
}

impl Attributes {
    pub fn of(path: &Path) -> io::Result<Self> {
        let (file, mut buffer) = (path.metadata()?, vec![0; XATTR_BYTES_MAX]);
        let names = match rustix::fs::listxattr(path, &mut buffer[..]) {
            Err(Errno::NOTSUP) => Vec::new(),
            length => buffer[..length?].to_vec(),
        };
        let with_value = |name: &[u8]| {
            let length = rustix::fs::getxattr(path, name, &mut buffer[..]).ok();
            (name.to_vec(), length.map(|length| buffer[..length].to_vec()))
        };
        let names = names.split(|&byte| byte == 0).filter(|name| !name.is_empty());
        let extended = names.map(with_value).collect();
        let is_special = !file.is_file() && !file.is_dir();
        let modified = is_special.then(|| (file.mtime(), file.mtime_nsec()));
        let (user, group) = real_owner(path, AtFlags::empty(), (file.uid(), file.gid()));
        Ok(Self { mode: file.mode() & 0o7777, user, group, extended, modified })
    }

    /// Hashes the mode and the attributes of the `user` class. Owners and access lists are left out, since
    /// each user namespace shows other numbers for them.
    pub fn hash(&self) -> u64 {
        let extended = self.extended.iter().filter(|(name, _)| name.starts_with(b"user."));
        identity::hash(&codec::encode(&(self.mode & 0o777, Vec::from_iter(extended)))) as u64
    }

    /// A symbolic link has only an owner and a time, and must not be followed.
    pub fn of_link(link: &Found) -> Self {
        let seen = (link.stat.stx_uid, link.stat.stx_gid);
        let (user, group) = real_owner(&link.path, AtFlags::SYMLINK_NOFOLLOW, seen);
        let modified = Some((link.stat.stx_mtime.tv_sec, link.stat.stx_mtime.tv_nsec.into()));
        Self { mode: 0, user, group, extended: BTreeMap::new(), modified }
    }

    fn restore_time(&self, path: &Path) -> io::Result<()> {
        let Some((tv_sec, tv_nsec)) = self.modified else { return Ok(()) };
        let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
        let times = Timestamps { last_access, last_modification: Timespec { tv_sec, tv_nsec } };
        let set = rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW);
        tolerate(io::ErrorKind::PermissionDenied, set.map_err(Into::into))
    }

    pub fn restore_link(&self, path: &Path) -> io::Result<()> {
        let owned = std::os::unix::fs::lchown(path, Some(self.user), Some(self.group));
        tolerate(io::ErrorKind::PermissionDenied, owned)?;
        self.restore_time(path)
    }

    pub fn restore(&self, path: &Path) -> io::Result<()> {
        let now = Self::of(path)?;
        if now == *self {
            return Ok(());
        }
        self.restore_time(path)?;
        // What the user may not set, the job cannot have changed, except by leaving a foreign group.
        let denied = io::ErrorKind::PermissionDenied;
        let user = (now.user != self.user).then_some(self.user);
        let group = (now.group != self.group).then_some(self.group);
        tolerate(denied, std::os::unix::fs::chown(path, user, group))?;
        // Attributes of the `user` class follow the file's permissions.
        let writable = Permissions::from_mode(path.metadata()?.mode() | 0o600);
        tolerate(denied, std::fs::set_permissions(path, writable))?;
        let now = Self::of(path)?.extended;
        let added = now.keys().filter(|name| !self.extended.contains_key(*name));
        let removals = added.map(|name| rustix::fs::removexattr(path, &name[..]));
        let changed = self.extended.iter().filter(|&(name, old)| now.get(name) != Some(old));
        let settings = changed.filter_map(|(name, old)| {
            Some(rustix::fs::setxattr(path, &name[..], old.as_ref()?, XattrFlags::empty()))
        });
        removals.chain(settings).try_for_each(|outcome| match outcome {
            // A file system lists attributes of its own too, which nobody can set.
            Ok(()) | Err(Errno::PERM | Errno::ACCESS | Errno::NOTSUP | Errno::INVAL) => Ok(()),
            Err(error) => Err(error),
        })?;
        tolerate(denied, std::fs::set_permissions(path, Permissions::from_mode(self.mode)))
    }
}
