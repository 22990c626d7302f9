//! Evenly spaced runs of a file. A block of an array is a few of these, and may be millions of runs.

use std::ops::Range;

/// `count` runs of `length` bytes, `step` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stride {
    pub offset: u64,
    pub length: usize,
    pub count: usize,
    pub step: u64,
}

impl Stride {
    const ENCODED_BYTES: usize = 32;

    pub fn run(offset: u64, length: usize) -> Self {
        Self { offset, length, count: 1, step: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.length * self.count
    }

    pub fn end(&self) -> u64 {
        self.offset + (self.count as u64 - 1) * self.step + self.length as u64
    }

    /// How many of its bytes come before the first that is at or past `limit`.
    pub fn bytes_before(&self, limit: u64) -> usize {
        if self.end() <= limit {
            return self.bytes();
        }
        let whole = self.places(0).take_while(|run| run.end as u64 <= limit).count();
        whole * self.length + limit.saturating_sub(self.offset + whole as u64 * self.step) as usize
    }

    /// Its runs, as places in a buffer that holds the file from `base` on.
    pub fn places(self, base: u64) -> impl Iterator<Item = Range<usize>> {
        let starts =
            (0..self.count as u64).map(move |run| (self.offset - base + run * self.step) as usize);
        starts.map(move |start| start..start + self.length)
    }

    /// Takes in the next run, if that keeps the pattern.
    pub fn absorb(&mut self, next: Stride) -> bool {
        if next.count > 1 || next.offset < self.end() {
            return false;
        }
        let step = next.offset - (self.end() - self.length as u64);
        if self.count == 1 && next.offset == self.end() {
            self.length += next.length;
        } else if next.length == self.length && (self.count == 1 || step == self.step) {
            (self.count, self.step) = (self.count + 1, step);
        } else {
            return false;
        }
        true
    }

    /// Gives its bytes in order, in strides that each lie in one stripe.
    pub fn split(mut self, stripe_bytes: u64, mut visit: impl FnMut(Stride)) {
        let room = |offset: u64| stripe_bytes - offset % stripe_bytes;
        while self.count > 0 {
            let fitting = match room(self.offset).checked_sub(self.length as u64) {
                Some(spare) => {
                    spare.checked_div(self.step).map_or(self.count, |more| more as usize + 1)
                }
                None => 0,
            };
            let taken = fitting.clamp(1, self.count);
            if fitting > 0 {
                visit(Stride { count: taken, ..self });
            } else {
                let (mut offset, end) = (self.offset, self.offset + self.length as u64);
                while offset < end {
                    let length = room(offset).min(end - offset);
                    visit(Stride::run(offset, length as usize));
                    offset += length;
                }
            }
            self.offset += taken as u64 * self.step;
            self.count -= taken;
        }
    }

    pub fn encode(&self, list: &mut Vec<u8>) {
        let words = [self.offset, self.length as u64, self.count as u64, self.step];
        list.extend(words.map(u64::to_ne_bytes).as_flattened());
    }

    /// Takes one from the front of a list.
    pub fn decode(list: &mut &[u8]) -> Option<Stride> {
        let (header, rest) = list.split_first_chunk::<{ Self::ENCODED_BYTES }>()?;
        *list = rest;
        let [offset, length, count, step] =
            [0, 1, 2, 3].map(|word| u64::from_ne_bytes(header.as_chunks().0[word]));
        Some(Stride { offset, length: length as usize, count: count as usize, step })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offsets(stride: Stride) -> Vec<usize> {
        stride.places(0).flatten().collect()
    }

    #[test]
    fn splitting_keeps_every_byte_in_order_and_each_piece_in_a_stripe() {
        let shapes = (0..9).flat_map(|offset| {
            (1..12).flat_map(move |length| (0..14).map(move |step| (offset, length, step)))
        });
        for (offset, length, step) in shapes {
            let (whole, mut found) = (Stride { offset, length, count: 7, step }, Vec::new());
            whole.split(8, |piece| {
                assert_eq!(piece.offset / 8, (piece.end() - 1) / 8, "{piece:?} of {whole:?}");
                found.extend(offsets(piece));
            });
            assert_eq!(found, offsets(whole));
        }
    }

    #[test]
    fn only_a_run_that_keeps_the_pattern_is_absorbed() {
        let mut stride = Stride::run(0, 2);
        let taken = [(2, 2), (10, 4), (20, 4), (24, 4), (31, 4), (30, 3)];
        let taken = taken.map(|(offset, length)| stride.absorb(Stride::run(offset, length)));
        assert_eq!(taken, [true, true, true, false, false, false]);
        assert_eq!(stride, Stride { offset: 0, length: 4, count: 3, step: 10 });
    }
}
