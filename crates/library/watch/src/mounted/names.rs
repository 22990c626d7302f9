//! Renames and links.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags, StatxFlags, XattrFlags};
use rustix::io::Errno;

use super::{DESTINATION, Device, HAS_RENAMED, LINK, Mounts, RENAME, look, unlocked};
use crate::caller::Caller;

/// The directory and the last part of a path that ends in a plain name.
pub(super) fn split(path: &Path) -> Option<(&Path, &[u8])> {
    let (directory, name) = path.parent().zip(path.file_name())?;
    let mut parts = path.as_os_str().as_bytes().rsplit(|&byte| byte == b'/');
    (parts.find(|part| !part.is_empty())? == name.as_bytes())
        .then_some((directory, name.as_bytes()))
}

/// The mount has the directory in mind for as long as the descriptor lasts.
fn aim_at((directory, name): (&Path, &[u8])) -> io::Result<OwnedFd> {
    let directory = rustix::fs::open(directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let path = format!("/proc/self/fd/{}", directory.as_raw_fd());
    rustix::fs::setxattr(path, DESTINATION, name, XattrFlags::empty())?;
    Ok(directory)
}

/// Fails as the kernel does before it changes anything. The view would take an aim at it for a write.
fn check_names(from: &Path, to: &Path, may_replace: bool) -> io::Result<()> {
    rustix::fs::statx(CWD, from, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty())?;
    if !may_replace && look(to, AtFlags::SYMLINK_NOFOLLOW).is_some() {
        return Err(Errno::EXIST.into());
    }
    Ok(())
}

fn rename_at_home(from: &Path, to: &Path, flags: RenameFlags) -> Option<io::Result<()>> {
    let ((directory, name), destination) = split(from).zip(split(to))?;
    let value = [&flags.bits().to_ne_bytes(), name].concat();
    let checked = check_names(from, to, !flags.contains(RenameFlags::NOREPLACE));
    Some(checked.and_then(|()| aim_at(destination)).and_then(|_destination| {
        Ok(rustix::fs::setxattr(directory, RENAME, &value, XattrFlags::empty())?)
    }))
}

impl Mounts {
    fn directory_device(&self, path: &Path) -> Option<Device> {
        self.device(split(path)?.0, AtFlags::empty())
    }

    pub(super) fn rename(
        &self,
        caller: &Caller,
        from: &Path,
        to: &Path,
        flags: u32,
    ) -> Option<io::Result<usize>> {
        let flags = RenameFlags::from_bits_retain(flags);
        let device = self.directory_device(from)?;
        let is_inside = device == self.directory_device(to)?;
        if self.sandboxes.may_confine(caller.thread) {
            return None;
        }
        caller.hold()?;
        if is_inside && self.is_served(device) && unlocked::rename(from, to, flags.bits()).is_some()
        {
            return Some(Ok(0));
        }
        let renamed = match is_inside.then(|| self.rename_inside(from, to, flags)) {
            // A moved rank has copies of the keeper's mounts, into which only its relative paths lead.
            None | Some(Err(Errno::XDEV)) => rename_at_home(from, to, flags)?,
            Some(renamed) => renamed.map_err(io::Error::from),
        };
        Some(renamed.map(|()| 0))
    }

    /// The kernel looks the two names up in turn, and has nothing to do if they lead to one file. That is
    /// also what it finds if another node's rename falls between the two.
    fn rename_inside(&self, from: &Path, to: &Path, flags: RenameFlags) -> Result<(), Errno> {
        let renamed = rustix::fs::renameat_with(CWD, from, CWD, to, flags);
        match rustix::fs::getxattr(&self.points[0], HAS_RENAMED, &mut [0; 1]) {
            Err(Errno::NODATA) if renamed.is_ok() => {
                let again = rustix::fs::renameat_with(CWD, from, CWD, to, flags);
                let _ = rustix::fs::getxattr(&self.points[0], HAS_RENAMED, &mut [0; 1]);
                again
            }
            _ => renamed,
        }
    }

    pub(super) fn link(
        &self,
        caller: &Caller,
        from: &Path,
        to: &Path,
        flags: i32,
    ) -> Option<io::Result<usize>> {
        let follows = flags & (libc::AT_SYMLINK_FOLLOW | libc::AT_EMPTY_PATH) != 0;
        let last = if follows { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
        if self.device(from, last)? == self.directory_device(to)?
            || self.sandboxes.may_confine(caller.thread)
        {
            return None;
        }
        let set = if follows { rustix::fs::setxattr } else { rustix::fs::lsetxattr };
        let linked = |_destination| Ok(set(from, LINK, &[], XattrFlags::empty()).map(|()| 0)?);
        let destination = split(to)?;
        caller.hold()?;
        Some(check_names(from, to, false).and_then(|()| aim_at(destination)).and_then(linked))
    }
}
