//! Passes what a link brings to a task of the relay's runtime, which checks and routes it. For small
//! messages that is nearly half of the work, and the link's one thread is what bounds its rate.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use causeway_link::{Channel, Link, Violation};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::hop_io::HopIo;
use crate::host::Host;
use crate::inbound::Inbound;

/// More stay in the link, where they close the other end's window. A repair releases a round trip of
/// them at once, and the link must go on reading meanwhile.
const WAITING_PIECES_MAX: usize = 1024;
/// What is routed before other tasks get a turn.
const TURN_BYTES: usize = 256 << 10;

pub struct Outlet {
    channel: Channel,
    waiting: Mutex<Vec<Bytes>>,
    filled: Notify,
}

impl Outlet {
    pub fn new(channel: Channel) -> Arc<Outlet> {
        let (waiting, filled) = Default::default();
        Arc::new(Outlet { channel, waiting, filled })
    }

    /// Takes what the link has in order and there is room for. The hop's `ready` tells of more room.
    pub fn fill(&self, link: &mut Link) -> Result<(), Violation> {
        let mut waiting = self.waiting.lock();
        let before = waiting.len();
        link.deliver(self.channel, WAITING_PIECES_MAX - before, |piece| waiting.push(piece))?;
        if before == 0 && !waiting.is_empty() {
            drop(waiting);
            self.filled.notify_one();
        }
        Ok(())
    }

    pub async fn route(
        self: Arc<Self>,
        host: Arc<Host>,
        hop: Arc<HopIo>,
    ) -> anyhow::Result<Infallible> {
        let mut inbound = Inbound::new(&host, &hop);
        let (mut pieces, mut bytes) = (Vec::new(), Vec::new());
        loop {
            self.filled.notified().await;
            std::mem::swap(&mut pieces, &mut self.waiting.lock());
            if pieces.len() == WAITING_PIECES_MAX {
                hop.ready.notify_one();
            }
            let mut pieces = pieces.drain(..);
            while let Some(piece) = pieces.next() {
                bytes.extend_from_slice(&piece);
                if bytes.len() >= TURN_BYTES || pieces.len() == 0 {
                    inbound.drain_in_turn(&mut bytes).await?;
                    // The writers that this batch woke would otherwise wait behind the next.
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}
