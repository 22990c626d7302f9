//! The side of a hop that does I/O: what its tasks share, and how the forwarder wakes them.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use causeway_forward::{Header, HopId, Kind, Relation};
use causeway_transport::handshake::Peer;
use causeway_wire::{HostId, Lane, codec};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::carrier::order::{Bearer, Handled, Handover};
use crate::host::Host;
use crate::inbound::Notice;
use crate::statistics::Gauges;

pub struct HopIo {
    pub id: HopId,
    pub to: HostId,
    pub relation: Relation,
    pub dialled: bool,
    /// Empty while a direct connection is still being made.
    pub peer: OnceLock<Peer>,
    pub stop: CancellationToken,
    /// Wakes the carrier.
    pub ready: Notify,
    /// Wakes the connections that carry one lane each.
    pub lane_ready: [Notify; 3],
    /// Which lanes may have something to take. It spares a busy carrier the forwarder's lock, and
    /// changes only under that lock.
    pub is_writable: [AtomicBool; 3],
    /// Wakes the watcher.
    pub used: Notify,
    pub handled: Handled,
    /// Tells whoever dialled this hop to dial another in its place.
    pub outgrown: Notify,
    pub gauges: Arc<Gauges>,
    pub carriers: crate::carrier::Extras,
    handovers: [Mutex<Handover>; 3],
}

impl HopIo {
    pub fn new(
        id: HopId,
        to: HostId,
        relation: Relation,
        dialled: bool,
        gauges: Arc<Gauges>,
    ) -> Self {
        HopIo {
            id,
            to,
            relation,
            dialled,
            peer: OnceLock::new(),
            stop: CancellationToken::new(),
            ready: Notify::new(),
            lane_ready: Default::default(),
            is_writable: Default::default(),
            used: Notify::new(),
            handled: Handled::default(),
            outgrown: Notify::new(),
            gauges,
            carriers: Default::default(),
            handovers: Default::default(),
        }
    }

    pub fn wake(&self, lane: Lane) {
        self.ready.notify_one();
        if self.relation == Relation::Wide {
            self.lane_ready[lane as usize].notify_waiters();
        }
    }

    /// From now on only `bearer` carries the lane, unless a better one does already.
    pub fn hand_over(&self, lane: Lane, bearer: Bearer) {
        self.handovers[lane as usize].lock().pass_to(bearer);
    }

    /// The next whole packets of a lane, if `bearer` carries it.
    pub fn take(&self, host: &Host, lane: Lane, bearer: Bearer) -> Option<Vec<u8>> {
        let is_writable = &self.is_writable[lane as usize];
        if !is_writable.load(Relaxed) {
            return None;
        }
        let mut handover = self.handovers[lane as usize].lock();
        if handover.bearer() != bearer {
            return None;
        }
        if let Some(bytes) = handover.announcement() {
            let (mut packet, notice) = (Vec::new(), codec::encode(&Notice::Follows(lane, bytes)));
            Header::new(Kind::Notice, Lane::Control, host.id, self.to).write(
                None,
                &[&notice],
                &mut packet,
            );
            return Some(packet);
        }
        let chunk = host.forward(|forwarder, now| {
            let chunk = forwarder.take(self.id, lane, now);
            let has_more = forwarder.hop(self.id).is_some_and(|hop| hop.queued_bytes(lane) > 0);
            is_writable.store(chunk.is_some() && has_more, Relaxed);
            chunk
        })?;
        handover.count(chunk.len());
        Some(chunk)
    }
}
