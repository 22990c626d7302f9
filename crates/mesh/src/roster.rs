//! Who is in the cluster and where: what relays tell the hosts around them, and what those keep.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{DomainId, HostId, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::hop::{Hop, Relation};
use crate::host::Host;
use crate::packet::Signal;
use causeway_cluster::{Cluster, Domain};
use causeway_transport::handshake::check_grant;

/// News is gathered for this long, since each piece goes to every member.
const ADVERT_INTERVAL: Duration = Duration::from_millis(20);
const ADDRESS_INTERVAL: Duration = Duration::from_millis(200);
const FILE_INTERVAL: Duration = Duration::from_secs(1);
const ADDRESSES_A_SIGNAL: usize = 1000;
const ADDRESSES_MAX: usize = 1 << 16;
/// After a direct connection fails, the relays carry the traffic for this long before another try,
/// and for twice as long after each further failure, this many times.
const REDIAL_AFTER: Duration = Duration::from_millis(500);
const REDIAL_DOUBLINGS_MAX: u32 = 4;
/// A handshake costs as much as passing this many small datagrams through a relay, so the relays carry
/// that many first. A longer one counts once for each [`RELAYED_BYTES`].
const RELAYED_MAX: usize = 32;
const RELAYED_BYTES: usize = 4 << 10;

#[derive(Default)]
struct Entry {
    address: Option<SocketAddr>,
    dialling: bool,
    relayed: usize,
    /// How many dials in a row have failed, and when the next may begin.
    failures: u32,
    retry_at: Duration,
}

/// Where the other agents of the domain listen. An address outlives the relay that gave it.
#[derive(Default)]
pub struct Directory {
    entries: Mutex<FxHashMap<HostId, Entry>>,
    /// On a relay, the agents that the others have yet to hear of.
    arrivals: Mutex<Vec<(HostId, SocketAddr)>>,
    arrived: Notify,
}

impl Directory {
    /// Returns the agents whose address is new.
    fn learn(&self, addresses: Vec<(HostId, SocketAddr)>) -> Vec<(HostId, SocketAddr)> {
        let mut changed = Vec::new();
        let mut entries = self.entries.lock();
        for (id, address) in addresses {
            if entries.len() < ADDRESSES_MAX || entries.contains_key(&id) {
                let entry = entries.entry(id).or_default();
                if entry.address.replace(address) != Some(address) {
                    (entry.failures, entry.retry_at) = (0, Duration::ZERO);
                    changed.push((id, address));
                }
            }
        }
        changed
    }

    /// Counts a datagram for a neighbour that has no connection, and says whether one would pay by now.
    pub fn has_earned_dial(&self, id: HostId, bytes: usize) -> bool {
        self.entries.lock().get_mut(&id).is_none_or(|entry| {
            entry.relayed = entry.relayed.saturating_add(1 + bytes / RELAYED_BYTES);
            entry.relayed > RELAYED_MAX
        })
    }

    /// Claims the one dial to `id`, if it is time. Returns the address, and whether the last try
    /// failed. A registrar's address is in the cluster file.
    pub fn begin_dial(&self, id: HostId, host: &Host) -> Option<(String, bool)> {
        let mut entries = self.entries.lock();
        let is_registrar = id.role() == Role::Registrar;
        let entry =
            if is_registrar { entries.entry(id).or_default() } else { entries.get_mut(&id)? };
        if entry.dialling || host.now() < entry.retry_at {
            return None;
        }
        let address = match entry.address {
            Some(address) => address.to_string(),
            None => host
                .cluster()
                .home()
                .registrars
                .iter()
                .find(|each| each.id() == id)?
                .address
                .clone(),
        };
        entry.dialling = true;
        Some((address, entry.failures > 0))
    }

    pub fn end_dial(&self, id: HostId, failed_at: Option<Duration>) {
        if let Some(entry) = self.entries.lock().get_mut(&id) {
            let wait = REDIAL_AFTER * (1 << entry.failures.min(REDIAL_DOUBLINGS_MAX));
            entry.retry_at = failed_at.map_or(Duration::ZERO, |at| at + wait);
            entry.failures = failed_at.map_or(0, |_| entry.failures.saturating_add(1));
            entry.dialling = false;
        }
    }
}

/// An agent listens where its relay saw it come from. It never has to choose among its own
/// interfaces, some of which lead nowhere.
fn listening_address(hop: &Hop) -> Option<(HostId, SocketAddr)> {
    let peer =
        hop.peer.get().filter(|peer| peer.id.role() == Role::Agent && peer.greeting.port != 0)?;
    Some((peer.id, SocketAddr::new(peer.address.ip(), peer.greeting.port)))
}

fn tell_addresses(hop: &Hop, addresses: &[(HostId, SocketAddr)]) {
    for some in addresses.chunks(ADDRESSES_A_SIGNAL) {
        hop.signal(&Signal::Addresses(some.to_vec()));
    }
}

fn is_below(host: &Host, hop: &Hop) -> bool {
    hop.relation == Relation::Member
        || hop.relation == Relation::Wide && host.id.domain() == DomainId::HOME
}

fn tell_domains(host: &Host, hop: &Hop) {
    if is_below(host, hop) || hop.relation == Relation::Sibling {
        host.cluster()
            .domains
            .iter()
            .for_each(|domain| hop.signal(&Signal::Domain(domain.clone())));
    }
}

/// Brings a host that has just connected to this relay up to date.
pub fn welcome(host: &Host, hop: &Hop) {
    tell_domains(host, hop);
    if is_below(host, hop) {
        let advert = host.advert.borrow().clone();
        hop.signal(&Signal::Advert(advert));
    }
    if let Some(arrival) = listening_address(hop) {
        let known: Vec<_> =
            host.routes().hops.values().filter_map(|hop| listening_address(hop)).collect();
        tell_addresses(hop, &known);
        host.directory.arrivals.lock().push(arrival);
        host.directory.arrived.notify_one();
    }
}

/// Starts a relay's tasks that spread news.
pub fn spread(host: &Arc<Host>) {
    host.spawn(spread_adverts(host.clone()));
    host.spawn(spread_addresses(host.clone()));
    host.spawn(spread_domains(host.clone()));
}

async fn spread_adverts(host: Arc<Host>) {
    let mut adverts = host.advert.subscribe();
    loop {
        let signal = Signal::Advert(adverts.borrow_and_update().clone());
        host.routes()
            .hops
            .values()
            .filter(|hop| is_below(&host, hop))
            .for_each(|hop| hop.signal(&signal));
        sleep(ADVERT_INTERVAL).await;
        let _ = adverts.changed().await;
    }
}

async fn spread_addresses(host: Arc<Host>) {
    loop {
        host.directory.arrived.notified().await;
        let arrivals = std::mem::take(&mut *host.directory.arrivals.lock());
        for hop in host.routes().hops.values().filter(|hop| hop.id.role() == Role::Agent) {
            tell_addresses(hop, &arrivals);
        }
        sleep(ADDRESS_INTERVAL).await;
    }
}

async fn spread_domains(host: Arc<Host>) {
    let mut clusters = host.cluster.subscribe();
    loop {
        host.routes().hops.values().for_each(|hop| tell_domains(&host, hop));
        let _ = clusters.changed().await;
    }
}

/// Reads the cluster file again whenever it changes. A bad one changes nothing. Hosts other than
/// relays look only while they have no relay to tell them.
pub async fn follow_file(host: Arc<Host>) {
    let mut reach = host.reach.subscribe();
    let mut last = Ok(Cluster::clone(&host.cluster()));
    let file = host.cluster().file.clone();
    loop {
        let _ = reach.wait_for(|reach| host.is_relay() || reach.relays.is_empty()).await;
        sleep(FILE_INTERVAL).await;
        if !host.is_relay() && !reach.borrow().relays.is_empty() {
            continue;
        }
        let file = file.clone();
        let Ok(loaded) = tokio::task::spawn_blocking(move || Cluster::load(&file)).await else {
            return;
        };
        let loaded = loaded.map_err(|error| format!("{error:#}"));
        if loaded != last {
            match &loaded {
                Ok(cluster) => host.learn_domains(cluster.domains.clone(), true),
                Err(cause) => tracing::warn!("keeping the cluster as it was: {cause}"),
            }
            last = loaded;
        }
    }
}

/// No domain is forgotten and no generation goes back, so an old file cannot undo a revocation.
/// Addresses change only on the word of a file or of a relay nearer to home.
fn merge(domains: &mut Vec<Domain>, news: Domain, authoritative: bool) {
    let Some(known) = domains.iter_mut().find(|domain| domain.id == news.id) else {
        return domains.push(news);
    };
    let generation = known.generation.max(news.generation);
    if authoritative {
        *known = news;
    }
    known.generation = generation;
}

impl Host {
    pub fn learn_addresses(&self, addresses: Vec<(HostId, SocketAddr)>) {
        for (id, address) in self.directory.learn(addresses) {
            // It has restarted, perhaps on another machine, and the old one may never say so.
            let is_stale = |hop: &Arc<Hop>| {
                listening_address(hop).is_some_and(|(_, old)| old.port() != address.port())
            };
            if let Some(hop) = self.hop(id).filter(is_stale) {
                self.remove(&hop);
            }
        }
    }

    pub fn learn_domains(&self, news: Vec<Domain>, authoritative: bool) {
        let changed = self.cluster.send_if_modified(|cluster| {
            let mut domains = cluster.domains.clone();
            news.into_iter().for_each(|news| merge(&mut domains, news, authoritative));
            if domains == cluster.domains {
                return false;
            }
            if let Err(error) = causeway_cluster::check(&domains) {
                tracing::warn!(
                    "keeping the cluster as it was, since the change is wrong: {error:#}"
                );
                return false;
            }
            *cluster = Arc::new(Cluster { file: cluster.file.clone(), domains });
            true
        });
        if changed {
            let cluster = self.cluster();
            for hop in self.routes().hops.values() {
                if hop.peer.get().is_some_and(|peer| check_grant(peer.grant, &cluster).is_err()) {
                    self.remove(hop);
                }
            }
            self.replan(false);
        }
    }
}
