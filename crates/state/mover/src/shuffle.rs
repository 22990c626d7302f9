//! Takes the difference of each eight-byte word from the one before, and groups the bytes of those by
//! their place in the word, as HDF5's shuffle filter does.
//!
//! In a field of floating-point numbers the high bytes of the differences are zero and the low ones are noise.
//! Apart, the first compress well and the second are passed over quickly.

pub const WORD: usize = 8;

/// Words are turned eight at a time. Any bytes after the last such block are left out.
const BLOCK: usize = WORD * WORD;

/// Makes `planes` hold the first bytes of all differences, then the second, and so on.
pub fn split(bytes: &[u8], planes: &mut Vec<u8>) {
    let blocks = bytes.as_chunks::<BLOCK>().0;
    planes.resize(blocks.len() * BLOCK, 0);
    let rows = planes.as_chunks_mut::<WORD>().0;
    let mut last = 0;
    for (at, block) in blocks.iter().enumerate() {
        let differences = std::array::from_fn(|word| {
            let word = u64::from_le_bytes(block.as_chunks().0[word]);
            zigzag(word.wrapping_sub(std::mem::replace(&mut last, word)))
        });
        for (plane, row) in transpose(differences).into_iter().enumerate() {
            rows[plane * blocks.len() + at] = row.to_le_bytes();
        }
    }
}

/// Undoes [`split`].
pub fn join(planes: &[u8]) -> Vec<u8> {
    let (rows, blocks) = (planes.as_chunks::<WORD>().0, planes.len() / BLOCK);
    let mut bytes = Vec::with_capacity(planes.len());
    let mut last = 0_u64;
    for at in 0..blocks {
        let square = std::array::from_fn(|plane| u64::from_le_bytes(rows[plane * blocks + at]));
        let words = transpose(square).map(|difference| {
            last = last.wrapping_add(unzigzag(difference));
            last.to_le_bytes()
        });
        bytes.extend_from_slice(words.as_flattened());
    }
    bytes
}

/// Puts the sign in the lowest bit, so that a small negative number has high bytes of zero too.
fn zigzag(number: u64) -> u64 {
    number << 1 ^ (number as i64 >> 63) as u64
}

fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

/// Transposes eight rows of eight bytes, by swapping the off-diagonal quarters of ever larger squares.
#[inline(always)]
fn transpose(mut rows: [u64; WORD]) -> [u64; WORD] {
    let steps =
        [(1, 0x00ff_00ff_00ff_00ff), (2, 0x0000_ffff_0000_ffff), (4, 0x0000_0000_ffff_ffff)];
    for (distance, mask) in steps {
        for upper in (0..WORD).filter(|row| row & distance == 0) {
            let difference = (rows[upper] >> (8 * distance) ^ rows[upper + distance]) & mask;
            rows[upper] ^= difference << (8 * distance);
            rows[upper + distance] ^= difference;
        }
    }
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_steps_up_or_down_leave_all_planes_but_the_first_zero() {
        let words = (0..32_i64).map(|at| (at * at % 29 - 14) * at.min(1));
        let (bytes, mut planes) = (Vec::from_iter(words.flat_map(i64::to_le_bytes)), Vec::new());
        split(&bytes, &mut planes);
        assert!(planes[32..].iter().all(|&byte| byte == 0) && join(&planes) == bytes);

        let bytes = Vec::from_iter((0..=255_u8).map(|at| at.wrapping_mul(at)));
        split(&bytes, &mut planes);
        assert!(join(&planes) == bytes);
    }
}
