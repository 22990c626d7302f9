//! Which hop a packet takes next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use causeway_wire::{DomainId, HostId, Lane, Role};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::hop::liveness::Health;
use crate::hop::{Hop, Relation};
use crate::packet::{DETOURS_MAX, Header, Kind};

/// What a relay can reach. It tells its members, and a home relay also tells other domains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advert {
    /// Counts up, since adverts can pass each other when a link changes carrier.
    pub version: u64,
    pub domains: BTreeMap<DomainId, Health>,
    pub disruptions: u64,
}

/// The best hops toward one domain.
#[derive(Clone)]
struct Path {
    health: Health,
    hops: Vec<Arc<Hop>>,
    /// Takes everything while it works. One busy link fills parity blocks sooner than three, and
    /// fewer links then compete for the path.
    partner: Option<Arc<Hop>>,
}

#[derive(Clone, Default)]
pub struct Routes {
    pub hops: FxHashMap<HostId, Arc<Hop>>,
    paths: FxHashMap<DomainId, Path>,
    /// For a host that is no relay: each far relay's partner in this domain, if that works.
    gates: FxHashMap<HostId, Arc<Hop>>,
}

impl Routes {
    /// Works out the paths again, after a relay's health or advert changed.
    pub fn plan(&mut self, own: HostId, cluster: &Cluster) {
        let mut relays: Vec<_> = self
            .hops
            .values()
            .filter(|hop| hop.id.role() == Role::Relay && hop.id != own)
            .collect();
        relays.sort_by_key(|hop| hop.id);
        let paths = cluster.domains.iter().filter_map(|domain| {
            let inside = relays.iter().filter(|hop| hop.id.domain() == domain.id);
            // No path to this host's own domain leads through another.
            let others = relays.iter().filter(|_| domain.id != own.domain());
            let mut path = best(inside.map(|hop| (*hop, hop.health())))
                .or_else(|| best(others.map(|hop| (*hop, onward(hop, domain.id)))))?;
            let partner = partner(own, cluster, domain.id);
            path.partner = path.hops.iter().find(|hop| Some(hop.id) == partner).cloned();
            Some((domain.id, path))
        });
        self.paths = paths.collect();
        let far = self
            .paths
            .iter()
            .filter(|(domain, _)| own.role() != Role::Relay && **domain != own.domain());
        let gates = far.flat_map(|(&domain, path)| {
            path.hops
                .iter()
                .filter_map(move |hop| Some((partner(hop.id, cluster, domain)?, hop.clone())))
        });
        self.gates = gates.collect();
    }

    pub fn healths(&self) -> BTreeMap<DomainId, Health> {
        self.paths.iter().map(|(domain, path)| (*domain, path.health)).collect()
    }

    /// Whether a healthy relay leads to `domain`.
    pub fn is_good(&self, domain: DomainId) -> bool {
        self.paths.get(&domain).is_some_and(|path| path.health == Health::Good)
    }

    /// The next hop of an unhurried datagram, unless that is its usual one. A member sends and takes
    /// them all through one relay: the healthy one with the highest hash.
    pub fn gatherer(&self, own: HostId, header: &Header) -> Option<&Arc<Hop>> {
        let to = header.destination;
        if header.kind != Kind::Unhurried || to == own {
            return None;
        }
        match own.role() {
            Role::Relay if to.domain() != own.domain() => None,
            Role::Relay => self
                .gatherer_of(to, to.domain())
                .filter(|hop| affinity(to, hop.id) > affinity(to, own)),
            _ => self.gatherer_of(own, to.domain()),
        }
    }

    /// Of the relays that lead from here to `domain`, the one that `member` prefers.
    pub fn gatherer_of(&self, member: HostId, domain: DomainId) -> Option<&Arc<Hop>> {
        let path = self.paths.get(&domain).filter(|path| path.health > Health::Suspect)?;
        path.hops.iter().max_by_key(|hop| affinity(member, hop.id))
    }

    /// The next hop, or `None` if the packet must be dropped. May count a detour in `header`.
    pub fn next(&self, own: HostId, header: &mut Header) -> Option<&Arc<Hop>> {
        let to = header.destination;
        if let Some(hop) = self.hops.get(&to) {
            return Some(hop);
        }
        let path = self.paths.get(&to.domain())?;
        if own.role() == Role::Relay && to.domain() == own.domain() {
            // The destination has yet to connect here, so ask the domain's other relays in a ring.
            if usize::from(header.detours) >= path.hops.len() || header.detours == DETOURS_MAX {
                return None;
            }
            header.detours += 1;
            return path.hops.iter().find(|hop| hop.id > own).or(path.hops.first());
        }
        if path.partner.is_none() && header.kind == Kind::Segment && header.lane == Lane::Bulk {
            // From any other relay it would cross on a link that competes with the partners'.
            if let Some(gate) = self.gates.get(&to) {
                return Some(gate);
            }
            // A stream restores its own order, so it can use every path at once.
            let start = rand::random_range(0..path.hops.len());
            let hops = path.hops[start..].iter().chain(&path.hops[..start]);
            return hops.max_by_key(|hop| hop.room(to.domain(), header.lane));
        }
        // The highest hash wins, so that losing a relay moves only the pairs that used it.
        let pair = header.source.0.rotate_left(17) ^ to.0;
        // An idle TCP connection needs several round trips to take over a failed one's load, so
        // small messages keep them all in use.
        let suits =
            |hop: &&Arc<Hop>| header.lane != Lane::Small || !hop.gauges.needs_stripes.load(Relaxed);
        path.partner
            .as_ref()
            .filter(suits)
            .or_else(|| path.hops.iter().max_by_key(|hop| mix(pair ^ hop.id.0)))
    }
}

fn best<'a>(hops: impl Iterator<Item = (&'a Arc<Hop>, Health)>) -> Option<Path> {
    let hops: Vec<_> = hops.collect();
    let health =
        hops.iter().map(|(_, health)| *health).max().filter(|best| *best > Health::Down)?;
    let hops = hops.into_iter().filter(|(_, each)| *each == health).map(|(hop, _)| hop.clone());
    Some(Path { health, hops: hops.collect(), partner: None })
}

/// The health of the path to `domain` through the relay at the other end of `hop`.
fn onward(hop: &Hop, domain: DomainId) -> Health {
    let advertised = hop.advert.lock().domains.get(&domain).copied().unwrap_or(Health::Down);
    let limit = if hop.relation == Relation::Wide { Health::Indirect } else { Health::Good };
    advertised.min(hop.health()).min(limit)
}

/// Relays pair off by their place in the cluster file, where both domains have as many.
fn partner(own: HostId, cluster: &Cluster, domain: DomainId) -> Option<HostId> {
    let (here, there) =
        (cluster.domain(own.domain())?.relay_ids(), cluster.domain(domain)?.relay_ids());
    let place = here.iter().position(|relay| *relay == own)?;
    (here.len() == there.len()).then(|| there[place])
}

/// The finaliser of SplitMix64.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn affinity(member: HostId, relay: HostId) -> u64 {
    mix(member.0 ^ relay.0)
}
