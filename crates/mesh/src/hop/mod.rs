//! One connection to a neighbouring host: its queues, its credit and its health.

pub mod credit;
pub mod liveness;
pub mod order;
mod outbox;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use causeway_wire::{DomainId, HostId, Lane, Role, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use self::credit::{Allowance, Ledger, Share};
use self::liveness::{Health, Liveness};
use self::order::{Bearer, Handled, Handover};
use self::outbox::Outbox;
pub use self::outbox::{CHUNK_BYTES, Chunk};
use crate::Full;
use crate::crowd::{self, Crowd};
use crate::gather::Gathering;
use crate::packet::{HEADER_BYTES, Header, Kind, Signal, payload_bytes};
use crate::routes::Advert;
use crate::statistics::Gauges;
use causeway_transport::handshake::Peer;

/// What a host queues of its own on one lane of a hop that has no credit.
const OWN_QUEUE_BYTES_MAX: usize = 1 << 20;

/// What the other end is to this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// A relay of the domain, seen from an agent, registrar or command.
    Uplink,
    /// An agent, registrar or command, seen from a relay of its domain.
    Member,
    /// Two agents, or two registrars, of one domain; or a host and itself.
    Direct,
    /// Two relays of one domain.
    Sibling,
    /// Two relays of different domains.
    Wide,
}

impl Relation {
    /// `None` for two hosts that must not be connected.
    pub fn between(own: HostId, peer: HostId) -> Option<Relation> {
        match (own.role(), peer.role(), own.domain() == peer.domain()) {
            _ if own == peer => None,
            (Role::Relay, Role::Relay, false) => Some(Relation::Wide),
            (_, _, false) => None,
            (Role::Relay, Role::Relay, _) => Some(Relation::Sibling),
            (Role::Relay, _, _) => Some(Relation::Member),
            (_, Role::Relay, _) => Some(Relation::Uplink),
            (Role::Agent, Role::Agent, _) | (Role::Registrar, Role::Registrar, _) => {
                Some(Relation::Direct)
            }
            _ => None,
        }
    }

    /// With `idle_ping`, this keeps the time to notice a cut under 5 s.
    fn down_after(self) -> Duration {
        Duration::from_millis(if self == Relation::Wide { 3500 } else { 3000 })
    }

    pub fn idle_ping(self) -> Duration {
        match self {
            Relation::Wide => Duration::from_millis(500),
            Relation::Uplink | Relation::Sibling => Duration::from_millis(1500),
            Relation::Member | Relation::Direct => Duration::from_secs(20),
        }
    }

    /// After a cut, a fresh wide-area connection works long before TCP's back-off would let the old
    /// one. Inside a domain silence is usually a pause, and closing would only lose packets.
    pub fn close_after(self) -> Duration {
        if self == Relation::Wide { self.down_after() } else { Duration::from_secs(30) }
    }
}

/// What all hops of a host share.
pub struct Common {
    pub id: HostId,
    started: Instant,
    /// The bytes in all outboxes.
    pub queued_bytes: AtomicUsize,
    pub datagram_room: Notify,
    pub stream_room: Notify,
    pub crowd: Crowd,
    pub gathering: Gathering,
    shares: Mutex<FxHashMap<(DomainId, Lane), Share>>,
}

impl Common {
    pub fn new(id: HostId) -> Self {
        Common {
            id,
            started: Instant::now(),
            queued_bytes: AtomicUsize::new(0),
            datagram_room: Notify::new(),
            stream_room: Notify::new(),
            crowd: Crowd::default(),
            gathering: Gathering::default(),
            shares: Mutex::default(),
        }
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn instant(&self, at: Duration) -> Instant {
        self.started + at
    }

    pub fn announce_room(&self) {
        self.datagram_room.notify_one();
        self.stream_room.notify_waiters();
    }
}

#[derive(Default)]
struct Sending {
    outbox: Outbox,
    handovers: [Handover; 3],
    allowances: FxHashMap<(DomainId, Lane), Allowance>,
    /// A sender was told [`Full`], and waits to hear of room.
    starved: bool,
    has_sent: bool,
    /// The carrier has not been told of what is on the small lane.
    gathers: bool,
    closed: bool,
}

pub struct Hop {
    pub id: HostId,
    pub relation: Relation,
    pub dialled: bool,
    /// Empty while a direct connection is still being made.
    pub peer: OnceLock<Peer>,
    /// Where its carrier runs, once it does.
    pub runtime: OnceLock<Handle>,
    pub stop: CancellationToken,
    /// Wakes the carrier.
    pub ready: Notify,
    /// Small packets wait for [`Hop::release_batches`].
    batch_begun: Notify,
    /// Wakes the connections that carry one lane each.
    pub lane_ready: [Notify; 3],
    /// Wakes the watchdog, when `used` is set.
    pub activity: Notify,
    pub used: AtomicBool,
    /// Wakes the watchdog, when its ping is answered.
    pub answered: Notify,
    /// Datagrams were dropped here while the other host was late.
    pub dropped: AtomicBool,
    /// The time between small writes, as the relay has told the member.
    pub gap_ms: AtomicU8,
    pub liveness: Mutex<Liveness>,
    pub handled: Handled,
    /// Tells whoever dialled this hop to dial another in its place.
    pub outgrown: Notify,
    pub advert: Mutex<Advert>,
    pub gauges: Arc<Gauges>,
    pub carriers: crate::carrier::Extras,
    common: Arc<Common>,
    sending: Mutex<Sending>,
    ledgers: Mutex<FxHashMap<(DomainId, Lane), Ledger>>,
    /// Copies that the forwarding path reads without a lock.
    queued: [AtomicUsize; 3],
    health: AtomicU8,
    heard_micros: AtomicU64,
}

impl Hop {
    pub fn new(
        common: &Arc<Common>,
        id: HostId,
        relation: Relation,
        dialled: bool,
        gauges: Arc<Gauges>,
    ) -> Arc<Hop> {
        let round_trip = Duration::from_millis(if relation == Relation::Wide { 200 } else { 0 });
        Arc::new(Hop {
            id,
            relation,
            dialled,
            peer: OnceLock::new(),
            runtime: OnceLock::new(),
            stop: CancellationToken::new(),
            ready: Notify::new(),
            batch_begun: Notify::new(),
            lane_ready: Default::default(),
            activity: Notify::new(),
            used: AtomicBool::new(false),
            answered: Notify::new(),
            dropped: AtomicBool::new(false),
            gap_ms: AtomicU8::new(0),
            liveness: Mutex::new(Liveness::new(relation.down_after(), round_trip)),
            handled: Handled::default(),
            outgrown: Notify::new(),
            advert: Mutex::default(),
            gauges,
            carriers: Default::default(),
            common: common.clone(),
            sending: Mutex::default(),
            ledgers: Mutex::default(),
            queued: Default::default(),
            health: AtomicU8::new(Health::Good as u8),
            heard_micros: AtomicU64::new(common.now().as_micros() as u64),
        })
    }

    pub fn health(&self) -> Health {
        [Health::Down, Health::Suspect, Health::Indirect, Health::Good]
            [usize::from(self.health.load(Relaxed))]
    }

    /// Returns whether it changed.
    pub fn set_health(&self, health: Health) -> bool {
        self.health.swap(health as u8, Relaxed) != health as u8
    }

    pub fn hear(&self, now: Duration) {
        self.heard_micros.store(now.as_micros() as u64, Relaxed);
    }

    pub fn silence(&self) -> Duration {
        self.common.now().saturating_sub(Duration::from_micros(self.heard_micros.load(Relaxed)))
    }

    pub fn queued_bytes(&self, lane: Lane) -> usize {
        self.queued[lane as usize].load(Relaxed)
    }

    pub fn queue_delay(&self) -> Duration {
        let oldest = self.sending.lock().outbox.oldest();
        oldest.map_or(Duration::ZERO, |oldest| self.common.now().saturating_sub(oldest))
    }

    /// How much more this hop would take for `domain`; used to spread bulk streams.
    pub fn room(&self, domain: DomainId, lane: Lane) -> i64 {
        match self.relation {
            Relation::Uplink => {
                self.sending.lock().allowances.entry((domain, lane)).or_default().room() as i64
            }
            _ => -(self.queued_bytes(lane) as i64),
        }
    }

    /// Queues a packet that this host made.
    pub fn try_send(&self, header: &Header, parts: &[&[u8]]) -> Result<(), Full> {
        let bytes = HEADER_BYTES + payload_bytes(parts);
        let mut sending = self.sending.lock();
        let has_room = if self.relation == Relation::Uplink {
            let key = (header.destination.domain(), header.lane);
            let allowance = sending.allowances.entry(key).or_default();
            let has_room = allowance.room() > 0;
            allowance.spend(if has_room { bytes } else { 0 });
            has_room
        } else {
            sending.outbox.bytes(header.lane) < OWN_QUEUE_BYTES_MAX
        };
        // A neighbour matters only once it holds a sender up, and most are sent very little.
        if self.relation != Relation::Direct || !has_room {
            self.mark_used();
        }
        if !has_room {
            sending.starved = true;
            return Err(Full);
        }
        sending.has_sent = true;
        self.append(&mut sending, header, parts);
        Ok(())
    }

    /// Whether this host has given it any packet of its own.
    pub fn has_sent(&self) -> bool {
        self.sending.lock().has_sent
    }

    pub fn signal(&self, signal: &Signal) {
        self.append(&mut self.sending.lock(), &self.signal_header(), &[&codec::encode(signal)]);
    }

    fn signal_header(&self) -> Header {
        Header::new(Kind::Signal, Lane::Control, self.common.id, self.id)
    }

    fn append(&self, sending: &mut Sending, header: &Header, parts: &[&[u8]]) {
        if !sending.closed {
            let bytes = HEADER_BYTES + payload_bytes(parts);
            let now = || self.common.now();
            sending.outbox.append(header.lane, bytes, now, |out| header.write(parts, out));
            self.grew(sending, header.lane, bytes, header.kind == Kind::Unhurried);
        }
    }

    /// Queues packets that other hosts made. The caller bounds the queue.
    pub fn forward(&self, lane: Lane, chunk: Chunk) {
        let mut sending = self.sending.lock();
        if !sending.closed {
            let bytes = chunk.bytes.len();
            sending.outbox.push(lane, chunk);
            self.grew(&mut sending, lane, bytes, false);
            self.mark_used();
        }
    }

    /// As [`Hop::forward`], for unhurried datagrams. They leave in the relay's next round, with any
    /// other packet, or once they fill a chunk.
    pub fn gather(self: &Arc<Self>, chunk: Chunk) {
        let (mut sending, bytes) = (self.sending.lock(), chunk.bytes.len());
        if sending.closed || sending.outbox.bytes(Lane::Small) + bytes >= CHUNK_BYTES {
            drop(sending);
            return self.forward(Lane::Small, chunk);
        }
        sending.outbox.push(Lane::Small, chunk);
        if self.count(&sending, Lane::Small, bytes)
            && !std::mem::replace(&mut sending.gathers, true)
        {
            self.common.gathering.add(self);
        }
    }

    pub fn release_gathered(&self) {
        if std::mem::take(&mut self.sending.lock().gathers) {
            self.ready.notify_one();
        }
    }

    /// Returns whether the lane was empty before these bytes.
    fn count(&self, sending: &Sending, lane: Lane, bytes: usize) -> bool {
        let queued = sending.outbox.bytes(lane);
        self.queued[lane as usize].store(queued, Relaxed);
        self.common.queued_bytes.fetch_add(bytes, Relaxed);
        queued == bytes
    }

    /// An `unhurried` sender shares the carrier's thread, and so needs no help to fill a write.
    fn grew(&self, sending: &mut Sending, lane: Lane, bytes: usize, unhurried: bool) {
        let was_untold = lane == Lane::Small && std::mem::take(&mut sending.gathers);
        if self.count(sending, lane, bytes) || was_untold {
            let gathers = self.relation == Relation::Uplink && lane == Lane::Small && !unhurried;
            if gathers { &self.batch_begun } else { &self.ready }.notify_one();
        }
        if self.relation == Relation::Wide {
            self.lane_ready[lane as usize].notify_waiters();
        }
    }

    /// Runs beside the host's senders, and so wakes an uplink's thread only once they have yielded.
    /// Woken at once, that thread would make a write for nearly every packet.
    pub async fn release_batches(self: Arc<Self>) {
        while self.stop.run_until_cancelled(self.batch_begun.notified()).await.is_some() {
            self.ready.notify_one();
        }
    }

    /// After a small write, waits for the gap that a crowded relay wants, or for what must not wait.
    pub async fn leave_gap(&self) {
        let mut gap_ms = self.gap_ms.load(Relaxed);
        if self.relation == Relation::Member {
            self.common.crowd.writes.fetch_add(1, Relaxed);
            let wanted = self.common.crowd.gap_ms.load(Relaxed);
            // The member may lag by a little, since telling it costs a write.
            if wanted.abs_diff(gap_ms) > gap_ms / 2 {
                self.gap_ms.store(wanted, Relaxed);
                self.signal(&Signal::Gap(wanted));
            }
            gap_ms = wanted;
        }
        let urgent = async {
            while self.queued_bytes(Lane::Control) + self.queued_bytes(Lane::Bulk) == 0
                && self.queued_bytes(Lane::Small) < crowd::WRITE_BYTES
            {
                self.ready.notified().await;
            }
        };
        if gap_ms > 0 {
            let _ = tokio::time::timeout(Duration::from_millis(gap_ms.into()), urgent).await;
        }
    }

    /// A relay has no other way to a member, so it gains nothing from watching one closely.
    pub fn mark_used(&self) {
        if self.relation != Relation::Member && !self.used.load(Relaxed) {
            self.used.store(true, Relaxed);
            self.activity.notify_one();
        }
    }

    /// From now on only `bearer` carries the lane, unless a better one does already.
    pub fn hand_over(&self, lane: Lane, bearer: Bearer) {
        self.sending.lock().handovers[lane as usize].pass_to(bearer);
    }

    /// The next whole packets of a lane, if `bearer` carries it.
    pub fn take(&self, lane: Lane, bearer: Bearer) -> Option<Vec<u8>> {
        if self.queued_bytes(lane) == 0 {
            return None;
        }
        let mut sending = self.sending.lock();
        let handover = &mut sending.handovers[lane as usize];
        if handover.bearer() != bearer {
            return None;
        }
        if let Some(bytes) = handover.announcement() {
            let mut packet = Vec::new();
            self.signal_header()
                .write(&[&codec::encode(&Signal::Follows(lane, bytes))], &mut packet);
            return Some(packet);
        }
        let mut chunk = sending.outbox.pop(lane)?;
        sending.handovers[lane as usize].count(chunk.bytes.len());
        let queued = sending.outbox.bytes(lane);
        self.queued[lane as usize].store(queued, Relaxed);
        self.common.queued_bytes.fetch_sub(chunk.bytes.len(), Relaxed);
        let relieved = self.relation != Relation::Uplink
            && (queued..queued + chunk.bytes.len()).contains(&(OWN_QUEUE_BYTES_MAX / 2))
            && sending.starved;
        drop(sending);
        if let Some(receipt) = &mut chunk.receipt {
            receipt.was_last = queued == 0;
        }
        if relieved {
            self.common.announce_room();
        }
        Some(chunk.bytes)
    }

    pub fn grant(&self, domain: DomainId, lane: Lane, released: u64, window: u64) {
        let mut sending = self.sending.lock();
        sending.allowances.entry((domain, lane)).or_default().grant(released, window);
        if std::mem::take(&mut sending.starved) {
            self.common.announce_room();
        }
    }

    /// Drops all that is queued, and takes nothing more.
    pub fn close(&self) {
        self.stop.cancel();
        let closed = Sending { closed: true, ..Sending::default() };
        let before = std::mem::replace(&mut *self.sending.lock(), closed);
        self.common.queued_bytes.fetch_sub(before.outbox.total_bytes(), Relaxed);
    }
}

/// A member's bytes in a relay. Dropping it returns their credit.
pub struct Receipt {
    pub member: Arc<Hop>,
    pub domain: DomainId,
    pub lane: Lane,
    pub bytes: usize,
    /// When they joined a wide-area queue, if they did.
    pub queued_at: Option<Duration>,
    /// They left that queue empty.
    pub was_last: bool,
}

impl Drop for Receipt {
    fn drop(&mut self) {
        let Receipt { domain, lane, bytes, was_last, .. } = *self;
        let common = &self.member.common;
        let now = common.now();
        let waited = self.queued_at.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        let share =
            common.shares.lock().entry((domain, lane)).or_default().observe(waited, was_last, now);
        // The lock is held over the signal, so that grants arrive in the order of their counts.
        let mut ledgers = self.member.ledgers.lock();
        let grant = ledgers.entry((domain, lane)).or_default().release(bytes, share, now);
        if let Some((released, window)) = grant {
            self.member.signal(&Signal::Credit { domain, lane, released, window });
        }
    }
}
