//! Who is in the cluster and where: what relays tell the hosts around them, and what those keep.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use causeway_forward::Relation;
use causeway_wire::{DomainId, HostId, Role, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::hop_io::HopIo;
use crate::host::Host;
use crate::inbound::Notice;
use causeway_cluster::{Cluster, Domain};
use causeway_transport::handshake::check_grant;

/// News is gathered for this long, since each piece goes to every member.
const ADDRESS_INTERVAL: Duration = Duration::from_millis(200);
const FILE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a host tries one of two lists of relays that cannot both be right.
const RIVAL_TURN: Duration = Duration::from_secs(1);
const ADDRESSES_A_NOTICE: usize = 1000;
const ADDRESSES_MAX: usize = 1 << 16;

/// What an agent's next life needs to reach its neighbours, and they to reach it, with no relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressBook {
    pub(crate) own_port: u16,
    pub(crate) neighbours: Vec<(HostId, SocketAddr)>,
}

/// Where the other agents of the domain listen. An address outlives the relay that gave it.
#[derive(Default)]
pub struct Directory {
    entries: Mutex<FxHashMap<HostId, SocketAddr>>,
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
            let has_room = entries.len() < ADDRESSES_MAX || entries.contains_key(&id);
            if has_room && entries.insert(id, address) != Some(address) {
                changed.push((id, address));
            }
        }
        changed
    }

    /// A registrar's address is in the cluster file.
    pub fn address(&self, id: HostId, cluster: &Cluster) -> Option<String> {
        let registrar = cluster.home().registrars.iter().find(|each| each.id() == id);
        let told = self.entries.lock().get(&id).map(SocketAddr::to_string);
        told.or_else(|| registrar.map(|registrar| registrar.address.clone()))
    }
}

/// An agent listens where its relay saw it come from. It never has to choose among its own
/// interfaces, some of which lead nowhere.
fn listening_address(hop: &HopIo) -> Option<(HostId, SocketAddr)> {
    let peer =
        hop.peer.get().filter(|peer| peer.id.role() == Role::Agent && peer.greeting.port != 0)?;
    Some((
        peer.id,
        SocketAddr::new(peer.greeting.address.unwrap_or(peer.address.ip()), peer.greeting.port),
    ))
}

pub fn tell(host: &Host, hop: &HopIo, notices: impl Iterator<Item = Notice>) {
    let notices: Vec<_> = notices.map(|notice| codec::encode(&notice)).collect();
    host.forward(|forwarder, now| {
        notices.iter().for_each(|notice| forwarder.notify(hop.id, notice, now));
    });
}

fn tell_addresses(host: &Host, hop: &HopIo, addresses: &[(HostId, SocketAddr)]) {
    let notices = addresses.chunks(ADDRESSES_A_NOTICE).map(|some| Notice::Addresses(some.to_vec()));
    tell(host, hop, notices);
}

/// Whether a relay takes this peer's word for a revocation, though not for an address.
pub fn is_witness(peer: HostId, relation: Relation) -> bool {
    relation == Relation::Sibling || relation == Relation::Member && peer.role() == Role::Registrar
}

pub fn tell_domains(host: &Host, hop: &HopIo) {
    let reminds_relay = host.id.role() == Role::Registrar && hop.relation == Relation::Uplink;
    if hop.relation.leads_down(host.id) || hop.relation == Relation::Sibling || reminds_relay {
        tell(host, hop, newest_first(host.cluster().domains.clone()).map(Notice::Domain));
    }
}

/// Brings a host that has just connected to this relay up to date.
pub fn welcome(host: &Host, hop: &HopIo) {
    tell_domains(host, hop);
    host.forward(|forwarder, now| forwarder.advertise(hop.id, now));
    if let Some(arrival) = listening_address(hop) {
        let all = host.hops(|_| true);
        let known: Vec<_> = all.iter().filter_map(|hop| listening_address(hop)).collect();
        tell_addresses(host, hop, &known);
        host.directory.arrivals.lock().push(arrival);
        host.directory.arrived.notify_one();
    }
}

/// Starts a relay's tasks that spread news.
pub fn spread(host: &Arc<Host>) {
    host.spawn(spread_addresses(host.clone()));
    host.spawn(spread_domains(host.clone()));
}

async fn spread_addresses(host: Arc<Host>) {
    loop {
        host.directory.arrived.notified().await;
        let arrivals = std::mem::take(&mut *host.directory.arrivals.lock());
        for hop in host.hops(|hop| hop.to.role() == Role::Agent) {
            tell_addresses(&host, &hop, &arrivals);
        }
        sleep(ADDRESS_INTERVAL).await;
    }
}

async fn spread_domains(host: Arc<Host>) {
    let mut clusters = host.cluster.subscribe();
    loop {
        host.hops(|_| true).iter().for_each(|hop| tell_domains(&host, hop));
        let _ = clusters.changed().await;
    }
}

/// Reads the cluster file again whenever it changes. A bad one changes nothing. Hosts other than
/// relays look only while they have no relay to tell them.
pub async fn follow_file(host: Arc<Host>) {
    let mut reach = host.reach.subscribe();
    let mut last = Ok(Cluster::clone(&host.cluster()));
    let file = host.cluster().file.clone();
    // The file and the last relay's word, until a relay answers. Nothing tells which is the newer.
    let mut rivals: Option<[Vec<Domain>; 2]> = None;
    loop {
        let _ = reach.wait_for(|reach| host.is_relay() || reach.relays.is_empty()).await;
        sleep(FILE_INTERVAL).await;
        if !host.is_relay() && !reach.borrow().relays.is_empty() {
            rivals = None;
            continue;
        }
        let file = file.clone();
        let Ok(loaded) = tokio::task::spawn_blocking(move || Cluster::load(&file)).await else {
            return;
        };
        let loaded = loaded.map_err(|error| format!("{error:#}"));
        if loaded != last {
            match &loaded {
                Ok(cluster) if host.is_relay() => host.learn_domains(cluster.domains.clone(), true),
                Ok(cluster) => {
                    rivals = Some([cluster.domains.clone(), host.cluster().domains.clone()])
                }
                Err(cause) => tracing::warn!("keeping the cluster as it was: {cause}"),
            }
            last = loaded;
        }
        if let Some([first, second]) = rivals.take() {
            let both = with_relays_of(&first, &second, host.id.domain());
            host.learn_domains(both.clone().unwrap_or_else(|| first.clone()), true);
            let answer = async { drop(reach.wait_for(|reach| !reach.relays.is_empty()).await) };
            if both.is_none() && timeout(RIVAL_TURN, answer).await.is_err() {
                rivals = Some([second, first]);
            }
        }
    }
}

/// Adds the relays that `other` gives one domain, unless the two lists contradict each other.
fn with_relays_of(domains: &[Domain], other: &[Domain], id: DomainId) -> Option<Vec<Domain>> {
    let mut both = domains.to_vec();
    let relays = &mut both.iter_mut().find(|domain| domain.id == id)?.relays;
    for relay in &other.iter().find(|domain| domain.id == id)?.relays {
        match relays.iter().find(|known| known.name == relay.name) {
            Some(known) if known.address != relay.address => return None,
            Some(_) => {}
            None => relays.push(relay.clone()),
        }
    }
    causeway_cluster::check(&both).is_ok().then_some(both)
}

/// No generation goes back, so an old file cannot undo a revocation.
fn raise_generation(domains: &mut [Domain], news: &Domain) {
    if let Some(known) = domains.iter_mut().find(|domain| domain.id == news.id) {
        known.revoke_below(news.revocable_generation());
    }
}

/// The order in which news is merged. A name then has left its old id before it comes to its new one.
fn newest_first(mut domains: Vec<Domain>) -> impl Iterator<Item = Domain> {
    domains.sort_by_key(|domain| (domain.generation, domain.id));
    domains.into_iter().rev()
}

/// Addresses change only on the word of a file or of a relay nearer to home. A domain is forgotten only
/// when its name passes to one that was added later, which has the higher generation.
fn merge(domains: &mut Vec<Domain>, news: Domain, authoritative: bool) {
    let is_known = domains.iter().any(|domain| domain.id == news.id);
    let is_namesake = |other: &Domain| other.name == news.name && other.id != news.id;
    let age = |domain: &Domain| (domain.generation, domain.id);
    if domains.iter().any(|other| is_namesake(other) && age(other) > age(&news)) {
        return;
    }
    if is_known && !authoritative {
        return;
    }
    domains.retain(|other| !is_namesake(other));
    match domains.iter_mut().find(|domain| domain.id == news.id) {
        Some(known) => {
            let Domain { generation, reader_generation, .. } = *known;
            *known = Domain { generation, reader_generation, ..news };
        }
        None => domains.push(news),
    }
}

/// A revocation holds whatever else is wrong with the news.
fn learn(known: &[Domain], news: Vec<Domain>, authoritative: bool) -> Vec<Domain> {
    let mut raised = known.to_vec();
    news.iter().for_each(|news| raise_generation(&mut raised, news));
    let mut merged = raised.clone();
    newest_first(news).for_each(|news| merge(&mut merged, news, authoritative));
    match causeway_cluster::check(&merged) {
        Ok(()) => merged,
        Err(error) => {
            tracing::warn!(
                "keeping the cluster's names and addresses, since the change is wrong: {error:#}"
            );
            raised
        }
    }
}

impl Host {
    pub fn address_book(&self, hosts: impl Iterator<Item = HostId>) -> AddressBook {
        let entries = self.directory.entries.lock();
        let neighbours = hosts.filter_map(|id| Some((id, *entries.get(&id)?))).collect();
        AddressBook { own_port: self.greeting.port, neighbours }
    }

    pub fn learn_addresses(&self, addresses: Vec<(HostId, SocketAddr)>) {
        for (id, address) in self.directory.learn(addresses) {
            // It has restarted, perhaps on another machine, and the old one may never say so.
            let is_stale = |hop: &HopIo| {
                hop.to == id
                    && listening_address(hop).is_some_and(|(_, old)| old.port() != address.port())
            };
            self.hops(is_stale).iter().for_each(|hop| self.remove(hop));
            self.introduce(id);
        }
    }

    fn introduce(&self, peer: HostId) {
        if Relation::between(self.id, peer) == Some(Relation::Direct) {
            self.forward(|forwarder, _| forwarder.introduce(peer));
        }
    }

    /// Makes the hops and routes fit the cluster as it is now.
    pub fn follow_cluster(&self) {
        let cluster = self.cluster();
        let is_revoked = |hop: &HopIo| {
            hop.peer.get().is_some_and(|peer| check_grant(peer.grant, &cluster).is_err())
        };
        self.hops(is_revoked).iter().for_each(|hop| self.remove(hop));
        cluster.home().registrars.iter().for_each(|registrar| self.introduce(registrar.id()));
        self.forward(|forwarder, _| {
            // Read under the lock, so that the last of two callers sets the later list.
            let domains = &self.cluster().domains;
            forwarder.set_relays(domains.iter().map(|each| (each.id, each.relay_ids())).collect());
        });
    }

    pub fn learn_domains(&self, news: Vec<Domain>, authoritative: bool) {
        let changed = self.cluster.send_if_modified(|cluster| {
            let learnt = cluster.with_domains(learn(&cluster.domains, news, authoritative));
            if learnt == **cluster {
                return false;
            }
            *cluster = Arc::new(learnt);
            true
        });
        if changed {
            self.follow_cluster();
        }
    }
}

#[cfg(test)]
mod tests {
    use causeway_cluster::{Registrar, Relay};
    use causeway_wire::DomainId;

    use super::*;

    fn domain(name: &str, id: u8, generation: u32) -> Domain {
        let address = "10.0.0.1:1".to_owned();
        let relay = Relay { name: "relay".into(), public: Some(address.clone()), address };
        let registrar = Registrar { name: "registrar".into(), address: "10.0.0.2:1".into() };
        let registrars = Vec::from_iter((id == 0).then_some(registrar));
        Domain {
            name: name.into(),
            id: DomainId(id),
            generation,
            reader_generation: 0,
            relays: vec![relay],
            registrars,
        }
    }

    #[test]
    fn a_name_passes_to_a_later_domain_and_never_back() {
        let (home, old, new) = (domain("home", 0, 1), domain("east", 1, 2), domain("east", 2, 900));
        let known = learn(&[home.clone(), old.clone()], vec![new.clone()], true);
        assert_eq!(known, [home, new]);
        assert_eq!(learn(&known, vec![old], true), known);
    }

    #[test]
    fn two_names_can_change_places_though_each_comes_alone() {
        let home = domain("home", 0, 1);
        let old = [home.clone(), domain("east", 1, 2), domain("west", 2, 2)];
        let new = [home, domain("west", 1, 900), domain("east", 2, 901)];
        let learnt = |order: [usize; 2]| {
            let mut known = old.to_vec();
            order.into_iter().for_each(|at| known = learn(&known, vec![new[at].clone()], true));
            known.sort_by_key(|domain| domain.id);
            known
        };
        assert_eq!([learnt([1, 2]), learnt([2, 1])], [new.clone(), new.clone()]);
        let at_once = learn(&old, new.to_vec(), true);
        assert!(new.iter().all(|domain| at_once.contains(domain)) && at_once.len() == 3);
    }

    #[test]
    fn a_revocation_holds_though_the_rest_of_the_news_is_wrong() {
        let known = [domain("home", 0, 1), domain("east", 1, 1)];
        let wrong = Domain { relays: Vec::new(), ..domain("east", 1, 2) };
        assert_eq!(learn(&known, vec![wrong], true)[1], domain("east", 1, 2));
    }
}
