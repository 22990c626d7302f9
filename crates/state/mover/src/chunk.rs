//! The pieces in which bytes travel, each packed on its own. This module does no I/O.
//!
//! A chunk is a head, the keys of the pages that the receiver already holds, and the other bytes,
//! compressed or not. Floating-point numbers compress better once their bytes are [shuffled](crate::shuffle).

use std::borrow::Cow;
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

/// Whether to shuffle is tried on this much from the middle of a chunk, and holds for this many chunks.
const SAMPLE_BYTES: usize = 4 * PAGE;
const CHUNKS_PER_SAMPLE: u32 = 4;
/// Levels of zstd. The fast one is three times as quick on real models' memory, and leaves a tenth more.
const FAST_LEVEL: i32 = -5;
const BEST_LEVEL: i32 = 1;
/// In the first word of a head.
const SHUFFLED: u64 = 1 << 63;

/// How hard to try with a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For bytes that are packed already.
    None,
    /// Takes less time than it saves in sending or storing them.
    Fast,
    /// For when a link is the slower part. It may shuffle.
    Best,
}

/// A chunk with no bytes ends a transfer.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    plain_bytes: usize,
    pub body_bytes: usize,
    is_shuffled: bool,
    /// A bit for each page that travels as its key.
    named: u64,
    /// Of the plain bytes, seeded with the chunk's number, so it also proves order and completeness.
    checksum: u64,
}

impl Head {
    /// For plain bytes that have yet to be packed.
    fn of(number: u64, plain: &[u8]) -> Head {
        let checksum = xxh3_64_with_seed(plain, number);
        Head { plain_bytes: plain.len(), body_bytes: 0, is_shuffled: false, named: 0, checksum }
    }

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

/// The chunk that ends a transfer of `count` others.
pub fn last_chunk(count: u64) -> Vec<u8> {
    Head::of(count, &[]).encode().as_flattened().to_vec()
}

/// One thread's means of packing. Any packer can take any chunk of a transfer.
pub struct Packer {
    known: Arc<Known>,
    fast: zstd::bulk::Compressor<'static>,
    best: zstd::bulk::Compressor<'static>,
    /// Room for a chunk's shuffled bytes.
    planes: Vec<u8>,
    shuffles: bool,
    chunks_until_sample: u32,
    /// The best effort gains on fields on which the fast one does not, so each has its own.
    fast_skips: Skips,
    best_skips: Skips,
}

/// Passes over ever more chunks while those that are tried do not compress.
#[derive(Default)]
struct Skips {
    count: u32,
    left: u32,
}

impl Skips {
    fn take(&mut self) -> bool {
        let skips = self.left > 0;
        self.left -= u32::from(skips);
        skips
    }

    fn note(&mut self, has_compressed: bool) {
        self.count = if has_compressed { 0 } else { (2 * self.count).clamp(1, SKIPS_MAX) };
        self.left = self.count;
    }
}

impl Packer {
    pub fn new(known: Arc<Known>) -> io::Result<Self> {
        Ok(Self {
            known,
            fast: zstd::bulk::Compressor::new(FAST_LEVEL)?,
            best: zstd::bulk::Compressor::new(BEST_LEVEL)?,
            planes: Vec::new(),
            shuffles: false,
            chunks_until_sample: 0,
            fast_skips: Skips::default(),
            best_skips: Skips::default(),
        })
    }

    /// Makes the chunk with this number in its transfer.
    pub fn pack(&mut self, number: u64, plain: &[u8], effort: Effort) -> Vec<u8> {
        let mut head = Head::of(number, plain);
        let mut chunk = Vec::with_capacity(HEAD_BYTES + plain.len());
        chunk.resize(HEAD_BYTES, 0);
        for (at, page) in plain.as_chunks().0.iter().enumerate() {
            if let Some(key) = self.known.find(page) {
                head.named |= 1 << at;
                chunk.extend(key.0.to_le_bytes());
            }
        }
        let mut literal = Cow::Borrowed(plain);
        if head.named != 0 {
            let pages = plain.chunks(PAGE).enumerate().filter(|(at, _)| head.named >> at & 1 == 0);
            literal = Vec::from_iter(pages.map(|(_, page)| page)).concat().into();
        }
        match self.compress(&literal, effort, &mut chunk) {
            Some(is_shuffled) => head.is_shuffled = is_shuffled,
            None => chunk.extend_from_slice(&literal),
        }
        head.body_bytes = chunk.len() - HEAD_BYTES;
        chunk[..HEAD_BYTES].copy_from_slice(head.encode().as_flattened());
        chunk
    }

    /// Adds the bytes to `chunk` compressed, if that pays, and says whether they were shuffled.
    fn compress(&mut self, bytes: &[u8], effort: Effort, chunk: &mut Vec<u8>) -> Option<bool> {
        if effort == Effort::None || bytes.is_empty() || self.skips(effort).take() {
            return None;
        }
        let start = chunk.len();
        chunk.resize(start + bytes.len() * (100 - SAVING_MIN_PERCENT) / 100, 0);
        let shuffles = effort == Effort::Best && self.should_shuffle(bytes);
        let size = match effort {
            Effort::Best => self.code(bytes, shuffles, &mut chunk[start..]),
            _ => self.fast.compress_to_buffer(bytes, &mut chunk[start..]).ok(),
        };
        self.skips(effort).note(size.is_some());
        chunk.truncate(start + size.unwrap_or(0));
        size.map(|_| shuffles)
    }

    fn skips(&mut self, effort: Effort) -> &mut Skips {
        if effort == Effort::Best { &mut self.best_skips } else { &mut self.fast_skips }
    }

    fn should_shuffle(&mut self, bytes: &[u8]) -> bool {
        if bytes.len() < SAMPLE_BYTES || !bytes.len().is_multiple_of(PAGE) {
            return false;
        }
        // After a chunk that did not compress, the choice may have been wrong.
        if self.chunks_until_sample == 0 || self.best_skips.count > 0 {
            (self.shuffles, self.chunks_until_sample) =
                (self.gains_by_shuffling(bytes), CHUNKS_PER_SAMPLE);
        }
        self.chunks_until_sample -= 1;
        self.shuffles
    }

    fn gains_by_shuffling(&mut self, bytes: &[u8]) -> bool {
        let sample = &bytes[(bytes.len() - SAMPLE_BYTES) / 2 / WORD * WORD..][..SAMPLE_BYTES];
        let mut room = [0; SAMPLE_BYTES];
        let mut size = |shuffles| self.code(sample, shuffles, &mut room).unwrap_or(SAMPLE_BYTES);
        size(true) < size(false)
    }

    /// How much of `room` the coded bytes take, if they fit. Each plane is a frame, and so gets its own tables.
    fn code(&mut self, bytes: &[u8], shuffles: bool, room: &mut [u8]) -> Option<usize> {
        if !shuffles {
            return self.best.compress_to_buffer(bytes, room).ok();
        }
        shuffle::split(bytes, &mut self.planes);
        self.planes.chunks(bytes.len() / WORD).try_fold(0, |used, plane| {
            Some(used + self.best.compress_to_buffer(plane, &mut room[used..]).ok()?)
        })
    }
}

pub struct Unpacker {
    pool: Arc<RwLock<Pool>>,
    decompressor: zstd::bulk::Decompressor<'static>,
}

impl Unpacker {
    pub fn new(pool: Arc<RwLock<Pool>>) -> io::Result<Self> {
        Ok(Self { pool, decompressor: zstd::bulk::Decompressor::new()? })
    }

    /// `body` must have the length that `head` gives.
    pub fn unpack(&mut self, number: u64, head: Head, mut body: Vec<u8>) -> io::Result<Vec<u8>> {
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
        let whole =
            body.len() == head.plain_bytes && Head::of(number, &body).checksum == head.checksum;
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
        let chunk = Packer::new(Arc::default()).unwrap().pack(7, plain, Effort::Best);
        let (head, body) = chunk.split_first_chunk().unwrap();
        let mut unpacker = Unpacker::new(Arc::default()).unwrap();
        assert!(unpacker.unpack(7, Head::decode(*head).unwrap(), body.to_vec()).unwrap() == plain);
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
