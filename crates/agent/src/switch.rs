//! The data path: frames between the jobs' segments and the mesh.

mod pace;
mod scatter;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Instant;

use causeway_membership::Job;
use causeway_mesh::{Header, Kind, Mesh, Receiver};
use causeway_segment::{Hub, Parcel};
use causeway_wire::{HostId, JobId, Lane, MemberId, NodeId};
use pace::{PAUSE, Pace};
use scatter::{Scatter, Survey};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

/// A round of this size fills its writes without a pause, and may have left more behind.
const FULL_ROUND_BYTES: usize = 48 << 10;

/// Clones share it. A datagram holds one parcel.
#[derive(Clone, Default)]
pub struct Switch(Arc<Shared>);

#[derive(Default)]
struct Shared {
    ports: Mutex<BTreeMap<JobId, Port>>,
    rung: Notify,
    node: OnceLock<NodeId>,
    address: OnceLock<IpAddr>,
}

struct Port {
    hub: Hub,
    job: Arc<Job>,
    _doorbell: AbortOnDropHandle<()>,
}

/// How much one visit to every segment found.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Round {
    Empty,
    Partial,
    Full,
}

impl Switch {
    /// Gives a rank its slot in the job's segment, and the segment's descriptor.
    pub fn attach(&self, job: &Arc<Job>, member: MemberId) -> io::Result<(u32, OwnedFd)> {
        let mut ports = self.0.ports.lock().unwrap();
        let port = match ports.entry(job.id()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.open(job.clone())?),
        };
        self.0.rung.notify_one();
        Ok((port.hub.attach(member)?, port.hub.descriptor().try_clone_to_owned()?))
    }

    #[allow(unsafe_code)]
    fn open(&self, job: Arc<Job>) -> io::Result<Port> {
        let hub = Hub::create()?;
        let doorbell = hub.doorbell().try_clone_to_owned()?;
        // SAFETY: the descriptor is owned, so it stays open and the same while it is registered.
        let doorbell = unsafe { AsyncFd::register_with_interest(doorbell, Interest::READABLE) }?;
        let shared = self.0.clone();
        let listen = tokio::spawn(async move {
            while let Ok(mut ready) = doorbell.readable().await {
                ready.clear_ready();
                shared.rung.notify_one();
            }
        });
        Ok(Port { hub, job, _doorbell: AbortOnDropHandle::new(listen) })
    }

    fn with_port<T>(&self, job: JobId, change: impl FnOnce(&mut Port) -> T) -> Option<T> {
        self.0.ports.lock().unwrap().get_mut(&job).map(change)
    }

    pub fn detach(&self, job: JobId, member: MemberId) {
        self.with_port(job, |port| port.hub.detach(member));
    }

    pub fn neighbours(&self, job: JobId) -> Vec<(MemberId, u32)> {
        self.with_port(job, |port| port.hub.neighbours()).unwrap_or_default()
    }

    /// Routes by this version of the job from now on.
    pub fn route(&self, job: &Arc<Job>) {
        let hosted = self.0.node.get().is_some_and(|node| job.hosts().contains(node));
        match self.0.ports.lock().unwrap().entry(job.id()) {
            Entry::Occupied(entry) => entry.into_mut().job = job.clone(),
            // Faster nodes' first messages then wait here for their ranks. `attach` reports a failure.
            Entry::Vacant(entry) if hosted => {
                _ = self.open(job.clone()).map(|port| entry.insert(port))
            }
            Entry::Vacant(_) => {}
        }
    }

    pub fn close(&self, job: JobId) {
        self.0.ports.lock().unwrap().remove(&job);
    }

    /// Where the other nodes of the domain reach this one, if that is known.
    pub fn address(&self) -> Option<IpAddr> {
        self.0.address.get().copied()
    }

    pub async fn pump(self, mesh: Mesh) {
        mesh.set_receiver(self.clone());
        self.0.node.get_or_init(|| NodeId(mesh.id()));
        if let Some(address) = own_address(&mesh).await {
            self.0.address.get_or_init(|| address);
        }
        let mut pace = Pace::new(Instant::now());
        let mut scatter = Scatter::new(Instant::now());
        loop {
            let now = Instant::now();
            scatter.advance(now, || self.survey(mesh.id()));
            if scatter.is_on() {
                let rounds = self.clone().go_round(mesh.clone(), scatter);
                let Ok(after) = mesh.forwarding_runtime().spawn(rounds).await else { return };
                scatter = after;
            } else if self.drain(&mesh, &mut pace, &mut scatter) == Round::Empty && self.rest() {
                tokio::select! {
                    () = self.0.rung.notified() => {}
                    () = mesh.room() => {}
                }
            } else if pace.pauses(now) {
                tokio::time::sleep(PAUSE).await;
            } else {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Drains at fixed times, with no doorbell, until the period ends or a rank waits.
    async fn go_round(self, mesh: Mesh, mut scatter: Scatter) -> Scatter {
        let mut pace = Pace::new(Instant::now());
        while scatter.is_on() && !scatter.is_due(Instant::now()) {
            if self.drain(&mesh, &mut pace, &mut scatter) == Round::Full || !scatter.is_on() {
                tokio::task::yield_now().await;
            } else {
                tokio::time::sleep(scatter::ROUND).await;
            }
        }
        scatter
    }

    fn survey(&self, own: HostId) -> Survey {
        let mut survey = Survey::default();
        for Port { hub, job, .. } in self.0.ports.lock().unwrap().values() {
            survey.has_waited |= hub.take_waits();
            survey.nodes += job.hosts().iter().filter(|at| at.domain() == own.domain()).count();
        }
        survey
    }

    /// Asks the ranks to ring, and says whether there is still nothing to do.
    fn rest(&self) -> bool {
        self.0.ports.lock().unwrap().values_mut().all(|port| port.hub.rest())
    }

    /// Sends a share of what the ranks have written.
    fn drain(&self, mesh: &Mesh, pace: &mut Pace, scatter: &mut Scatter) -> Round {
        let mut round = Round::Empty;
        for Port { hub, job, .. } in self.0.ports.lock().unwrap().values_mut() {
            let (number, mut bytes) = (port_number(job), 0);
            if scatter.is_on() && hub.is_anyone_waiting() {
                scatter.hurry();
            }
            let taken = mesh.send_batch(|sender| {
                hub.drain(|parcel| {
                    // For a rank of this node that has not attached yet, the mesh loops back to the hub.
                    let Some(seat) = job.seat(parcel.address.to) else { return true };
                    let (node, lane) = (seat.node.0, parcel.address.lane);
                    pace.sent(node, lane);
                    let stays = node.domain() == mesh.id().domain();
                    // Probes multiply when frames are late, and must not pass for a load that is worth connections.
                    let load =
                        if stays && !parcel.address.urgent { parcel.bytes().len() } else { 0 };
                    if lane == Lane::Bulk && parcel.bytes().len() > scatter::BULK_BYTES_MAX {
                        scatter.hurry();
                    }
                    let defers = lane != Lane::Control && scatter.takes(node, stays, load);
                    let (kind, lane) =
                        if defers { (Kind::Deferred, Lane::Small) } else { (Kind::Datagram, lane) };
                    let header =
                        Header { port: number, ..Header::new(kind, lane, mesh.id(), node) };
                    let sent = sender.try_send(header, &[parcel.bytes()]);
                    bytes += parcel.bytes().len();
                    sent.is_ok()
                })
            });
            hub.flush();
            if taken > 0 {
                let is_full = bytes >= FULL_ROUND_BYTES;
                round = round.max(if is_full { Round::Full } else { Round::Partial });
                if is_full || hub.is_anyone_waiting() {
                    pace.hurry();
                }
            }
        }
        round
    }
}

/// A job's datagrams carry its number and its timeline, and those of another timeline are dropped.
fn port_number(job: &Job) -> u64 {
    u64::from(job.timeline().0) << 32 | u64::from(job.id().0)
}

/// The address from which this node reaches its relays, which is the one that they give other agents.
/// Connecting a datagram socket sends nothing.
async fn own_address(mesh: &Mesh) -> Option<IpAddr> {
    for relay in &mesh.cluster().domain(mesh.id().domain())?.relays {
        if let Some(address) = address_toward(&relay.address).await {
            return Some(address);
        }
    }
    None
}

async fn address_toward(relay: &str) -> Option<IpAddr> {
    let relay = tokio::net::lookup_host(relay).await.ok()?.next()?;
    let any: IpAddr =
        if relay.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(relay).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

impl Receiver for Switch {
    fn receive(&self, datagrams: &[(Header, &[u8])]) {
        let mut ports = self.0.ports.lock().unwrap();
        for (header, payload) in datagrams {
            let port = ports.get_mut(&JobId(header.port as u32));
            // This also fences a node that the job has given up.
            if let Some(port) = port.filter(|port| {
                port_number(&port.job) == header.port
                    && port.job.hosts().contains(&NodeId(header.source))
            }) {
                let deliver = if header.kind == Kind::Deferred {
                    Hub::deliver_unhurried
                } else {
                    Hub::deliver
                };
                Parcel::split(payload).for_each(|parcel| deliver(&mut port.hub, parcel));
            }
        }
        ports.values_mut().for_each(|port| port.hub.flush());
    }
}
