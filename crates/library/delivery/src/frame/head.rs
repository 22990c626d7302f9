//! What every frame says of its pair.

use super::fields::{Reader, Writer, varint_bytes};

/// The low halves of three counters. Windows keep the true values near those that the peer knows.
///
/// Fewer bits would let a frame that a paused relay held pass for a new one. As varints they take
/// three bytes each for a pair's first two million messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// How many of the peer's records have been accepted.
    pub confirmed: u32,
    /// All the credit that the peer has been given.
    pub credit: u32,
    /// The number of a record or a chunk. In other frames, how many chunks have been accepted.
    pub number: u32,
}

impl Head {
    #[inline]
    pub fn length(self) -> usize {
        varint_bytes(self.confirmed) + varint_bytes(self.credit) + varint_bytes(self.number)
    }

    /// Writes the head, and gives the rest of the frame.
    #[inline(always)]
    pub fn write(self, frame: &mut [u8]) -> &mut [u8] {
        let mut writer = Writer(frame);
        writer.varint(self.confirmed);
        writer.varint(self.credit);
        writer.varint(self.number);
        writer.0
    }

    /// The head of a frame, and its body.
    #[inline(always)]
    pub fn read(frame: &[u8]) -> Option<(Self, &[u8])> {
        let mut reader = Reader(frame);
        let head = Self {
            confirmed: reader.varint()?,
            credit: reader.varint()?,
            number: reader.varint()?,
        };
        Some((head, reader.0))
    }
}

/// The counter whose low half is `low`, if it is not behind `known`.
#[inline]
pub fn widen(low: u32, known: u64) -> Option<u64> {
    let ahead = low.wrapping_sub(known as u32);
    (ahead < 1 << 31).then(|| known + u64::from(ahead))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_of_any_width_reads_back_and_a_cut_one_does_not() {
        for value in (0..32).flat_map(|bits| [1 << bits, (1 << bits) - 1, u32::MAX >> bits]) {
            let head = Head { confirmed: value, credit: !value, number: value / 3 };
            let mut frame = vec![0; head.length()];
            assert!(head.write(&mut frame).is_empty());
            assert_eq!(Head::read(&frame), Some((head, &[][..])));
            assert_eq!(Head::read(&frame[..frame.len() - 1]), None);
        }
    }
}
