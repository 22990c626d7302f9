//! What a host does with the packets that a hop brings: check, then deliver or forward.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{bail, ensure};
use causeway_wire::{DomainId, HostId, Lane, Role, codec};
use rustc_hash::FxHashMap;

use crate::hop::{CHUNK_BYTES, Chunk, Hop, Receipt, Relation};
use crate::host::Host;
use crate::packet::{self, HEADER_BYTES, Header, Kind, Signal};

/// Past this, a relay marks the streams in a queue that it cannot push back on.
const CONGESTED_BYTES: usize = 4 << 20;
/// Or past this in all its queues: behind a slow port of its own, each of hundreds stays short.
const CONGESTED_RELAY_BYTES: usize = 24 << 20;
/// But only if the queue stands. TCP releases megabytes at once when it has repaired a loss.
const CONGESTED_DELAY: Duration = Duration::from_millis(40);
/// Past this it drops: one slow host must not hold up a link that all others share.
pub const LANE_BYTES_MAX: usize = 32 << 20;
/// A queue below this is not what fills a relay, and is spared when others do.
const HEALTHY_BYTES: usize = 256 << 10;
/// Past this in all its queues, a relay adds to no long queue.
pub const RELAY_BYTES_MAX: usize = 96 << 20;

/// Whether `peer`, at the other end of a hop, may hand `own` a packet with these addresses.
fn may_carry(own: HostId, peer: HostId, relation: Relation, header: &Header) -> bool {
    let Header { source, destination, .. } = *header;
    let stays = destination.domain() == own.domain();
    match relation {
        Relation::Direct => source == peer && destination == own,
        Relation::Member => source == peer,
        Relation::Uplink => destination == own,
        Relation::Sibling => stays,
        // Home holds the operator and the registrars, and may pass traffic between two clouds.
        Relation::Wide if peer.domain() == DomainId::HOME => {
            stays && source.domain() != own.domain()
        }
        Relation::Wide => {
            source.domain() == peer.domain()
                && matches!(source.role(), Role::Agent | Role::Relay)
                && (stays
                    || own.domain() == DomainId::HOME && destination.domain() != peer.domain())
        }
    }
}

/// Packets of one batch that go the same way, so that a hop is locked and woken once for them.
struct Staged {
    hop: Arc<Hop>,
    bytes: Vec<u8>,
    hurried: bool,
}

pub struct Inbound {
    host: Arc<Host>,
    hop: Arc<Hop>,
    staged: FxHashMap<(HostId, DomainId, Lane), Staged>,
    /// A member's bytes that joined no wide-area queue, whose credit is returned at once.
    settled: FxHashMap<(DomainId, Lane), usize>,
    /// What must have been handled of a lane before this carrier's packets may be.
    follows: Option<(Lane, u64)>,
}

impl Inbound {
    pub fn new(host: &Arc<Host>, hop: &Arc<Hop>) -> Self {
        let (staged, settled) = Default::default();
        Self { host: host.clone(), hop: hop.clone(), staged, settled, follows: None }
    }

    /// Handles the whole packets at the start of `bytes`, and returns their size. It stops early at a
    /// change of carrier. An error means that the other host broke the rules, and ends the hop.
    pub fn feed(&mut self, bytes: &[u8]) -> anyhow::Result<usize> {
        let (host, now) = (self.host.clone(), self.host.now());
        let routes = host.routes();
        self.hop.hear(now);
        let (mut rest, mut delivered, mut handled) = (bytes, false, [0; 3]);
        while let Some((mut header, payload)) = packet::take(&mut rest)? {
            let signal =
                (header.kind == Kind::Signal).then(|| codec::decode(payload)).transpose()?;
            if let Some(Signal::Follows(lane, bytes)) = signal {
                ensure!(self.hop.relation == Relation::Wide, "it has only one carrier");
                self.follows = Some((lane, bytes));
                break;
            }
            handled[header.lane as usize] += (HEADER_BYTES + payload.len()) as u64;
            if let Some(signal) = signal {
                self.obey(signal, now)?;
                continue;
            }
            let Header { source, destination, lane, .. } = header;
            ensure!(
                may_carry(host.id, self.hop.id, self.hop.relation, &header),
                "it may not carry a packet from {source:?} to {destination:?}"
            );
            let mut queued = false;
            if destination != host.id {
                // Relays may disagree about each other's health, so only the first one chooses.
                let chooses = self.hop.relation != Relation::Sibling;
                let gatherer = routes.gatherer(host.id, &header).filter(|_| chooses);
                let next = gatherer.or_else(|| routes.next(host.id, &mut header));
                queued = next
                    .is_some_and(|next| self.stage(next, &mut header, payload, rest.len(), now));
                host.count_forwarded(next.is_some());
            } else if header.kind == Kind::Segment {
                host.streams.receive(&host, &header, payload, now);
            } else if let Some(receiver) = host.receiver.get() {
                match header.kind {
                    Kind::Unhurried => receiver.receive_unhurried(source, payload),
                    _ => receiver.receive(source, lane, payload),
                }
                delivered = true;
            }
            if self.hop.relation == Relation::Member && !queued {
                *self.settled.entry((destination.domain(), lane)).or_default() +=
                    HEADER_BYTES + payload.len();
            }
        }
        self.flush(now);
        if self.hop.relation == Relation::Wide {
            self.hop.handled.add(handled);
        }
        if let Some(receiver) = host.receiver.get().filter(|_| delivered) {
            receiver.end_of_batch();
        }
        Ok(bytes.len() - rest.len())
    }

    /// As [`Self::feed`], but it takes every whole packet, and waits for other carriers if it must.
    pub async fn feed_in_turn(&mut self, bytes: &[u8]) -> anyhow::Result<usize> {
        let mut used = self.feed(bytes)?;
        while let Some((lane, handled)) = self.follows.take() {
            self.hop.handled.reach(lane, handled).await;
            used += self.feed(&bytes[used..])?;
        }
        Ok(used)
    }

    /// As [`Self::feed_in_turn`], and leaves in `buffer` only the start of an unfinished packet.
    pub async fn drain_in_turn(&mut self, buffer: &mut Vec<u8>) -> anyhow::Result<()> {
        if !buffer.is_empty() {
            let used = self.feed_in_turn(buffer).await?;
            buffer.drain(..used);
        }
        Ok(())
    }

    /// Returns whether the packet holds on to its sender's credit.
    fn stage(
        &mut self,
        next: &Arc<Hop>,
        header: &mut Header,
        payload: &[u8],
        bytes_to_come: usize,
        now: Duration,
    ) -> bool {
        let lane = header.lane;
        let credited = is_credited(&self.hop, next);
        if !credited {
            let queued = next.queued_bytes(lane);
            let in_all = self.host.common.queued_bytes.load(Relaxed);
            if queued > LANE_BYTES_MAX || in_all > RELAY_BYTES_MAX && queued > HEALTHY_BYTES {
                self.host.overflowed.fetch_add(1, Relaxed);
                return false;
            }
            header.congested |= is_congested(queued, in_all, || next.queue_delay());
        }
        let key = (next.id, header.destination.domain(), lane);
        let ways = self.staged.len() + 1;
        let fresh = || Staged { hop: next.clone(), bytes: Vec::new(), hurried: false };
        let staged = self.staged.entry(key).or_insert_with(fresh);
        if staged.bytes.is_empty() {
            // A guess at its share of the batch, which saves copying it each time that it grows.
            let more =
                if payload.len() < CHUNK_BYTES { bytes_to_come.min(CHUNK_BYTES) / ways } else { 0 };
            staged.bytes.reserve(HEADER_BYTES + payload.len() + more);
        }
        header.write(&[payload], &mut staged.bytes);
        staged.hurried |= header.kind != Kind::Unhurried || lane != Lane::Small;
        if staged.bytes.len() >= CHUNK_BYTES {
            let full = std::mem::replace(staged, fresh());
            full.queue(&self.hop, key.1, lane, now);
        }
        credited
    }

    fn flush(&mut self, now: Duration) {
        for ((_, domain, lane), staged) in self.staged.drain() {
            staged.queue(&self.hop, domain, lane, now);
        }
        for ((domain, lane), bytes) in self.settled.drain() {
            drop(Receipt {
                member: self.hop.clone(),
                domain,
                lane,
                bytes,
                queued_at: None,
                was_last: false,
            });
        }
    }

    fn obey(&self, signal: Signal, now: Duration) -> anyhow::Result<()> {
        let (host, hop) = (&self.host, &self.hop);
        let from_home = hop.relation == Relation::Wide && hop.id.domain() == DomainId::HOME;
        let from_above = hop.relation == Relation::Uplink || from_home;
        match signal {
            Signal::Ping => {
                // A host that pings and never reads must not grow this queue.
                ensure!(hop.queued_bytes(Lane::Control) <= 2 * LANE_BYTES_MAX, "it does not read");
                hop.signal(&Signal::Pong);
            }
            Signal::Pong => {
                let lengthened = hop.liveness.lock().answered(now);
                if lengthened && hop.relation == Relation::Wide && !hop.carriers.quic.is_active() {
                    hop.outgrown.notify_one();
                }
                host.judge(hop);
                hop.answered.notify_waiters();
            }
            Signal::Credit { domain, lane, released, window }
                if hop.relation == Relation::Uplink =>
            {
                hop.grant(domain, lane, released, window);
            }
            Signal::Gap(gap_ms) if hop.relation == Relation::Uplink => {
                hop.gap_ms.store(gap_ms, Relaxed)
            }
            Signal::Advert(advert) if from_above => host.hear_advert(hop, advert),
            Signal::Addresses(addresses) if hop.relation == Relation::Uplink => {
                host.learn_addresses(addresses);
            }
            Signal::Domain(domain) if from_above || hop.relation == Relation::Sibling => {
                host.learn_domains(vec![domain], from_above);
            }
            _ => bail!("it sent a signal that is not its to send"),
        }
        Ok(())
    }
}

/// Whether to mark what joins a queue, given the bytes in it and in all of the relay's, and its delay.
fn is_congested(queued: usize, in_all: usize, delay: impl FnOnce() -> Duration) -> bool {
    let is_long = queued > CONGESTED_BYTES || queued > 0 && in_all > CONGESTED_RELAY_BYTES;
    queued > LANE_BYTES_MAX * 3 / 4 || is_long && delay() > CONGESTED_DELAY
}

/// Only wide-area queues push back. If a member's queue did, one stalled member would stop its
/// senders from reaching all the others.
fn is_credited(from: &Hop, to: &Hop) -> bool {
    from.relation == Relation::Member && to.relation == Relation::Wide
}

impl Staged {
    fn queue(self, from: &Arc<Hop>, domain: DomainId, lane: Lane, now: Duration) {
        let bytes = self.bytes.len();
        if bytes > 0 {
            let receipt = is_credited(from, &self.hop).then(|| Receipt {
                member: from.clone(),
                domain,
                lane,
                bytes,
                queued_at: Some(now),
                was_last: false,
            });
            let chunk = Chunk { bytes: self.bytes, queued_at: now, receipt };
            match self.hop.relation {
                Relation::Member if !self.hurried => self.hop.gather(chunk),
                _ => self.hop.forward(lane, chunk),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(domain: u8, role: Role) -> HostId {
        HostId::new(DomainId(domain), role, "host")
    }

    fn carries(own: HostId, peer: HostId, source: HostId, destination: HostId) -> bool {
        let header = Header::new(Kind::Datagram, Lane::Small, source, destination);
        Relation::between(own, peer).is_some_and(|relation| may_carry(own, peer, relation, &header))
    }

    #[test]
    fn many_short_queues_that_stand_are_marked_as_one_long_one_is() {
        let marks = |queued_mb: usize, in_all_mb: usize, delay_ms| {
            is_congested(queued_mb << 20, in_all_mb << 20, || Duration::from_millis(delay_ms))
        };
        assert!(marks(5, 5, 100) && marks(1, 100, 100));
        assert!(!marks(1, 5, 100) && !marks(5, 100, 10) && !marks(0, 100, 100));
    }

    #[test]
    fn a_cloud_speaks_only_for_its_own_agents_and_relays() {
        let (own, cloud, to) = (host(0, Role::Relay), host(1, Role::Relay), host(0, Role::Agent));
        assert!(carries(own, cloud, host(1, Role::Agent), to));
        assert!(carries(own, cloud, host(1, Role::Agent), host(2, Role::Agent)));
        for source in [
            host(0, Role::Operator),
            host(0, Role::Registrar),
            host(0, Role::Agent),
            host(2, Role::Agent),
            host(1, Role::Operator),
            host(1, Role::Registrar),
        ] {
            assert!(!carries(own, cloud, source, to), "{source:?}");
        }
    }

    #[test]
    fn an_agent_speaks_only_for_itself_and_only_inside_its_domain() {
        let (relay, agent) = (host(0, Role::Relay), host(0, Role::Agent));
        let other = HostId::new(DomainId(0), Role::Agent, "other");
        assert!(carries(relay, agent, agent, other));
        assert!(!carries(relay, agent, host(0, Role::Operator), other));
        assert!(!carries(other, agent, host(0, Role::Operator), other));
        assert!(!carries(host(1, Role::Relay), agent, agent, host(1, Role::Agent)));
    }

    #[test]
    fn only_home_passes_traffic_between_domains() {
        let (own, to) = (host(1, Role::Relay), host(1, Role::Agent));
        assert!(carries(own, host(0, Role::Relay), host(2, Role::Agent), to));
        assert!(!carries(own, host(2, Role::Relay), host(2, Role::Agent), host(0, Role::Agent)));
    }
}
