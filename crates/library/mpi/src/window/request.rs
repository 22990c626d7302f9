//! What an origin sends to a target.
//!
//! A request is its own length, a [`Request`] and then its data. The first [`HEAD_BYTES`] go in one
//! message, for which the target always has a receive posted, and any more in a second.

use causeway_endpoint::Label;
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::{Buffer, Result};

pub const HEAD_BYTES: usize = 2048;
/// The whole length, and the length of the encoded `Request`.
const PREFIX_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub enum Tag {
    Head,
    Tail,
    /// Replies come in the order of their requests.
    Reply,
}

impl Tag {
    pub fn on(self, context: u64) -> Label {
        Label { context, tag: self as i32 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lock {
    Exclusive,
    Shared,
    /// Part of `MPI_Win_lock_all`, taken at the first access. It passes waiting exclusive locks,
    /// because its holder has already been told that it has it.
    Assumed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    Leave,
    Replace,
    /// The handles of a predefined operation and type, and the bits of the origin's rounding direction.
    Reduce {
        op: i32,
        datatype: i32,
        rounding: u8,
    },
    /// The data is the value to compare with, and then the new one.
    Swap,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `runs` are an offset, a length, a count and a stride, in bytes from the displacement. With
    /// `fetch` the reply is what they held before, or empty if they are outside the window.
    Access {
        displacement: i64,
        runs: Vec<(i64, usize, usize, i64)>,
        update: Update,
        fetch: bool,
    },
    /// Holds back this origin's later requests until it is granted.
    Lock(Lock),
    Unlock,
    /// The reply is one byte: whether any access since the last reply was outside the window.
    Flush,
    Post,
    Complete,
}

impl Request {
    pub fn encode(&self, data: &[&Buffer]) -> Buffer {
        let encoded = codec::encode(self);
        let mut at = PREFIX_BYTES + encoded.len();
        let message = Buffer::zeroed(at + data.iter().map(|piece| piece.len()).sum::<usize>());
        message.write(0, &(message.len() as u64).to_le_bytes());
        message.write(8, &(encoded.len() as u64).to_le_bytes());
        message.write(PREFIX_BYTES, &encoded);
        for piece in data {
            message.slice(at, piece.len()).copy_from(piece);
            at += piece.len();
        }
        message
    }

    /// The length of the request that starts with `head`.
    pub fn length(head: &[u8]) -> usize {
        head.first_chunk().map_or(0, |word| u64::from_le_bytes(*word) as usize)
    }

    pub fn decode(message: &[u8]) -> Result<(Request, &[u8])> {
        let decoded = message.split_at_checked(PREFIX_BYTES).and_then(|(prefix, rest)| {
            let (encoded, data) = rest.split_at_checked(Request::length(&prefix[8..]))?;
            Some((codec::decode(encoded).ok()?, data))
        });
        decoded.ok_or_else(|| error!(Intern, "a window received a malformed request"))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_request_survives_encoding_and_a_damaged_one_is_no_panic() {
        let request = Request::Access {
            displacement: -3,
            runs: vec![(8, 4, 2, 16)],
            update: Update::Swap,
            fetch: true,
        };
        let message =
            request.encode(&[&Buffer::from_vec(vec![1, 2]), &Buffer::from_vec(vec![3])]).to_vec();
        assert_eq!(Request::length(&message), message.len());
        assert_eq!(Request::decode(&message).unwrap(), (request, &[1, 2, 3][..]));
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let mut damaged = message.clone();
            damaged[random.random_range(0..message.len())] = random.random();
            damaged.truncate(random.random_range(0..=message.len()));
            if let Ok((_, data)) = Request::decode(&damaged) {
                assert!(damaged.ends_with(data));
            }
        }
    }
}
