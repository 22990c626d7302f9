//! Appends, and the position after one.

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::os::fd::AsRawFd;

use rustix::fs::OFlags;
use rustix::io::{Errno, ReadWriteFlags};

use super::{Mounts, PIECES_SAFE, TRUE_POSITION};
use crate::caller::Caller;
use crate::thread::Thread;

/// A longer call is answered as a short write.
const JOINED_BYTES_MAX: usize = 64 << 20;

const PLACING_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;

/// With `u64::MAX`, which is no position, the mount only forgets the last append.
#[allow(unsafe_code)]
fn true_position(file: &File, mut position: u64) -> io::Result<u64> {
    // SAFETY: this request reads and writes one word.
    match unsafe { libc::ioctl(file.as_raw_fd(), TRUE_POSITION.into(), &mut position) } {
        0 => Ok(position),
        _ => Err(io::Error::last_os_error()),
    }
}

fn gather(thread: Thread, (address, count): (u64, u64)) -> Option<Vec<u8>> {
    let count = Some(count as usize).filter(|&count| count <= libc::UIO_MAXIOV as usize)?;
    let mut bytes = Vec::new();
    for &[start, length] in thread.words(address, 2 * count).ok()?.as_chunks().0 {
        bytes.extend(
            thread.read(start, (length as usize).min(JOINED_BYTES_MAX - bytes.len())).ok()?,
        );
    }
    Some(bytes)
}

impl Mounts {
    pub(super) fn before_seek(
        &self,
        thread: Thread,
        descriptor: u64,
        whence: i32,
    ) -> io::Result<()> {
        let Ok(opening) = thread.opening(descriptor) else { return Ok(()) };
        if !opening.flags.contains(OFlags::APPEND) || !self.has_regular_file(thread, descriptor) {
            return Ok(());
        }
        let mut file = File::from(thread.duplicate(descriptor)?);
        let believed = if whence == libc::SEEK_CUR { opening.position } else { u64::MAX };
        let position = true_position(&file, believed)?;
        if position != believed {
            file.seek(SeekFrom::Start(position))?;
        }
        Ok(())
    }

    /// `pieces` are the address and the count of a list of `struct iovec`.
    pub(super) fn write_pieces(
        &self,
        caller: &Caller,
        descriptor: u64,
        pieces: (u64, u64),
        offset: Option<u64>,
        flags: i32,
    ) -> Option<io::Result<usize>> {
        let thread = caller.thread;
        let has_many = pieces.1 > PIECES_SAFE.into();
        let opened = thread.opening(descriptor).ok()?.flags;
        let is_appender = opened.contains(OFlags::APPEND);
        let appends = match flags & PLACING_FLAGS {
            0 => is_appender,
            PLACING_FLAGS => return None,
            flag => flag == libc::RWF_APPEND,
        };
        let is_right = appends == is_appender && !(appends && has_many);
        if is_right || !self.has_regular_file(thread, descriptor) {
            return None;
        }
        caller.hold()?;
        let bytes = gather(thread, pieces)?;
        let flags = ReadWriteFlags::from_bits_retain((flags & !PLACING_FLAGS) as u32);
        let write = |file: &File, offset: Option<u64>| {
            rustix::io::pwritev2(file, &[IoSlice::new(&bytes)], offset.unwrap_or(u64::MAX), flags)
        };
        let perform = || {
            let mut theirs = File::from(thread.duplicate(descriptor)?);
            if appends == is_appender {
                return Ok(write(&theirs, offset)?);
            } else if opened & OFlags::RWMODE == OFlags::RDONLY {
                return Err(Errno::BADF.into());
            }
            // Its flags are shared with whoever else has it, so they are left alone.
            let mut ours =
                File::options().write(true).append(appends).open(thread.descriptor(descriptor))?;
            if let Some(offset) = offset {
                return Ok(write(&ours, Some(offset))?);
            }
            let start = theirs.stream_position()?;
            ours.seek(SeekFrom::Start(true_position(&theirs, start)?))?;
            let written = write(&ours, None)?;
            let end = ours.stream_position()?;
            theirs.seek(SeekFrom::Start(true_position(&ours, end)?))?;
            Ok(written)
        };
        Some(perform())
    }
}
