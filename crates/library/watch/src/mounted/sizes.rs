//! The calls that go by the size that the kernel has for a file. It drops the mount's answer if a write or another
//! `stat` ends while it asks.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::path::Path;

use rustix::fs::{Advice, AtFlags, CWD, StatxFlags};
use rustix::io::Errno;

use super::Mounts;
use crate::caller::Caller;
use crate::thread::Thread;

/// Asks the mount for a file's size, and gives it if the kernel has not taken it.
fn dropped_size(file: &Path) -> io::Result<Option<u64>> {
    let size = |how| rustix::fs::statx(CWD, file, how, StatxFlags::SIZE).map(|it| it.stx_size);
    let told = size(AtFlags::empty())?;
    Ok((size(AtFlags::STATX_DONT_SYNC)? != told).then_some(told))
}

/// A second answer need not wait for home, so little can overtake it.
fn renew_size(file: &Path) -> io::Result<Option<u64>> {
    dropped_size(file)?.map_or(Ok(None), |_| dropped_size(file))
}

impl Mounts {
    pub(super) fn renew_source(&self, thread: Thread, descriptor: u64) -> io::Result<()> {
        if self.has_regular_file(thread, descriptor) {
            renew_size(&thread.descriptor(descriptor))?;
            rustix::fs::fadvise(thread.duplicate(descriptor)?, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    /// Gives nothing if the kernel is to make the seek.
    pub(super) fn seek_by_size(
        &self,
        caller: &Caller,
        descriptor: u64,
        offset: i64,
        whence: i32,
    ) -> Option<io::Result<usize>> {
        let thread = caller.thread;
        let needs_size = matches!(whence, libc::SEEK_END | libc::SEEK_DATA | libc::SEEK_HOLE);
        if !needs_size || !self.has_regular_file(thread, descriptor) {
            return None;
        }
        let size = renew_size(&thread.descriptor(descriptor)).ok()??;
        (whence == libc::SEEK_END).then(|| caller.hold())?.map(|()| {
            let position = SeekFrom::Start(size.checked_add_signed(offset).ok_or(Errno::INVAL)?);
            Ok(File::from(thread.duplicate(descriptor)?).seek(position)? as usize)
        })
    }
}
