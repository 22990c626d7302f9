//! How far the node may write ahead on each of home's devices, which others may be filling.

use std::collections::HashMap;
use std::sync::Arc;

use super::inode_cache::InodeCache;
use super::knowledge::TRUST_TIME;
use crate::protocol::{Answer, Request};

/// Asks for the room on each device that has a file open for writing. Any other file must first be
/// looked up, which tells it too.
pub async fn watch_rooms(cache: Arc<InodeCache>) {
    loop {
        tokio::time::sleep(TRUST_TIME).await;
        let handles: HashMap<_, _> = {
            let state = cache.state();
            let writers = state.files.iter().filter(|(_, file)| file.is_writable);
            writers.map(|(&handle, file)| (file.device, handle)).collect()
        };
        for (device, handle) in handles {
            if let Ok(Answer::Written { room, .. }) = cache.session.ask(Request::Room(handle)).await
            {
                cache.state().rooms.insert(device, room);
            }
        }
    }
}
