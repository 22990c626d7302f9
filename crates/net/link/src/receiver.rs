//! The receiving end of a channel: order, rebuilding from parity, and reporting what is left.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;

use crate::datagram::{GAPS_MAX, Gaps, LENGTH_BYTES, Violation, WINDOW_PIECES, expand};
use crate::parity::{self, ROWS_MAX, SHARDS_MAX};

/// Blocks that wait for more parity or for a repair.
const BLOCKS_MAX: usize = 512;

struct Block {
    shards: u64,
    rows: BTreeMap<u8, Bytes>,
}

#[derive(Default)]
pub struct ChannelReceiver {
    /// Shards from `first` on. A block's worth stays after delivery, for rebuilding others.
    shards: VecDeque<Option<Bytes>>,
    first: u64,
    delivered: u64,
    /// The numbers of the empty places in `shards`.
    missing: BTreeSet<u64>,
    blocks: BTreeMap<u64, Block>,
    /// Where the next report starts, when the gaps are too many for one.
    report_from: u64,
    pub rebuilt: u64,
}

impl ChannelReceiver {
    fn end(&self) -> u64 {
        self.first + self.shards.len() as u64
    }

    /// Notes that pieces up to `end` exist.
    fn extend(&mut self, end: u64) -> Result<(), Violation> {
        if end > self.delivered + WINDOW_PIECES {
            return Err(Violation("a piece beyond the window"));
        }
        for number in self.end()..end {
            self.missing.insert(number);
            self.shards.push_back(None);
        }
        Ok(())
    }

    pub fn data(&mut self, number: u32, shard: Bytes) -> Result<(), Violation> {
        let number = expand(number, self.delivered);
        self.extend(number)?;
        if number == self.end() {
            self.shards.push_back(Some(shard));
        } else if self.missing.remove(&number) {
            self.shards[(number - self.first) as usize] = Some(shard);
            if let Some((&first, _)) = self.blocks.range(..=number).next_back() {
                self.rebuild(first);
            }
        }
        Ok(())
    }

    pub fn parity(
        &mut self,
        first: u32,
        shards: u8,
        row: u8,
        bytes: Bytes,
    ) -> Result<(), Violation> {
        if usize::from(shards) > SHARDS_MAX || usize::from(row) >= ROWS_MAX {
            return Err(Violation("parity for too large a block"));
        }
        let (first, shards) = (expand(first, self.delivered), u64::from(shards));
        self.extend(first + shards)?;
        let has_room = self.blocks.len() < BLOCKS_MAX || self.blocks.contains_key(&first);
        if has_room && self.missing.range(first..first + shards).next().is_some() {
            let block = self.blocks.entry(first).or_insert(Block { shards, rows: BTreeMap::new() });
            if block.shards != shards || block.rows.values().any(|other| other.len() != bytes.len())
            {
                return Err(Violation("parity that does not match its block"));
            }
            block.rows.insert(row, bytes);
            self.rebuild(first);
        }
        Ok(())
    }

    fn rebuild(&mut self, first: u64) {
        let Some(block) = self.blocks.get(&first) else { return };
        let missing = self.missing.range(first..first + block.shards);
        let missing: Vec<_> = missing.map(|number| (number - first) as usize).collect();
        if missing.len() > block.rows.len() {
            return;
        }
        if !missing.is_empty() {
            // The block has a gap, so it starts less than a block before `delivered`.
            let start = (first - self.first) as usize;
            let present = self.shards.range(start..start + block.shards as usize);
            let residue = |(row, bytes): (&u8, &Bytes)| {
                let mut bytes = bytes.to_vec();
                for (column, shard) in present.clone().enumerate() {
                    parity::add(&mut bytes, *row, column, shard.as_deref().unwrap_or_default());
                }
                (*row, bytes)
            };
            let rows = block.rows.iter().take(missing.len()).map(residue).collect();
            for (column, shard) in missing.iter().zip(parity::solve(rows, &missing)) {
                self.missing.remove(&(first + *column as u64));
                self.shards[start + column] = Some(shard.into());
                self.rebuilt += 1;
            }
        }
        self.blocks.remove(&first);
    }

    /// Hands over up to `most` of the pieces that are now in order.
    pub fn deliver(&mut self, most: usize, mut sink: impl FnMut(Bytes)) -> Result<(), Violation> {
        for _ in 0..most {
            let Some(Some(shard)) = self.shards.get((self.delivered - self.first) as usize) else {
                break;
            };
            let piece = shard
                .split_first_chunk::<LENGTH_BYTES>()
                .and_then(|(length, rest)| rest.get(..u16::from_le_bytes(*length).into()));
            sink(shard.slice_ref(piece.ok_or(Violation("a piece shorter than its length"))?));
            self.delivered += 1;
        }
        while self.delivered - self.first > SHARDS_MAX as u64 {
            self.shards.pop_front();
            self.first += 1;
        }
        while let Some(block) = self.blocks.first_entry().filter(|block| *block.key() < self.first)
        {
            block.remove();
        }
        Ok(())
    }

    pub fn has_gaps(&self) -> bool {
        !self.missing.is_empty()
    }

    /// Successive reports go round all the gaps.
    pub fn report(&mut self) -> Gaps {
        let from = std::mem::take(&mut self.report_from);
        let mut gaps: Vec<(u16, u16)> = Vec::new();
        for &number in self.missing.range(from..).chain(self.missing.range(..from)) {
            let (offset, full) = ((number - self.delivered) as u16, gaps.len() == GAPS_MAX);
            match gaps.last_mut() {
                Some((start, length)) if *start + *length == offset => *length += 1,
                _ if full => {
                    self.report_from = number;
                    break;
                }
                _ => gaps.push((offset, 1)),
            }
        }
        Gaps { delivered: self.delivered, end: self.end(), gaps }
    }
}
