//! Reading a file that nobody is changing: in blocks, through the caches, and ahead of the reader.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::agent::{Agent, RETRY_DELAY};
use crate::blocks::read_block;
use crate::cache::BlockCache;
use crate::protocol::{BLOCK_BYTES, BlobId, BlockKey, MountRequest};

const CACHE_BYTES: usize = 128 << 20;
const BLOCKS_AHEAD_MAX: u64 = 48;

#[derive(Clone)]
pub struct Reader {
    agent: Arc<Agent>,
    cache: BlockCache,
}

/// How far one open file has been read in sequence.
#[derive(Default)]
pub struct ReadAhead {
    blob: Option<BlobId>,
    run: Range<u64>,
    asked_until: u64,
}

impl ReadAhead {
    /// Notes a read, of a blob or else straight from home, and gives the length of its run.
    pub fn note(&mut self, blob: Option<BlobId>, read: &Range<u64>) -> u64 {
        if (blob, read.start) != (self.blob, self.run.end) {
            *self = Self { blob, run: read.start..read.start, asked_until: 0 };
        }
        self.run.end = read.end;
        self.run.end - self.run.start
    }

    /// The blocks to fetch early after this read. The longer the run so far, the further ahead.
    pub fn after(&mut self, blob: BlobId, read: &Range<u64>, size: u64) -> Range<u64> {
        let run = self.note(Some(blob), read);
        let next = read.end.div_ceil(BLOCK_BYTES);
        let ahead = (8 * run / BLOCK_BYTES).min(BLOCKS_AHEAD_MAX);
        let blocks = next.max(self.asked_until)..(next + ahead).min(size.div_ceil(BLOCK_BYTES));
        self.asked_until = self.asked_until.max(blocks.end);
        blocks
    }
}

impl Reader {
    pub fn new(agent: Arc<Agent>) -> Self {
        Self { agent, cache: BlockCache::new(CACHE_BYTES) }
    }

    /// Reads a range inside the blob, or gives `None` if the file has changed.
    pub async fn read(&self, blob: BlobId, range: Range<u64>, ahead: Range<u64>) -> Option<Bytes> {
        for index in ahead {
            let reader = self.clone();
            tokio::spawn(async move { reader.block(BlockKey { blob, index }).await });
        }
        let mut parts = Vec::new();
        for index in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
            let block = self.block(BlockKey { blob, index }).await?;
            let within =
                |offset: u64| offset.saturating_sub(index * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
            parts.push(block.slice_ref(block.get(within(range.start)..within(range.end))?));
        }
        Some(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    async fn block(&self, key: BlockKey) -> Option<Bytes> {
        let fetch = async {
            loop {
                let stream = self.agent.connect(|job| MountRequest::Block(job, key)).await;
                match read_block(stream).await {
                    Ok(block) => return block,
                    Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                }
            }
        };
        self.cache.get(key, fetch).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_of_reads_fetches_ahead_and_no_block_twice() {
        let (mut file, blob, size) = (ReadAhead::default(), BlobId([0; 32]), 20 * BLOCK_BYTES);
        assert!(file.after(blob, &(9 * BLOCK_BYTES..9 * BLOCK_BYTES + 4096), size).is_empty());
        let ahead: Vec<_> = (0..20)
            .flat_map(|block| {
                file.after(blob, &(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES), size)
            })
            .collect();
        assert_eq!(ahead, (1..20).collect::<Vec<_>>());
    }
}
