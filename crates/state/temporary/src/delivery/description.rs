//! All that a delivery says of a file, but for its bytes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, lchown};
use std::path::Path;

use causeway_checkpoint::temporary::ACCESS_LISTS;
use causeway_wire::codec;
use rustix::buffer::spare_capacity;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, XattrFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::agent::ATTRIBUTE_BYTES_MAX;
use crate::counted::hash;

pub const SET_GROUP: u32 = 0o2000;

/// No cloud may make a program that runs as the user.
const MODE_BITS: u32 = 0o1777;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    File { size: u64 },
    Link(OsString),
    Pipe,
    Directory,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    pub kind: Kind,
    pub mode: u32,
    /// Nothing for the group of the node's agent, which another node numbers in its own way.
    pub group: Option<u32>,
    pub modified: (i64, i64),
    /// Access lists, and the user's extended attributes.
    pub attributes: BTreeMap<Vec<u8>, Vec<u8>>,
    /// Whether a rank has changed the directory itself, and has not just made or used it.
    pub is_changed: bool,
}

impl Description {
    /// Nothing, if the name is free. A socket holds nothing once its users have ended.
    pub fn at(path: &Path) -> io::Result<Option<(Self, Metadata)>> {
        use io::ErrorKind::{NotADirectory, NotFound};
        let status = match path.symlink_metadata() {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(None),
            status => status?,
        };
        let kind = match status.file_type() {
            kind if kind.is_file() => Kind::File { size: status.len() },
            kind if kind.is_dir() => Kind::Directory,
            kind if kind.is_symlink() => Kind::Link(path.read_link()?.into()),
            kind if kind.is_fifo() => Kind::Pipe,
            _ => return Ok(None),
        };
        let this = Self {
            kind,
            mode: status.mode() & MODE_BITS,
            group: Some(status.gid()).filter(|&it| it != rustix::process::getegid().as_raw()),
            modified: (status.mtime(), status.mtime_nsec()),
            attributes: read_attributes(path)?,
            is_changed: false,
        };
        let kept = if status.is_dir() { status.mode() & SET_GROUP } else { 0 };
        Ok(Some((Self { mode: this.mode | kept, ..this }, status)))
    }

    /// Just who may use the file.
    pub fn permissions(mut self) -> Self {
        self.attributes.retain(|name, _| is_access_list(name));
        Self { kind: Kind::File { size: 0 }, modified: (0, 0), ..self }
    }

    /// A copy that came with an image has its original's.
    pub fn fingerprint(&self) -> u64 {
        let modified = matches!(self.kind, Kind::File { .. }).then_some(self.modified);
        hash(&codec::encode(&(&self.kind, self.mode, modified, &self.attributes)))
    }

    /// For a file of this kind. It keeps `usual_group`, unless it has one of its own.
    pub fn apply(&self, path: &Path, usual_group: Option<u32>) -> io::Result<()> {
        // The node may not know the group.
        let _ = lchown(path, None, self.group.or(usual_group));
        let status = path.symlink_metadata()?;
        if !status.is_symlink() {
            let inherited =
                if status.is_dir() { (status.mode() | self.mode) & SET_GROUP } else { 0 };
            let set_mode =
                |mode| fs::set_permissions(path, Permissions::from_mode(mode | inherited));
            // Nobody whom its access list shuts out may open it meanwhile.
            set_mode(0o700)?;
            self.write_attributes(path)?;
            set_mode(self.mode & MODE_BITS)?;
        }
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
            last_modification: Timespec { tv_sec: self.modified.0, tv_nsec: self.modified.1 },
        };
        Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    fn write_attributes(&self, path: &Path) -> io::Result<()> {
        for name in read_attributes(path)?.keys().filter(|it| !self.attributes.contains_key(*it)) {
            rustix::fs::lremovexattr(path, &name[..])?;
        }
        for (name, value) in self.attributes.iter().filter(|(name, _)| travels(name)) {
            match rustix::fs::lsetxattr(path, &name[..], value, XattrFlags::empty()) {
                // The rank could not have set it on this disk either.
                Err(Errno::NOTSUP) if !is_access_list(name) => {}
                set => set?,
            }
        }
        Ok(())
    }
}

fn is_access_list(name: &[u8]) -> bool {
    ACCESS_LISTS.iter().any(|list| list.to_bytes() == name)
}

/// The others, such as security labels, are a node's own business.
fn travels(name: &[u8]) -> bool {
    is_access_list(name) || name.starts_with(b"user.")
}

fn read_attributes(path: &Path) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let mut names = Vec::with_capacity(ATTRIBUTE_BYTES_MAX);
    match rustix::fs::llistxattr(path, spare_capacity(&mut names)) {
        Err(Errno::NOTSUP) => {}
        listed => drop(listed?),
    }
    let read = |name: &[u8]| {
        let mut value = Vec::with_capacity(ATTRIBUTE_BYTES_MAX);
        rustix::fs::lgetxattr(path, name, spare_capacity(&mut value))?;
        value.shrink_to_fit();
        Ok((name.into(), value))
    };
    names.split(|&byte| byte == 0).filter(|name| travels(name)).map(read).collect()
}
