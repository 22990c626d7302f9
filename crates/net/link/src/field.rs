//! Arithmetic in GF(256), modulo x⁸ + x⁴ + x³ + x² + 1. Addition is exclusive or.

const fn slow_product(mut left: u8, mut right: u8) -> u8 {
    let mut product = 0;
    while right != 0 {
        product ^= left * (right & 1);
        left = (left << 1) ^ ((left >> 7) * 0x1d);
        right >>= 1;
    }
    product
}

/// For each factor, its products with every low nibble and with every high nibble.
static NIBBLES: [[[u8; 16]; 2]; 256] = {
    let mut tables = [[[0; 16]; 2]; 256];
    let mut at = 0;
    while at < 256 * 16 {
        let (factor, nibble) = (at / 16, at % 16);
        tables[factor][0][nibble] = slow_product(factor as u8, nibble as u8);
        tables[factor][1][nibble] = slow_product(factor as u8, (nibble as u8) << 4);
        at += 1;
    }
    tables
};

/// Two generates the field, so the inverse of 2ⁿ is 142ⁿ, where 142 is the inverse of two.
static INVERSES: [u8; 256] = {
    let mut inverses = [0; 256];
    let (mut power, mut inverse) = (1, 1);
    while inverses[power as usize] == 0 {
        inverses[power as usize] = inverse;
        (power, inverse) = (slow_product(power, 2), slow_product(inverse, 142));
    }
    inverses
};

pub fn product(left: u8, right: u8) -> u8 {
    let [low, high] = &NIBBLES[usize::from(left)];
    low[usize::from(right & 15)] ^ high[usize::from(right >> 4)]
}

pub fn inverse(value: u8) -> u8 {
    INVERSES[usize::from(value)]
}

/// `sum += factor × term`, over the bytes that both have.
pub fn add_product(sum: &mut [u8], factor: u8, term: &[u8]) {
    let length = sum.len().min(term.len());
    let (sum, term) = (&mut sum[..length], &term[..length]);
    let done = vector::add_product(sum, &NIBBLES[usize::from(factor)], term);
    for (sum, term) in sum[done..].iter_mut().zip(&term[done..]) {
        *sum ^= product(factor, *term);
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod vector {
    use std::arch::x86_64::*;

    /// Returns how many bytes it did.
    pub fn add_product(sum: &mut [u8], tables: &[[u8; 16]; 2], term: &[u8]) -> usize {
        if !is_x86_feature_detected!("avx2") {
            return 0;
        }
        // SAFETY: the processor has AVX2.
        unsafe { add_product_avx2(sum, tables, term) }
    }

    #[target_feature(enable = "avx2")]
    fn add_product_avx2(sum: &mut [u8], tables: &[[u8; 16]; 2], term: &[u8]) -> usize {
        // SAFETY: each table has the 16 bytes that an unaligned load reads.
        let [low, high] = tables.map(|table| unsafe { _mm_loadu_si128(table.as_ptr().cast()) });
        let (low, high) = (_mm256_broadcastsi128_si256(low), _mm256_broadcastsi128_si256(high));
        let nibble = _mm256_set1_epi8(15);
        let (sums, terms) = (sum.as_chunks_mut::<32>().0, term.as_chunks::<32>().0);
        for (sum, term) in sums.iter_mut().zip(terms) {
            // SAFETY: both arrays have the 32 bytes that the unaligned loads and the store touch.
            unsafe {
                let term = _mm256_loadu_si256(term.as_ptr().cast());
                let product = _mm256_xor_si256(
                    _mm256_shuffle_epi8(low, _mm256_and_si256(term, nibble)),
                    _mm256_shuffle_epi8(high, _mm256_and_si256(_mm256_srli_epi64(term, 4), nibble)),
                );
                let total = _mm256_xor_si256(_mm256_loadu_si256(sum.as_ptr().cast()), product);
                _mm256_storeu_si256(sum.as_mut_ptr().cast(), total);
            }
        }
        sums.len().min(terms.len()) * 32
    }
}

#[cfg(not(target_arch = "x86_64"))]
mod vector {
    pub fn add_product(_: &mut [u8], _: &[[u8; 16]; 2], _: &[u8]) -> usize {
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_and_vectors_agree_with_long_multiplication() {
        let term: Vec<u8> = (0..=255).chain(0..7).collect();
        for factor in 1..=255 {
            assert_eq!(slow_product(factor, inverse(factor)), 1);
            let mut sum = vec![0x55; term.len()];
            add_product(&mut sum, factor, &term);
            assert!(
                sum.iter().zip(&term).all(|(sum, term)| sum ^ 0x55 == slow_product(factor, *term))
            );
        }
    }
}
