//! Finds a process of this host at a named pipe. One that still waits in `open` shows nowhere in `/proc`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileTypeExt;

use rustix::fs::{Mode, OFlags};
use rustix::pipe::SpliceFlags;

use crate::descriptors::path_of;

/// This opens each end for a moment, which ends such a wait and otherwise has no effect. It takes no bytes.
pub fn is_in_use(pipe: &File) -> io::Result<bool> {
    let open = |end| {
        rustix::fs::open(path_of(pipe), end | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
    };
    if !pipe.metadata()?.file_type().is_fifo() {
        return Ok(false);
    } else if open(OFlags::WRONLY).is_ok() {
        return Ok(true);
    }
    let (end, (_unread, sink)) = (open(OFlags::RDONLY)?, io::pipe()?);
    // Only a pipe with no writer and no bytes is at its end.
    Ok(rustix::pipe::tee(end, sink, 1, SpliceFlags::NONBLOCK) != Ok(0))
}
