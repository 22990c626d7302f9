//! Into the outboxes, and out of them.

use std::time::Duration;

use causeway_wire::{HostId, Lane, Role, codec};

use super::{Event, Forwarder, Full};
use crate::credit;
use crate::hop::{HopId, Phase};
use crate::liveness::Health;
use crate::outbox::Receipt;
use crate::packet::{Header, Kind, Signal, payload_bytes};
use crate::relation::Relation;

/// What a host queues of its own on one lane of a hop that has no credit.
const OWN_QUEUE_BYTES_MAX: usize = 1 << 20;
/// For deferred datagrams, which share their queues with those that the host passes on. It must stop
/// adding its own well before those have to wait long.
const OWN_DEFERRED_BYTES_MAX: usize = 128 << 10;

/// A write to a link brings parity, reports and two more threads' wake-ups, and costs as much as three others.
const WIDE_WRITES: u32 = 3;
/// Bulk data flows if a packet of it has passed within this time. A socket's buffer would not last a doze.
const BULK_GAP: Duration = Duration::from_millis(10);
/// A transfer keeps to a relay's partner for this long: the five round trips in which that link finds
/// the path's rate. Nine links that all looked for it at once overflowed the path's queue.
const SPILL_AFTER: Duration = Duration::from_millis(300);
/// A longer pause ends a transfer. Any shorter one may be a repair.
const TRANSFER_GAP: Duration = Duration::from_secs(1);

impl Forwarder {
    /// Queues a packet of this host's own, whose payload is the concatenation of `parts`. One that
    /// has no route is dropped, and counts as sent.
    #[inline]
    pub fn send(&mut self, mut header: Header, parts: &[&[u8]], now: Duration) -> Result<(), Full> {
        let grid = self.grids.get(&header.port).filter(|_| header.kind == Kind::Deferred);
        let next = match grid
            .and_then(|grid| grid.middles(header.destination, self.turns.next_step(now)))
        {
            Some(middles) => self.route_by(middles, &mut header, now),
            None => self.route(&mut header, payload_bytes(parts), now),
        };
        match next {
            Some(hop) => self.send_on(hop, &header, parts, now),
            None => Ok(()),
        }
    }

    pub(super) fn send_on(
        &mut self,
        id: HopId,
        header: &Header,
        parts: &[&[u8]],
        now: Duration,
    ) -> Result<(), Full> {
        let hop = &mut self.hops[id];
        let has_room = if hop.relation == Relation::Uplink {
            let key = (header.destination.domain(), header.lane);
            let allowance = hop.allowances.entry(key).or_default();
            let has_room = allowance.room() > 0;
            allowance.spend(if has_room { credit::cost(payload_bytes(parts)) } else { 0 });
            has_room
        } else if header.kind == Kind::Deferred && hop.health == Health::Good {
            // What the kernels hold shows only in the ping's wait, so that is the window.
            !hop.liveness.is_behind(now) && hop.queued_bytes(header.lane) < OWN_DEFERRED_BYTES_MAX
        } else {
            hop.queued_bytes(header.lane) < OWN_QUEUE_BYTES_MAX
        };
        // A sender that waited for a stalled neighbour would keep its other packets waiting too.
        let is_stalled = hop.relation == Relation::Direct && hop.health != Health::Good;
        if !has_room && is_stalled && header.kind.is_datagram() {
            hop.has_dropped = true;
            return Ok(());
        }
        hop.has_sent |= has_room;
        hop.is_wanted |= !has_room;
        let leads_on = hop.relation == Relation::Direct && header.destination != hop.peer;
        if leads_on && has_room {
            hop.is_in_grid = true;
            hop.liveness.note_transit();
        }
        // There is no other way to a neighbour, so it matters only once it holds a sender up.
        if hop.relation != Relation::Direct || leads_on || !has_room {
            self.mark_used(id, now);
        }
        if !has_room {
            return Err(Full);
        }
        self.push(id, header, parts, None, now);
        Ok(())
    }

    /// The next hop, or `None` if there is no way.
    #[inline]
    pub(super) fn route(
        &mut self,
        header: &mut Header,
        bytes: usize,
        now: Duration,
    ) -> Option<HopId> {
        let may_spill = header.lane == Lane::Bulk && now >= self.bulk_from + SPILL_AFTER;
        self.neighbour(header.destination, header, bytes, now)
            .or_else(|| self.routes.next(self.own, &self.hops, header, may_spill))
    }

    pub(super) fn note_bulk(&mut self, now: Duration) {
        if now > self.bulk_until + TRANSFER_GAP {
            self.bulk_from = now;
        }
        self.bulk_until = now + BULK_GAP;
    }

    /// The hop to a middle node that answers promptly, or else at all; or else to the destination, or a relay.
    fn route_by(
        &mut self,
        (middles, is_second_sooner): ([HostId; 2], bool),
        header: &mut Header,
        now: Duration,
    ) -> Option<HopId> {
        // Datagrams that alternate between two ways stay in order only while both are prompt.
        let prompt = |middle| self.hops.to(middle).filter(|hop| hop.is_prompt()).map(|hop| hop.id);
        if let [Some(first), Some(second)] = middles.map(prompt) {
            return Some(if is_second_sooner { second } else { first });
        }
        let mut slow = None;
        for middle in middles {
            let Some(id) = self.neighbour(middle, header, 0, now) else { continue };
            let hop = &self.hops[id];
            if hop.is_prompt() {
                return Some(id);
            }
            slow = slow.or((hop.health == Health::Good).then_some(id));
            // Only another ping can show that it has caught up.
            self.mark_used(id, now);
        }
        if slow.is_some() {
            return slow;
        }
        let straight = self.hops.to(header.destination).filter(|hop| hop.phase == Phase::Open);
        straight.map(|hop| hop.id).or_else(|| self.routes.next(self.own, &self.hops, header, false))
    }

    /// The hop to `peer`, unless a relay must carry the packet. It begins a dial if that pays.
    #[inline]
    fn neighbour(
        &mut self,
        peer: HostId,
        header: &Header,
        bytes: usize,
        now: Duration,
    ) -> Option<HopId> {
        if let Some(hop) = self.hops.to(peer) {
            return (hop.phase != Phase::Bypassed).then_some(hop.id);
        }
        let dial = self.dials.get_mut(&peer)?;
        // A short stream, such as the exchange of a key, costs the relay less than a handshake would.
        // Registrars are few, and their votes should wait on no relay.
        let is_light = header.lane != Lane::Bulk && self.own.role() == Role::Agent;
        let may_relay = is_light && self.routes.is_good(peer.domain());
        let is_patient = match header.kind {
            // Neighbours in a grid begin at the same moment. The one that waits finds itself dialled.
            Kind::Deferred => self.own > peer,
            // All packets for a peer are counted together, so a job's grid speaks for streams too.
            _ => self.grids.values().any(|grid| grid.is_two_legs_from(peer)),
        };
        if may_relay && !dial.is_earned(bytes, is_patient, now) || !dial.is_allowed(now) {
            return None;
        }
        let hop = self.hops.insert(peer, Relation::Direct, true, now);
        let is_awaited = !may_relay && !dial.has_failed();
        hop.phase = if is_awaited { Phase::Awaited } else { Phase::Bypassed };
        let id = hop.id;
        self.hops.current.insert(peer, id);
        self.events.push_back(Event::Dial(id, peer));
        is_awaited.then_some(id)
    }

    /// Sends the driver at the other end of a hop a message, ahead of all traffic.
    pub fn notify(&mut self, id: HopId, notice: &[u8], now: Duration) {
        if let Some(hop) = self.hops.get(id) {
            let header = Header::new(Kind::Notice, Lane::Control, self.own, hop.peer);
            self.push(id, &header, &[notice], None, now);
        }
    }

    /// A signal on the small lane travels as a deferred datagram does.
    pub(super) fn signal(&mut self, id: HopId, lane: Lane, signal: &Signal, now: Duration) {
        let header = Header::new(Kind::Signal, lane, self.own, self.hops[id].peer);
        self.push(id, &header, &[&codec::encode(signal)], None, now);
    }

    #[inline]
    pub(super) fn push(
        &mut self,
        id: HopId,
        header: &Header,
        parts: &[&[u8]],
        receipt: Option<Receipt>,
        now: Duration,
    ) {
        let (hop, lane) = (&mut self.hops[id], header.lane);
        let outbox = &mut hop.outboxes[lane as usize];
        let bytes = outbox.push(header, parts, receipt, now);
        self.counters.queued_bytes += bytes;
        if hop.relation == Relation::Wide {
            self.tally.add(header, bytes, now);
        }
        let may_wait = lane == Lane::Small && matches!(header.kind, Kind::Deferred | Kind::Signal);
        if outbox.is_released {
            // Further connections join in once bulk data has a backlog.
            if lane == Lane::Bulk && hop.starts_slowly {
                self.events.push_back(Event::Writable(id, lane));
            }
        } else if !may_wait || outbox.has_full_chunk() {
            outbox.is_released = true;
            self.events.push_back(Event::Writable(id, lane));
        } else if !std::mem::replace(&mut hop.is_enlisted, true) {
            let cadence = self.grids.values().find_map(|grid| grid.cadence(hop.peer));
            self.turns.enlist(id, cadence, now);
        }
    }

    pub(super) fn take_turn(&mut self, now: Duration) {
        self.turns.take(&self.policy, now, |id| {
            let Some(hop) = self.hops.get_mut(id) else { return 0 };
            hop.is_enlisted = false;
            let outbox = &mut hop.outboxes[Lane::Small as usize];
            if outbox.bytes() == 0 || std::mem::replace(&mut outbox.is_released, true) {
                return 0;
            }
            self.events.push_back(Event::Writable(id, Lane::Small));
            if hop.relation == Relation::Wide { WIDE_WRITES } else { 1 }
        });
    }

    /// Until when the host may leave its sockets alone, if that pays: while its packet budget holds its
    /// turns apart, and no bulk data flows. Like a network card's interrupt moderation, this lets many
    /// packets share one wake-up, which costs more than all else that they need.
    pub fn doze(&self, now: Duration) -> Option<Duration> {
        self.turns.next_if_busy(now).filter(|_| now >= self.bulk_until)
    }

    /// The next chunk of a lane that is to be written.
    pub fn take(&mut self, id: HopId, lane: Lane, now: Duration) -> Option<Vec<u8>> {
        let hop = self.hops.get_mut(id)?;
        let outbox = &mut hop.outboxes[lane as usize];
        let chunk = outbox.is_released.then(|| outbox.pop())??;
        let left = outbox.bytes();
        self.counters.queued_bytes -= chunk.bytes.len();
        let has_passed = |limit: usize| (left..left + chunk.bytes.len()).contains(&(limit / 2));
        let is_relieved = has_passed(OWN_QUEUE_BYTES_MAX) || has_passed(OWN_DEFERRED_BYTES_MAX);
        if is_relieved && hop.relation != Relation::Uplink && hop.is_wanted {
            self.events.push_back(Event::Room);
        }
        if lane == Lane::Bulk {
            self.note_bulk(now);
        }
        for receipt in chunk.receipts {
            let share = self.shares.entry((receipt.domain, lane)).or_default();
            share.observe(now.saturating_sub(chunk.queued_at), left == 0, now);
            self.repay(receipt, lane, now);
        }
        Some(chunk.bytes)
    }

    /// A member's bytes have left this relay, however they did.
    pub(super) fn repay(&mut self, receipt: Receipt, lane: Lane, now: Duration) {
        let Receipt { member, domain, bytes } = receipt;
        let Some(hop) = self.hops.get_mut(member) else { return };
        let share = self.shares.entry((domain, lane)).or_default().window();
        let grant = hop.ledgers.entry((domain, lane)).or_default().release(bytes, share, now);
        if let Some((released, window)) = grant {
            let credit = Signal::Credit { domain, lane, released, window };
            self.signal(member, Lane::Control, &credit, now);
        }
    }
}
