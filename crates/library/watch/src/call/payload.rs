//! The bytes that a write carries, which are in the memory of its waiting thread.

use std::io::{self, Read};

use crate::thread::{Thread, Unread};

#[derive(Clone, Debug)]
pub struct Payload {
    thread: u32,
    /// The address and length of each buffer that is still to be read, the last first. None is empty.
    buffers: Vec<[u64; 2]>,
}

impl Payload {
    pub(crate) fn new(thread: Thread, buffers: &[[u64; 2]]) -> Self {
        let buffers = buffers.iter().rev().filter(|[_, length]| *length > 0);
        Self { thread: thread.0, buffers: buffers.copied().collect() }
    }

    /// For an array of `iovec`.
    pub(crate) fn gathered(thread: Thread, vectors: u64, count: u64) -> Result<Self, Unread> {
        let words = thread.words(vectors, 2 * count.min(libc::UIO_MAXIOV as u64) as usize)?;
        Ok(Self::new(thread, words.as_chunks().0))
    }

    pub fn length(&self) -> u64 {
        self.buffers.iter().fold(0, |sum, [_, length]| length.saturating_add(sum))
    }
}

impl Read for Payload {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let Some([address, left]) = self.buffers.last_mut() else { return Ok(0) };
        let length = (bytes.len() as u64).min(*left);
        let read = Thread(self.thread).read_into(*address, &mut bytes[..length as usize]);
        read.map_err(|_| io::Error::other("the caller's memory cannot be read"))?;
        (*address, *left) = (*address + length, *left - length);
        self.buffers.pop_if(|[_, left]| *left == 0);
        Ok(length as usize)
    }
}
