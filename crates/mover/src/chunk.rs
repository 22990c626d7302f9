//! The pieces in which bytes travel, each packed on its own. This module does no I/O.
//!
//! A chunk is a head, the keys of the pages that the receiver already holds, and the other bytes,
//! compressed or not.

use std::io;
use std::sync::{Arc, RwLock};

use causeway_snapshot::carrier::PAGE;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pages::{Key, Known, Pool};

pub const PLAIN_BYTES_MAX: usize = u64::BITS as usize * PAGE;
pub const HEAD_BYTES: usize = 24;

/// Compression must save this share of a chunk to be worth the target's time.
const SAVING_MIN_PERCENT: usize = 10;
/// After a chunk that did not compress, up to this many are not tried.
const SKIPS_MAX: u32 = 16;

/// A chunk with no bytes ends a transfer.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    plain_bytes: usize,
    pub body_bytes: usize,
    /// A bit for each page that travels as its key.
    named: u64,
    /// Of the plain bytes, seeded with the sum before it, so it also proves order and completeness.
    checksum: u64,
}

impl Head {
    pub fn decode(bytes: [u8; HEAD_BYTES]) -> io::Result<Head> {
        let [sizes, named, checksum] =
            std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        let head = Head {
            plain_bytes: sizes as u32 as usize,
            body_bytes: (sizes >> 32) as usize,
            named,
            checksum,
        };
        let valid = head.plain_bytes <= PLAIN_BYTES_MAX
            && named.unbounded_shr((head.plain_bytes / PAGE) as u32) == 0
            && (head.key_bytes()..=head.key_bytes() + head.literal_bytes())
                .contains(&head.body_bytes);
        if valid { Ok(head) } else { Err(damaged()) }
    }

    fn encode(self) -> [[u8; 8]; 3] {
        [self.plain_bytes as u64 | (self.body_bytes as u64) << 32, self.named, self.checksum]
            .map(u64::to_le_bytes)
    }

    pub fn is_last(self) -> bool {
        self.plain_bytes == 0
    }

    fn key_bytes(self) -> usize {
        self.named.count_ones() as usize * size_of::<Key>()
    }

    /// The bytes that are not named. If the body has fewer after its keys, they are compressed.
    fn literal_bytes(self) -> usize {
        self.plain_bytes - self.named.count_ones() as usize * PAGE
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the bytes arrived damaged")
}

pub struct Packer {
    known: Arc<Known>,
    checksum: u64,
    compressor: zstd::bulk::Compressor<'static>,
    skips: u32,
    skips_left: u32,
}

impl Packer {
    pub fn new(known: Arc<Known>) -> io::Result<Self> {
        Ok(Self {
            known,
            checksum: 0,
            compressor: zstd::bulk::Compressor::new(1)?,
            skips: 0,
            skips_left: 0,
        })
    }

    /// Turns room for a head followed by plain bytes into a chunk.
    pub fn pack(&mut self, mut chunk: Vec<u8>, may_compress: bool) -> Vec<u8> {
        let plain = &chunk[HEAD_BYTES..];
        self.checksum = xxh3_64_with_seed(plain, self.checksum);
        let mut head =
            Head { plain_bytes: plain.len(), body_bytes: 0, named: 0, checksum: self.checksum };

        let mut front = vec![0; HEAD_BYTES];
        for (at, page) in plain.as_chunks().0.iter().enumerate() {
            if let Some(key) = self.known.find(page) {
                head.named |= 1 << at;
                front.extend(key.0.to_le_bytes());
            }
        }
        if head.named != 0 {
            let literal =
                plain.chunks(PAGE).enumerate().filter(|(at, _)| head.named >> at & 1 == 0);
            literal.for_each(|(_, bytes)| front.extend(bytes));
            chunk = front;
        }
        if may_compress && head.literal_bytes() > 0 {
            chunk = self.compress(&chunk, HEAD_BYTES + head.key_bytes()).unwrap_or(chunk);
        }
        head.body_bytes = chunk.len() - HEAD_BYTES;
        chunk[..HEAD_BYTES].copy_from_slice(head.encode().as_flattened());
        chunk
    }

    /// The chunk with its bytes from `start` on compressed, if that pays.
    fn compress(&mut self, chunk: &[u8], start: usize) -> Option<Vec<u8>> {
        if self.skips_left > 0 {
            self.skips_left -= 1;
            return None;
        }
        let (front, literal) = chunk.split_at(start);
        let mut smaller = front.to_vec();
        smaller.resize(start + literal.len() * (100 - SAVING_MIN_PERCENT) / 100, 0);
        let size = self.compressor.compress_to_buffer(literal, &mut smaller[start..]).ok();
        self.skips = if size.is_some() { 0 } else { (2 * self.skips).clamp(1, SKIPS_MAX) };
        self.skips_left = self.skips;
        smaller.truncate(start + size?);
        Some(smaller)
    }
}

pub struct Unpacker {
    pool: Arc<RwLock<Pool>>,
    checksum: u64,
    decompressor: zstd::bulk::Decompressor<'static>,
}

impl Unpacker {
    pub fn new(pool: Arc<RwLock<Pool>>) -> io::Result<Self> {
        Ok(Self { pool, checksum: 0, decompressor: zstd::bulk::Decompressor::new()? })
    }

    /// `body` must have the length that `head` gives.
    pub fn unpack(&mut self, head: Head, mut body: Vec<u8>) -> io::Result<Vec<u8>> {
        let keys: Vec<u8> = body.drain(..head.key_bytes()).collect();
        if body.len() < head.literal_bytes() {
            body =
                self.decompressor.decompress(&body, head.literal_bytes()).map_err(|_| damaged())?;
        }
        if head.named != 0 {
            body = self.merge(head, &keys, &body).ok_or_else(damaged)?;
        }
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        let whole = body.len() == head.plain_bytes && self.checksum == head.checksum;
        if whole { Ok(body) } else { Err(damaged()) }
    }

    fn merge(&self, head: Head, keys: &[u8], literal: &[u8]) -> Option<Vec<u8>> {
        let pool = self.pool.read().unwrap();
        let (mut keys, mut literal) = (keys.as_chunks().0.iter(), literal.chunks(PAGE));
        let mut plain = Vec::with_capacity(head.plain_bytes);
        for at in 0..head.plain_bytes.div_ceil(PAGE) {
            let named = head.named >> at & 1 == 1;
            plain.extend_from_slice(if named {
                pool.get(Key(u64::from_le_bytes(*keys.next()?)))?
            } else {
                literal.next()?
            });
        }
        Some(plain)
    }
}
