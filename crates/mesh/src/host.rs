//! The state of one host on the mesh: its hops, the routes over them, and what it can reach.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use causeway_wire::{DomainId, HostId, Lane, Role};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::hop::liveness::Health;
use crate::hop::{Common, Hop, Relation};
use crate::meeting::Meetings;
use crate::packet::{Header, Kind, payload_bytes};
use crate::roster::Directory;
use crate::routes::{Advert, Routes};
use crate::statistics::Gauges;
use crate::stream::Streams;
use crate::{Cluster, Full, Reach, Receiver, dial};
use causeway_transport::handshake::{Greeting, Tls};

pub struct Host {
    pub id: HostId,
    pub greeting: Greeting,
    pub tls: Tls,
    pub tcp_only: bool,
    pub common: Arc<Common>,
    pub cluster: watch::Sender<Arc<Cluster>>,
    pub reach: watch::Sender<Reach>,
    /// What this host would advertise, were it a relay.
    pub advert: watch::Sender<Advert>,
    pub receiver: OnceLock<Box<dyn Receiver>>,
    pub streams: Streams,
    pub meetings: Meetings,
    pub directory: Directory,
    pub direct_dials: Semaphore,
    /// Why each relay that is not connected could not be reached, at the last try.
    pub failures: watch::Sender<BTreeMap<HostId, String>>,
    /// For each wide-area link that was ever up.
    pub gauges: Mutex<BTreeMap<HostId, Arc<Gauges>>>,
    /// Packets that a relay dropped for want of a route, and of room.
    pub unroutable: AtomicU64,
    pub overflowed: AtomicU64,
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
    runtime: Handle,
    routes: RwLock<Arc<Routes>>,
}

impl Host {
    pub fn new(
        id: HostId,
        greeting: Greeting,
        tls: Tls,
        tcp_only: bool,
        cluster: &Cluster,
    ) -> Arc<Host> {
        let host = Arc::new(Host {
            id,
            greeting,
            tls,
            tcp_only,
            common: Arc::new(Common::new(id)),
            cluster: watch::Sender::new(Arc::new(cluster.clone())),
            reach: Default::default(),
            advert: Default::default(),
            receiver: OnceLock::new(),
            streams: Streams::default(),
            meetings: Meetings::default(),
            directory: Directory::default(),
            direct_dials: Semaphore::new(dial::DIRECT_DIALS_MAX),
            failures: Default::default(),
            gauges: Mutex::default(),
            unroutable: AtomicU64::new(0),
            overflowed: AtomicU64::new(0),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            runtime: Handle::current(),
            routes: RwLock::default(),
        });
        host.replan(false);
        host
    }

    pub fn now(&self) -> Duration {
        self.common.now()
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.borrow().clone()
    }

    pub fn routes(&self) -> Arc<Routes> {
        self.routes.read().clone()
    }

    pub fn hop(&self, id: HostId) -> Option<Arc<Hop>> {
        self.routes.read().hops.get(&id).cloned()
    }

    /// Runs `task` until it ends or the host closes.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(self.stop.clone().run_until_cancelled_owned(task), runtime);
    }

    /// A host's name for a log line.
    pub fn describe(&self, id: HostId) -> String {
        self.cluster().host_name(id).map_or_else(|| format!("{id:?}"), str::to_owned)
    }

    pub fn count_forwarded(&self, routed: bool) {
        if !routed {
            self.unroutable.fetch_add(1, Relaxed);
        }
    }

    /// Queues a packet of this host's own. One that has no route is dropped.
    pub fn send(self: &Arc<Self>, mut header: Header, parts: &[&[u8]]) -> Result<(), Full> {
        let to = header.destination;
        let mut routes = self.routes.read();
        if !routes.hops.contains_key(&to)
            && Relation::between(self.id, to) == Some(Relation::Direct)
        {
            let may_relay = header.kind.is_datagram()
                && header.lane != Lane::Bulk
                && routes.is_good(to.domain());
            drop(routes);
            if !may_relay
                || header.kind == Kind::Datagram
                    && self.directory.has_earned_dial(to, payload_bytes(parts))
            {
                dial::dial_direct(self, to, may_relay);
            }
            routes = self.routes.read();
        }
        let hop = routes.gatherer(self.id, &header).or_else(|| routes.next(self.id, &mut header));
        let Some(hop) = hop else { return Ok(()) };
        let sent = hop.try_send(&header, parts);
        // A sender that waited for a stalled neighbour would keep its other packets waiting too.
        let stalled = hop.relation == Relation::Direct && hop.health() != Health::Good;
        if sent.is_err() && stalled && header.kind.is_datagram() {
            hop.dropped.store(true, Relaxed);
            return Ok(());
        }
        sent
    }

    pub fn new_hop(&self, id: HostId, relation: Relation, dialled: bool) -> Arc<Hop> {
        let gauges = match relation {
            Relation::Wide => self.gauges.lock().entry(id).or_default().clone(),
            _ => Arc::default(),
        };
        Hop::new(&self.common, id, relation, dialled, gauges)
    }

    /// Makes `hop` the way to its host, unless two neighbours dialled each other at once.
    pub fn add(&self, hop: &Arc<Hop>) -> bool {
        let mut routes = self.routes.write();
        let incarnation = |hop: &Hop| hop.peer.get().map(|peer| peer.greeting.incarnation);
        let old = routes.hops.get(&hop.id).cloned();
        if let Some(old) = &old {
            let restarted =
                incarnation(old).zip(incarnation(hop)).is_some_and(|(old, new)| old != new);
            // Packets already wait in the old one, so each host keeps sending on its own.
            if hop.relation == Relation::Direct && (old.dialled || hop.dialled) && !restarted {
                return false;
            }
        }
        Arc::make_mut(&mut routes).hops.insert(hop.id, hop.clone());
        drop(routes);
        if let Some(old) = &old {
            if let Some((old, new)) = old.peer.get().zip(hop.peer.get())
                && hop.relation == Relation::Member
                && old.address.ip() != new.address.ip()
            {
                let (name, old, new) = (&new.greeting.name, old.address.ip(), new.address.ip());
                tracing::warn!(
                    "{name} connected from {new} in place of {old}; do two hosts have that name?"
                );
            }
            old.close();
        }
        self.hops_changed(hop, old.is_some());
        true
    }

    pub fn remove(&self, hop: &Arc<Hop>) {
        let mut routes = self.routes.write();
        let current = routes.hops.get(&hop.id).is_some_and(|each| Arc::ptr_eq(each, hop));
        if current {
            Arc::make_mut(&mut routes).hops.remove(&hop.id);
        }
        drop(routes);
        // Each loss makes every rank ask after all that it has sent, so none is claimed in vain.
        let lost = hop.relation != Relation::Direct || hop.has_sent();
        hop.close();
        if current {
            self.hops_changed(hop, lost);
        }
    }

    /// Acts on what the hop's pings now say.
    pub fn judge(&self, hop: &Hop) {
        let liveness = hop.liveness.lock();
        let health = liveness.health();
        let changed = hop.set_health(health);
        drop(liveness);
        if changed {
            tracing::debug!("{} is now {health:?}", self.describe(hop.id));
            let lost = match hop.relation {
                Relation::Direct => health == Health::Good && hop.dropped.swap(false, Relaxed),
                _ => health == Health::Suspect,
            };
            self.hops_changed(hop, lost);
        }
    }

    fn hops_changed(&self, hop: &Hop, lost: bool) {
        match hop.relation {
            Relation::Member => self.common.announce_room(),
            Relation::Direct if !lost => self.common.announce_room(),
            _ => self.replan(lost),
        }
    }

    pub fn hear_advert(&self, hop: &Hop, advert: Advert) {
        let mut known = hop.advert.lock();
        if advert.version <= known.version {
            return;
        }
        let disrupted = known.version != 0 && advert.disruptions != known.disruptions;
        *known = advert;
        drop(known);
        // Home's troubles with other domains matter to a cloud only if it sends through home.
        let relies = hop.relation == Relation::Uplink
            || self.advert.borrow().domains.values().any(|health| *health == Health::Indirect);
        self.replan(disrupted && relies);
    }

    /// Plans the routes again and publishes the result. `lost` says that packets may have been lost.
    pub fn replan(&self, lost: bool) {
        // The lock is held to the end, so that results are published in the order of their plans.
        let mut routes = self.routes.write();
        let cluster = self.cluster();
        Arc::make_mut(&mut routes).plan(self.id, &cluster);
        let domains = routes.healths();
        let before = self.advert.borrow().clone();
        let returned = domains.keys().any(|domain| !before.domains.contains_key(domain));
        let disruptions = before.disruptions + u64::from(lost || returned);
        let answers = |relay: &HostId| {
            *relay == self.id
                || routes.hops.get(relay).is_some_and(|hop| hop.health() == Health::Good)
        };
        let is_cut = |id: &DomainId| *id != self.id.domain() && !domains.contains_key(id);
        let own_relays = cluster.domain(self.id.domain()).map(|domain| domain.relay_ids());
        let reach = Reach {
            unreachable: cluster.domains.iter().map(|domain| domain.id).filter(is_cut).collect(),
            relays: own_relays.into_iter().flatten().filter(answers).collect(),
            disruptions,
        };
        self.reach.send_if_modified(|old| std::mem::replace(old, reach) != *old);
        if before.version == 0 || (&domains, disruptions) != (&before.domains, before.disruptions) {
            self.advert.send_replace(Advert { version: before.version + 1, domains, disruptions });
        }
        self.common.announce_room();
    }

    pub fn is_relay(&self) -> bool {
        self.id.role() == Role::Relay
    }

    pub async fn close(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        let routes = std::mem::take(&mut *self.routes.write());
        routes.hops.values().for_each(|hop| hop.close());
        self.streams.close();
        self.replan(false);
    }
}
