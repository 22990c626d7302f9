//! Groups the bytes of eight-byte words by their place in the word, as HDF5's shuffle filter does.
//!
//! In a field of floating-point numbers the high bytes hardly change and the low ones are noise. Apart,
//! the first compress well and the second are passed over quickly. Single precision gains as well.

pub const WORD: usize = 8;

/// Words are turned eight at a time. Any bytes after the last such block are left out.
const BLOCK: usize = WORD * WORD;

/// Makes `planes` hold the first bytes of all words, then the second, and so on.
pub fn split(bytes: &[u8], planes: &mut Vec<u8>) {
    let blocks = bytes.as_chunks::<BLOCK>().0;
    planes.resize(blocks.len() * BLOCK, 0);
    let rows = planes.as_chunks_mut::<WORD>().0;
    for (at, block) in blocks.iter().enumerate() {
        let turned = transpose(std::array::from_fn(|word| block.as_chunks().0[word]));
        for (plane, row) in turned.into_iter().enumerate() {
            rows[plane * blocks.len() + at] = row;
        }
    }
}

/// Undoes [`split`].
pub fn join(planes: &[u8]) -> Vec<u8> {
    let (rows, blocks) = (planes.as_chunks::<WORD>().0, planes.len() / BLOCK);
    let mut bytes = Vec::with_capacity(planes.len());
    for at in 0..blocks {
        let words = transpose(std::array::from_fn(|plane| rows[plane * blocks + at]));
        bytes.extend_from_slice(words.as_flattened());
    }
    bytes
}

/// Swaps the off-diagonal quarters of ever larger squares.
#[inline(always)]
fn transpose(square: [[u8; WORD]; WORD]) -> [[u8; WORD]; WORD] {
    let mut rows = square.map(u64::from_le_bytes);
    let steps =
        [(1, 0x00ff_00ff_00ff_00ff), (2, 0x0000_ffff_0000_ffff), (4, 0x0000_0000_ffff_ffff)];
    for (distance, mask) in steps {
        for upper in (0..WORD).filter(|row| row & distance == 0) {
            let difference = (rows[upper] >> (8 * distance) ^ rows[upper + distance]) & mask;
            rows[upper] ^= difference << (8 * distance);
            rows[upper + distance] ^= difference;
        }
    }
    rows.map(u64::to_le_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_plane_holds_one_byte_of_every_word() {
        let (bytes, mut planes) = (Vec::from_iter(0..=255), Vec::new());
        split(&bytes, &mut planes);
        let expected = (0..WORD).flat_map(|plane| bytes.iter().skip(plane).step_by(WORD));
        assert!(planes.iter().eq(expected) && join(&planes) == bytes);
    }
}
