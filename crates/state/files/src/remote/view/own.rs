//! The node's own files, which the view covers.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

use super::Node;
use crate::descriptors::{is_program, link_contents, path_of, reopen};

pub struct OwnRoot {
    root: OwnedFd,
}

impl OwnRoot {
    pub fn new(root: OwnedFd) -> Self {
        Self { root }
    }

    /// An absolute link must not lead into the view, which would then wait for itself.
    fn reach(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::PATH | OFlags::CLOEXEC;
        loop {
            match rustix::fs::openat2(&self.root, path, flags, Mode::empty(), ResolveFlags::IN_ROOT)
            {
                // Something was mounted or renamed, anywhere, while the path passed a `..`.
                Err(Errno::AGAIN) => {}
                opened => return Ok(opened?.into()),
            }
        }
    }

    pub(super) fn open(&self, path: &Path) -> io::Result<File> {
        reopen(&self.reach(path, OFlags::empty())?, OFlags::RDONLY)
    }

    pub(super) fn find(&self, path: &Path) -> io::Result<Node> {
        let found = self.reach(path, OFlags::NOFOLLOW)?;
        Ok(match found.metadata()? {
            link if link.is_symlink() => Node::Link(link_contents(&found)?),
            directory if directory.is_dir() => Node::Directory((&directory).into()),
            file => Node::Own((&file).into()),
        })
    }

    pub(super) fn is_code(&self, path: &Path) -> bool {
        self.open(path).is_ok_and(|file| is_program(&file))
    }

    pub(super) fn list(&self, path: &Path) -> BTreeMap<OsString, u32> {
        let Ok(directory) = self.reach(path, OFlags::DIRECTORY) else { return BTreeMap::new() };
        let entries = path_of(&directory).read_dir().into_iter().flatten().flatten();
        entries
            .filter_map(|entry| {
                Some((entry.file_name(), entry.metadata().ok()?.mode() & libc::S_IFMT))
            })
            .collect()
    }
}
