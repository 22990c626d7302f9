//! `getcwd`, for which the kernel asks no file system, although another node may have renamed or removed the directory.

use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};
use rustix::io::Errno;

use super::{Mounts, PATH};
use crate::conceal::Answer;
use crate::thread::{HERE, Thread};

/// Home's answer about any name says where its directory is now, and the mount then corrects the kernel.
const ANY_NAME: &str = "causeway-working-directory";

impl Mounts {
    /// As [`Self::working_directory`], for a `readlink`, if it is of `/proc/self/cwd`.
    pub(super) fn read_own_link(
        &self,
        thread: Thread,
        link: &Path,
        address: u64,
        room: u64,
    ) -> Option<Answer> {
        (link == thread.descriptor(HERE) && room as i32 > 0).then_some(())?;
        let Answer { mut bytes, .. } = self.working_directory(thread, address, u64::MAX)?;
        bytes.pop()?;
        bytes.truncate(room as i32 as usize);
        Some(Answer { result: bytes.len() as i64, bytes, address })
    }

    /// Gives nothing if the kernel now has the path.
    pub(super) fn working_directory(
        &self,
        thread: Thread,
        address: u64,
        room: u64,
    ) -> Option<Answer> {
        let here = thread.descriptor(HERE);
        let look = |how| rustix::fs::statx(CWD, &here, how, StatxFlags::NLINK);
        let known = look(AtFlags::STATX_DONT_SYNC).ok()?;
        // Most ranks work at the top of a mount, which stays where it is.
        let is_top = known.stx_attributes.contains(StatxAttributes::MOUNT_ROOT);
        if is_top || !self.is_served((known.stx_dev_major, known.stx_dev_minor)) {
            return None;
        }
        let _ = rustix::fs::lstat(here.join(ANY_NAME));
        let links = look(AtFlags::empty()).map(|found| found.stx_nlink);
        if matches!(links, Ok(0) | Err(Errno::NOENT | Errno::STALE)) {
            return Some(Answer::of(Err(Errno::NOENT.into())));
        }
        let mut bytes = vec![0; libc::PATH_MAX as usize];
        let length = rustix::fs::getxattr(&here, PATH, &mut bytes[..]).ok()? + 1;
        bytes.resize(length, 0);
        Some(match length as u64 <= room {
            true => Answer { bytes, address, result: length as i64 },
            false => Answer::of(Err(Errno::RANGE.into())),
        })
    }
}
