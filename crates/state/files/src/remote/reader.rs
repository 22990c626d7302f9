//! Reading a file that nobody is changing: in blocks, through the caches, and ahead of the reader.

mod strides;

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;

use self::strides::Strides;
use super::agent::{Agent, RETRY_DELAY};
use crate::blocks::read_block;
use crate::cache::BlockCache;
use crate::protocol::{BLOCK_BYTES, BlobId, BlockKey, Handle, MountRequest};

const CACHE_BYTES: usize = 128 << 20;

/// For all of a node's readers together. More would push blocks out of the cache before they are read.
const BLOCKS_AHEAD_MAX: u64 = 96;

/// How long a reader keeps its part of that after it last began a block.
const READER_TIME: Duration = Duration::from_secs(2);

/// Past this many pairs of a thread and a file, all strides are forgotten.
const STRIDED_READERS_MAX: usize = 4096;

#[derive(Clone)]
pub struct Reader {
    agent: Arc<Agent>,
    cache: BlockCache,
    /// Where each sequential reader last began a block, and when.
    readers: Arc<Mutex<HashMap<Handle, (BlockKey, Instant)>>>,
    strides: Arc<Mutex<HashMap<(u32, BlobId), Strides>>>,
}

/// How far one open file has been read in sequence.
#[derive(Default)]
pub struct ReadAhead {
    blob: Option<BlobId>,
    run: Range<u64>,
    asked_until: u64,
    allowed: u64,
}

impl ReadAhead {
    /// Notes a read, of a blob or else straight from home, and gives the length of its run.
    pub fn note(&mut self, blob: Option<BlobId>, read: &Range<u64>) -> u64 {
        if (blob, read.start) != (self.blob, self.run.end) {
            *self = Self { blob, run: read.start..read.start, ..Self::default() };
        }
        self.run.end = read.end;
        self.run.end - self.run.start
    }

    /// The blocks to fetch early after this read. The longer the run so far, the further ahead.
    pub fn after(
        &mut self,
        blob: BlobId,
        read: &Range<u64>,
        size: u64,
        allowance: impl FnOnce(BlockKey) -> u64,
    ) -> Range<u64> {
        let earned = 8 * self.note(Some(blob), read) / BLOCK_BYTES;
        let next = read.end.div_ceil(BLOCK_BYTES);
        if earned > 0 && (self.allowed == 0 || read.start.div_ceil(BLOCK_BYTES) < next) {
            self.allowed = allowance(BlockKey { blob, index: next });
        }
        let ahead = earned.min(self.allowed);
        let blocks = next.max(self.asked_until)..(next + ahead).min(size.div_ceil(BLOCK_BYTES));
        self.asked_until = self.asked_until.max(blocks.end);
        blocks
    }
}

impl Reader {
    pub fn new(agent: Arc<Agent>) -> Self {
        let (readers, strides) = Default::default();
        Self { agent, cache: BlockCache::new(CACHE_BYTES), readers, strides }
    }

    /// Notes a thread's read, and gives the blocks that it is likely to want for its next records and the node lacks.
    pub fn foresee(
        &self,
        (thread, handle): (u32, Handle),
        (blob, size): (BlobId, u64),
        read: &Range<u64>,
    ) -> Vec<BlockKey> {
        let mut all = self.strides.lock().unwrap();
        if all.len() >= STRIDED_READERS_MAX {
            all.clear();
        }
        let ranges = all.entry((thread, blob)).or_default().after(handle.0, read).into_iter();
        let blocks = ranges
            .filter(|range| range.start < size)
            .flat_map(|range| range.start / BLOCK_BYTES..range.end.min(size).div_ceil(BLOCK_BYTES));
        blocks.map(|index| BlockKey { blob, index }).filter(|&key| !self.cache.has(key)).collect()
    }

    pub async fn fetch(&self, blocks: Vec<BlockKey>) {
        futures::future::join_all(blocks.into_iter().map(|key| self.block(key))).await;
    }

    /// How many blocks ahead a reader may fetch. Readers that are near each other in one file count as one.
    pub fn allowance(&self, handle: Handle, at: BlockKey, now: Instant) -> u64 {
        let mut readers = self.readers.lock().unwrap();
        readers.insert(handle, (at, now));
        readers.retain(|_, (_, then)| now - *then < READER_TIME);
        let places: HashSet<_> =
            readers.values().map(|(at, _)| (at.blob, at.index / BLOCKS_AHEAD_MAX)).collect();
        (BLOCKS_AHEAD_MAX / places.len() as u64).max(1)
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
    use causeway_wire::JobId;

    use super::*;

    #[test]
    fn readers_of_different_files_share_what_the_cache_can_hold() {
        let reader = Reader::new(Arc::new(Agent::new(JobId(1), "/unused".as_ref()).unwrap()));
        let now = Instant::now();
        let allowance = |handle, file, now| {
            reader.allowance(Handle(handle), BlockKey { blob: BlobId([file; 32]), index: 0 }, now)
        };
        assert!((0..20).all(|handle| allowance(handle, 0, now) == BLOCKS_AHEAD_MAX));
        let last = (1..12).map(|file| allowance(100 + u64::from(file), file, now)).min();
        assert_eq!((last, allowance(0, 0, now + READER_TIME)), (Some(8), BLOCKS_AHEAD_MAX));
    }

    #[test]
    fn only_a_run_of_reads_fetches_ahead_and_no_block_twice() {
        let (mut file, blob, size) = (ReadAhead::default(), BlobId([0; 32]), 20 * BLOCK_BYTES);
        assert!(
            file.after(blob, &(9 * BLOCK_BYTES..9 * BLOCK_BYTES + 4096), size, |_| 48).is_empty()
        );
        let ahead: Vec<_> = (0..20)
            .flat_map(|block| {
                file.after(blob, &(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES), size, |_| 48)
            })
            .collect();
        assert_eq!(ahead, (1..20).collect::<Vec<_>>());
    }
}
