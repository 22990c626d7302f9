//! Copies a file to memory and back, so that its holes take room in neither.

use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::fs::{self, SeekFrom, Stat};

use crate::descriptors::write_all;
use crate::shared::sys::{self, Errno, PAGE};

/// What the file takes on a disk, and its copy in memory.
pub fn stored_bytes(status: &Stat) -> u64 {
    (status.st_size as u64).min(status.st_blocks as u64 * 512)
}

/// `content` must be as long as the file, and hold zeros. Says how long the file was.
pub fn read(file: BorrowedFd, content: &mut [u8]) -> Result<usize, Errno> {
    let mut at = 0;
    while at < content.len() {
        let start = match fs::seek(file, SeekFrom::Data(at as u64)) {
            Err(rustix::io::Errno::NXIO) => return Ok(fs::fstat(file)?.st_size as usize),
            start => content.len().min(start? as usize),
        };
        let end = content.len().min(fs::seek(file, SeekFrom::Hole(start as u64))? as usize);
        fs::seek(file, SeekFrom::Start(start as u64))?;
        at = start + sys::fill(file.as_raw_fd(), &mut content[start..end])?;
        if at < end {
            break;
        }
    }
    Ok(at)
}

/// Fills an empty file. If the original had holes, each page of zeros becomes one.
pub fn write(file: BorrowedFd, original: &Stat, content: &[u8]) -> Result<(), Errno> {
    if stored_bytes(original) == content.len() as u64 {
        return write_all(file, content);
    }
    write_with_holes(file, content)
}

/// Fills an empty file, and makes a hole of each page of zeros.
pub fn write_with_holes(file: BorrowedFd, content: &[u8]) -> Result<(), Errno> {
    for (number, page) in content.chunks(PAGE).enumerate() {
        if *page != [0; PAGE][..page.len()] {
            fs::seek(file, SeekFrom::Start((number * PAGE) as u64))?;
            write_all(file, page)?;
        }
    }
    Ok(fs::ftruncate(file, content.len() as u64)?)
}
