//! A relay that has lost part of its domain still answers pings. So it names each host that it is given
//! a packet for and lacks, and the sender prefers a relay that has not named that host.

use std::time::Duration;

use causeway_wire::{HostId, Lane, Role};

use super::Forwarder;
use crate::hop::HopId;
use crate::packet::Signal;
use crate::relation::Relation;

impl Forwarder {
    /// A packet that came by hop `from` had no hop to `host`.
    #[inline]
    pub(super) fn tell_of_absence(&mut self, from: HopId, host: HostId, now: Duration) {
        let has_choice = matches!(self.hops[from].relation, Relation::Member | Relation::Wide);
        let is_own = host.domain() == self.own.domain();
        let hop = &mut self.hops[from];
        if !has_choice || !is_own || hop.absent_here.contains(host) {
            return;
        }
        if let Some(forgotten) = hop.absent_here.add(host) {
            self.tell_presence(from, forgotten, true, now);
        }
        self.tell_presence(from, host, false, now);
    }

    pub(super) fn tell_of_arrival(&mut self, host: HostId, now: Duration) {
        if self.own.role() != Role::Relay {
            return;
        }
        let told = self.hops.iter().filter(|hop| hop.absent_here.contains(host));
        for id in told.map(|hop| hop.id).collect::<Vec<_>>() {
            self.hops[id].absent_here.remove(host);
            self.tell_presence(id, host, true, now);
        }
    }

    fn tell_presence(&mut self, hop: HopId, host: HostId, is_connected: bool, now: Duration) {
        self.signal(hop, Lane::Control, &Signal::Presence { host, is_connected }, now);
    }
}
