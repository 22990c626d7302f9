//! The pieces in which bytes travel, each packed on its own. This module does no I/O.
//!
//! A chunk is a head, the keys of the pages that the receiver already holds, and the other bytes,
//! compressed or not. Floating-point numbers compress better once their bytes are [shuffled](crate::shuffle).

use std::io;
use std::sync::{Arc, RwLock};

use causeway_checkpoint::carrier::PAGE;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pages::{Key, Known, Pool};
use crate::shuffle::{self, WORD};

pub const PLAIN_BYTES_MAX: usize = u64::BITS as usize * PAGE;
pub const HEAD_BYTES: usize = 24;

/// Compression must save this share of a chunk to be worth the target's time.
const SAVING_MIN_PERCENT: usize = 10;
/// After a chunk that did not compress, up to this many are not tried.
const SKIPS_MAX: u32 = 16;

/// Whether to shuffle a chunk is tried on this much from its middle, which adds an eighth to the work.
const SAMPLE_BYTES: usize = 4 * PAGE;
/// In the first word of a head.
const SHUFFLED: u64 = 1 << 63;

/// How hard to try with a chunk. Shuffling saves more bytes, and on some data fewer for each second spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    None,
    Compress,
    Shuffle,
}

/// A chunk with no bytes ends a transfer.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    plain_bytes: usize,
    pub body_bytes: usize,
    is_shuffled: bool,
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
            body_bytes: ((sizes & !SHUFFLED) >> 32) as usize,
            is_shuffled: sizes & SHUFFLED != 0,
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
        let sizes = self.plain_bytes as u64 | (self.body_bytes as u64) << 32;
        [if self.is_shuffled { sizes | SHUFFLED } else { sizes }, self.named, self.checksum]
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
    /// Room for a chunk's shuffled bytes.
    planes: Vec<u8>,
    skips: u32,
    skips_left: u32,
}

impl Packer {
    pub fn new(known: Arc<Known>) -> io::Result<Self> {
        Ok(Self {
            known,
            checksum: 0,
            compressor: zstd::bulk::Compressor::new(1)?,
            planes: Vec::new(),
            skips: 0,
            skips_left: 0,
        })
    }

    /// Turns room for a head followed by plain bytes into a chunk.
    pub fn pack(&mut self, mut chunk: Vec<u8>, effort: Effort) -> Vec<u8> {
        let plain = &chunk[HEAD_BYTES..];
        self.checksum = xxh3_64_with_seed(plain, self.checksum);
        let mut head = Head {
            plain_bytes: plain.len(),
            body_bytes: 0,
            is_shuffled: false,
            named: 0,
            checksum: self.checksum,
        };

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
        if effort != Effort::None
            && head.literal_bytes() > 0
            && let Some(smaller) = self.compress(&chunk, HEAD_BYTES + head.key_bytes(), effort)
        {
            (chunk, head.is_shuffled) = smaller;
        }
        head.body_bytes = chunk.len() - HEAD_BYTES;
        chunk[..HEAD_BYTES].copy_from_slice(head.encode().as_flattened());
        chunk
    }

    /// The chunk with its bytes from `start` on compressed, if that pays, and whether they were shuffled.
    fn compress(&mut self, chunk: &[u8], start: usize, effort: Effort) -> Option<(Vec<u8>, bool)> {
        if self.skips_left > 0 {
            self.skips_left -= 1;
            return None;
        }
        let (front, literal) = chunk.split_at(start);
        let mut smaller = front.to_vec();
        smaller.resize(start + literal.len() * (100 - SAVING_MIN_PERCENT) / 100, 0);
        let shuffles = effort == Effort::Shuffle && self.gains_by_shuffling(literal);
        let size = self.code(literal, shuffles, &mut smaller[start..]);
        self.skips = if size.is_some() { 0 } else { (2 * self.skips).clamp(1, SKIPS_MAX) };
        self.skips_left = self.skips;
        smaller.truncate(start + size?);
        Some((smaller, shuffles))
    }

    fn gains_by_shuffling(&mut self, bytes: &[u8]) -> bool {
        if bytes.len() < SAMPLE_BYTES || !bytes.len().is_multiple_of(PAGE) {
            return false;
        }
        let sample = &bytes[(bytes.len() - SAMPLE_BYTES) / 2 / WORD * WORD..][..SAMPLE_BYTES];
        let mut room = [0; SAMPLE_BYTES];
        let mut size = |shuffles| self.code(sample, shuffles, &mut room).unwrap_or(SAMPLE_BYTES);
        size(true) < size(false)
    }

    /// How much of `room` the coded bytes take, if they fit. Each plane is a frame, and so gets its own tables.
    fn code(&mut self, bytes: &[u8], shuffles: bool, room: &mut [u8]) -> Option<usize> {
        if !shuffles {
            return self.compressor.compress_to_buffer(bytes, room).ok();
        }
        shuffle::split(bytes, &mut self.planes);
        self.planes.chunks(bytes.len() / WORD).try_fold(0, |used, plane| {
            Some(used + self.compressor.compress_to_buffer(plane, &mut room[used..]).ok()?)
        })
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
        if head.is_shuffled {
            body = shuffle::join(&body);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The packed size, once the bytes have come back the same.
    fn round_trip(plain: &[u8]) -> usize {
        let chunk = [&[0; HEAD_BYTES], plain].concat();
        let chunk = Packer::new(Arc::default()).unwrap().pack(chunk, Effort::Shuffle);
        let (head, body) = chunk.split_first_chunk().unwrap();
        let mut unpacker = Unpacker::new(Arc::default()).unwrap();
        assert!(unpacker.unpack(Head::decode(*head).unwrap(), body.to_vec()).unwrap() == plain);
        body.len()
    }

    #[test]
    fn a_field_is_shuffled_and_text_is_not() {
        let words = 0..PLAIN_BYTES_MAX / WORD;
        let field = words.clone().flat_map(|at| (280.0 + (at as f64 / 99.0).sin()).to_le_bytes());
        let field: Vec<_> = field.collect();
        assert!(round_trip(&field) < zstd::bulk::compress(&field, 1).unwrap().len() * 9 / 10);

        let lines = words.flat_map(|at| format!("step {at} of the ocean is done\n").into_bytes());
        let text: Vec<_> = lines.take(PLAIN_BYTES_MAX).collect();
        assert!(round_trip(&text) <= zstd::bulk::compress(&text, 1).unwrap().len());
    }
}
