//! Passes what a link brings to a task of the relay's runtime, which checks and routes it. For small
//! messages that is nearly half of the work, and the link's one thread is what bounds its rate.

use std::convert::Infallible;
use std::sync::Arc;

use causeway_link::{Channel, Link, Violation};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::hop::Hop;
use crate::host::Host;
use crate::inbound::Inbound;
use crate::packet;

/// Past this the link waits, and the other end sees a queue in its socket and slows down.
const WAITING_BYTES_MAX: usize = 2 << 20;
/// What a buffer keeps of its capacity.
const KEPT_BYTES_MAX: usize = 1 << 20;

pub struct Outlet {
    channel: Channel,
    waiting: Mutex<Vec<u8>>,
    filled: Notify,
    emptied: Notify,
}

impl Outlet {
    pub fn new(channel: Channel) -> Arc<Outlet> {
        let (waiting, filled, emptied) = Default::default();
        Arc::new(Outlet { channel, waiting, filled, emptied })
    }

    /// Takes what the link has in order.
    pub async fn fill(&self, link: &mut Link) -> Result<(), Violation> {
        while self.waiting.lock().len() >= WAITING_BYTES_MAX {
            self.emptied.notified().await;
        }
        let mut waiting = self.waiting.lock();
        let was_empty = waiting.is_empty();
        link.deliver(self.channel, |bytes| waiting.extend_from_slice(bytes))?;
        if was_empty && !waiting.is_empty() {
            drop(waiting);
            self.filled.notify_one();
        }
        Ok(())
    }

    pub async fn route(
        self: Arc<Self>,
        host: Arc<Host>,
        hop: Arc<Hop>,
    ) -> anyhow::Result<Infallible> {
        let mut inbound = Inbound::new(&host, &hop);
        let (mut bytes, mut unfinished) = (Vec::new(), Vec::new());
        loop {
            self.filled.notified().await;
            std::mem::swap(&mut bytes, &mut self.waiting.lock());
            if bytes.len() >= WAITING_BYTES_MAX {
                self.emptied.notify_one();
            }
            // Only the packet that the last batch began is copied to join its two parts.
            let joining = packet::missing_bytes(&unfinished, &bytes);
            unfinished.extend_from_slice(&bytes[..joining]);
            inbound.drain_in_turn(&mut unfinished).await?;
            let rest = &bytes[joining..];
            let used = inbound.feed_in_turn(rest).await?;
            unfinished.extend_from_slice(&rest[used..]);
            bytes.clear();
            bytes.shrink_to(KEPT_BYTES_MAX);
            // The writers that this batch woke would otherwise wait behind the next.
            tokio::task::yield_now().await;
        }
    }
}
