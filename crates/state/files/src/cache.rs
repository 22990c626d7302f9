//! A bounded cache of blocks that fetches each once, however many ask at the same time.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tokio::sync::OnceCell;

use crate::protocol::BlockKey;

/// What an entry costs beyond its bytes, so that many tiny files are bounded too.
const ENTRY_BYTES: usize = 256;

#[derive(Clone)]
pub struct BlockCache {
    bytes_max: usize,
    contents: Arc<Mutex<Contents>>,
}

#[derive(Default)]
struct Contents {
    blocks: HashMap<BlockKey, Arc<OnceCell<Option<Bytes>>>>,
    /// The blocks that have arrived, oldest first, with their cost.
    arrivals: VecDeque<(BlockKey, usize)>,
    bytes: usize,
}

impl BlockCache {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, contents: Arc::default() }
    }

    /// Whether the block is here, or on its way.
    pub fn has(&self, key: BlockKey) -> bool {
        self.contents.lock().unwrap().blocks.contains_key(&key)
    }

    /// The block, from the cache or from `fetch`. A failed fetch is not remembered.
    pub async fn get(
        &self,
        key: BlockKey,
        fetch: impl Future<Output = Option<Bytes>>,
    ) -> Option<Bytes> {
        let cell = self.contents.lock().unwrap().blocks.entry(key).or_default().clone();
        let block = cell.get_or_init(|| async {
            let block = fetch.await;
            self.account(key, block.as_ref());
            block
        });
        block.await.clone()
    }

    fn account(&self, key: BlockKey, block: Option<&Bytes>) {
        let mut contents = self.contents.lock().unwrap();
        let Some(block) = block else {
            contents.blocks.remove(&key);
            return;
        };
        contents.arrivals.push_back((key, block.len() + ENTRY_BYTES));
        contents.bytes += block.len() + ENTRY_BYTES;
        while contents.bytes > self.bytes_max
            && let Some((oldest, cost)) = contents.arrivals.pop_front()
        {
            contents.blocks.remove(&oldest);
            contents.bytes -= cost;
        }
        debug_assert!(contents.bytes <= self.bytes_max, "bytes are counted for no block");
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::protocol::BlobId;

    #[tokio::test]
    async fn a_block_is_fetched_once_until_newer_ones_push_it_out() {
        let cache = BlockCache::new(2 * (1000 + ENTRY_BYTES));
        let fetches = &Cell::new(0);
        let get = |index| {
            cache.get(BlockKey { blob: BlobId([0; 32]), index }, async move {
                tokio::task::yield_now().await;
                fetches.set(fetches.get() + 1);
                Some(Bytes::from(vec![index as u8; 1000]))
            })
        };
        let blocks = futures::future::join_all([0, 0, 1, 0].map(get)).await;
        assert_eq!((fetches.get(), blocks[3].as_ref().unwrap()[0]), (2, 0));
        get(2).await;
        get(1).await;
        assert_eq!(fetches.get(), 3);
        get(0).await;
        assert_eq!(fetches.get(), 4);
    }
}
