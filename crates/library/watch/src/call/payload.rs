//! The bytes that a write carries, which are in the memory of its waiting thread or in another file.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::thread::{Thread, Unread};

#[derive(Clone, Debug)]
pub struct Payload {
    source: Source,
    /// The address and length of each buffer that is still to be read, the last first. None is empty.
    buffers: Vec<[u64; 2]>,
}

#[derive(Clone, Debug)]
enum Source {
    Thread(u32),
    /// A buffer's address is an offset in it.
    File(Arc<File>),
}

impl Payload {
    pub(crate) fn new(thread: Thread, buffers: &[[u64; 2]]) -> Self {
        let buffers = buffers.iter().rev().filter(|[_, length]| *length > 0);
        Self { source: Source::Thread(thread.0), buffers: buffers.copied().collect() }
    }

    /// For an array of `iovec`.
    pub(crate) fn gathered(thread: Thread, vectors: u64, count: u64) -> Result<Self, Unread> {
        let words = thread.words(vectors, 2 * count.min(libc::UIO_MAXIOV as u64) as usize)?;
        Ok(Self::new(thread, words.as_chunks().0))
    }

    /// For a copy from a descriptor. Nothing, if its bytes cannot be seen beforehand, as in a pipe or in `/proc`.
    pub(crate) fn copied(
        thread: Thread,
        descriptor: u64,
        offset: Option<u64>,
        length: u64,
    ) -> Option<Self> {
        let path = thread.descriptor(descriptor);
        let size = path.metadata().ok().filter(|it| it.is_file() && it.len() > 0)?.len();
        let offset = offset.or_else(|| Some(thread.opening(descriptor).ok()?.position))?;
        let rest = Self::new(thread, &[[offset, length.min(size.saturating_sub(offset))]]);
        Some(Self { source: Source::File(File::open(path).ok()?.into()), ..rest })
    }

    pub fn length(&self) -> u64 {
        self.buffers.iter().fold(0, |sum, [_, length]| length.saturating_add(sum))
    }
}

impl Read for Payload {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let Some([address, left]) = self.buffers.last_mut() else { return Ok(0) };
        let length = (bytes.len() as u64).min(*left);
        let bytes = &mut bytes[..length as usize];
        match &self.source {
            Source::Thread(thread) => Thread(*thread)
                .read_into(*address, bytes)
                .map_err(|_| io::Error::other("the caller's memory cannot be read"))?,
            Source::File(file) => file.read_exact_at(bytes, *address)?,
        }
        (*address, *left) = (*address + length, *left - length);
        self.buffers.pop_if(|[_, left]| *left == 0);
        Ok(length as usize)
    }
}
