//! Unhurried datagrams wait at a relay for its next round, so that they share writes.
//!
//! Each write wakes a member, which costs far more than a small packet does. A member takes all such
//! datagrams from one relay, and so wakes once a round however many hosts send to it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::hop::Hop;
use crate::host::Host;

const ROUND: Duration = Duration::from_millis(4);

/// The hops that hold packets for the next round.
#[derive(Default)]
pub struct Gathering {
    hops: Mutex<Vec<Weak<Hop>>>,
    begun: Notify,
}

impl Gathering {
    pub fn add(&self, hop: &Arc<Hop>) {
        let mut hops = self.hops.lock();
        if hops.is_empty() {
            self.begun.notify_one();
        }
        hops.push(Arc::downgrade(hop));
    }
}

/// Runs on a relay.
pub async fn release(host: Arc<Host>) {
    loop {
        host.common.gathering.begun.notified().await;
        tokio::time::sleep(ROUND).await;
        let hops = std::mem::take(&mut *host.common.gathering.hops.lock());
        hops.iter().filter_map(Weak::upgrade).for_each(|hop| hop.release_gathered());
    }
}
