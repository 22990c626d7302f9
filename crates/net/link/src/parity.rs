//! A systematic Reed-Solomon code from a Cauchy matrix: any n parity rows of a block rebuild any n
//! of its shards. A short shard counts as padded with zeros.

use crate::field::{add_product, inverse, product};

/// A block and its rows must fit the 256 elements of the field. This many keep parity to a few percent, and
/// the rows cover the most loss that is taken for chance.
pub const SHARDS_MAX: usize = 128;
pub const ROWS_MAX: usize = 32;

fn coefficient(row: u8, column: usize) -> u8 {
    inverse((255 - row) ^ column as u8)
}

/// Adds the shard in `column` to a parity row.
pub fn add(parity: &mut [u8], row: u8, column: usize, shard: &[u8]) {
    add_product(parity, coefficient(row, column), shard);
}

/// The shards in the `missing` columns, from as many distinct rows of one length, to each of which
/// every other shard has been added again.
pub fn solve(rows: Vec<(u8, Vec<u8>)>, missing: &[usize]) -> Vec<Vec<u8>> {
    let count = missing.len();
    // Each equation is its coefficients, then its bytes.
    let equation = |(row, bytes): (u8, Vec<u8>)| -> Vec<u8> {
        missing.iter().map(|column| coefficient(row, *column)).chain(bytes).collect()
    };
    let mut equations: Vec<_> = rows.into_iter().map(equation).collect();
    // No square part of a Cauchy matrix is singular, so no pivot is zero.
    for at in 0..count {
        let pivot = std::mem::take(&mut equations[at]);
        let scale = inverse(pivot[at]);
        for other in equations.iter_mut().filter(|other| !other.is_empty()) {
            let factor = product(other[at], scale);
            add_product(other, factor, &pivot);
        }
        equations[at] = vec![0; pivot.len()];
        add_product(&mut equations[at], scale, &pivot);
    }
    equations.into_iter().map(|mut equation| equation.split_off(count)).collect()
}

/// The fewest rows with which a block of `shards` is left incomplete with a chance of at most
/// `risk`, when each packet is lost with the chance `loss`.
pub fn rows_needed(shards: usize, loss: f64, risk: f64) -> usize {
    let fails = |rows: usize| {
        let packets = shards + rows;
        let mut exactly = (1.0 - loss).powi(packets as i32);
        let mut at_most = exactly;
        for lost in 0..rows {
            exactly *= (packets - lost) as f64 / (lost + 1) as f64 * loss / (1.0 - loss);
            at_most += exactly;
        }
        1.0 - at_most
    };
    (0..ROWS_MAX).find(|rows| fails(*rows) <= risk).unwrap_or(ROWS_MAX)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_rows_rebuild_as_many_shards() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let count = random.random_range(1..=SHARDS_MAX);
            let shards: Vec<[u8; 70]> = (0..count).map(|_| random.random()).collect();
            let lost = random.random_range(1..=count.min(ROWS_MAX));
            let missing = (0..count).choose_multiple(&mut random, lost);
            let residue = |row: u8| {
                let mut bytes = vec![0; 70];
                missing.iter().for_each(|column| add(&mut bytes, row, *column, &shards[*column]));
                (row, bytes)
            };
            let rows = (0..ROWS_MAX as u8).choose_multiple(&mut random, lost);
            let solved = solve(rows.into_iter().map(residue).collect(), &missing);
            assert!(solved.iter().zip(&missing).all(|(bytes, column)| *bytes == shards[*column]));
        }
    }

    #[test]
    fn parity_follows_loss_and_risk() {
        assert_eq!(rows_needed(1, 0.01, 1e-5), 2);
        assert_eq!(rows_needed(128, 0.01, 1e-5), 9);
        assert_eq!(rows_needed(128, 0.001, 1e-3), 2);
        assert_eq!(rows_needed(128, 0.000_001, 1e-3), 0);
    }
}
