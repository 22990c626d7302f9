//! Where the bytes of an image or shard are: in a file, or in memory.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tempfile::NamedTempFile;

use crate::reclaimable::Region;

/// It goes when it is dropped, unless the archive has named it.
pub enum Storage {
    File(NamedTempFile),
    Memory(Arc<Region>),
}

impl Storage {
    pub fn reader(&self) -> io::Result<Reader> {
        Ok(match self {
            Self::File(file) => file.reopen()?.into(),
            Self::Memory(region) => Reader { source: Source::Memory(region.clone()), position: 0 },
        })
    }

    /// No more than so many bytes have been written, or will be.
    pub fn finish(&self, bytes: u64) -> io::Result<()> {
        match self {
            Self::File(file) => file.as_file().set_len(bytes),
            Self::Memory(region) => region.finish(),
        }
    }

    /// For one that was made on the disk.
    pub fn into_file(self) -> NamedTempFile {
        let Self::File(file) = self else { unreachable!("only a volatile image is in memory") };
        file
    }
}

impl Write for Storage {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::File(file) => file.write(bytes),
            Self::Memory(region) => region.append(bytes).map(|()| bytes.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Each clone has a position of its own.
#[derive(Clone)]
pub struct Reader {
    source: Source,
    position: u64,
}

#[derive(Clone)]
enum Source {
    File(Arc<File>),
    Memory(Arc<Region>),
}

impl From<File> for Reader {
    fn from(file: File) -> Self {
        // It must not be recycled while it is read. Where there are no locks, none is.
        let _ = file.try_lock_shared();
        Self { source: Source::File(file.into()), position: 0 }
    }
}

impl Reader {
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        match &self.source {
            Source::File(file) => file.read_at(buffer, offset),
            Source::Memory(region) => region.read_at(buffer, offset),
        }
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.source, Source::Memory(_))
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// The same bytes, from this one on.
    pub fn at(&self, position: u64) -> Self {
        Self { position, ..self.clone() }
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_at(buffer, self.position).inspect(|&count| self.position += count as u64)
    }
}
