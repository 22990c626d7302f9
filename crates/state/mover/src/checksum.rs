//! The [`Content`] of an image or a shard. Its hash shows damage and names nothing, so XXH3 will do, which is
//! over three times as fast as BLAKE3.

use std::io::{self, BufReader, Read, Write};

use causeway_program_store::Content;
use xxhash_rust::xxh3::Xxh3Default;

use crate::chunk::PLAIN_BYTES_MAX;

/// Passes bytes on, and hashes them while they are in the cache.
pub struct Hashing<W> {
    output: W,
    size: u64,
    hasher: Box<Xxh3Default>,
}

impl<W> Hashing<W> {
    pub fn new(output: W) -> Self {
        Self { output, size: 0, hasher: Box::default() }
    }

    pub fn get_ref(&self) -> &W {
        &self.output
    }

    pub fn finish(self) -> (W, Content) {
        let mut content = Content { size: self.size, hash: Default::default() };
        content.hash[..size_of::<u128>()].copy_from_slice(&self.hasher.digest128().to_le_bytes());
        (self.output, content)
    }
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.output.write(bytes)?;
        self.hasher.update(&bytes[..count]);
        self.size += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

pub fn content_of(input: impl Read) -> io::Result<Content> {
    let mut hashing = Hashing::new(io::sink());
    io::copy(&mut BufReader::with_capacity(PLAIN_BYTES_MAX, input), &mut hashing)?;
    Ok(hashing.finish().1)
}
