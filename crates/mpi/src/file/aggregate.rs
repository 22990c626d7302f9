//! Collective writes of finely interleaved data.
//!
//! With no file locks, a rank cannot read, patch and write back a stretch that others write to, so
//! alone it would make one system call for each run. Instead the runs go to a few ranks, each of
//! which owns a stripe of the file, joins what is adjacent, and writes long runs.

use std::sync::Arc;

use super::View;
use super::descriptor::{Descriptor, Run};
use super::transfer::CHUNK_BYTES;
use crate::{Buffer, Communicator, Result, collective};

/// Runs this long on average are written where they are.
const LONG_RUN_BYTES: usize = 4096;
/// So are this few, which take less time than an exchange.
const FEW_RUNS: usize = 256;
const STRIPE_BYTES: u64 = 1 << 20;
/// Each piece travels as its offset, its length and its bytes.
const HEADER_BYTES: usize = 16;

/// Gives `None` if no rank's data is worth an exchange, and otherwise the outcome of this rank's writes.
pub(super) fn write(
    communicator: &Arc<Communicator>,
    descriptor: &Descriptor,
    view: &View,
    visible: usize,
    data: &Buffer,
) -> Result<Option<Result<()>>> {
    let ranks = communicator.size();
    let chunk = |round: usize| {
        (round * CHUNK_BYTES).min(data.len())..((round + 1) * CHUNK_BYTES).min(data.len())
    };
    let runs = |round: usize| view.runs(visible + chunk(round).start..visible + chunk(round).end);
    let count = runs(0).len();
    let wanted = ranks > 1 && count > FEW_RUNS && chunk(0).len() / count < LONG_RUN_BYTES;
    if collective::maximum(communicator, wanted.into())? == 0 {
        return Ok(None);
    }
    // What this rank wrote earlier must land before what others are about to write for it.
    let mut outcome = descriptor.flush_if_remote();
    for round in
        0..collective::maximum(communicator, data.len().div_ceil(CHUNK_BYTES) as u64)? as usize
    {
        let bytes = data.slice(chunk(round).start, chunk(round).len());
        let received =
            collective::alltoall(communicator, deal(&runs(round), &bytes.bytes(), ranks))?;
        let (runs, bytes) = join(&received);
        if !runs.is_empty() {
            outcome = outcome.and(descriptor.write(&runs, &bytes));
        }
    }
    Ok(Some(outcome))
}

/// For each rank, the pieces that fall in its stripes.
fn deal(runs: &[Run], mut bytes: &[u8], ranks: usize) -> Vec<Vec<u8>> {
    let mut lists = vec![Vec::new(); ranks];
    for &(mut offset, mut left) in runs {
        while left > 0 {
            let length = left.min((STRIPE_BYTES - offset % STRIPE_BYTES) as usize);
            let list = &mut lists[(offset / STRIPE_BYTES) as usize % ranks];
            list.extend([offset, length as u64].map(u64::to_ne_bytes).as_flattened());
            list.extend(&bytes[..length]);
            (offset, left, bytes) = (offset + length as u64, left - length, &bytes[length..]);
        }
    }
    lists
}

/// All pieces in the file's order, with adjacent ones joined.
fn join(lists: &[Vec<u8>]) -> (Vec<Run>, Vec<u8>) {
    let mut pieces = Vec::new();
    for mut list in lists.iter().map(Vec::as_slice) {
        while let Some((header, rest)) = list.split_first_chunk::<HEADER_BYTES>() {
            let [offset, length] =
                [0, 1].map(|word| u64::from_ne_bytes(header.as_chunks().0[word]));
            let piece;
            (piece, list) = rest.split_at(length as usize);
            pieces.push((offset, piece));
        }
    }
    pieces.sort_by_key(|piece| piece.0);
    let (mut runs, mut bytes): (Vec<Run>, Vec<u8>) = Default::default();
    for (offset, piece) in pieces {
        bytes.extend(piece);
        match runs.last_mut() {
            Some((start, length)) if *start + *length as u64 == offset => *length += piece.len(),
            _ => runs.push((offset, piece.len())),
        }
    }
    (runs, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interleaved_runs_become_one_run_a_stripe() {
        let start = STRIPE_BYTES - 3;
        let even = deal(&[(start, 2), (start + 4, 2)], b"abef", 2);
        let odd = deal(&[(start + 2, 2), (start + 6, 2)], b"cdgh", 2);
        let stripe = |rank: usize| join(&[even[rank].clone(), odd[rank].clone()]);
        assert_eq!(stripe(0), (vec![(start, 3)], b"abc".to_vec()));
        assert_eq!(stripe(1), (vec![(STRIPE_BYTES, 5)], b"defgh".to_vec()));
    }
}
