//! What the search for keys hands to the libraries that read archives.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

/// Reads a file without moving its descriptor's offset, which others share.
pub struct Cursor<'a> {
    file: &'a File,
    offset: u64,
}

impl<'a> Cursor<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, offset: 0 }
    }
}

impl Read for Cursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.offset)?;
        self.offset += length as u64;
        Ok(length)
    }
}

impl Seek for Cursor<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let offset = match to {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(step) => self.offset.checked_add_signed(step),
            SeekFrom::End(step) => self.file.metadata()?.len().checked_add_signed(step),
        };
        let offset = offset.filter(|&it| it < i64::MAX as u64 / 2);
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

/// Seeks forward in a stream by reading it.
pub struct Skipping<R> {
    bytes: R,
    offset: u64,
}

impl<R> Skipping<R> {
    pub fn new(bytes: R) -> Self {
        Self { bytes, offset: 0 }
    }
}

impl<R: Read> Read for Skipping<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.bytes.read(buffer)?;
        self.offset += length as u64;
        Ok(length)
    }
}

impl<R: Read> Seek for Skipping<R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Current(step @ 0..) = to else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        io::copy(&mut self.by_ref().take(step as u64), &mut io::sink())?;
        Ok(self.offset)
    }
}

/// Bounds what a library reads, and so what it keeps in memory. Seeks are free.
pub struct Rationed<'a, R> {
    pub bytes: R,
    /// The bytes seem to end after so many more.
    pub allowance: &'a Cell<u64>,
}

impl<R: Read> Read for Rationed<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.bytes.by_ref().take(self.allowance.get()).read(buffer)?;
        self.allowance.update(|left| left - length as u64);
        Ok(length)
    }
}

impl<R: Seek> Seek for Rationed<'_, R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.bytes.seek(to)
    }
}
