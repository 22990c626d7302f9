//! Many small messages through real forwarders, on hosts that have a packet and a byte limit.
//!
//! Connections are ordered pipes with a buffer and a delay. Nodes offer datagrams at a fixed rate,
//! fall behind while the forwarder pushes back, and send again what is missing when it reports a
//! disruption, as ranks do. Spells of overload and faults come and go, and each second is tallied.

mod datagrams;
mod host;
mod pipes;

use std::ops::Range;
use std::time::Duration;

use causeway_forward::{Event, Relation};
use causeway_wire::{DomainId, HostId, Role};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::datagrams::Datagrams;
pub use self::datagrams::Period;
use self::host::Host;
use self::pipes::Pipes;

const STEP: Duration = Duration::from_micros(250);
/// What a dial and its handshake take.
const DIAL_TIME: Duration = Duration::from_millis(5);

/// What a host can send and receive in a second, if it does only that.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub packets: f64,
    pub bytes: f64,
}

/// What goes wrong for a while. Hosts are numbered with all nodes first, home's before the others.
#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    /// Every node offers this many times its rate, and sheds what it cannot post.
    Surge(f64),
    /// The host runs at this share of its speed. At zero it is paused.
    Slow(usize, f64),
    /// The host's connections are reset, and it starts afresh at the end.
    Kill(usize),
    /// The links between domains have this share of their rate.
    Narrow(f64),
}

#[derive(Clone, Debug)]
pub struct Load {
    pub seed: u64,
    /// The nodes of each domain, and the relays that each domain has.
    pub nodes: Vec<usize>,
    pub relays: usize,
    /// Datagrams a second from each node, and the share of them that cross.
    pub rate: f64,
    pub crossing: f64,
    /// One node in 16 gets this many times the mean.
    pub busiest: f64,
    pub node: Capacity,
    pub relay: Capacity,
    /// Bytes a second each way between two domains.
    pub link_bytes: f64,
    pub one_way: Duration,
    /// Without a grid, deferred datagrams go straight to their node.
    pub has_grid: bool,
    /// Each with the milliseconds for which it lasts.
    pub troubles: Vec<(Range<u64>, Trouble)>,
    pub seconds: u64,
}

impl Default for Load {
    /// The user's 2,000 ranks, on one-core machines whose network is a tunnel.
    fn default() -> Self {
        Load {
            seed: 1,
            nodes: vec![250, 375, 375],
            relays: 8,
            rate: 20_000.0,
            crossing: 0.25,
            busiest: 3.0,
            node: Capacity { packets: 31_000.0, bytes: 95e6 },
            relay: Capacity { packets: 180_000.0, bytes: 480e6 },
            link_bytes: 1.25e9,
            one_way: Duration::from_millis(30),
            has_grid: true,
            troubles: Vec::new(),
            seconds: 3,
        }
    }
}

impl Load {
    fn troubles_at(&self, now: Duration) -> impl Iterator<Item = Trouble> {
        let ms = now.as_millis() as u64;
        self.troubles.iter().filter(move |(during, _)| during.contains(&ms)).map(|each| each.1)
    }

    fn ids(&self, role: Role, domain: usize) -> Vec<HostId> {
        let count = if role == Role::Relay { self.relays } else { self.nodes[domain] };
        (0..count).map(|at| HostId::new(DomainId(domain as u8), role, &at.to_string())).collect()
    }

    /// Gives a tally for each [`datagrams::PERIOD`].
    pub fn run(&self) -> Vec<Period> {
        let domains = 0..self.nodes.len();
        let roles = [Role::Agent, Role::Relay].into_iter();
        let ids = roles.flat_map(|role| domains.clone().flat_map(move |at| self.ids(role, at)));
        let ids: Vec<_> = ids.collect();
        let mut world = World {
            load: self,
            hosts: ids.iter().map(|_| None).collect(),
            datagrams: Datagrams::new(self, &ids),
            pipes: Pipes::new(self),
            ids,
            dials: Vec::new(),
            random: SmallRng::seed_from_u64(self.seed),
        };
        for step in 0..Duration::from_secs(self.seconds).div_duration_f64(STEP) as u32 {
            world.step(STEP * step);
        }
        world.datagrams.into_periods(Duration::from_secs(self.seconds))
    }
}

struct World<'a> {
    load: &'a Load,
    ids: Vec<HostId>,
    /// `None` while a host is dead.
    hosts: Vec<Option<Host>>,
    pipes: Pipes,
    datagrams: Datagrams,
    /// When each dial ends, who made it, and its event.
    dials: Vec<(Duration, usize, Event)>,
    random: SmallRng,
}

impl World<'_> {
    fn step(&mut self, now: Duration) {
        let (mut speeds, mut surge, mut link_share) = (vec![Some(1.0); self.ids.len()], None, 1.0);
        for trouble in self.load.troubles_at(now) {
            match trouble {
                Trouble::Surge(factor) => surge = Some(factor),
                Trouble::Slow(host, share) => speeds[host] = speeds[host].map(|_| share),
                Trouble::Kill(host) => speeds[host] = None,
                Trouble::Narrow(share) => link_share = share,
            }
        }
        self.pipes.refill(self.load.link_bytes * link_share);
        for (at, speed) in speeds.iter().enumerate() {
            match (speed, &self.hosts[at]) {
                (None, Some(_)) => self.kill(at),
                (Some(_), None) => self.start(at, now),
                _ => {}
            }
        }
        for (_, at, dial) in self.dials.extract_if(.., |dial| dial.0 <= now).collect::<Vec<_>>() {
            self.end_dial(at, dial, now);
        }
        self.datagrams.offer(surge, now);
        // Each goes first in turn, since they share the links.
        let first = (now.as_micros() / STEP.as_micros()) as usize;
        for at in (0..self.ids.len()).map(|at| (at + first) % self.ids.len()) {
            self.datagrams.set_running(at, speeds[at] == Some(1.0), now);
            if let Some((host, speed)) = self.hosts[at].as_mut().zip(speeds[at]) {
                let dials =
                    host.run(speed, &mut self.pipes, (&mut self.datagrams, &mut self.random), now);
                self.dials.extend(dials.into_iter().map(|dial| (now + DIAL_TIME, at, dial)));
            }
        }
    }

    fn kill(&mut self, at: usize) {
        self.hosts[at].take().inspect(|host| host.hang_up(&mut self.pipes));
        self.dials.retain(|dial| dial.1 != at);
    }

    fn start(&mut self, at: usize, now: Duration) {
        self.hosts[at] = Some(Host::new(self.load, at, self.ids[at]));
        for other in 0..self.ids.len() {
            let relation = Relation::between(self.ids[at], self.ids[other]);
            if relation.is_some_and(|relation| relation != Relation::Direct) {
                self.connect(at, other, None, now);
            }
        }
    }

    fn end_dial(&mut self, at: usize, dial: Event, now: Duration) {
        let Event::Dial(hop, peer) = dial else { return };
        let other = self.ids.iter().position(|id| *id == peer).expect("it was introduced");
        if !self.connect(at, other, Some(hop), now) {
            self.hosts[at].iter_mut().for_each(|host| host.forwarder.close(hop, now));
        }
    }

    fn connect(
        &mut self,
        dialler: usize,
        listener: usize,
        hop: Option<causeway_forward::HopId>,
        now: Duration,
    ) -> bool {
        let Ok([Some(near), Some(far)]) = self.hosts.get_disjoint_mut([dialler, listener]) else {
            return false;
        };
        let [out, back] = self.pipes.open([(dialler, near.id), (listener, far.id)]);
        near.attach(far.id, (hop, true), (out, back), now);
        far.attach(near.id, (None, false), (back, out), now);
        true
    }
}
