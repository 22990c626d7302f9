//! The pieces in which bytes travel, each packed on its own. This module does no I/O.

use std::io;

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PLAIN_BYTES_MAX: usize = 256 << 10;
pub const HEAD_BYTES: usize = 16;

/// Compression must save this share of a chunk to be worth the target's time.
const SAVING_MIN_PERCENT: usize = 10;
/// After a chunk that did not compress, up to this many are not tried.
const SKIPS_MAX: u32 = 16;

/// What precedes each chunk's body. A chunk with no bytes ends a transfer.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    plain_bytes: usize,
    /// Fewer than the plain bytes if the body is compressed.
    pub body_bytes: usize,
    /// Of the plain bytes, seeded with the sum before it, so it also proves order and completeness.
    checksum: u64,
}

impl Head {
    pub fn decode(bytes: [u8; HEAD_BYTES]) -> io::Result<Head> {
        let all = u128::from_le_bytes(bytes);
        let (plain_bytes, body_bytes) = (all as u32 as usize, (all >> 32) as u32 as usize);
        if body_bytes > plain_bytes || plain_bytes > PLAIN_BYTES_MAX {
            return Err(damaged());
        }
        Ok(Head { plain_bytes, body_bytes, checksum: (all >> 64) as u64 })
    }

    fn encode(self) -> [u8; HEAD_BYTES] {
        let sizes = self.plain_bytes as u128 | (self.body_bytes as u128) << 32;
        (sizes | u128::from(self.checksum) << 64).to_le_bytes()
    }

    pub fn is_last(self) -> bool {
        self.plain_bytes == 0
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the bytes arrived damaged")
}

pub struct Packer {
    checksum: u64,
    compressor: zstd::bulk::Compressor<'static>,
    skips: u32,
    skips_left: u32,
}

impl Packer {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            checksum: 0,
            compressor: zstd::bulk::Compressor::new(1)?,
            skips: 0,
            skips_left: 0,
        })
    }

    /// Turns room for a head followed by plain bytes into a chunk.
    pub fn pack(&mut self, mut chunk: Vec<u8>, may_compress: bool) -> Vec<u8> {
        let plain = &chunk[HEAD_BYTES..];
        let plain_bytes = plain.len();
        self.checksum = xxh3_64_with_seed(plain, self.checksum);
        if let Some(smaller) = may_compress.then(|| self.compress(plain)).flatten() {
            chunk = smaller;
        }
        let head =
            Head { plain_bytes, body_bytes: chunk.len() - HEAD_BYTES, checksum: self.checksum };
        chunk[..HEAD_BYTES].copy_from_slice(&head.encode());
        chunk
    }

    fn compress(&mut self, plain: &[u8]) -> Option<Vec<u8>> {
        if self.skips_left > 0 {
            self.skips_left -= 1;
            return None;
        }
        let mut chunk = vec![0; HEAD_BYTES + plain.len() * (100 - SAVING_MIN_PERCENT) / 100];
        let size = self.compressor.compress_to_buffer(plain, &mut chunk[HEAD_BYTES..]).ok();
        self.skips = if size.is_some() { 0 } else { (2 * self.skips).clamp(1, SKIPS_MAX) };
        self.skips_left = self.skips;
        chunk.truncate(HEAD_BYTES + size?);
        Some(chunk)
    }
}

pub struct Unpacker {
    checksum: u64,
    decompressor: zstd::bulk::Decompressor<'static>,
}

impl Unpacker {
    pub fn new() -> io::Result<Self> {
        Ok(Self { checksum: 0, decompressor: zstd::bulk::Decompressor::new()? })
    }

    pub fn unpack(&mut self, head: Head, body: Vec<u8>) -> io::Result<Vec<u8>> {
        let plain = match body.len() < head.plain_bytes {
            true => self.decompressor.decompress(&body, head.plain_bytes).map_err(|_| damaged())?,
            false => body,
        };
        self.checksum = xxh3_64_with_seed(&plain, self.checksum);
        let whole = plain.len() == head.plain_bytes && self.checksum == head.checksum;
        if whole { Ok(plain) } else { Err(damaged()) }
    }
}
