//! Cuts an image into the shards of a parity group, and joins any sufficient few of them again.
//!
//! The image is read in stripes, each of one block for every data shard, and the last is padded with zeros.
//! A shard is its block of every stripe.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read, Write};

use causeway_wire::Shard;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

/// A stripe of these stays in a core's own cache, and decoding's fixed cost for each stripe is small.
const BLOCK_BYTES: usize = 256 << 10;

/// Far more than a group has. It bounds what another node can make this one allocate.
const DATA_SHARDS_MAX: usize = 64;

fn check(shard: Shard) -> io::Result<()> {
    let is_valid = (1..=DATA_SHARDS_MAX).contains(&shard.data_shards)
        && shard.position < shard.data_shards + Shard::CHECKS;
    if is_valid { Ok(()) } else { Err(io::Error::other("no parity group has such a shard")) }
}

/// The size of each shard of an image.
pub fn shard_bytes(image_bytes: u64, shard: Shard) -> io::Result<u64> {
    check(shard)?;
    Ok(image_bytes.div_ceil((shard.data_shards * BLOCK_BYTES) as u64) * BLOCK_BYTES as u64)
}

/// Reads as one shard of an image.
pub struct Cutter<R> {
    image: R,
    shard: Shard,
    encoder: ReedSolomonEncoder,
    stripe: Vec<u8>,
    block: Cursor<Vec<u8>>,
}

impl<R: Read> Cutter<R> {
    pub fn new(image: R, shard: Shard) -> io::Result<Self> {
        check(shard)?;
        let encoder = ReedSolomonEncoder::new(shard.data_shards, Shard::CHECKS, BLOCK_BYTES);
        let encoder = encoder.map_err(io::Error::other)?;
        Ok(Self { image, shard, encoder, stripe: Vec::new(), block: Cursor::default() })
    }

    /// Empty at the image's end.
    fn next_block(&mut self) -> io::Result<Vec<u8>> {
        let stripe_bytes = self.shard.data_shards * BLOCK_BYTES;
        self.stripe.clear();
        if (&mut self.image).take(stripe_bytes as u64).read_to_end(&mut self.stripe)? == 0 {
            return Ok(Vec::new());
        }
        self.stripe.resize(stripe_bytes, 0);
        let Some(check) = self.shard.position.checked_sub(self.shard.data_shards) else {
            return Ok(self.stripe[self.shard.position * BLOCK_BYTES..][..BLOCK_BYTES].to_vec());
        };
        for block in self.stripe.chunks(BLOCK_BYTES) {
            self.encoder.add_original_shard(block).map_err(io::Error::other)?;
        }
        let checks = self.encoder.encode().map_err(io::Error::other)?;
        Ok(checks.recovery(check).expect("the position has been checked").to_vec())
    }
}

impl<R: Read> Read for Cutter<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64 {
            self.block = Cursor::new(self.next_block()?);
        }
        self.block.read(buffer)
    }
}

/// Writes an image of `image_bytes`, given as many of its shards as hold data, by position.
pub fn join(
    mut shards: BTreeMap<usize, impl Read>,
    image_bytes: u64,
    output: &mut impl Write,
) -> io::Result<()> {
    let data_shards = shards.len();
    let decoder = ReedSolomonDecoder::new(data_shards, Shard::CHECKS, BLOCK_BYTES);
    let mut decoder = decoder.map_err(io::Error::other)?;
    let mut blocks = BTreeMap::from_iter(shards.keys().map(|&at| (at, vec![0; BLOCK_BYTES])));
    let mut left = image_bytes as usize;
    while left > 0 {
        for ((&position, shard), block) in shards.iter_mut().zip(blocks.values_mut()) {
            shard.read_exact(block)?;
            let added = match position.checked_sub(data_shards) {
                Some(check) => decoder.add_recovery_shard(check, block),
                None => decoder.add_original_shard(position, block),
            };
            added.map_err(io::Error::other)?;
        }
        let decoded = decoder.decode().map_err(io::Error::other)?;
        for position in 0..data_shards {
            let block = decoded.restored_original(position).unwrap_or_else(|| &blocks[&position]);
            let count = left.min(BLOCK_BYTES);
            output.write_all(&block[..count])?;
            left -= count;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn an_image_outlives_any_two_of_its_shards() {
        for (data_shards, length) in [(2, 1), (3, 3 * BLOCK_BYTES), (4, 5 * BLOCK_BYTES + 7)] {
            let mut image = vec![0; length];
            StdRng::seed_from_u64(1).fill_bytes(&mut image);
            let cut = |position| {
                let (shard, mut bytes) = (Shard { position, data_shards }, Vec::new());
                Cutter::new(&image[..], shard).unwrap().read_to_end(&mut bytes).unwrap();
                assert_eq!(bytes.len() as u64, shard_bytes(length as u64, shard).unwrap());
                bytes
            };
            let shards = Vec::from_iter((0..data_shards + Shard::CHECKS).map(cut));
            for second in 0..shards.len() {
                for first in 0..second {
                    let mut left =
                        BTreeMap::from_iter(shards.iter().map(Vec::as_slice).enumerate());
                    left.retain(|position, _| ![first, second].contains(position));
                    let mut joined = Vec::new();
                    join(left, length as u64, &mut joined).unwrap();
                    assert!(joined == image, "without {first} and {second}");
                }
            }
        }
    }

    #[test]
    fn a_shard_that_no_group_has_is_refused() {
        for (position, data_shards) in [(0, 0), (6, 4), (0, usize::MAX)] {
            assert!(Cutter::new(io::empty(), Shard { position, data_shards }).is_err());
        }
    }
}
