//! The parts of one file's contents that a node has at hand, because it wrote or has just read them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

/// What an extent costs beyond its bytes, so that many tiny writes are bounded too.
const EXTENT_BYTES: usize = 128;

#[derive(Default)]
pub struct Extents {
    /// By offset. None overlaps another.
    parts: BTreeMap<u64, Bytes>,
    /// Whatever lies between the parts is zero.
    is_whole: bool,
    cost: usize,
}

impl Extents {
    /// The extents of a file that is known to be empty.
    pub fn whole() -> Self {
        Self { is_whole: true, ..Self::default() }
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn write(&mut self, offset: u64, bytes: Bytes) {
        self.erase(offset..offset + bytes.len() as u64);
        self.add(offset, bytes);
    }

    pub fn truncate(&mut self, size: u64) {
        self.erase(size..u64::MAX);
        self.is_whole |= size == 0;
    }

    /// The bytes of a range within the file, if all are here.
    pub fn read(&self, range: Range<u64>) -> Option<Bytes> {
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        let fill_to = |bytes: &mut Vec<u8>, offset: u64| {
            let length = (offset - range.start) as usize;
            (length == bytes.len() || self.is_whole).then(|| bytes.resize(length, 0))
        };
        for (offset, part) in self.overlapping(&range) {
            let start = offset.max(range.start);
            let end = range.end.min(offset + part.len() as u64);
            fill_to(&mut bytes, start)?;
            bytes.extend(&part[(start - offset) as usize..(end - offset) as usize]);
        }
        fill_to(&mut bytes, range.end)?;
        Some(bytes.into())
    }

    fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        let before = self.parts.range(..range.start).next_back();
        let reaches = before.filter(|&(offset, part)| offset + part.len() as u64 > range.start);
        let all = reaches.into_iter().chain(self.parts.range(range.clone()));
        all.map(|(&offset, part)| (offset, part))
    }

    fn erase(&mut self, range: Range<u64>) {
        let offsets: Vec<u64> = self.overlapping(&range).map(|(offset, _)| offset).collect();
        for offset in offsets {
            let part = self.parts.remove(&offset).expect("it was just listed");
            self.cost -= part.len() + EXTENT_BYTES;
            let within = |at: u64| at.saturating_sub(offset).min(part.len() as u64) as usize;
            self.add(offset, part.slice(..within(range.start)));
            self.add(range.end, part.slice(within(range.end)..));
        }
    }

    fn add(&mut self, offset: u64, bytes: Bytes) {
        if !bytes.is_empty() {
            debug_assert!(
                self.overlapping(&(offset..offset + bytes.len() as u64)).next().is_none(),
                "two extents would hold one byte"
            );
            self.cost += bytes.len() + EXTENT_BYTES;
            self.parts.insert(offset, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn reads_agree_with_a_plain_array_and_miss_only_what_was_never_written() {
        const SIZE: usize = 200;
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..200 {
            let (mut extents, gap) = match round % 2 {
                0 => (Extents::whole(), Some(0)),
                _ => (Extents::default(), None),
            };
            let mut model = [gap; SIZE];
            for step in 1..40 {
                let start = random.random_range(1..SIZE);
                let end = random.random_range(start..=SIZE.min(start + 30));
                let found = extents.read(start as u64..end as u64).map(Vec::from);
                assert_eq!(found, model[start..end].iter().copied().collect());
                if step % 13 == 0 {
                    extents.truncate(start as u64);
                    model[start..].fill(gap);
                } else {
                    extents.write(start as u64, vec![step; end - start].into());
                    model[start..end].fill(Some(step));
                }
            }
            extents.truncate(0);
            assert_eq!(extents.cost(), 0);
        }
    }
}
