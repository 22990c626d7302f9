//! How far the node may write ahead on each of home's devices, which others may be filling.

use std::collections::HashMap;
use std::sync::Arc;

use super::knowledge::TRUST_TIME;
use super::volume::Volume;
use crate::protocol::{Answer, Request};

impl Volume {
    /// Asks for the room on each device that has a file open for writing. Any other file must first be
    /// looked up, which tells it too.
    pub async fn watch_rooms(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TRUST_TIME).await;
            let handles: HashMap<_, _> = {
                let state = self.state();
                let writers = state.files.iter().filter(|(_, file)| file.is_writable);
                writers.map(|(&handle, file)| (file.device, handle)).collect()
            };
            for (device, handle) in handles {
                if let Ok(Answer::Written { room, .. }) =
                    self.session.ask(Request::Room(handle)).await
                {
                    self.state().rooms.insert(device, room);
                }
            }
        }
    }
}
