//! Tells a relay's services of an agent whose socket has closed, since its streams outlive that.
//!
//! An agent's stream may have come through another relay alone, so the relays of a domain also tell each other.

use std::sync::Arc;

use causeway_forward::Relation;
use causeway_wire::{HostId, Role};
use tokio::sync::mpsc;

use crate::hop_io::HopIo;
use crate::host::Host;
use crate::inbound::Notice;
use crate::roster;

/// Past this many, a dead agent is found out only by its silence.
const QUEUED_MAX: usize = 1 << 16;

pub struct Departure {
    agent: HostId,
    /// The socket was this relay's own.
    is_first_hand: bool,
}

/// The agents that have lost a socket to a relay of this domain, and have none to this one.
pub struct Departures {
    host: Arc<Host>,
    queue: mpsc::Receiver<Departure>,
}

impl Departures {
    pub(crate) fn of(host: &Arc<Host>) -> Self {
        let (sender, queue) = mpsc::channel(QUEUED_MAX);
        assert!(host.departures.set(sender).is_ok(), "a host's departures have one taker");
        Self { host: host.clone(), queue }
    }

    /// Safe to cancel. A stream that came by the closed socket is with its listener by then.
    pub async fn next(&mut self) -> HostId {
        loop {
            let Departure { agent, is_first_hand } =
                self.queue.recv().await.expect("the host keeps the sender");
            let is_its = |hop: &HopIo| hop.relation == Relation::Member && hop.to == agent;
            if !self.host.hops(is_its).is_empty() {
                continue;
            }
            for sibling in self.host.hops(|hop| is_first_hand && hop.relation == Relation::Sibling)
            {
                roster::tell(&self.host, &sibling, std::iter::once(Notice::Departed(agent)));
            }
            return agent;
        }
    }
}

/// It takes no lock.
pub fn note_closed(host: &Host, hop: &HopIo) {
    if hop.relation == Relation::Member && hop.to.role() == Role::Agent {
        queue(host, Departure { agent: hop.to, is_first_hand: true });
    }
}

pub fn note_hearsay(host: &Host, agent: HostId) {
    queue(host, Departure { agent, is_first_hand: false });
}

fn queue(host: &Host, departure: Departure) {
    if let Some(sender) = host.departures.get() {
        let _full = sender.try_send(departure);
    }
}
