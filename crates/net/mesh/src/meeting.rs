//! Two relays dial each other, since either may be behind a firewall. Were both connections used and
//! one then dropped, its packets would be lost. So the relay with the lower id picks one before
//! either carries anything: it greets, or answers a greeting, on only one at a time.

use std::sync::Arc;

use anyhow::ensure;
use causeway_wire::{HostId, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::hop_io::HopIo;
use crate::host::Host;
use causeway_transport::handshake::{Peer, Purpose};

/// The relays with which a connection is about to become a hop.
#[derive(Default)]
pub struct Meetings(Arc<Mutex<FxHashSet<HostId>>>);

/// Held until the connection has become a hop, or failed.
pub struct Meeting {
    all: Arc<Mutex<FxHashSet<HostId>>>,
    peer: HostId,
}

impl Drop for Meeting {
    fn drop(&mut self) {
        self.all.lock().remove(&self.peer);
    }
}

/// `None` where this host is not the one that picks. `stays` says which hop is not to be replaced.
fn begin(
    host: &Host,
    peer: HostId,
    stays: impl FnOnce(&Arc<HopIo>) -> bool,
) -> anyhow::Result<Option<Meeting>> {
    if !host.is_relay() || peer.role() != Role::Relay || peer < host.id {
        return Ok(None);
    }
    let all = &host.meetings.0;
    let is_first = all.lock().insert(peer);
    let meeting = is_first.then(|| Meeting { all: all.clone(), peer });
    ensure!(
        is_first && !host.hop(peer).as_ref().is_some_and(stays),
        "the two relays have another connection"
    );
    Ok(meeting)
}

/// Whether to greet on a connection that this host dialled, perhaps in place of an `old` hop.
pub fn before_greeting(
    host: &Host,
    peer: HostId,
    old: Option<&Arc<HopIo>>,
) -> anyhow::Result<Option<Meeting>> {
    begin(host, peer, |hop| old.is_none_or(|old| !Arc::ptr_eq(old, hop)))
}

/// Whether to accept a greeting. A relay that dials again, or has restarted, has lost its last hop.
pub fn before_answering(host: &Host, peer: &Peer) -> anyhow::Result<Option<Meeting>> {
    if peer.greeting.purpose != Purpose::Hop {
        return Ok(None);
    }
    let is_same = |known: &Peer| known.greeting.incarnation == peer.greeting.incarnation;
    begin(host, peer.id, |hop| hop.dialled && hop.peer.get().is_some_and(is_same))
}
