//! Keeps each lane in order when a wide-area hop hands it to a better carrier.
//!
//! The new carrier first says how many of the lane's bytes the earlier ones took. The other end
//! holds back what it brings until it has handled that many.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use causeway_wire::Lane;
use tokio::sync::Notify;

/// Who carries a lane. A lane only ever passes to a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bearer {
    /// The connection with which the hop began.
    #[default]
    First,
    Stripes,
    Quic,
}

/// The sending end of one lane.
#[derive(Default)]
pub struct Handover {
    bearer: Bearer,
    taken_bytes: u64,
    /// The other end has yet to be told of this bearer.
    is_new: bool,
}

impl Handover {
    pub fn bearer(&self) -> Bearer {
        self.bearer
    }

    pub fn pass_to(&mut self, bearer: Bearer) {
        if bearer > self.bearer {
            (self.bearer, self.is_new) = (bearer, true);
        }
    }

    /// What a new bearer must announce before its first packet.
    pub fn announcement(&mut self) -> Option<u64> {
        std::mem::take(&mut self.is_new).then_some(self.taken_bytes)
    }

    pub fn count(&mut self, bytes: usize) {
        self.taken_bytes += bytes as u64;
    }
}

/// The receiving end: how many bytes of each lane have been delivered or queued onward.
#[derive(Default)]
pub struct Handled {
    bytes: [AtomicU64; 3],
    grown: Notify,
}

impl Handled {
    pub fn add(&self, bytes: [u64; 3]) {
        for (total, bytes) in self.bytes.iter().zip(bytes) {
            total.fetch_add(bytes, SeqCst);
        }
        self.grown.notify_waiters();
    }

    pub async fn reach(&self, lane: Lane, bytes: u64) {
        loop {
            let grown = self.grown.notified();
            if self.bytes[lane as usize].load(SeqCst) >= bytes {
                return;
            }
            grown.await;
        }
    }
}
