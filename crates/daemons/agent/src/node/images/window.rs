//! Bounds the shards that a node fetches from one owner at a time.
//!
//! With 128 ranks a node and groups of 32, there would be 4,000 streams each way, each with a file and buffers, and an
//! owner would keep the check shards of all its images at once. See `journal/linear-growth.md`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use causeway_wire::{JobId, NodeId, SnapshotId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An owner codes an image again for a holder that is further behind its group than this.
const SHARDS_MAX: usize = 16;

/// A snapshot's fetches wait only for each other, and those from one owner are all [urgent](super::precedence) or none.
type Key = (JobId, SnapshotId, NodeId);

#[derive(Default)]
pub struct Windows(RefCell<BTreeMap<Key, Weak<Semaphore>>>);

impl Windows {
    /// Places go in the order of asking, so a group's holders want the same images at about the same time.
    pub async fn enter(&self, key: Key) -> OwnedSemaphorePermit {
        let known = self.0.borrow().get(&key).and_then(Weak::upgrade);
        let window = known.unwrap_or_else(|| {
            let (window, mut all) = (Arc::new(Semaphore::new(SHARDS_MAX)), self.0.borrow_mut());
            all.retain(|_, other| other.strong_count() > 0);
            all.insert(key, Arc::downgrade(&window));
            window
        });
        window.acquire_owned().await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::DomainId;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_full_window_holds_back_only_its_own_owners_shards() {
        let windows = Windows::default();
        let enter = |snapshot, owner| {
            let key = (JobId(1), SnapshotId(snapshot), NodeId::new(DomainId::HOME, owner));
            windows.enter(key).now_or_never()
        };
        let mut places = Vec::from_iter(std::iter::from_fn(|| enter(1, "a")));
        assert_eq!(places.len(), SHARDS_MAX);
        assert!(enter(1, "b").is_some() && enter(2, "a").is_some());
        places.pop();
        assert!(enter(1, "a").is_some());
    }
}
